//! Makes the allocator of a simulation use transparent huge pages.
//!
//! Consecutive events belong to different nodes, so much of a run is spent on TLB misses. A server does not do this, since
//! it would use more memory. `journal/parallel-simulator.md` has the figures.

use std::os::unix::process::CommandExt;
use std::process::Command;

const TUNABLES_VARIABLE: &str = "GLIBC_TUNABLES";

/// Executes the same command again, since glibc reads its tunables only at the start of a process. Returns if the variable
/// is set, or if the program cannot be executed.
pub fn restart_with_huge_pages() {
    if cfg!(all(target_os = "linux", target_env = "gnu"))
        && std::env::var_os(TUNABLES_VARIABLE).is_none()
        && let Ok(executable) = std::env::current_exe()
    {
        let mut command = Command::new(executable);
        let _ = command.args(std::env::args_os().skip(1)).env(TUNABLES_VARIABLE, "glibc.malloc.hugetlb=1").exec();
    }
}
