//! Settings and measurements of the current process and thread.

use std::io;
use std::path::Path;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use ssc_types::ProcessUsage;

/// The stack size of the threads that execute or compile Wasm.
pub(crate) const STACK_BYTES: usize = 8 << 20;

/// Raises the soft limit on open descriptors as far as the system allows, and returns it.
pub fn raise_descriptor_limit() -> u64 {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let current = current.unwrap_or(u64::MAX);
    // macOS refuses its nominal hard limit, and accepts 10,240.
    let mut candidates = [maximum.unwrap_or(1 << 20), 10_240].into_iter().filter(|limit| *limit > current);
    candidates
        .find(|limit| setrlimit(Resource::Nofile, Rlimit { current: Some(*limit), maximum }).is_ok())
        .unwrap_or(current)
}

/// Keeps the keys in the memory of this process out of core dumps, and from debuggers of the same user.
///
/// `RLIMIT_CORE` is not enough, because Linux ignores it when `core_pattern` names a program.
pub fn disable_core_dumps() -> io::Result<()> {
    #[cfg(target_os = "linux")]
    rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable)?;
    Ok(setrlimit(Resource::Core, Rlimit { current: Some(0), ..getrlimit(Resource::Core) })?)
}

/// Returns the cores on which the current thread may run, if the system reports them.
#[cfg(target_os = "linux")]
pub fn get_thread_affinity() -> Option<Vec<usize>> {
    let set = rustix::thread::sched_getaffinity(None).ok()?;
    Some((0..rustix::thread::CpuSet::MAX_CPU).filter(|core| set.is_set(*core)).collect())
}

#[cfg(not(target_os = "linux"))]
pub fn get_thread_affinity() -> Option<Vec<usize>> {
    None
}

/// Confines the current thread, and the processes that it starts, to `cores`.
#[cfg(target_os = "linux")]
pub fn set_thread_affinity(cores: &[usize]) -> io::Result<()> {
    use rustix::thread::{CpuSet, sched_setaffinity};

    let mut set = CpuSet::new();
    for &core in cores {
        if core >= CpuSet::MAX_CPU {
            return Err(io::Error::other(format!("core {core} does not exist")));
        }
        set.set(core);
    }
    Ok(sched_setaffinity(None, &set)?)
}

#[cfg(not(target_os = "linux"))]
pub fn set_thread_affinity(_cores: &[usize]) -> io::Result<()> {
    Err(io::Error::new(io::ErrorKind::Unsupported, "core affinity requires Linux"))
}

/// Adds `increment` to the nice value of the current thread.
pub(crate) fn lower_thread_priority(increment: i32) {
    // Only Linux has a nice value per thread.
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::nice(increment) {
        tracing::warn!("cannot lower the priority of a background thread: {error}");
    }
}

/// Makes this process end when its parent, whose ID is `parent_pid`, ends.
pub fn exit_with_parent(parent_pid: u32) -> io::Result<()> {
    let has_parent = move || std::os::unix::process::parent_id() == parent_pid;
    // SIGKILL also ends a paused process.
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    #[cfg(not(target_os = "linux"))]
    std::thread::Builder::new().name("ssc-parent".into()).spawn(move || {
        while has_parent() {
            std::thread::sleep(Duration::from_millis(500));
        }
        std::process::exit(1);
    })?;
    if has_parent() { Ok(()) } else { Err(io::Error::other(format!("process {parent_pid} is not the parent"))) }
}

/// Measures this process, and the file system of its data directory.
pub(crate) fn measure_process(data_path: &Path) -> ProcessUsage {
    let [rss_bytes, max_rss_bytes] = measure_rss_bytes();
    let [disk_total_bytes, disk_available_bytes] = measure_disk(data_path);
    let cpu_time_us = measure_process_cpu_time().as_micros() as u64;
    ProcessUsage { rss_bytes, max_rss_bytes, cpu_time_us, disk_total_bytes, disk_available_bytes }
}

/// Returns the size and the available space of the file system of `path`, or zeros if they are unknown.
pub(crate) fn measure_disk(path: &Path) -> [u64; 2] {
    rustix::fs::statvfs(path)
        .map_or([0; 2], |disk| [disk.f_blocks, disk.f_bavail].map(|count| count.saturating_mul(disk.f_frsize)))
}

/// Returns the current and the peak resident memory of this process, or 0 without `/proc`. Unlike `getrusage`, the peak
/// excludes the memory of the parent at the time of the spawn.
fn measure_rss_bytes() -> [u64; 2] {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    ["VmRSS:", "VmHWM:"].map(|name| {
        let field = status.lines().find_map(|line| line.strip_prefix(name)?.trim().strip_suffix(" kB"));
        field.and_then(|kibibytes| kibibytes.parse::<u64>().ok()).unwrap_or(0) << 10
    })
}

pub(crate) fn measure_process_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

pub(crate) fn measure_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use rustix::process::{DumpableBehavior, dumpable_behavior};

    #[test]
    fn process_without_core_dumps_is_not_dumpable() {
        assert_eq!(dumpable_behavior().unwrap(), DumpableBehavior::Dumpable);
        super::disable_core_dumps().unwrap();
        assert_eq!(dumpable_behavior().unwrap(), DumpableBehavior::NotDumpable);
    }
}
