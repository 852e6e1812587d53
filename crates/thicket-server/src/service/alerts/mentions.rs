//! Finds the users whom a text mentions.

use std::collections::BTreeSet;

use thicket_core::directory::normalize_user_name;

/// The punctuation of the page's languages that can adjoin an address, and the marks of text direction.
const SEPARATORS: &str = ",;!?¡¿()[]<>\"«»“”،؛؟…*/\u{61c}\u{200e}\u{200f}\u{2066}\u{2067}\u{2068}\u{2069}";

/// Returns the normalized names of those users of `server` that `text` has as `@USER`, `USER@SERVER` or `@USER@SERVER`, or as
/// Matrix clients write them: `@USER:SERVER` and `USER (SERVER)`.
pub fn list_mentioned_users(text: &str, server: &str) -> BTreeSet<String> {
    let server = server.to_lowercase();
    let text = text.replace(&format!(" ({server})"), &format!("@{server}"));
    let words = text.split(|character: char| character.is_whitespace() || SEPARATORS.contains(character));
    let parse_mention = |word: &str| {
        let word = word.trim_matches(['.', ':', '\'', '’']);
        let word = word.strip_suffix("'s").or(word.strip_suffix("’s")).unwrap_or(word);
        let (name, named_server) = match word.strip_prefix('@') {
            Some(address) => address.split_once(['@', ':']).unwrap_or((address, &server)),
            None => word.split_once('@')?,
        };
        normalize_user_name(name).ok().filter(|_| named_server.to_lowercase() == server)
    };
    words.filter_map(parse_mention).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_each_form_of_a_mention_and_no_other_name() {
        for (text, expected) in [
            ("@Amina, call @jean.paul.", &["amina", "jean.paul"][..]),
            ("ask amina@HQ or @jean@hq: now", &["amina", "jean"]),
            ("@amina:hq is @jean's driver", &["amina", "jean"]),
            ("Amina Diallo (amina@hq): ok", &["amina"]),
            ("amina (hq): ok", &["amina"]),
            ("مرحبا \u{200f}@أمينة، كيف", &["أمينة"]),
            ("@JOSE\u{301}?", &["josé"]),
            ("amina, @amina@field, amina@hq.org, @amina:field, amina (field), @ and @@hq", &[]),
        ] {
            assert_eq!(Vec::from_iter(list_mentioned_users(text, "hq")), expected, "{text}");
        }
    }

    proptest::proptest! {
        #[test]
        fn text_without_an_address_mentions_nobody(text in "[^@(]*") {
            assert!(list_mentioned_users(&text, "hq").is_empty());
        }

        #[test]
        fn mention_is_found_in_any_surrounding_text(before in ".*", after in "[^(]*") {
            assert!(list_mentioned_users(&format!("{before} @amina {after}"), "hq").contains("amina"));
        }
    }
}
