//! The page's strings, for the text that the server writes to a user.

use std::collections::HashMap;
use std::sync::LazyLock;

use axum::http::{HeaderMap, header};
use serde_json::Value;

use super::ASSETS;

/// The first is the default.
pub(crate) const LANGUAGES: [&str; 4] = ["en", "fr", "es", "ar"];
const RIGHT_TO_LEFT_LANGUAGE: &str = "ar";

static STRINGS: LazyLock<HashMap<&str, Value>> = LazyLock::new(|| {
    let parse_asset = |&(path, content): &(&'static str, &str)| {
        let language = path.strip_prefix("strings/")?.strip_suffix(".json")?;
        Some((language, content.parse().expect("a file of strings is JSON")))
    };
    ASSETS.iter().filter_map(parse_asset).collect()
});

/// Returns the first language in `Accept-Language` that the page has. Browsers list them in order of preference.
pub(crate) fn choose_language(headers: &HeaderMap) -> &'static str {
    let accepted = headers.get(header::ACCEPT_LANGUAGE).and_then(|value| value.to_str().ok()).unwrap_or_default();
    let mut codes = accepted.split(',').filter_map(|tag| tag.trim().split(['-', ';']).next());
    codes.find_map(|code| LANGUAGES.into_iter().find(|language| *language == code)).unwrap_or(LANGUAGES[0])
}

/// Returns the value of the attribute `dir`.
pub(crate) fn get_direction(language: &str) -> &'static str {
    if language == RIGHT_TO_LEFT_LANGUAGE { "rtl" } else { "ltr" }
}

/// Returns the string `key`, which has no plural forms, with each `{name}` replaced by that one of `parameters`.
pub(crate) fn format_text(language: &str, key: &str, parameters: &[(&str, &str)]) -> String {
    let find_template = |language| STRINGS.get(language)?[key].as_str();
    let mut parts = find_template(language).or_else(|| find_template(LANGUAGES[0])).unwrap_or(key).split('{');
    let mut text = parts.next().unwrap_or_default().to_owned();
    for (name, rest) in parts.filter_map(|part| part.split_once('}')) {
        let value = parameters.iter().find(|parameter| parameter.0 == name).map_or("", |parameter| parameter.1);
        // The isolation marks keep a Latin name from reordering the right-to-left sentence around it.
        text += &match language {
            RIGHT_TO_LEFT_LANGUAGE => format!("\u{2068}{value}\u{2069}{rest}"),
            _ => format!("{value}{rest}"),
        };
    }
    text
}
