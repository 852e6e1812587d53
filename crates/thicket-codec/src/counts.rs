//! Counts of the tokens that follow a context, in a frozen table or earlier in the same text.
//!
//! The table is a list of little-endian `u32`: the start index of each of 2^16 buckets, the total record count, then
//! the records. The top 16 bits of a context's hash select its bucket. From its lowest bit, a record holds a 4-bit
//! index into [`COUNT_LEVELS`], a token, and the next bits of the hash as a check. The records of a bucket are sorted.

use crate::FormatError;
use crate::file_format::{Sections, Version};
use crate::vocabulary::Token;

/// A little-endian `u32` of the table.
pub(crate) type Record = [u8; 4];

/// The part of the preceding normalized text that a count is conditioned on.
#[derive(Clone, Copy)]
struct Context {
    /// The last word may be incomplete.
    word_count: usize,
    /// Shortens the context in long words, and in scripts without spaces.
    max_bytes: usize,
}

pub(crate) const TABLE_CONTEXT_COUNT: usize = 3;
const TABLE_CONTEXTS: [Context; TABLE_CONTEXT_COUNT] = [
    Context { word_count: 1, max_bytes: 1 },
    Context { word_count: 1, max_bytes: 7 },
    Context { word_count: 2, max_bytes: 16 },
];
/// Context lengths of the counts within a text, in tokens.
pub(crate) const RECENT_ORDERS: [usize; 3] = [0, 1, 2];
/// Only this many of the latest tokens are counted, which keeps coding time linear in the length of the text.
const RECENT_TOKEN_COUNT: usize = 512;

const COUNT_LEVELS: [u64; 16] = [1, 2, 3, 4, 6, 8, 12, 17, 25, 38, 60, 100, 170, 300, 550, 1000];
const COUNT_BITS: u32 = 4;
const BUCKET_BITS: u32 = 16;
const INDEX_LENGTH: usize = (1 << BUCKET_BITS) + 1;

fn get_check_shift(version: Version) -> u32 {
    COUNT_BITS + version.get_token_bits()
}

/// Returns the bucket in bits 32 to 47, and the check at its position in a record.
fn hash_context(text: &[u8], Context { word_count, max_bytes }: Context, check_shift: u32) -> u64 {
    let suffix = &text[text.len().saturating_sub(max_bytes)..];
    let byte_count = suffix.rsplit(|&byte| byte == b' ').take(word_count).map(|word| word.len() + 1).sum();
    let mix_value = |hash: u64, value: u64| (hash.rotate_left(29) ^ (value + 1)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let bytes = suffix.iter().rev().take(byte_count);
    let hash = bytes.fold(mix_value(0, max_bytes as u64), |hash, &byte| mix_value(hash, byte.into()));
    hash >> (32 - BUCKET_BITS + check_shift) << check_shift
}

pub(crate) fn sum_counts(records: &[Record]) -> u64 {
    records.iter().map(|record| COUNT_LEVELS[usize::from(record[0]) % COUNT_LEVELS.len()]).sum()
}

/// Splits `records`, whose counts sum to `total`, before token `middle`. Returns both parts and their sums.
pub(crate) fn split_records(
    records: &[Record],
    total: u64,
    middle: usize,
    version: Version,
) -> ([&[Record]; 2], [u64; 2]) {
    let token_mask = version.get_vocabulary_size() - 1;
    let get_token = |record: &Record| (u32::from_le_bytes(*record) >> COUNT_BITS) as usize & token_mask;
    let (lower, upper) = records.split_at(records.partition_point(|record| get_token(record) < middle));
    let lower_total = if lower.len() <= upper.len() { sum_counts(lower) } else { total - sum_counts(upper) };
    ([lower, upper], [lower_total, total - lower_total])
}

fn get_bucket(table: &[Record], bucket_index: usize) -> Option<&[Record]> {
    let (starts, records) = table.split_at_checked(INDEX_LENGTH)?;
    let [start, end] = [bucket_index, bucket_index + 1].map(|index| u32::from_le_bytes(starts[index]) as usize);
    records.get(start..end)
}

/// Checks that `table` is empty, or that its buckets are in bounds and sorted.
pub(crate) fn validate_table(table: &[Record]) -> Result<(), FormatError> {
    let get_key = |record: &Record| u32::from_le_bytes(*record) >> COUNT_BITS;
    let is_sorted = |records: &[Record]| records.is_sorted_by(|left, right| get_key(left) < get_key(right));
    if table.is_empty() || (0..1 << BUCKET_BITS).all(|index| get_bucket(table, index).is_some_and(is_sorted)) {
        return Ok(());
    }
    Err(FormatError::InvalidSection { section: "count table", defect: "a bucket is out of bounds or not sorted" })
}

/// Returns the records of the table for context `context_index` at the end of `text`.
pub(crate) fn find_table_records<'a>(sections: Sections<'a>, text: &[u8], context_index: usize) -> &'a [Record] {
    let (table, check_shift) = (sections.table, get_check_shift(sections.version));
    let hash = hash_context(text, TABLE_CONTEXTS[context_index], check_shift);
    let (bucket, check) = (get_bucket(table, (hash >> 32) as usize).unwrap_or_default(), hash as u32 >> check_shift);
    // A binary search would wait for one cache miss after another.
    let find_start = |check: u32| {
        bucket.iter().map(|&record| u32::from(u32::from_le_bytes(record) >> check_shift < check)).sum::<u32>() as usize
    };
    &bucket[find_start(check)..find_start(check + 1)]
}

/// Returns a record of count 1 for each earlier occurrence in `history` of its last `order` tokens.
pub(crate) fn collect_recent_records(history: &[Token], order: usize) -> Vec<Record> {
    let history = &history[history.len().saturating_sub(RECENT_TOKEN_COUNT)..];
    let matches = history.windows(order + 1).filter(|window| history.ends_with(&window[..order]));
    let mut records: Vec<u32> = matches.map(|window| u32::from(window[order]) << COUNT_BITS).collect();
    records.sort_unstable();
    records.into_iter().map(u32::to_le_bytes).collect()
}

/// Builds a table of at most `max_bytes` by dropping the contexts with the fewest occurrences for each record.
///
/// A context that occurs once is always dropped: it predicts little, and would store its message verbatim.
pub(crate) fn build_table<'a>(
    base: Sections<'_>,
    messages: impl Iterator<Item = &'a Vec<Token>>,
    max_bytes: usize,
) -> Vec<Record> {
    let Some(max_record_count) = (max_bytes / size_of::<Record>()).checked_sub(INDEX_LENGTH) else {
        return Vec::new();
    };
    let (vocabulary, check_shift) = (base.get_vocabulary(), get_check_shift(base.version));
    let mut occurrences = Vec::new();
    for tokens in messages {
        let mut text = Vec::new();
        for &token in tokens {
            let hashes = TABLE_CONTEXTS.map(|context| hash_context(&text, context, check_shift));
            occurrences.extend(hashes.map(|hash| hash | u64::from(token) << COUNT_BITS));
            text.extend(vocabulary.get_bytes(token));
        }
    }
    occurrences.sort_unstable();
    let contexts = occurrences.chunk_by(|left, right| left >> check_shift == right >> check_shift);
    let mut contexts: Vec<&[u64]> = contexts.filter(|context| context.len() >= 2).collect();
    contexts.sort_by_cached_key(|context| {
        std::cmp::Reverse(context.len() as u64 * 256 / (context.chunk_by(u64::eq).count() as u64 + 1))
    });

    let mut records = Vec::new();
    for context in contexts {
        let runs: Vec<&[u64]> = context.chunk_by(u64::eq).collect();
        if records.len() + runs.len() > max_record_count {
            break;
        }
        let divisor = runs.iter().map(|run| (run.len() as u64).div_ceil(COUNT_LEVELS[15])).fold(1, u64::max);
        records.extend(runs.iter().map(|run| run[0] | quantize_count(run.len() as u64 / divisor)));
    }
    records.sort_unstable();
    let starts = (0..INDEX_LENGTH as u64).map(|bucket| records.partition_point(|record| record >> 32 < bucket) as u32);
    starts.chain(records.iter().map(|&record| record as u32)).map(u32::to_le_bytes).collect()
}

/// Returns the index of the element of [`COUNT_LEVELS`] that is nearest to `count`.
fn quantize_count(count: u64) -> u64 {
    COUNT_LEVELS.windows(2).take_while(|levels| levels[0] + levels[1] < 2 * count).count() as u64
}
