//! Collects validation errors, so that an operator sees all of them at once.

use std::collections::{HashMap, HashSet};
use std::fmt::{self, Debug, Display};

const MAX_NAME_BYTES: usize = 64;
const MAX_LISTED_CONTEXTS: usize = 3;

#[derive(Debug, Default)]
pub struct Problems(Vec<String>);

impl Problems {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn into_messages(self) -> Vec<String> {
        self.0
    }

    pub fn into_result(self) -> Result<(), Self> {
        if self.is_empty() { Ok(()) } else { Err(self) }
    }

    pub(crate) fn add_problem(&mut self, message: String) {
        self.0.push(message);
    }

    /// Adds each of `others` with the prefix `context`.
    pub(crate) fn add_problems(&mut self, context: impl Display, others: Self) {
        self.0.extend(others.0.iter().map(|message| format!("{context}: {message}")));
    }

    /// Returns the value of `result`, or adds its error with the prefix `context`.
    pub(crate) fn record_error<T>(&mut self, context: impl Display, result: Result<T, impl Display>) -> Option<T> {
        result.map_err(|error| self.add_problem(format!("{context}: {error:#}"))).ok()
    }

    pub(crate) fn check_value(&mut self, is_valid: bool, field: impl Display, value: impl Debug, rule: impl Display) {
        if !is_valid {
            self.add_problem(format!("{field} is {value:?}, but must be {rule}"));
        }
    }

    /// Checks that the `name` fields of the list `list_name` are well formed and unique.
    pub(crate) fn check_names<'a>(&mut self, list_name: &str, names: impl Iterator<Item = &'a String>) {
        let mut seen_names = HashSet::new();
        for (index, name) in names.enumerate() {
            let field = format_args!("{list_name}[{index}].name");
            let is_valid = !name.is_empty() && name.trim() == name && !name.contains(char::is_control);
            self.check_value(is_valid, field, name, "non-empty, without control characters or surrounding spaces");
            self.check_value(seen_names.insert(name), field, name, "unique");
        }
    }

    /// Server names also name directories, and travel in roster updates.
    pub(crate) fn check_server_names<'a>(&mut self, list_name: &str, names: impl Iterator<Item = &'a String> + Clone) {
        self.check_names(list_name, names.clone());
        for (index, name) in names.enumerate() {
            let is_valid = name.len() <= MAX_NAME_BYTES && !name.contains('/') && !name.starts_with('.');
            let rule = format_args!("at most {MAX_NAME_BYTES} bytes, without a slash or a leading dot");
            self.check_value(is_valid, format_args!("{list_name}[{index}].name"), name, rule);
        }
    }
}

impl Problems {
    /// Returns the messages, with one for all that differ only in the context before the first colon.
    fn merge_messages(&self) -> Vec<String> {
        let mut groups: Vec<(&str, Vec<&str>)> = Vec::new();
        let mut group_indexes = HashMap::new();
        for message in &self.0 {
            let (context, cause) =
                message.split_once(": ").map_or((None, &message[..]), |(context, cause)| (Some(context), cause));
            let index = *group_indexes.entry(cause).or_insert(groups.len());
            if index == groups.len() {
                groups.push((cause, Vec::new()));
            }
            groups[index].1.extend(context);
        }
        let format_group = |(cause, contexts): (&str, Vec<&str>)| match contexts.split_at_checked(MAX_LISTED_CONTEXTS) {
            _ if contexts.is_empty() => cause.to_owned(),
            Some((listed, omitted @ [_, ..])) => format!("{} and {} more: {cause}", listed.join(", "), omitted.len()),
            _ => format!("{}: {cause}", contexts.join(", ")),
        };
        groups.into_iter().map(format_group).collect()
    }
}

impl Display for Problems {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let messages = self.merge_messages();
        if let [message] = messages.as_slice() {
            return formatter.write_str(message.trim_end());
        }
        write!(formatter, "{} problems:", messages.len())?;
        messages.iter().try_for_each(|message| write!(formatter, "\n- {}", message.trim_end().replace('\n', "\n  ")))
    }
}

impl std::error::Error for Problems {}
