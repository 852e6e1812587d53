//! Removes the differences between spellings that a search ignores.
//!
//! The index stores the result, so a release that changes it must also empty the table `search_blocks`.

use unicode_normalization::UnicodeNormalization;

/// The digit zero of each script in Unicode 16, in ascending order. The other nine digits follow it.
const ZERO_DIGITS: [u32; 67] = [
    0x660, 0x6f0, 0x7c0, 0x966, 0x9e6, 0xa66, 0xae6, 0xb66, 0xbe6, 0xc66, 0xce6, 0xd66, 0xde6, 0xe50, 0xed0, 0xf20,
    0x1040, 0x1090, 0x17e0, 0x1810, 0x1946, 0x19d0, 0x1a80, 0x1a90, 0x1b50, 0x1bb0, 0x1c40, 0x1c50, 0xa620, 0xa8d0,
    0xa900, 0xa9d0, 0xa9f0, 0xaa50, 0xabf0, 0x104a0, 0x10d30, 0x10d40, 0x11066, 0x110f0, 0x11136, 0x111d0, 0x112f0,
    0x11450, 0x114d0, 0x11650, 0x116c0, 0x116d0, 0x116da, 0x11730, 0x118e0, 0x11950, 0x11bf0, 0x11c50, 0x11d50,
    0x11da0, 0x11f50, 0x16130, 0x16a60, 0x16ac0, 0x16b50, 0x16d70, 0x1e140, 0x1e2f0, 0x1e4f0, 0x1e5f1, 0x1e950,
];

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
        _ if character.is_numeric() => (ZERO_DIGITS.iter().find_map(find_digit).unwrap_or(character), None),
        _ => (character, None),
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
