//! Removes the differences between spellings that a search ignores.
//!
//! The index stores the result, so a release that changes it must also empty the table `search_blocks`.

use unicode_normalization::UnicodeNormalization;

/// The digit zero of Arabic, Persian, Devanagari, Bengali, Thai and Burmese.
const ZERO_DIGITS: [u32; 6] = [0x660, 0x6f0, 0x966, 0x9e6, 0xe50, 0x1040];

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
    let find_digit = |zero: &u32| char::from_digit(u32::from(character).checked_sub(*zero)?, 10);
    let (first, second) = match character {
        ..='\u{7f}' => (character, None),
        'ß' => ('s', Some('s')),
        'œ' => ('o', Some('e')),
        'æ' => ('a', Some('e')),
        'ς' => ('σ', None),
        'ı' => ('i', None),
        '‘' | '’' | 'ʼ' => ('\'', None),
        '‐' | '–' => ('-', None),
        'ٱ' => ('ا', None),
        'ى' | 'ی' => ('ي', None),
        'ک' => ('ك', None),
        'ة' => ('ه', None),
        '\u{901}' => ('\u{902}', None),
        _ => (ZERO_DIGITS.iter().find_map(find_digit).unwrap_or(character), None),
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
