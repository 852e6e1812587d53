//! The entry point for the `model_sections` target in `fuzz/`, and a property test of the same function.

use std::sync::LazyLock;

use crate::Model;
use crate::counts::{Record, build_table};
use crate::file_format::{Sections, Version, build_file_from_sections};

const TEXT: &str = "Road 7 open, road é";
const EDIT_BYTES: usize = 8;

/// For each built-in model, a count table in which every context of [`TEXT`] has a record.
static BASES: LazyLock<[(Sections, Vec<Record>); 2]> = LazyLock::new(|| {
    [Model::get_first_builtin(), Model::get_builtin()].map(|model| {
        let sections = model.get_sections();
        (sections, build_table(sections, [&sections.tokenize_text(TEXT); 2].into_iter(), usize::MAX))
    })
});

/// Edits the sections of a small model and gives it a correct hash. If it loads, checks a round trip and returns it.
///
/// The first byte of `input` selects the version and the dimensions. Each further 8 bytes are one edit.
pub fn check_model_sections(input: &[u8]) -> Option<Model> {
    let (&dimension_bits, edits) = input.split_first()?;
    let (base, table) = &BASES[usize::from(dimension_bits >> 7)];
    let network = build_network(base, dimension_bits);
    let mut sections =
        [base.vocabulary, &network, base.mixer_weights.as_flattened(), table.as_flattened()].map(Vec::from);
    edits.as_chunks().0.iter().for_each(|&edit| apply_edit(&mut sections, edit));
    let file = build_file_from_sections(base.version, sections.each_ref().map(Vec::as_slice));
    let model = Model::from_bytes(file).ok()?;
    let coded = model.encode(TEXT).unwrap();
    assert_eq!(model.decode(&coded.bytes, coded.bit_count).unwrap(), TEXT);
    Some(model)
}

/// Returns a valid network section, whose weights are arbitrary bytes of that of `base`.
fn build_network(base: &Sections, dimension_bits: u8) -> Vec<u8> {
    let widths: [usize; 5] = std::array::from_fn(|index| 64 << (dimension_bits >> index & 1));
    let (pair_count, token_count) = (1 + usize::from(dimension_bits >> 5 & 3), base.version.get_vocabulary_size());
    let get_layer_bytes = |row_count: usize, column_count: usize| row_count * (column_count / 2 + 8);
    let (dimensions, weight_bytes) = match base.version {
        Version::One => {
            let [token_width, pair_width, state_width, hidden_width, output_width] = widths;
            let weight_bytes = token_count * (token_width + 4)
                + pair_count * (pair_width + 4)
                + get_layer_bytes(4 * state_width + hidden_width, token_width + pair_width + state_width)
                + get_layer_bytes(output_width, hidden_width)
                + get_layer_bytes(token_count, output_width);
            ([&[pair_count], &widths[..]].concat(), weight_bytes)
        }
        Version::Two => {
            let [block_count, width, hidden_width] = [widths[0] / 64, widths[1], widths[2]];
            let block_bytes =
                get_layer_bytes(2 * width + 256 + hidden_width, width) + get_layer_bytes(width, hidden_width);
            let weight_bytes = 128 * 128
                + token_count * (width / 2 + 4)
                + pair_count * (width / 4 + 4)
                + block_count * block_bytes
                + get_layer_bytes(token_count, width);
            (vec![pair_count, block_count, width, hidden_width], weight_bytes)
        }
    };
    let mut network = base.network[..64 + weight_bytes].to_vec();
    for (field, value) in network.as_chunks_mut().0.iter_mut().zip(dimensions) {
        *field = (value as u32).to_le_bytes();
    }
    network
}

/// Removes, inserts or overwrites a run of bytes. Short runs near either end of a section are the most likely.
fn apply_edit(sections: &mut [Vec<u8>; 4], edit: [u8; EDIT_BYTES]) {
    let [selector, value, length_exponent, offset_shift, offset_bytes @ ..] = edit;
    let section = &mut sections[usize::from(selector % 4)];
    let offset = (u32::from_le_bytes(offset_bytes) >> (offset_shift % 32)) as usize % (section.len() + 1);
    let start = if selector & 4 == 0 { offset } else { section.len() - offset };
    let length = 1 << (length_exponent % 32).saturating_sub(13);
    let range = start..section.len().min(start + length);
    match selector >> 3 {
        0 => drop(section.drain(range)),
        1 => drop(section.splice(start..start, vec![value; length.min(64)])),
        _ => section[range].fill(value),
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn edited_sections_with_correct_hash_are_rejected_or_round_trip(
            input in vec(any::<u8>(), 1 + EDIT_BYTES..4 * EDIT_BYTES),
            code in any::<[u8; 4]>(),
        ) {
            prop_assert!(check_model_sections(&input[..1]).is_some(), "the model without edits is invalid");
            // A degenerate model decodes up to `MAX_TOKEN_COUNT` tokens, which is too slow with coverage instrumentation.
            if let Some(Ok(text)) = check_model_sections(&input).map(|model| model.decode(&code, 32)) {
                prop_assert!(text.len() <= crate::MAX_TEXT_BYTES);
            }
        }
    }
}
