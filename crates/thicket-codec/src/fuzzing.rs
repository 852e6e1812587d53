//! The entry point for the `model_sections` target in `fuzz/`, and a property test of the same function.

use std::sync::LazyLock;

use crate::Model;
use crate::counts::{Record, build_table};
use crate::file_format::{Sections, build_file_from_sections};
use crate::kernel::BLOCK_ROWS;
use crate::normalization::normalize_text;
use crate::vocabulary::VOCABULARY_SIZE;

const TEXT: &str = "Road 7 open, road é";
const EDIT_BYTES: usize = 8;

/// A count table in which every context of [`TEXT`] has a record.
static TABLE: LazyLock<Vec<Record>> = LazyLock::new(|| {
    let vocabulary = Model::get_builtin().get_sections().get_vocabulary();
    let tokens = vocabulary.tokenize_text(&normalize_text(TEXT));
    build_table(vocabulary, [&tokens; 2].into_iter(), usize::MAX)
});

/// Edits the sections of a small model and gives it a correct hash. If it loads, checks a round trip and returns it.
///
/// The first byte of `input` selects the network's dimensions. Each further 8 bytes are one edit.
pub fn check_model_sections(input: &[u8]) -> Option<Model> {
    let (&dimension_bits, edits) = input.split_first()?;
    let Sections { vocabulary, mixer_weights, .. } = Model::get_builtin().get_sections();
    let mut sections =
        [vocabulary, &build_network(dimension_bits), mixer_weights.as_flattened(), TABLE.as_flattened()].map(Vec::from);
    edits.as_chunks().0.iter().for_each(|&edit| apply_edit(&mut sections, edit));
    let file = build_file_from_sections(sections.each_ref().map(Vec::as_slice));
    let model = Model::from_bytes(file).ok()?;
    let coded = model.encode(TEXT).unwrap();
    assert_eq!(model.decode(&coded.bytes, coded.bit_count).unwrap(), TEXT);
    Some(model)
}

/// Returns a valid network section, whose weights are arbitrary bytes of the built-in one.
fn build_network(dimension_bits: u8) -> Vec<u8> {
    let widths = std::array::from_fn(|index| BLOCK_ROWS << (dimension_bits >> index & 1));
    let [token_width, pair_width, state_width, hidden_width, output_width] = widths;
    let (pair_count, feature_count) = (1 + usize::from(dimension_bits >> 5), token_width + pair_width + state_width);
    let get_layer_bytes = |row_count: usize, column_count: usize| row_count * (column_count / 2 + 8);
    let weight_bytes = VOCABULARY_SIZE * (token_width + 4)
        + pair_count * (pair_width + 4)
        + get_layer_bytes(4 * state_width + hidden_width, feature_count)
        + get_layer_bytes(output_width, hidden_width)
        + get_layer_bytes(VOCABULARY_SIZE, output_width);
    let mut network =
        Model::get_builtin().get_sections().network[..crate::network::HEADER_BYTES + weight_bytes].to_vec();
    for (field, value) in network.as_chunks_mut().0.iter_mut().zip([pair_count].into_iter().chain(widths)) {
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
            // A degenerate model decodes up to `MAX_NORMALIZED_BYTES` tokens, which is too slow with coverage instrumentation.
            if let Some(Ok(text)) = check_model_sections(&input).map(|model| model.decode(&code, 32)) {
                prop_assert!(text.len() <= crate::MAX_TEXT_BYTES);
            }
        }
    }
}
