//! The checksum in the last bytes of each page, which SQLite reserves for extensions.

pub const PAGE_BYTES: usize = 4096;
/// Three 32-bit words: the CRC-32 of the rest of the page, and two that cancel it in a WAL frame's checksum.
pub const TRAILER_BYTES: usize = 12;
pub const CONTENT_BYTES: usize = PAGE_BYTES - TRAILER_BYTES;

pub type Page = [u8; PAGE_BYTES];

/// Writes the checksum of `page` into its trailer.
///
/// SQLite has already computed the checksum of the WAL frame that holds `page`. That checksum is linear in words of
/// native byte order, and adding (d, -d, -d) to the last three leaves it unchanged. The log therefore stays valid for
/// any SQLite program, and a checkpoint by such a program copies pages with valid checksums.
pub fn write_checksum(page: &mut Page) {
    let (content, trailer) = page.split_at_mut(CONTENT_BYTES);
    let (checksum, words) = (crc32fast::hash(content).to_le_bytes(), trailer.as_chunks_mut().0);
    let difference = u32::from_ne_bytes(checksum).wrapping_sub(u32::from_ne_bytes(words[0]));
    words[0] = checksum;
    for word in &mut words[1..] {
        *word = u32::from_ne_bytes(*word).wrapping_sub(difference).to_ne_bytes();
    }
}

pub fn has_valid_checksum(page: &[u8]) -> bool {
    page.len() == PAGE_BYTES
        && page[CONTENT_BYTES..].starts_with(&crc32fast::hash(&page[..CONTENT_BYTES]).to_le_bytes())
}
