//! The difference between two byte strings of one length, as runs of: offset (2 bytes), length (2), new bytes.

const RUN_HEADER_BYTES: usize = 4;

/// Appends to `output` the runs that turn `base` into `target`. Both are shorter than 65,536 bytes.
pub fn encode_delta(base: &[u8], target: &[u8], output: &mut Vec<u8>) {
    let mut changed = (0..target.len()).filter(|&index| base[index] != target[index]).peekable();
    while let Some(start) = changed.next() {
        let mut end = start + 1;
        while let Some(index) = changed.next_if(|&index| index <= end + RUN_HEADER_BYTES) {
            end = index + 1;
        }
        output.extend([start, end - start].into_iter().flat_map(|value| (value as u16).to_le_bytes()));
        output.extend(&target[start..end]);
    }
}

/// Returns `None` if `delta` is malformed.
pub fn apply_delta(bytes: &mut [u8], mut delta: &[u8]) -> Option<()> {
    while !delta.is_empty() {
        let (header, rest) = delta.split_first_chunk::<RUN_HEADER_BYTES>()?;
        let [start, length] = [0, 2].map(|index| usize::from(u16::from_le_bytes([header[index], header[index + 1]])));
        let (run, rest) = rest.split_at_checked(length)?;
        bytes.get_mut(start..start + length)?.copy_from_slice(run);
        delta = rest;
    }
    Some(())
}
