//! A form as its coordinator writes it, in TOML or JSON.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use thicket_core::ServerId;
use thicket_core::directory::{UserId, normalize_user_name};

use crate::definition::{Choice, Definition, Field, FieldKind, Label, UNDETERMINED_LANGUAGE, Version};
use crate::error::{FormError, Refusal, ensure};
use crate::schedule::Schedule;

pub const MAX_FILE_BYTES: usize = 48 * 1024;

/// The name and the file of each form that Thicket ships.
pub const TEMPLATES: [(&str, &str); 3] = [
    ("daily-count", include_str!("../templates/daily-count.toml")),
    ("supply-request", include_str!("../templates/supply-request.toml")),
    ("ics-213", include_str!("../templates/ics-213.toml")),
];

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(
    untagged,
    expecting = "expected a text, or a table of texts by language such as { en = \"Tents\", fr = \"Tentes\" }"
)]
enum LabelEntry {
    Text(String),
    Translations(BTreeMap<String, String>),
}

impl LabelEntry {
    fn into_label(self) -> Result<Label, FormError> {
        let texts = match self {
            Self::Text(text) => BTreeMap::from([(UNDETERMINED_LANGUAGE.to_owned(), text)]),
            Self::Translations(texts) => texts,
        };
        let mut label = Label::default();
        for (language, text) in texts {
            let previous = label.0.insert(language.to_lowercase().replace('_', "-"), text.trim().to_owned());
            ensure!(previous.is_none(), "the label {text:?} has the language {language:?} twice");
        }
        Ok(label)
    }
}

/// Without a label, the name is shown.
fn build_label(label: Option<LabelEntry>, name: &str) -> Result<Label, FormError> {
    label.unwrap_or_else(|| LabelEntry::Text(name.to_owned())).into_label()
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct LabelledChoice {
    name: String,
    label: Option<LabelEntry>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged, expecting = "expected a name, or a table with only name and label")]
enum ChoiceEntry {
    Name(String),
    Labelled(LabelledChoice),
}

fn build_choices(entries: Vec<ChoiceEntry>) -> Result<Vec<Choice>, FormError> {
    let build_choice = |entry| {
        let LabelledChoice { name, label } = match entry {
            ChoiceEntry::Name(name) => LabelledChoice { name, label: None },
            ChoiceEntry::Labelled(choice) => choice,
        };
        Ok(Choice { label: build_label(label, &name)?, name })
    };
    entries.into_iter().map(build_choice).collect()
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct FieldEntry {
    name: String,
    #[serde(rename = "type")]
    kind: FieldKind,
    label: Option<LabelEntry>,
    #[serde(default)]
    required: bool,
    #[serde(default)]
    choices: Vec<ChoiceEntry>,
}

/// `docs/manual/forms.md` describes the keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FormFile {
    pub name: String,
    title: Option<LabelEntry>,
    pub period_hours: Option<u16>,
    pub utc_offset: Option<String>,
    #[serde(default)]
    pub collectors: Vec<String>,
    #[serde(default)]
    pub exempt_camps: Vec<String>,
    fields: Vec<FieldEntry>,
    #[serde(default)]
    states: Vec<ChoiceEntry>,
}

impl FormFile {
    pub fn parse_toml(text: &str) -> Result<Self, FormError> {
        let byte_count = text.len();
        ensure!(byte_count <= MAX_FILE_BYTES, "the file has {byte_count} bytes, but the limit is {MAX_FILE_BYTES}");
        toml::from_str(text).map_err(|error| FormError::new(error.to_string().trim_end().to_owned()))
    }

    /// Checks all that needs no server, and returns the file with each label as a table and each default value.
    pub fn normalize(self) -> Result<Self, FormError> {
        let author = UserId { server: ServerId(0), name: "author".into() };
        let definition = Some(self.clone().into_definition(&author, |_| Some(author.server))?);
        let version = Version::new(&self.name, definition);
        version.encode()?;
        let Definition { title, schedule, fields, states, .. } =
            version.definition.expect("the version has a definition");
        let convert_label = |Label(texts)| Some(LabelEntry::Translations(texts));
        let convert_choices = |choices: Vec<Choice>| {
            let convert_choice = |Choice { name, label }| LabelledChoice { name, label: convert_label(label) };
            choices.into_iter().map(convert_choice).map(ChoiceEntry::Labelled).collect()
        };
        let convert_field = |Field { name, kind, label, is_required, choices }| FieldEntry {
            name,
            kind,
            label: convert_label(label),
            required: is_required,
            choices: convert_choices(choices),
        };
        Ok(Self {
            name: version.name,
            title: convert_label(title),
            utc_offset: schedule.map(|schedule| schedule.format_offset()),
            fields: fields.into_iter().map(convert_field).collect(),
            states: convert_choices(states),
            ..self
        })
    }

    /// `author` is the collector if the file names none, and has the camp of a collector without one. `find_server` looks up a
    /// camp of the form's room.
    pub fn into_definition(
        self,
        author: &UserId,
        find_server: impl Fn(&str) -> Option<ServerId>,
    ) -> Result<Definition, FormError> {
        let resolve_camp = |key: &str, camp: &str| {
            find_server(&camp.trim().to_lowercase()).ok_or_else(|| {
                FormError::new(format!("{key} names the camp {camp:?}, which is not in the form's room"))
                    .with_refusal(Refusal::UnknownCamp { camp: camp.to_owned() })
            })
        };
        let resolve_collector = |address: &String| {
            let (name, server) = match address.split_once('@') {
                Some((name, camp)) => (name, resolve_camp("collectors", camp)?),
                None => (&**address, author.server),
            };
            let name = normalize_user_name(name.trim()).map_err(|error| {
                FormError::new(format!("collectors has {address:?}, which is not USER@CAMP: {error}"))
                    .with_refusal(Refusal::InvalidCollector { address: address.clone() })
            })?;
            Ok(UserId { server, name: name.into() })
        };
        let build_field = |FieldEntry { name, kind, label, required, choices }| {
            Ok(Field {
                label: build_label(label, &name)?,
                name,
                kind,
                is_required: required,
                choices: build_choices(choices)?,
            })
        };
        ensure!(
            self.period_hours.is_some() || self.utc_offset.is_none(),
            "utc_offset is only for a form with period_hours"
        );
        let utc_offset = self.utc_offset.unwrap_or_default();
        let mut definition = Definition {
            title: build_label(self.title, &self.name)?,
            schedule: self.period_hours.map(|hours| Schedule::parse(hours, &utc_offset)).transpose()?,
            collectors: self.collectors.iter().map(resolve_collector).collect::<Result<_, _>>()?,
            exempt_servers: (self.exempt_camps.iter().map(|camp| resolve_camp("exempt_camps", camp)))
                .collect::<Result<_, _>>()?,
            fields: self.fields.into_iter().map(build_field).collect::<Result<_, _>>()?,
            states: build_choices(self.states)?,
        };
        definition.collectors.extend(self.collectors.is_empty().then(|| author.clone()));
        definition.validate().map(|()| definition)
    }
}
