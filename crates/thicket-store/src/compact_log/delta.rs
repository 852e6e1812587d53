//! The difference between two byte strings of one length, as runs of: offset (2 bytes), length (2), new bytes.
//!
//! A run with [`SHIFT_FLAG`] in its length has no bytes: they are those of the base, two bytes earlier. An insertion
//! into a page moves its array of cell pointers in that way.

const RUN_HEADER_BYTES: usize = 4;
const SHIFT_FLAG: usize = 1 << 15;
const SHIFT_BYTES: usize = 2;
/// A shorter shift would not pay for its header and that of the next run.
const MIN_SHIFTED_BYTES: usize = 12;

/// Appends to `output` the runs that turn `base` into `target`. Both are shorter than [`SHIFT_FLAG`].
pub fn encode_delta(base: &[u8], target: &[u8], output: &mut Vec<u8>) {
    let find_change = |start: usize| (start..target.len()).find(|&index| base[index] != target[index]);
    let is_shifted = |index: usize| index >= SHIFT_BYTES && target.get(index) == Some(&base[index - SHIFT_BYTES]);
    let starts_shift = |start: usize| (start..start + MIN_SHIFTED_BYTES).all(is_shifted);
    let mut next_change = find_change(0);
    while let Some(start) = next_change {
        let (is_shift, mut end) = (starts_shift(start), start + 1);
        while is_shift && is_shifted(end) {
            end += 1;
        }
        next_change = find_change(end);
        while let Some(index) =
            next_change.filter(|&index| !is_shift && index <= end + RUN_HEADER_BYTES && !starts_shift(index))
        {
            (end, next_change) = (index + 1, find_change(index + 1));
        }
        let length = (end - start) | if is_shift { SHIFT_FLAG } else { 0 };
        output.extend([start, length].into_iter().flat_map(|value| (value as u16).to_le_bytes()));
        output.extend(if is_shift { &[] } else { &target[start..end] });
    }
}

/// Returns `None` if `delta` is malformed.
pub fn apply_delta(base: &[u8], mut delta: &[u8]) -> Option<Vec<u8>> {
    let mut target = base.to_vec();
    while !delta.is_empty() {
        let (header, rest) = delta.split_first_chunk::<RUN_HEADER_BYTES>()?;
        let [start, length] = [0, 2].map(|index| usize::from(u16::from_le_bytes([header[index], header[index + 1]])));
        let run;
        (run, delta) = match length.checked_sub(SHIFT_FLAG) {
            Some(length) => (base.get(start.checked_sub(SHIFT_BYTES)?..)?.get(..length)?, rest),
            None => rest.split_at_checked(length)?,
        };
        target.get_mut(start..start + run.len())?.copy_from_slice(run);
    }
    Some(target)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn delta_round_trips_and_any_bytes_cause_no_panic(
            base in vec(0..4u8, 24..300),
            edits in vec((any::<prop::sample::Index>(), any::<u8>(), any::<bool>()), 0..6),
        ) {
            let (mut target, mut delta) = (base.clone(), Vec::new());
            for (index, byte, is_insertion) in edits {
                let index = index.index(base.len());
                target.splice(index..index + usize::from(!is_insertion), vec![byte; 1 + usize::from(is_insertion)]);
            }
            target.truncate(base.len());
            encode_delta(&base, &target, &mut delta);
            apply_delta(&base, &target);
            prop_assert_eq!(apply_delta(&base, &delta), Some(target));
        }
    }
}
