//! Reads counts and positions as people type them, in the digits of any script.

use std::fmt;

use thicket_config::convert_digit;

use crate::values::ValueError;

pub(crate) const MAX_COUNT: u32 = 999_999_999;
/// A position's unit is a degree divided by this, or about a metre.
const UNITS_PER_DEGREE: i32 = 100_000;
pub(crate) const MAX_LATITUDE: i32 = 90 * UNITS_PER_DEGREE;
pub(crate) const MAX_LONGITUDE: i32 = 180 * UNITS_PER_DEGREE;
const ARABIC_DECIMAL_MARK: char = '\u{66b}';

/// Returns `text` trimmed, with ASCII digits, spaces, commas and minus signs, and without the marks of writing direction.
pub(crate) fn normalize_digits(text: &str) -> String {
    let convert_character = |character: char| match character {
        '\u{61c}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}' | '\u{feff}' => None,
        '−' | '–' | '－' => Some('-'),
        '،' | '，' => Some(','),
        '．' => Some('.'),
        '؛' => Some(';'),
        _ if character.is_whitespace() => Some(' '),
        _ => Some(convert_digit(character)),
    };
    text.chars().filter_map(convert_character).collect::<String>().trim().to_owned()
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// A single point or comma before three digits is a decimal mark in some countries, and groups thousands in others.
pub(crate) fn parse_count(text: &str) -> Result<u32, ValueError> {
    let text = normalize_digits(text);
    let separator = text.chars().find(|character| !character.is_ascii_digit()).unwrap_or(' ');
    let groups = Vec::from_iter(text.split(separator));
    let (first, later_groups) = groups.split_first().expect("a split has a part");
    // South Asia has groups of two before the last one.
    let has_groups_of = |length| {
        later_groups.split_last().is_none_or(|(last, middle)| {
            last.len() == 3
                && middle.iter().all(|group| group.len() == length)
                && first.len() <= length
                && !first.starts_with('0')
        })
    };
    let is_grouped = groups.iter().all(|group| is_digits(group)) && (has_groups_of(3) || has_groups_of(2));
    match separator {
        '.' | ',' if is_grouped && groups.len() == 2 => Err(ValueError::AmbiguousNumber(groups.concat())),
        '.' | ',' | ' ' | '\'' | '’' | '\u{66c}' if is_grouped => {
            groups.concat().parse().ok().filter(|&count| count <= MAX_COUNT).ok_or(ValueError::LargeCount)
        }
        _ => Err(ValueError::InvalidCount),
    }
}

/// In units of 0.00001 degrees. North and east are positive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position {
    pub latitude: i32,
    pub longitude: i32,
}

/// `hemispheres` are the letters for a positive and for a negative angle. One may precede or follow it.
fn parse_angle(text: &str, hemispheres: [char; 2], limit: i32) -> Option<i32> {
    let text = text.trim();
    let strip_letter = |letter: char| text.strip_prefix(letter).or(text.strip_suffix(letter));
    let positive = strip_letter(hemispheres[0]).or(text.strip_prefix('+'));
    let negative = strip_letter(hemispheres[1]).or(text.strip_prefix('-'));
    let (sign, number) = positive.map(|rest| (1.0, rest)).or(negative.map(|rest| (-1.0, rest))).unwrap_or((1.0, text));
    let number = number.trim().trim_end_matches(['°', ' ']);
    // Without decimals, `18,5` would be read as two angles.
    let (whole, fraction) = number.split_once(['.', ',', ARABIC_DECIMAL_MARK])?;
    let degrees: f64 =
        format!("{whole}.{fraction}").parse().ok().filter(|_| is_digits(whole) && is_digits(fraction))?;
    let units = (degrees * f64::from(UNITS_PER_DEGREE)).round();
    (units <= f64::from(limit)).then_some((sign * units) as i32)
}

impl Position {
    /// Reads the latitude and then the longitude, in decimal degrees.
    pub(crate) fn parse(text: &str) -> Result<Self, ValueError> {
        const MAX_BYTES: usize = 80;
        let text = normalize_digits(text).to_uppercase();
        let text = text.trim_start_matches("GEO:").trim_start_matches('(').trim_end_matches(')');
        let parse_at = |(index, _): (usize, &str)| {
            let latitude = parse_angle(&text[..index], ['N', 'S'], MAX_LATITUDE)?;
            Some(Self { latitude, longitude: parse_angle(&text[index + 1..], ['E', 'W'], MAX_LONGITUDE)? })
        };
        let mut separators = text.match_indices([',', ';', '/', ' ']).filter(|_| text.len() <= MAX_BYTES);
        separators.find_map(parse_at).ok_or(ValueError::InvalidPosition)
    }

    pub fn get_degrees(self) -> [f64; 2] {
        [self.latitude, self.longitude].map(|units| f64::from(units) / f64::from(UNITS_PER_DEGREE))
    }
}

impl fmt::Display for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [latitude, longitude] = self.get_degrees();
        write!(formatter, "{latitude:.5}, {longitude:.5}")
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn counts_are_read_in_any_script_and_with_unambiguous_groups() {
        for text in
            ["1200", " 1 200 ", "1\u{202f}200", "1'200", "١٢٠٠", "\u{200f}١٬٢٠٠", "۱۲۰۰", "१२००", "１２００", "01200"]
        {
            assert_eq!(parse_count(text), Ok(1200), "{text:?}");
        }
        for text in ["1,200,000", "1.200.000", "12,00,000", "1 200 000"] {
            assert_eq!(parse_count(text), Ok(1_200_000), "{text:?}");
        }
        assert_eq!(parse_count("0"), Ok(0));
    }

    #[test]
    fn other_numbers_are_refused_with_their_cause() {
        for text in ["1.200", "1,200", "١،٢٠٠"] {
            assert_eq!(parse_count(text), Err(ValueError::AmbiguousNumber("1200".to_owned())), "{text:?}");
        }
        for text in [
            "1.5",
            "0.200",
            "١٫٢٠٠",
            "-3",
            "12 3",
            "3-5",
            "1,200.50",
            "1e3",
            "12 tents",
            "½",
            "2²",
            "1O",
            "~40",
            "1200,000",
        ] {
            assert_eq!(parse_count(text), Err(ValueError::InvalidCount), "{text:?}");
        }
        for text in ["1000000000", "99999999999999999999999"] {
            assert_eq!(parse_count(text), Err(ValueError::LargeCount));
        }
    }

    #[test]
    fn positions_are_read_as_phones_and_people_write_them() {
        for text in [
            "18.5392, -72.335",
            "18.5392,-72.335",
            "(18.539200, -72.335004)",
            "18,5392; −72,335",
            "18,5392, -72,335",
            "18,5392 -72,335",
            "18.5392° N, 72.335° W",
            "n18.5392 w72.335",
            "N 18.5392 W 72.335",
            "geo:18.5392,-72.335",
            "١٨٫٥٣٩٢، -٧٢٫٣٣٥",
        ] {
            assert_eq!(Position::parse(text), Ok(Position { latitude: 1_853_920, longitude: -7_233_500 }), "{text:?}");
        }
        for text in [
            "18,5",
            "18.5",
            "91.0, 0.0",
            "0.0, 181.0",
            "72.335 W, 18.5 N",
            "-18.5 S, 3.0",
            "18°32'21\"N 72°20'6\"W",
            "1.0 2.0 3.0",
        ] {
            assert_eq!(Position::parse(text), Err(ValueError::InvalidPosition), "{text:?}");
        }
    }

    proptest! {
        #[test]
        fn formatted_position_is_read_back(latitude in -MAX_LATITUDE..=MAX_LATITUDE, longitude in -MAX_LONGITUDE..=MAX_LONGITUDE) {
            let position = Position { latitude, longitude };
            prop_assert_eq!(Position::parse(&position.to_string()), Ok(position));
        }
    }
}
