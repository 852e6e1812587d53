//! Pins the exact output of the built-in model, on which stored history and mixed-version federations depend.

use thicket_codec::Model;

/// (text, bit_count, bytes in hexadecimal)
const VECTORS: &[(&str, usize, &str)] = &[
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
fn builtin_model_has_the_published_id() {
    assert_eq!(Model::get_builtin().get_id().to_u32(), 0x13bc_73c8);
}

#[test]
fn texts_have_the_published_codes() {
    let model = Model::get_builtin();
    for &(text, bit_count, expected) in VECTORS {
        let coded = model.encode(text).unwrap();
        let hexadecimal: String = coded.bytes.iter().map(|byte| format!("{byte:02x}")).collect();
        assert_eq!((coded.bit_count, hexadecimal.as_str()), (bit_count, expected), "{text:?}");
        assert_eq!(model.decode(&coded.bytes, bit_count).unwrap(), text);
    }
}

#[test]
fn long_text_has_the_published_code() {
    let text = include_str!("data/operational.txt").lines().collect::<Vec<_>>().join(". ");
    let coded = Model::get_builtin().encode(&text).unwrap();
    assert_eq!((coded.bit_count, &blake3::hash(&coded.bytes).to_hex()[..16]), (5819, "2ba60142cb31fa31"));
}

#[test]
fn operational_lines_average_at_most_111_bits_without_their_length() {
    let lines: Vec<&str> = include_str!("data/operational.txt").lines().collect();
    let bit_counts = lines.iter().map(|line| Model::get_builtin().encode(line).unwrap().bit_count);
    let total_bits: usize = bit_counts.sum();
    assert!(total_bits <= 111 * lines.len(), "{total_bits} bits for {} lines", lines.len());
}
