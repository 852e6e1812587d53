//! Reads the values that a user has typed into a form.

use std::collections::BTreeMap;

use crate::answer::Value;
use crate::definition::{Choice, Field, FieldKind};
use crate::numbers::{MAX_COUNT, Position, normalize_digits, parse_count};

/// For all texts of one answer together.
pub const MAX_TEXT_BYTES: usize = 4000;
/// An error repeats at most this many characters of a name or a value.
const MAX_QUOTED_LENGTH: usize = 60;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ValueError {
    /// It has the digits without their separator.
    #[error("the separator may be a decimal mark or group thousands; write {0} if it groups thousands")]
    AmbiguousNumber(String),
    #[error("a count is a whole number of at least 0, or empty if it is unknown")]
    InvalidCount,
    #[error("a count is at most {MAX_COUNT}")]
    LargeCount,
    #[error("a position is a latitude and a longitude in decimal degrees, such as 18.5392, -72.335")]
    InvalidPosition,
    #[error("the choices are {0}")]
    UnknownChoice(String),
    #[error("the texts of an answer have at most {MAX_TEXT_BYTES} bytes together")]
    LongText,
    #[error("the field is required")]
    MissingValue,
    #[error("an answer needs at least one value")]
    EmptyAnswer,
    #[error("the form's fields are {0}")]
    UnknownField(String),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{field} is {text:?}, but {cause}")]
pub struct FieldError {
    pub field: String,
    pub text: String,
    pub cause: ValueError,
}

impl FieldError {
    pub fn new(field: &str, text: &str, cause: ValueError) -> Self {
        let [field, text] = [field, text].map(|text| text.chars().take(MAX_QUOTED_LENGTH).collect());
        Self { field, text, cause }
    }
}

fn join_names<'a>(names: impl Iterator<Item = &'a String>) -> String {
    Vec::from_iter(names.map(String::as_str)).join(", ")
}

impl Choice {
    /// Returns the index of the one of `choices` that has the name `text`, or else of the only one with that label.
    pub fn find_index(choices: &[Self], text: &str) -> Result<u32, ValueError> {
        let text = text.trim().to_lowercase();
        let find_only = |is_match: &dyn Fn(&Self) -> bool| {
            let mut indexes = (0..).zip(choices).filter(|(_, choice)| is_match(choice)).map(|(index, _)| index);
            indexes.next().filter(|_| indexes.next().is_none())
        };
        find_only(&|choice| choice.name.to_lowercase() == text)
            .or_else(|| find_only(&|choice| choice.label.0.values().any(|label| label.to_lowercase() == text)))
            .ok_or_else(|| ValueError::UnknownChoice(join_names(choices.iter().map(|choice| &choice.name))))
    }
}

/// Appends the lines of a text to `lines`.
fn parse_value<'a>(field: &Field, text: &'a str, lines: &mut Vec<&'a str>) -> Result<Option<Value>, ValueError> {
    let normalized = normalize_digits(text);
    if normalized.is_empty() || field.kind != FieldKind::Text && matches!(&*normalized, "?" | "؟") {
        return if field.is_required { Err(ValueError::MissingValue) } else { Ok(None) };
    }
    Ok(Some(match field.kind {
        FieldKind::Count => Value::Count(parse_count(text)?),
        FieldKind::Choice => Value::Choice(Choice::find_index(&field.choices, text)?),
        FieldKind::Position => Value::Position(Position::parse(text)?),
        FieldKind::Text => {
            let start = lines.len();
            lines.extend(text.trim().lines());
            if lines.iter().map(|line| line.len() + 1).sum::<usize>() > MAX_TEXT_BYTES + 1 {
                return Err(ValueError::LongText);
            }
            Value::Text { line_count: (lines.len() - start) as u32 }
        }
    }))
}

/// Returns a value for each of `fields` from `input`, whose keys are their names, and the lines of all texts as one text. An
/// absent or empty value is unknown.
pub fn parse_values(
    fields: &[Field],
    input: &BTreeMap<String, String>,
) -> Result<(Vec<Option<Value>>, String), FieldError> {
    let build_error = |field: &str, cause| FieldError::new(field, input.get(field).map_or("", String::as_str), cause);
    if let Some(name) = input.keys().find(|name| fields.iter().all(|field| field.name != **name)) {
        return Err(build_error(name, ValueError::UnknownField(join_names(fields.iter().map(|field| &field.name)))));
    }
    let mut lines = Vec::new();
    let parse_field = |field: &Field| {
        let text = input.get(&field.name).map_or("", String::as_str);
        parse_value(field, text, &mut lines).map_err(|cause| build_error(&field.name, cause))
    };
    let values = fields.iter().map(parse_field).collect::<Result<Vec<_>, _>>()?;
    if values.iter().all(Option::is_none) {
        return Err(build_error(&fields[0].name, ValueError::EmptyAnswer));
    }
    Ok((values, lines.join("\n")))
}

/// Returns the text of each of `values` that is one. `text` is from [`parse_values`].
pub fn split_texts(values: &[Option<Value>], text: &str) -> Vec<String> {
    let mut lines = text.split('\n');
    let take_lines = |value: &Value| {
        let &Value::Text { line_count } = value else { return None };
        Some(Vec::from_iter(lines.by_ref().take(line_count as usize)).join("\n"))
    };
    values.iter().flatten().filter_map(take_lines).collect()
}
