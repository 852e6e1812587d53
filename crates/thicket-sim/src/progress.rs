//! The progress bar of long commands.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// Returns a bar of `length` steps, each one `unit`. It is drawn only if stderr is a terminal, and cleared on drop.
pub fn create_progress_bar(length: u64, unit: &'static str) -> ProgressBar {
    let style = ProgressStyle::with_template("{bar:30} {pos}/{len} {prefix} in {elapsed}, about {eta} left {wide_msg}")
        .expect("the template is a valid constant");
    ProgressBar::new(length).with_style(style).with_prefix(unit).with_finish(ProgressFinish::AndClear)
}
