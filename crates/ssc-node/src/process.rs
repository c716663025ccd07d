//! Settings and measurements of the current process and thread.

use std::io;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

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

/// Confines the current thread, and the processes that it starts, to `cores`.
#[cfg(target_os = "linux")]
pub(crate) fn set_thread_affinity(cores: &[usize]) -> io::Result<()> {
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
pub(crate) fn set_thread_affinity(_cores: &[usize]) -> io::Result<()> {
    Err(io::Error::new(io::ErrorKind::Unsupported, "core affinity requires Linux"))
}
