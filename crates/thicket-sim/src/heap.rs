//! Huge pages for the heap of a simulation. Consecutive events belong to different nodes, so TLB misses are frequent.

/// Requests transparent huge pages for the main thread's later allocations. The process then retains freed memory.
///
/// This needs glibc on Linux. A failure only costs speed, so it is ignored.
pub fn enable_huge_pages() {
    #[cfg(all(target_os = "linux", target_env = "gnu", target_pointer_width = "64"))]
    {
        use nix::libc;

        const HUGE_PAGE_BYTES: usize = 2 << 20;
        /// Address space only: a page becomes resident on its first use.
        const RESERVED_BYTES: usize = 2 << 30;

        // SAFETY: `block` is never dereferenced and is freed once. `MADV_HUGEPAGE` does not change memory contents.
        unsafe {
            // With these options `block` extends the heap, and stays in it after `free`.
            libc::mallopt(libc::M_MMAP_MAX, 0);
            libc::mallopt(libc::M_TRIM_THRESHOLD, -1);
            let block = libc::aligned_alloc(HUGE_PAGE_BYTES, RESERVED_BYTES);
            if !block.is_null() {
                libc::madvise(block, RESERVED_BYTES, libc::MADV_HUGEPAGE);
                libc::free(block);
            }
        }
    }
}
