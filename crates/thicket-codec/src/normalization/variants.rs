//! Folds two habits of keyboards, decomposed accents and local digits, into one marker each for the whole text.

use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::decompose_canonical;

const DECOMPOSED: char = 'D';
/// The marker and the zero of the Arabic, Persian, Devanagari, Bengali, Thai, Myanmar, Khmer and full-width digits.
const DIGIT_SETS: [(char, u32); 8] =
    [('F', 0x660), ('G', 0x6f0), ('H', 0x966), ('I', 0x9e6), ('J', 0xe50), ('K', 0x1040), ('L', 0x17e0), ('M', 0xff10)];

/// Returns the markers and the folded text.
pub(super) fn fold_variants(text: &str) -> (String, String) {
    let composed: String = text.nfc().collect();
    let (mut markers, mut text) = match composed != text && decompose_accents(&composed) == text {
        true => (DECOMPOSED.to_string(), composed),
        false => (String::new(), text.to_owned()),
    };
    let find_set = |digit: char| DIGIT_SETS.into_iter().find(|&(_, zero)| (zero..zero + 10).contains(&digit.into()));
    if let Some((marker, zero)) = text.chars().find_map(find_set)
        && !text.bytes().any(|byte| byte.is_ascii_digit())
    {
        markers.push(marker);
        text = move_digits(&text, zero, '0'.into());
    }
    (markers, text)
}

/// Inverts [`fold_variants`].
pub(super) fn restore_variants(markers: &str, mut text: String) -> String {
    if let Some((_, zero)) = DIGIT_SETS.into_iter().find(|&(marker, _)| markers.contains(marker)) {
        text = move_digits(&text, '0'.into(), zero);
    }
    if markers.contains(DECOMPOSED) { decompose_accents(&text) } else { text }
}

/// These Latin and Cyrillic blocks are full, and Unicode never changes a decomposition, so the result is stable.
fn decompose_accents(text: &str) -> String {
    let mut output = String::with_capacity(text.len());
    for character in text.chars() {
        match u32::from(character) {
            0xc0..0x250 | 0x400..0x500 | 0x1e00..0x1f00 => decompose_canonical(character, |part| output.push(part)),
            _ => output.push(character),
        }
    }
    output
}

fn move_digits(text: &str, old_zero: u32, new_zero: u32) -> String {
    let move_digit = |character: char| match u32::from(character).wrapping_sub(old_zero) {
        value @ 0..10 => char::from_u32(new_zero + value).expect("every set has ten digits"),
        _ => character,
    };
    text.chars().map(move_digit).collect()
}
