//! A form's definition as it crosses the links, and its limits.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use thicket_core::directory::UserId;
use thicket_core::{MAX_FORM_ANSWER_RECIPIENTS, MAX_FORM_BYTES, Payload, ServerId};

use crate::answer::VERSION_BITS;
use crate::error::{FormError, Refusal, ensure};
use crate::order::MAX_PREDECESSOR_COUNT;
use crate::schedule::Schedule;

const MAX_FIELD_COUNT: usize = 64;
const MAX_CHOICE_COUNT: usize = 64;
const MAX_COLLECTOR_COUNT: usize = 32;
/// A record's state also goes to the record's own camp.
const MAX_COLLECTOR_SERVER_COUNT: usize = MAX_FORM_ANSWER_RECIPIENTS - 1;
const MAX_NAME_BYTES: usize = 48;
const MAX_LABEL_BYTES: usize = 200;
const MAX_LANGUAGE_BYTES: usize = 12;
/// The language of a label that names none.
pub(crate) const UNDETERMINED_LANGUAGE: &str = "und";

/// A text by language tag.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label(pub BTreeMap<String, String>);

impl Label {
    /// Returns the language that a reader of `language` gets, and the text in it.
    pub fn select_text(&self, language: &str) -> (&str, &str) {
        let entry = [language, UNDETERMINED_LANGUAGE, "en"].into_iter().find_map(|key| self.0.get_key_value(key));
        entry.or(self.0.first_key_value()).map_or(("", ""), |(language, text)| (language, text))
    }

    /// Returns whether the two share a language, and differ in no language that they share. A text of undetermined language
    /// shares the language in which the other label has it.
    pub(crate) fn is_compatible(&self, other: &Self) -> bool {
        let mut pairs = self.0.iter().filter_map(|(language, text)| Some((text, other.0.get(language)?))).peekable();
        let is_translated = |label: &Self, translated: &Self| {
            label.0.get(UNDETERMINED_LANGUAGE).is_some_and(|text| translated.0.values().any(|other| other == text))
        };
        (pairs.peek().is_some() || is_translated(self, other) || is_translated(other, self))
            && pairs.all(|(text, other_text)| text == other_text)
    }

    fn validate(&self, path: &str) -> Result<(), FormError> {
        ensure!(!self.0.is_empty(), "{path} has no text");
        for (language, text) in &self.0 {
            let is_tag = (2..=MAX_LANGUAGE_BYTES).contains(&language.len())
                && language.bytes().all(|byte| byte.is_ascii_lowercase() || byte == b'-');
            ensure!(is_tag, "{path} has the language {language:?}, but a language is a tag such as en or pt-br");
            let byte_count = text.len();
            ensure!(
                (1..=MAX_LABEL_BYTES).contains(&byte_count) => Refusal::LabelLength { text: text.clone(), limit: MAX_LABEL_BYTES },
                "{path} has {byte_count} bytes in the language {language}, but must have 1 to {MAX_LABEL_BYTES}"
            );
            ensure!(
                !text.contains(char::is_control) => Refusal::ControlCharacter { text: text.clone() },
                "{path} is {text:?}, but must be one line"
            );
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FieldKind {
    Count,
    Choice,
    Text,
    Position,
}

/// One option of a field, or one state of a record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Choice {
    pub name: String,
    pub label: Label,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Field {
    pub name: String,
    #[serde(rename = "type")]
    pub kind: FieldKind,
    pub label: Label,
    /// Whether the value may not be unknown.
    #[serde(rename = "required")]
    pub is_required: bool,
    /// Empty unless `kind` is [`FieldKind::Choice`].
    pub choices: Vec<Choice>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Definition {
    pub title: Label,
    /// Without one, each answer is a record of its own.
    pub schedule: Option<Schedule>,
    pub collectors: BTreeSet<UserId>,
    /// The room's servers from which no answer is expected.
    pub exempt_servers: BTreeSet<ServerId>,
    pub fields: Vec<Field>,
    /// A new record has the first one.
    pub states: Vec<Choice>,
}

/// Checks each of `names`, and that they differ.
fn validate_names<'a>(path: &str, names: impl IntoIterator<Item = &'a String>) -> Result<(), FormError> {
    let mut earlier_names = BTreeSet::new();
    for name in names {
        let is_valid = name.len() <= MAX_NAME_BYTES
            && name.starts_with(char::is_alphabetic)
            && name.chars().all(|character| character.is_alphanumeric() || matches!(character, '_' | '-'));
        ensure!(
            is_valid,
            "{path} has the name {name:?}, but a name starts with a letter, and has up to {MAX_NAME_BYTES} bytes of letters, digits, _ and -"
        );
        ensure!(earlier_names.insert(name.to_lowercase()), "{path} has the name {name:?} twice");
    }
    Ok(())
}

/// `count_refusal` applies if there are too few or too many `choices`.
fn validate_choices(path: &str, choices: &[Choice], count_refusal: Refusal) -> Result<(), FormError> {
    let count = choices.len();
    ensure!(
        (2..=MAX_CHOICE_COUNT).contains(&count) => count_refusal,
        "{path} has {count} entries, but must have 2 to {MAX_CHOICE_COUNT}"
    );
    validate_names(path, choices.iter().map(|choice| &choice.name))?;
    choices.iter().try_for_each(|choice| choice.label.validate(&format!("the label of {:?} in {path}", choice.name)))
}

impl Definition {
    pub fn list_collector_servers(&self) -> BTreeSet<ServerId> {
        self.collectors.iter().map(|user| user.server).collect()
    }

    pub(crate) fn validate(&self) -> Result<(), FormError> {
        self.title.validate("title")?;
        self.schedule.as_ref().map(Schedule::validate).transpose()?;
        let (user_count, server_count) = (self.collectors.len(), self.list_collector_servers().len());
        ensure!(
            (1..=MAX_COLLECTOR_COUNT).contains(&user_count) && server_count <= MAX_COLLECTOR_SERVER_COUNT
                => Refusal::CollectorCount { user_limit: MAX_COLLECTOR_COUNT, camp_limit: MAX_COLLECTOR_SERVER_COUNT },
            "collectors has {user_count} users at {server_count} camps, but must have 1 to {MAX_COLLECTOR_COUNT} at up to {MAX_COLLECTOR_SERVER_COUNT}"
        );
        let count = self.fields.len();
        ensure!(
            (1..=MAX_FIELD_COUNT).contains(&count) => Refusal::FieldCount { limit: MAX_FIELD_COUNT },
            "fields has {count} entries, but must have 1 to {MAX_FIELD_COUNT}"
        );
        validate_names("fields", self.fields.iter().map(|field| &field.name))?;
        for (field_number, Field { name, kind, label, choices, .. }) in (1..).zip(&self.fields) {
            label.validate(&format!("the label of field {name:?}"))?;
            match kind {
                FieldKind::Choice => {
                    let count_refusal = Refusal::ChoiceCount { field_number, limit: MAX_CHOICE_COUNT };
                    validate_choices(&format!("choices of field {name:?}"), choices, count_refusal)?
                }
                _ => ensure!(choices.is_empty(), "field {name:?} has choices, but its type is not \"choice\""),
            }
        }
        if self.schedule.is_some() {
            ensure!(self.states.is_empty(), "states is only for a form without period_hours");
        } else {
            ensure!(self.exempt_servers.is_empty(), "exempt_camps is only for a form with period_hours");
        }
        let count_refusal = Refusal::StateCount { limit: MAX_CHOICE_COUNT };
        if self.states.is_empty() { Ok(()) } else { validate_choices("states", &self.states, count_refusal) }
    }
}

/// How likely a server is to lack earlier versions. Of two concurrent versions, that with the greater value is the later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Isolation {
    pub is_cut_off: bool,
    pub is_catching_up: bool,
    pub unreachable_count: usize,
}

/// The content of a [`MessageKind::FORM`](thicket_core::MessageKind::FORM). The room, `name` and `schedule` identify its form.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// What answers name. Its author knows of no other version, of any form, with this number.
    pub number: u32,
    pub name: String,
    /// That of `definition`, or of the form that it closes.
    pub schedule: Option<Schedule>,
    /// The numbers of the last versions with this room and `name` that its author knew of.
    pub predecessors: Vec<u32>,
    pub isolation: Isolation,
    /// `None` closes the form.
    pub definition: Option<Definition>,
}

impl Version {
    /// Returns the first version of the form `name`, with the number 0.
    pub(crate) fn new(name: &str, definition: Option<Definition>) -> Self {
        let schedule = definition.as_ref().and_then(|definition| definition.schedule);
        Self { name: name.to_lowercase(), schedule, definition, ..Self::default() }
    }

    fn validate(&self) -> Result<(), FormError> {
        ensure!(self.number >> VERSION_BITS == 0, "number {} has over {VERSION_BITS} bits", self.number);
        validate_names("the form", [&self.name])?;
        let count = self.predecessors.len();
        ensure!(
            count <= MAX_PREDECESSOR_COUNT,
            "predecessors has {count} entries, but the limit is {MAX_PREDECESSOR_COUNT}"
        );
        let Some(definition) = &self.definition else { return Ok(()) };
        ensure!(definition.schedule == self.schedule, "schedule {:?} differs from the definition's", self.schedule);
        definition.validate()
    }

    pub fn encode(&self) -> Result<Payload, FormError> {
        self.validate()?;
        let bytes = postcard::to_stdvec(self).expect("postcard serializes a version");
        let byte_count = bytes.len();
        ensure!(
            byte_count <= MAX_FORM_BYTES => Refusal::FormSize { bytes: byte_count, limit: MAX_FORM_BYTES },
            "the form has {byte_count} bytes with its labels, but the limit is {MAX_FORM_BYTES}"
        );
        Ok(bytes.into())
    }

    /// Returns `None` for what [`Self::encode`] would refuse. It ignores trailing bytes.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes::<Self>(bytes).ok().filter(|version| version.validate().is_ok())
    }
}
