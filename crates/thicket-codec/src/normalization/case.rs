//! Replaces capitals with markers and small letters.

use crate::file_format::Version;

/// Mode marker: capitals in the body have their own markers.
const MIXED_CASE: char = 'E';
/// Mode marker: all letters of the body that have a case are capitals.
const UPPERCASE: char = 'U';
pub(super) const MODE_MARKERS: [char; 2] = [MIXED_CASE, UPPERCASE];
/// The next letter is a capital. Like [`CAPITAL_RUN`], it precedes the space before that letter, if there is one.
const CAPITAL_LETTER: char = 'C';
/// The next run of letters is in capitals.
const CAPITAL_RUN: char = 'W';

/// The first and last capital, the distance between capitals, and the distance to the small letter.
///
/// The standard library's mappings change with each version of Unicode, and a stored code must never change meaning.
const CASE_RANGES: [(u32, u32, u32, u32); 21] = [
    (0x41, 0x5a, 1, 32),
    (0xc0, 0xd6, 1, 32),
    (0xd8, 0xde, 1, 32),
    (0x100, 0x12e, 2, 1),
    (0x139, 0x147, 2, 1),
    (0x14a, 0x176, 2, 1),
    (0x179, 0x17d, 2, 1),
    (0x181, 0x181, 1, 210),
    (0x18a, 0x18a, 1, 205),
    (0x198, 0x1a0, 8, 1),
    (0x1af, 0x1b3, 4, 1),
    (0x218, 0x21a, 2, 1),
    (0x391, 0x3a1, 1, 32),
    (0x3a3, 0x3a9, 1, 32),
    (0x400, 0x40f, 1, 80),
    (0x410, 0x42f, 1, 32),
    (0x48a, 0x4be, 2, 1),
    (0x4d0, 0x4fe, 2, 1),
    (0x531, 0x556, 1, 48),
    (0x1e00, 0x1e94, 2, 1),
    (0x1ea0, 0x1efe, 2, 1),
];

/// Returns the other case of `letter`, if it is a capital or a small letter as `is_capital` says.
fn convert_case(letter: char, is_capital: bool, version: Version) -> Option<char> {
    let range_count = if version == Version::One { 1 } else { CASE_RANGES.len() };
    CASE_RANGES[..range_count].iter().find_map(|&(first, last, step, distance)| {
        let capital = u32::from(letter).checked_sub(if is_capital { 0 } else { distance })?;
        let is_in_range = (first..=last).contains(&capital) && (capital - first).is_multiple_of(step);
        char::from_u32(if is_capital { capital + distance } else { capital }).filter(|_| is_in_range)
    })
}

/// Returns a mode marker, a space, and `body` without capitals.
pub(super) fn fold_case(body: &str, version: Version) -> String {
    let is_small = |letter: char| convert_case(letter, false, version).is_some();
    // Each character in lower case, and whether it was a capital.
    let fold_letter = |letter| convert_case(letter, true, version).map_or((letter, false), |small| (small, true));
    let letters: Vec<(char, bool)> = body.chars().map(fold_letter).collect();
    if !body.chars().any(is_small) && letters.iter().filter(|(_, is_capital)| *is_capital).count() >= 2 {
        return [UPPERCASE, ' '].into_iter().chain(letters.iter().map(|&(letter, _)| letter)).collect();
    }
    let mut output = String::from_iter([MIXED_CASE, ' ']);
    let mut append_letters = |marker: Option<char>, letters: &[(char, bool)]| {
        if let Some(marker) = marker {
            output.insert(output.len() - usize::from(output.ends_with(' ')), marker);
        }
        output.extend(letters.iter().map(|(letter, _)| letter));
    };
    let mut runs = letters.chunk_by(|left, right| left.1 == right.1).peekable();
    while let Some(run @ [(_, is_capital), ..]) = runs.next() {
        if !is_capital {
            append_letters(None, run);
        } else if run.len() >= 2 && runs.peek().is_none_or(|next_run| !is_small(next_run[0].0)) {
            append_letters(Some(CAPITAL_RUN), run);
        } else {
            run.chunks(1).for_each(|letter| append_letters(Some(CAPITAL_LETTER), letter));
        }
    }
    output
}

/// Inverts [`fold_case`]. `folded` starts with a mode marker.
pub(super) fn restore_case(folded: &str, version: Version) -> String {
    let mut body = String::with_capacity(folded.len());
    let (mut pending_marker, mut is_in_run) = (None, false);
    for character in folded.chars().skip(1) {
        if character == CAPITAL_LETTER || character == CAPITAL_RUN {
            pending_marker = Some(character);
        } else if let Some(capital) = convert_case(character, false, version) {
            is_in_run |= pending_marker == Some(CAPITAL_RUN);
            let is_capital = pending_marker.take().is_some() || is_in_run || folded.starts_with(UPPERCASE);
            body.push(if is_capital { capital } else { character });
        } else {
            is_in_run = false;
            body.push(character);
        }
    }
    body.strip_prefix(' ').unwrap_or(&body).to_owned()
}
