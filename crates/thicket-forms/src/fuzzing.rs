//! The fuzz target of this crate's parsers. Each function panics if one of them breaks an invariant.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use thicket_core::directory::UserId;
use thicket_core::{Payload, ServerId};

use crate::{Answer, Body, Definition, FormError, FormFile, TEMPLATES, Value, Version, parse_values, split_texts};

/// Reads a form's file for the user `amina` of server 0. The room's camps are `hq` and `north`.
pub fn parse_definition(text: &str) -> Result<Definition, FormError> {
    let find_server =
        |name: &str| ["hq", "north"].iter().position(|&camp| camp == name).map(|index| ServerId(index as u16));
    FormFile::parse_toml(text)?.into_definition(&UserId { server: ServerId(0), name: "amina".into() }, find_server)
}

fn check_answer(definition: &Definition, payload: &Payload) {
    if let Some(answer) = Answer::decode(payload, definition) {
        assert_eq!(Answer::decode(&answer.encode(definition), definition), Some(answer));
    }
}

/// The parts of `text` between tabs are the values of the first fields.
fn check_values(definition: &Definition, text: &str) {
    let names = definition.fields.iter().map(|field| field.name.clone());
    let input = BTreeMap::from_iter(names.zip(text.split('\t').map(str::to_owned)));
    let Ok((values, joined_text)) = parse_values(&definition.fields, &input) else { return };
    let text_fields =
        definition.fields.iter().zip(&values).filter(|(_, value)| matches!(value, Some(Value::Text { .. })));
    for ((field, _), text) in text_fields.zip(split_texts(&values, &joined_text)) {
        assert!(text.split('\n').eq(input[&field.name].trim().lines()), "field {}", field.name);
    }
    let answer = Answer { version: 1, slot: 2, body: Body::Values { values, text: joined_text.into_bytes().into() } };
    assert_eq!(Answer::decode(&answer.encode(definition), definition), Some(answer));
}

/// Reads `data` as a file, a version, an answer, the values of an answer and a period.
pub fn run_parsers(data: &[u8]) {
    static DEFINITIONS: LazyLock<[Definition; TEMPLATES.len()]> =
        LazyLock::new(|| TEMPLATES.map(|(_, text)| parse_definition(text).expect("a template is valid")));
    let text = String::from_utf8_lossy(data);
    let parsed = parse_definition(&text).ok();
    let version = Version::new("form", parsed.clone());
    if let Ok(payload) = version.encode() {
        assert_eq!(Version::decode(&payload.bytes), Some(version));
    }
    let decoded = Version::decode(data).and_then(|version| version.definition);
    for definition in DEFINITIONS.iter().chain(&parsed).chain(&decoded) {
        check_answer(definition, &data.to_vec().into());
        check_values(definition, &text);
        if let Some(schedule) = definition.schedule
            && let Ok(period) = schedule.parse_period(&text)
        {
            assert_eq!(schedule.parse_period(&schedule.format_period(period)), Ok(period));
        }
    }
}
