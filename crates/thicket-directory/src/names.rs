//! The rules for the names of users and rooms: PRECIS (RFC 8265 and 8266), and Unicode's confusables (UTS 39).

use precis_profiles::precis_core::Error as PrecisError;
use precis_profiles::precis_core::profile::PrecisFastInvocation;
use precis_profiles::{Nickname, UsernameCaseMapped};
use unicode_security::{MixedScript, is_potential_mixed_script_confusable_char, skeleton};

use thicket_base::message::MAX_USER_NAME_BYTES;

/// The limit for the names of rooms and users, after normalization.
pub const MAX_NAME_BYTES: usize = MAX_USER_NAME_BYTES;
/// Normalization shrinks a name by less than this factor, so longer input is refused without being processed.
const MAX_INPUT_BYTES: usize = 8 * MAX_NAME_BYTES;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NameError {
    #[error("the name has {0} bytes, but must have 1 to {MAX_NAME_BYTES}")]
    Length(usize),
    #[error("name {0:?} contains U+{1:04X}, which is not allowed at that position in a name")]
    Character(String, u32),
    #[error("name {0:?} is blank, or mixes left-to-right and right-to-left text")]
    Syntax(String),
    #[error("name {0:?} mixes the letters of several scripts, so it could be mistaken for another name")]
    MixedScripts(String),
}

fn apply_profile(name: &str, enforce: impl FnOnce(&str) -> Result<String, PrecisError>) -> Result<String, NameError> {
    if !(1..=MAX_INPUT_BYTES).contains(&name.len()) {
        return Err(NameError::Length(name.len()));
    }
    match enforce(name) {
        Ok(normalized) if normalized.is_empty() => Err(NameError::Syntax(name.to_owned())),
        Ok(normalized) if normalized.len() > MAX_NAME_BYTES => Err(NameError::Length(normalized.len())),
        Ok(normalized) => Ok(normalized),
        Err(PrecisError::BadCodepoint(character)) => Err(NameError::Character(name.to_owned(), character.cp)),
        Err(_) => Err(NameError::Syntax(name.to_owned())),
    }
}

/// Returns the form in which a user name is stored and compared: lower case, in NFC, with single spaces between words.
pub fn normalize_user_name(name: &str) -> Result<String, NameError> {
    let normalize_word = |word: &str| UsernameCaseMapped::enforce(word).map(String::from);
    let normalized = apply_profile(name, |_| {
        Ok(name.split_whitespace().map(normalize_word).collect::<Result<Vec<_>, _>>()?.join(" "))
    })?;
    // Lowercasing can give characters that the profile rejects, such as those of Cherokee. No request could name that form.
    apply_profile(name, |_| normalized.split(' ').map(normalize_word).collect())?;
    let imitates_other_script =
        |character: char| !character.is_ascii() && is_potential_mixed_script_confusable_char(character);
    if !normalized.as_str().is_single_script() && normalized.contains(imitates_other_script) {
        return Err(NameError::MixedScripts(name.to_owned()));
    }
    Ok(normalized)
}

/// Returns the form in which a room name is stored: in NFKC, with single spaces between words, and in its own case.
pub fn normalize_room_name(name: &str) -> Result<String, NameError> {
    apply_profile(name, |name| Nickname::enforce(name).map(String::from))
}

/// Returns the form in which a room name is compared. A stored name may predate the rules, so this accepts any text.
pub fn fold_room_name(name: &str) -> String {
    normalize_room_name(name).as_deref().unwrap_or(name).to_lowercase()
}

/// Returns the skeletons of `name` in its own case and in lower case. Names that look the same share one of them.
pub fn list_skeletons(name: &str) -> [String; 2] {
    let normalized = normalize_room_name(name).unwrap_or_else(|_| name.to_owned());
    [normalized.to_lowercase(), normalized].map(|text| skeleton(&text).flat_map(char::to_lowercase).collect())
}

/// Returns what all normalized user names that look like `name` have in common.
pub fn get_user_skeleton(name: &str) -> String {
    skeleton(name).flat_map(char::to_lowercase).collect()
}

/// Returns whether a reader could mistake one name for the other.
pub fn are_confusable(first: &str, second: &str) -> bool {
    let skeletons = list_skeletons(first);
    list_skeletons(second).iter().any(|skeleton| skeletons.contains(skeleton))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn user_names_have_one_form() {
        for (name, expected) in [
            ("Amina.Diallo", "amina.diallo"),
            ("jose\u{301}", "josé"),
            ("Олена", "олена"),
            ("Ｙｕｓｕｆ", "yusuf"),
            (" Jean  Ré ", "jean ré"),
            ("يوسف", "يوسف"),
            ("ɗanjuma", "ɗanjuma"),
            ("staff_07-b", "staff_07-b"),
        ] {
            assert_eq!(normalize_user_name(name).as_deref(), Ok(expected));
        }
    }

    #[test]
    fn rejects_user_names_that_hide_or_imitate_characters() {
        assert_eq!(normalize_user_name("ami\u{200b}na"), Err(NameError::Character("ami\u{200b}na".into(), 0x200b)));
        assert_eq!(normalize_user_name("\u{430}mina"), Err(NameError::MixedScripts("\u{430}mina".into())));
        assert_eq!(normalize_user_name(&"é".repeat(33)), Err(NameError::Length(66)));
        for name in ["", " ", "a\u{202e}b", "a\0", "aيوسف", "ᏣᎳᎩ"] {
            assert!(normalize_user_name(name).is_err(), "{name:?}");
        }
    }

    #[test]
    fn room_names_keep_their_case_and_compare_without_it() {
        assert_eq!(normalize_room_name(" De\u{301}po\u{302}t  Nord").as_deref(), Ok("Dépôt Nord"));
        assert_eq!(fold_room_name("DE\u{301}PÔT nord"), "dépôt nord");
        assert!(normalize_room_name("orders\u{200b}").is_err());
    }

    #[test]
    fn detects_names_that_look_the_same() {
        for (first, second) in [("operations", "\u{43e}perations"), ("Illness", "lllness"), ("Ops", "OPS")] {
            assert!(are_confusable(first, second), "{first} {second}");
        }
        for (first, second) in [("depot", "dépôt"), ("team-1", "team-2"), ("mail", "mall")] {
            assert!(!are_confusable(first, second), "{first} {second}");
        }
    }
}
