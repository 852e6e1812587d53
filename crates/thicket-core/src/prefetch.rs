//! Requests for cache lines that are about to be used.
//!
//! A node's state is rarely in the CPU cache, because its events are far apart. Requested together, many lines take
//! little longer to load than one. A prefetch never changes a result, so a missing or obsolete one only costs time.

use std::collections::VecDeque;

/// Starts to load the memory of `value`, but not the memory that it points to. Does nothing except on x86-64.
#[inline]
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    if let Some(last_offset) = size_of_val(value).checked_sub(1) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};

        const CACHE_LINE_BYTES: usize = 64;

        let start = std::ptr::from_ref(value).cast::<i8>();
        // SAFETY: every x86-64 processor supports SSE, and a prefetch cannot fault.
        let prefetch_line = |offset| unsafe { _mm_prefetch::<_MM_HINT_T0>(start.wrapping_add(offset)) };
        (0..last_offset.div_ceil(CACHE_LINE_BYTES)).for_each(|index| prefetch_line(index * CACHE_LINE_BYTES));
        prefetch_line(last_offset);
    }
}

/// Prefetches the first `count` elements of `queue`.
pub(crate) fn prefetch_front<T>(queue: &VecDeque<T>, count: usize) {
    let (first, second) = queue.as_slices();
    prefetch_value(&first[..first.len().min(count)]);
    prefetch_value(&second[..second.len().min(count.saturating_sub(first.len()))]);
}
