//! A reversible rewrite of a text into the form that the model predicts.
//!
//! `Go to HQ.` becomes `.EC go toW hq`: the final punctuation, a mode marker, then a space and the body in lower case.
//! ASCII capitals no longer occur as text, so they serve as the markers. Folding the case lets `WATER` and `water`
//! share statistics. Moving the punctuation means that the model never pays to predict *where* the text ends, which
//! the length of the code already says.
//!
//! Version 2 also folds decomposed accents and local digits, each under a marker before the mode marker, and rewrites
//! the scripts that have no tokens.

mod case;
mod variants;
mod windows;

use self::case::{MODE_MARKERS, fold_case, restore_case};
use crate::file_format::Version;

fn get_ending_characters(version: Version) -> &'static str {
    match version {
        Version::One => ".?! ):\"؟",
        Version::Two => ".?! ):\"؟۔।።。？！",
    }
}

pub(crate) fn normalize_text(text: &str, version: Version) -> String {
    let body = text.trim_end_matches(|character| get_ending_characters(version).contains(character));
    let ending = &text[body.len()..];
    match version {
        _ if body.is_empty() => ending.to_owned(),
        Version::One => format!("{ending}{}", fold_case(body, version)),
        Version::Two => {
            let (markers, body) = variants::fold_variants(body);
            format!("{ending}{markers}{}", windows::apply_windows(&fold_case(&body, version)))
        }
    }
}

/// Inverts [`normalize_text`]. Accepts any input.
pub(crate) fn restore_text(normalized: &str, version: Version) -> String {
    let Some(mode_index) = normalized.find(MODE_MARKERS) else {
        return normalized.to_owned();
    };
    let (header, body) = normalized.split_at(mode_index);
    match version {
        Version::One => restore_case(body, version) + header,
        Version::Two => {
            let ending = header.trim_end_matches(|character: char| character.is_ascii_uppercase());
            let body = restore_case(&windows::remove_windows(body), version);
            variants::restore_variants(&header[ending.len()..], body) + ending
        }
    }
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
            assert_eq!([Version::One, Version::Two].map(|version| normalize_text(text, version)), [expected; 2]);
        }
    }

    #[test]
    fn version_two_folds_case_accents_digits_and_scripts() {
        for (text, expected) in [
            ("МІСТ ЗРУЙНОВАНО", "U міст зруйновано"),
            ("E\u{301}cole ferme\u{301}e", "DEC école fermée"),
            ("१२ जना।", "।HE 12 जना"),
            ("१२ or 12", "E १२ or 12"),
            ("Να α", "EC S\u{e000}\u{e038}\u{e03d}\u{e031} \u{e031}"),
        ] {
            assert_eq!(normalize_text(text, Version::Two), expected);
        }
    }

    #[test]
    fn restores_every_character() {
        for character in char::MIN..='\u{20000}' {
            let text = format!("{character}{character} a{character}");
            assert_eq!(restore_text(&normalize_text(&text, Version::Two), Version::Two), text);
        }
    }

    const CHARACTERS: &str = "[CDEFSUWcew  .?1é؟ЇїΣςσԱրא٣۳।\u{301}\u{323}\u{e000}\u{e038}\u{e07f}\u{1e922}]{0,12}";

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn restores_every_text(text in CHARACTERS) {
            for version in [Version::One, Version::Two] {
                prop_assert_eq!(&restore_text(&normalize_text(&text, version), version), &text);
                // A wrong code decodes to text that was never normalized.
                restore_text(&text, version);
            }
            prop_assert!(normalize_text(&text, Version::One).len() <= 2 * text.len() + 2);
        }
    }
}
