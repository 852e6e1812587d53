//! Tests of repairs, restores and rollbacks, on two nodes with real databases and a simulated clock.

mod access;
mod network;
mod pages;
mod restored_messages;
mod restores;
#[expect(dead_code)]
#[path = "../daemon/support.rs"]
mod support;

/// Runs `check_case` for each of `cases`, on a few threads.
fn check_in_parallel<T: Sync>(cases: &[T], check_case: impl Fn(&T) + Sync) {
    std::thread::scope(|scope| {
        for cases in cases.chunks(cases.len().div_ceil(8)) {
            scope.spawn(|| cases.iter().for_each(&check_case));
        }
    });
}
