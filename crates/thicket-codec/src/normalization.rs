//! A reversible rewrite of a text into the form that the model predicts.
//!
//! `Go to HQ.` becomes `.EC go toW hq`: the final punctuation, a mode marker, then a space and the body in lower case.
//! ASCII capitals no longer occur as text, so they serve as the markers. Folding the case lets `WATER` and `water`
//! share statistics. Moving the punctuation means that the model never pays to predict *where* the text ends, which
//! the length of the code already says.

const ENDING_CHARACTERS: [char; 8] = ['.', '?', '!', ' ', ')', ':', '"', '؟'];
/// Mode marker: capitals in the body have their own markers.
const MIXED_CASE: u8 = b'E';
/// Mode marker: all ASCII letters of the body are capitals.
const UPPERCASE: u8 = b'U';
/// The next letter is a capital. Like [`CAPITAL_RUN`], it precedes the space before that letter, if there is one.
const CAPITAL_LETTER: u8 = b'C';
/// The next run of letters is in capitals.
const CAPITAL_RUN: u8 = b'W';

/// Upper bound of the normalized length of a text: a marker for each byte, the mode marker and the space.
pub(crate) const MAX_NORMALIZED_BYTES: usize = 2 * crate::MAX_TEXT_BYTES + 2;

pub(crate) fn normalize_text(text: &str) -> Vec<u8> {
    let (body, ending) = text.as_bytes().split_at(text.trim_end_matches(ENDING_CHARACTERS).len());
    let mut output = ending.to_vec();
    if body.is_empty() {
        return output;
    }
    if !body.iter().any(u8::is_ascii_lowercase) && body.iter().filter(|byte| byte.is_ascii_uppercase()).count() >= 2 {
        output.extend([UPPERCASE, b' ']);
        output.extend(body.to_ascii_lowercase());
        return output;
    }
    output.extend([MIXED_CASE, b' ']);
    let mut runs = body.chunk_by(|left, right| left.is_ascii_uppercase() == right.is_ascii_uppercase()).peekable();
    while let Some(run) = runs.next() {
        if !run[0].is_ascii_uppercase() {
            output.extend(run);
        } else if run.len() >= 2 && runs.peek().is_none_or(|next_run| !next_run[0].is_ascii_lowercase()) {
            append_capitals(&mut output, CAPITAL_RUN, run);
        } else {
            run.chunks(1).for_each(|letter| append_capitals(&mut output, CAPITAL_LETTER, letter));
        }
    }
    output
}

fn append_capitals(output: &mut Vec<u8>, marker: u8, letters: &[u8]) {
    output.insert(output.len() - usize::from(output.ends_with(b" ")), marker);
    output.extend(letters.to_ascii_lowercase());
}

/// Inverts [`normalize_text`]. Accepts any input.
pub(crate) fn restore_text(normalized: &[u8]) -> Vec<u8> {
    let Some(mode_index) = normalized.iter().position(|&byte| byte == MIXED_CASE || byte == UPPERCASE) else {
        return normalized.to_vec();
    };
    let mut body = Vec::with_capacity(normalized.len());
    let (mut pending_marker, mut is_in_run) = (None, false);
    for &byte in &normalized[mode_index + 1..] {
        if byte == CAPITAL_LETTER || byte == CAPITAL_RUN {
            pending_marker = Some(byte);
        } else if byte.is_ascii_lowercase() {
            is_in_run |= pending_marker == Some(CAPITAL_RUN);
            let is_capital = pending_marker.take().is_some() || is_in_run || normalized[mode_index] == UPPERCASE;
            body.push(if is_capital { byte.to_ascii_uppercase() } else { byte });
        } else {
            is_in_run = false;
            body.push(byte);
        }
    }
    [body.strip_prefix(b" ").unwrap_or(&body), &normalized[..mode_index]].concat()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn moves_punctuation_and_marks_capitals() {
        for (text, expected) in [
            ("Go to HQ.", ".EC go toW hq"),
            ("ETA 14:35?!", "?!U eta 14:35"),
            ("40 IDPs, McKay :)", " :)E 40C iCdCps,C mcCkay"),
            ("...", "..."),
        ] {
            assert_eq!(String::from_utf8(normalize_text(text)).unwrap(), expected);
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn restores_every_text(text in "[CEUWcew  .?1é؟]{0,12}") {
            let normalized = normalize_text(&text);
            prop_assert!(normalized.len() <= 2 * text.len() + 2);
            prop_assert_eq!(restore_text(&normalized), text.as_bytes());
        }
    }
}
