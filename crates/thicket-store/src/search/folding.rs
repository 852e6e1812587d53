//! Removes the differences between spellings that a search ignores.
//!
//! The index stores the result, so a release that changes it must also empty the table `search_blocks`.

use thicket_config::convert_digit;
use unicode_normalization::UnicodeNormalization;

/// Returns whether writers commonly omit `character`. The vowel signs of Indic scripts and Thai are part of the spelling.
fn is_optional(character: char) -> bool {
    matches!(character,
        // Accents of Latin, Greek and Cyrillic; Hebrew points; Arabic tatweel, vowel marks and hamza; the nukta.
        '\u{300}'..='\u{36f}' | '\u{591}'..='\u{5bd}' | '\u{5c1}' | '\u{5c2}' | '\u{640}' | '\u{64b}'..='\u{65f}' | '\u{670}' | '\u{93c}'
        // Invisible: the soft hyphen, joiners, direction marks and variation selectors.
        | '\u{ad}' | '\u{61c}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}' | '\u{fe00}'..='\u{fe0f}' | '\u{feff}'
    )
}

fn replace_variant(character: char) -> impl Iterator<Item = char> {
    let (first, second) = match character {
        ..='\u{7f}' => (character, None),
        'ß' => ('s', Some('s')),
        'œ' => ('o', Some('e')),
        'æ' => ('a', Some('e')),
        // A stroke or a hook is part of its letter in Unicode, so no decomposition removes it.
        'đ' | 'ð' | 'ɗ' | 'ɖ' => ('d', None),
        'ł' => ('l', None),
        'ø' => ('o', None),
        'ħ' => ('h', None),
        'ŧ' => ('t', None),
        'ɓ' => ('b', None),
        'ƙ' => ('k', None),
        'ƴ' => ('y', None),
        'ς' => ('σ', None),
        'ı' => ('i', None),
        '‘' | '’' | 'ʼ' => ('\'', None),
        '‐' | '–' => ('-', None),
        'ٱ' => ('ا', None),
        'ى' | 'ی' => ('ي', None),
        'ک' => ('ك', None),
        'ة' => ('ه', None),
        '\u{901}' => ('\u{902}', None),
        _ => (convert_digit(character), None),
    };
    std::iter::once(first).chain(second)
}

/// Returns `text` in lower case, without optional marks, and with single spaces between its words.
pub fn fold_text(text: &str) -> String {
    let folded = if text.is_ascii() {
        text.to_ascii_lowercase()
    } else {
        let letters = text.nfkd().flat_map(char::to_lowercase).filter(|&character| !is_optional(character));
        // Composing again keeps a Korean or Japanese syllable from matching the start of another.
        letters.flat_map(replace_variant).nfc().collect()
    };
    Vec::from_iter(folded.split_whitespace()).join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn common_spellings_of_one_word_fold_alike() {
        for (first, second) in [
            ("L’ÉCOLE\n du  Cœur", "l'ecole du coeur"),
            ("İSTANBUL ırmak Straße", "istanbul irmak strasse"),
            ("إِلَى المستشـــفى", "الي المستشفي"),
            ("٤٠ خيمة", "40 خيمه"),
            ("ज़रूरत पाँच ५", "जरूरत पांच 5"),
            ("ＡＢＣ１２", "abc12"),
            ("ΟΔΌΣ", "οδος"),
            ("៤០ ໔໐ ௪௦ ૪૦ ੪੦ ༤༠ ߄߀", "40 40 40 40 40 40 40"),
            ("Đà Nẵng Łódź Tromsø Ɗanjuma", "da nang lodz tromso danjuma"),
        ] {
            assert_eq!(fold_text(first), fold_text(second));
        }
    }

    #[test]
    fn different_words_stay_different() {
        for (text, other) in [("कमी", "काम"), ("काम", "कम"), ("が", "か"), ("한", "하")] {
            assert!(!fold_text(text).contains(&fold_text(other)), "{text} contains {other}");
        }
    }
}
