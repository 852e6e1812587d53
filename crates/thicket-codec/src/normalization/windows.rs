//! Rewrites the scripts that have no tokens of their own, so that each of their letters is one token instead of three.
//!
//! A character becomes its offset in a *window* of 128 code points, written as a private-use character. A marker and
//! two such offsets select the window. All these scripts thus share 128 tokens, and the network, which was trained on
//! random substitutions, learns the alphabet of a text as it reads it.

const WINDOW_MARKER: char = 'S';
const FIRST_OFFSET: u32 = 0xe000;
const WINDOW_SIZE: u32 = 128;

/// Returns the first code point of the window for `character`, or `None` if it stays as it is.
fn select_window(character: char) -> Option<u32> {
    match u32::from(character) {
        // Armenian, Hiragana and Katakana each cross a multiple of 128.
        0x530..0x590 => Some(0x510),
        0x3040..0x30a0 => Some(0x3040),
        0x30a0..0x3100 => Some(0x30a0),
        code @ (0x380..0x400 | 0x590..0x600 | 0x700..0x900 | 0x980..0xb80 | 0xc00..0x1100 | 0x1380..0x1d00)
        | code @ (0x2c00..0x2e00 | 0xa000..0xac00 | 0xe000..0xe080 | 0x10000..0x1f000) => {
            Some(code - code % WINDOW_SIZE)
        }
        _ => None,
    }
}

pub(super) fn apply_windows(text: &str) -> String {
    let write_offset = |offset: u32| char::from_u32(FIRST_OFFSET + offset).expect("the offset is below 128");
    let (mut output, mut window) = (String::with_capacity(text.len()), 0);
    for character in text.chars() {
        let Some(own_window) = select_window(character) else {
            output.push(character);
            continue;
        };
        if !(window..window + WINDOW_SIZE).contains(&character.into()) {
            window = own_window;
            output.extend([WINDOW_MARKER, write_offset(window >> 11), write_offset((window >> 4) % WINDOW_SIZE)]);
        }
        output.push(write_offset(u32::from(character) - window));
    }
    output
}

/// Inverts [`apply_windows`].
pub(super) fn remove_windows(text: &str) -> String {
    let read_offset =
        |character: char| u32::from(character).checked_sub(FIRST_OFFSET).filter(|&offset| offset < WINDOW_SIZE);
    let (mut output, mut window, mut characters) = (String::with_capacity(text.len()), 0, text.chars());
    while let Some(character) = characters.next() {
        if character == WINDOW_MARKER {
            window = characters.by_ref().take(2).filter_map(read_offset).fold(0, |high, low| high << 7 | low) << 4;
        } else {
            output.push(read_offset(character).and_then(|offset| char::from_u32(window + offset)).unwrap_or(character));
        }
    }
    output
}
