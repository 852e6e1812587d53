//! One `thicket serve` child process.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, bail};
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{WaitPidFlag, waitpid};
use nix::unistd::{Pid, SysconfVar, sysconf};

use super::directory::NodeFiles;

const QUOTED_LOG_LINE_COUNT: usize = 5;

#[derive(Clone, Copy, Debug)]
pub struct ResourceSample {
    /// Resident anonymous memory. It excludes the executable, which all nodes share.
    pub private_bytes: u64,
    /// User and system time since the process started.
    pub cpu_s: f64,
    /// The time for which the present threads have been runnable without a core.
    pub core_wait_s: f64,
    /// A thread is in an uninterruptible wait, as during `fsync`.
    pub is_on_disk: bool,
}

/// Dropping it kills and reaps the process.
pub struct ServerProcess {
    child: Child,
    log_path: PathBuf,
    is_paused: bool,
}

impl ServerProcess {
    /// On Linux the kernel kills the process when the calling thread ends, even if that is by SIGKILL.
    pub fn spawn(executable: &Path, files: &NodeFiles) -> Result<Self> {
        let log = File::options().append(true).create(true).open(&files.log);
        let log = log.with_context(|| format!("cannot open {}", files.log.display()))?;
        let mut command = Command::new(executable);
        command.arg("serve").arg("--config").arg(&files.config);
        // In its own process group, it does not receive the terminal's SIGINT before we have read its last records.
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        #[cfg(target_os = "linux")]
        set_parent_death_signal(&mut command);
        let child = command.spawn().with_context(|| format!("cannot start {}", executable.display()))?;
        Ok(Self { child, log_path: files.log.clone(), is_paused: false })
    }

    pub fn get_id(&self) -> u32 {
        self.child.id()
    }

    /// Sends SIGSTOP and waits until every thread has stopped, or sends SIGCONT. Returns the previous value.
    pub fn set_paused(&mut self, is_paused: bool) -> Result<bool> {
        if is_paused != self.is_paused {
            self.check_running()?;
            let pid = Pid::from_raw(self.child.id().cast_signed());
            kill(pid, if is_paused { Signal::SIGSTOP } else { Signal::SIGCONT })?;
            if is_paused {
                waitpid(pid, Some(WaitPidFlag::WUNTRACED))?;
            }
        }
        Ok(std::mem::replace(&mut self.is_paused, is_paused))
    }

    /// Fails with the exit status and the end of the log if the process has exited.
    pub fn check_running(&mut self) -> Result<()> {
        let Some(status) = self.child.try_wait()? else { return Ok(()) };
        let log = fs::read_to_string(&self.log_path).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let last_lines = lines[lines.len().saturating_sub(QUOTED_LOG_LINE_COUNT)..].join("\n  ");
        bail!("the process ended with {status}; {} ends with:\n  {last_lines}", self.log_path.display())
    }

    /// Returns `None` if the process has exited or the system has no `/proc`.
    pub fn sample_resources(&self) -> Option<ResourceSample> {
        let read_file = |name: &str| fs::read_to_string(format!("/proc/{}/{name}", self.child.id())).ok();
        let private_kib: u64 =
            read_file("status")?.split_once("RssAnon:")?.1.split_whitespace().next()?.parse().ok()?;
        // utime and stime are the 12th and 13th fields after the command name, which may contain spaces.
        let stat = read_file("stat")?;
        let time_fields = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
        let tick_count: u64 = time_fields.map(|field| field.parse::<u64>().ok()).sum::<Option<_>>()?;
        let ticks_per_s = sysconf(SysconfVar::CLK_TCK).ok()??;
        let (mut core_wait_ns, mut is_on_disk) = (0, false);
        for thread in fs::read_dir(format!("/proc/{}/task", self.child.id())).ok()?.flatten() {
            let read_field = |name: &str, index| {
                let text = fs::read_to_string(thread.path().join(name)).ok()?;
                text.rsplit(')').next()?.split_whitespace().nth(index).map(str::to_owned)
            };
            core_wait_ns += read_field("schedstat", 1).and_then(|field| field.parse::<u64>().ok()).unwrap_or(0);
            is_on_disk |= read_field("stat", 0).is_some_and(|state| state == "D");
        }
        Some(ResourceSample {
            private_bytes: private_kib * 1024,
            cpu_s: tick_count as f64 / ticks_per_s as f64,
            core_wait_s: core_wait_ns as f64 / 1e9,
            is_on_disk,
        })
    }
}

impl Drop for ServerProcess {
    fn drop(&mut self) {
        if let Ok(None) = self.child.try_wait() {
            let _ = self.child.kill().and_then(|()| self.child.wait());
        }
    }
}

#[cfg(target_os = "linux")]
fn set_parent_death_signal(command: &mut Command) {
    let parent = Pid::this();
    let request_signal = move || {
        nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
        // The parent may have died between the fork and the request.
        if Pid::parent() == parent { Ok(()) } else { Err(nix::errno::Errno::ESRCH.into()) }
    };
    // SAFETY: the closure makes two async-signal-safe system calls, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(request_signal) };
}
