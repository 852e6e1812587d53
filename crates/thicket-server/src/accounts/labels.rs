//! The free-form names by which people recognize a user or a device.

use anyhow::{Result, bail, ensure};

/// About 40 characters of Devanagari or Chinese.
pub const MAX_LABEL_BYTES: usize = 128;
/// Spreadsheets and phones surround right-to-left names with these.
pub(crate) const INVISIBLE_MARKS: [char; 5] = ['\u{200e}', '\u{200f}', '\u{61c}', '\u{200b}', '\u{feff}'];

/// Returns `text` with single spaces between its words, or `None` if it is blank. `field` names it in an error.
pub fn normalize_label(field: &str, text: &str) -> Result<Option<String>> {
    let text = text.replace(INVISIBLE_MARKS, "");
    let label = Vec::from_iter(text.split_whitespace()).join(" ");
    ensure!(label.len() <= MAX_LABEL_BYTES, "{field} has {} bytes, but the limit is {MAX_LABEL_BYTES}", label.len());
    let is_forbidden = |&character: &char| {
        character.is_control() || matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
    };
    if let Some(character) = label.chars().find(is_forbidden) {
        bail!("{field} is {label:?}, but must not contain the control character U+{:04X}", u32::from(character));
    }
    Ok(Some(label).filter(|label| !label.is_empty()))
}

/// Returns a name such as `Chrome, Android` for the header `User-Agent`.
pub fn describe_user_agent(user_agent: &str) -> Option<String> {
    // A browser also names those that it derives from, so the first match counts.
    const BROWSERS: [(&str, &str); 8] = [
        ("Edg", "Edge"),
        ("OPR/", "Opera"),
        ("SamsungBrowser/", "Samsung Internet"),
        ("Firefox/", "Firefox"),
        ("FxiOS/", "Firefox"),
        ("Chrome/", "Chrome"),
        ("CriOS/", "Chrome"),
        ("Safari/", "Safari"),
    ];
    const SYSTEMS: [(&str, &str); 7] = [
        ("Android", "Android"),
        ("iPhone", "iPhone"),
        ("iPad", "iPad"),
        ("Windows", "Windows"),
        ("CrOS", "ChromeOS"),
        ("Macintosh", "Mac"),
        ("Linux", "Linux"),
    ];
    let find_name = |names: &[(&str, &'static str)]| {
        names.iter().find(|(token, _)| user_agent.contains(token)).map(|entry| entry.1)
    };
    let program = find_name(&BROWSERS).or(user_agent.split_whitespace().next())?;
    let description = find_name(&SYSTEMS).map_or_else(|| program.to_owned(), |system| format!("{program}, {system}"));
    normalize_label("User-Agent", &description).ok()?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn labels_keep_their_script_and_reject_control_characters() {
        assert_eq!(normalize_label("name", " \u{200f}أمينة \n ديالو").unwrap().as_deref(), Some("أمينة ديالو"));
        assert_eq!(normalize_label("name", " ").unwrap(), None);
        for text in ["a\u{202e}b", "a\u{1b}[2J", &"é".repeat(65)] {
            assert!(normalize_label("name", text).is_err(), "{text:?}");
        }
    }

    #[test]
    fn user_agent_gives_browser_and_system_or_the_program() {
        let phone = "Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/131.0.0.0 Mobile Safari/537.36";
        for (user_agent, expected) in [(phone, Some("Chrome, Android")), ("curl/8.5.0", Some("curl/8.5.0")), ("", None)]
        {
            assert_eq!(describe_user_agent(user_agent).as_deref(), expected);
        }
    }
}
