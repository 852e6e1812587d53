//! Pins the exact output of the built-in models, on which stored history and mixed-version federations depend.

use thicket_codec::Model;

/// The text, the bit count, and the bytes in hexadecimal.
type Vector = (&'static str, usize, &'static str);

const VECTORS: &[Vector] = &[
    ("", 0, ""),
    ("ok", 8, "a9"),
    ("Roger.", 13, "5720"),
    ("We need water and tents at the school.", 35, "67c4dd93a0"),
    ("Convoy 7 ETA 14:35, 4 trucks, 12t rice, 800 tarps", 85, "cffcfac48aca8e877fbfd0"),
    ("EVACUATE LOWER CAMP NOW!", 59, "05ee58ea271b6d40"),
    ("Nou bezwen dlo ak manje", 19, "e44ec0"),
    ("Où est le médecin ?", 30, "04ac5670"),
    ("Ou\u{300} est le me\u{301}decin ?", 50, "0306547359cac0"),
    ("МІСТ ЗРУЙНОВАНО", 28, "f4f7c790"),
    ("أين الماء؟", 27, "f5410200"),
    ("१२ जना घाइते।", 42, "f82eb01ecc40"),
    ("குடிநீர் தேவை", 24, "c79ed6"),
    ("需要饮用水", 39, "c9bb32ae66"),
    ("Χρειαζόμαστε νερό", 107, "caa788ab73c287d78352643e8c20"),
    ("first line\r\n\tsecond line 👍 ", 98, "0012e84b2958b4c047f27abc80"),
    ("\0", 20, "000000"),
];

const FIRST_MODEL_VECTORS: &[Vector] = &[
    ("", 0, ""),
    ("ok", 7, "b8"),
    ("Roger.", 14, "5c20"),
    ("We need water and tents at the school.", 36, "6c7ca98850"),
    ("Convoy 7 ETA 14:35, 4 trucks, 12t rice, 800 tarps", 102, "d7756d623071b3300185ac683c"),
    ("EVACUATE LOWER CAMP NOW!", 59, "06bebfa358075060"),
    ("Nou bezwen dlo ak manje", 19, "ede7e0"),
    ("Où est le médecin ?", 32, "058fe54b"),
    ("Міст зруйновано", 53, "cbd968556198d8"),
    ("أين الماء؟", 29, "ffb02998"),
    ("first line\r\n\tsecond line 👍 ", 155, "008d646750db0cd3b40a1eb6206e2203d0d8b120"),
    ("需要饮用水", 129, "000e99c80e8a679e9a5aee794a8e6b0b00"),
    ("\0", 20, "000000"),
];

#[test]
fn builtin_models_are_valid_and_have_the_published_ids() {
    let models = [Model::get_first_builtin(), Model::get_builtin()];
    assert_eq!(models.map(Model::verify_contents), [Ok(()), Ok(())]);
    assert_eq!(models.map(|model| model.get_id().to_u32()), [0x13bc_73c8, 0x5310_0ca9]);
    assert!(models.iter().map(|model| model.as_bytes().len()).sum::<usize>() <= 40_000_000);
}

#[test]
fn texts_have_the_published_codes() {
    for (model, vectors) in [(Model::get_first_builtin(), FIRST_MODEL_VECTORS), (Model::get_builtin(), VECTORS)] {
        for &(text, bit_count, expected) in vectors {
            let coded = model.encode(text).unwrap();
            let hexadecimal: String = coded.bytes.iter().map(|byte| format!("{byte:02x}")).collect();
            assert_eq!((coded.bit_count, hexadecimal.as_str()), (bit_count, expected), "{text:?}");
            assert_eq!(model.decode(&coded.bytes, bit_count).unwrap(), text);
        }
    }
}

#[test]
fn long_text_has_the_published_code() {
    let text = include_str!("data/operational.txt").lines().collect::<Vec<_>>().join(". ");
    let expected_codes = [(5819, "2ba60142cb31fa31"), (5516, "eb4ce19bb2167c5e")];
    for (model, expected) in [Model::get_first_builtin(), Model::get_builtin()].into_iter().zip(expected_codes) {
        let coded = model.encode(&text).unwrap();
        assert_eq!((coded.bit_count, &blake3::hash(&coded.bytes).to_hex()[..16]), expected);
    }
}

fn count_bits(text: &str) -> usize {
    Model::get_builtin().encode(text).unwrap().bit_count
}

#[test]
fn capitals_decomposed_accents_and_local_digits_cost_a_few_bits() {
    for (plain, variant) in [
        ("Міст зруйновано, потрібна питна вода", "МІСТ ЗРУЙНОВАНО, ПОТРІБНА ПИТНА ВОДА"),
        ("cần gấp nước sạch", "ca\u{302}\u{300}n ga\u{302}\u{301}p nu\u{31b}o\u{31b}\u{301}c sa\u{323}ch"),
        ("शिविरमा 245 जना घाइते छन्", "शिविरमा २४५ जना घाइते छन्"),
    ] {
        assert!(count_bits(variant) <= count_bits(plain) + 14, "{variant}");
    }
}

#[test]
fn scripts_absent_from_training_take_at_most_eight_bits_a_character() {
    for text in [
        "Χρειαζόμαστε πόσιμο νερό και κουβέρτες στο σχολείο",
        "আমাদের স্কুলে খাবার পানি ও কম্বল দরকার",
        "სკოლაში სასმელი წყალი და საბნები გვჭირდება",
        "אנחנו צריכים מי שתייה ושמיכות בבית הספר",
    ] {
        assert!(count_bits(text) <= 8 * text.chars().count(), "{} bits for {text}", count_bits(text));
    }
}

#[test]
fn operational_lines_average_at_most_111_bits_without_their_length() {
    let lines: Vec<&str> = include_str!("data/operational.txt").lines().collect();
    let bit_counts = lines.iter().map(|line| Model::get_builtin().encode(line).unwrap().bit_count);
    let total_bits: usize = bit_counts.sum();
    assert!(total_bits <= 111 * lines.len(), "{total_bits} bits for {} lines", lines.len());
}
