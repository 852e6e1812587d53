//! Replaces `libfuzzer-sys` in `scripts/check-rust`. The real crate compiles C++, and enables a feature of `cc` that
//! would make CI compile SQLite twice.

#[macro_export]
macro_rules! fuzz_target {
    ($target:expr) => {
        const _: fn(&[u8]) = $target;
    };
}
