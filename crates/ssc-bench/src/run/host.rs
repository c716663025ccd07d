//! The cores, the priority and the file system of the generator's host.

use std::path::Path;

use anyhow::{Result, ensure};

/// Fails unless all of `cores` are available to this process and at least one other remains.
pub fn validate_reserved_cores(cores: &[usize]) -> Result<()> {
    if cores.is_empty() {
        return Ok(());
    }
    let available = platform::list_cores()?;
    let missing: Vec<_> = cores.iter().filter(|core| !available.contains(core)).collect();
    ensure!(missing.is_empty(), "the cores {missing:?} are not among the available cores {available:?}");
    ensure!(
        available.iter().any(|core| !cores.contains(core)),
        "the replicas would use all {} available cores; leave at least one for the generator",
        available.len()
    );
    Ok(())
}

/// Confines the current thread, and the threads that it starts, to the available cores other than `cores`.
pub fn avoid_cores(cores: &[usize]) -> Result<()> {
    if cores.is_empty() {
        return Ok(());
    }
    validate_reserved_cores(cores)?;
    platform::set_cores(platform::list_cores()?.into_iter().filter(|core| !cores.contains(core)))
}

pub use platform::{is_in_memory, raise_thread_priority};

#[cfg(target_os = "linux")]
mod platform {
    use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_setaffinity};

    use super::{Path, Result};

    const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
    const GENERATOR_NICE_VALUE: i32 = -15;

    pub fn list_cores() -> Result<Vec<usize>> {
        let set = sched_getaffinity(None)?;
        Ok((0..CpuSet::MAX_CPU).filter(|core| set.is_set(*core)).collect())
    }

    pub fn set_cores(cores: impl Iterator<Item = usize>) -> Result<()> {
        let mut set = CpuSet::new();
        cores.for_each(|core| set.set(core));
        Ok(sched_setaffinity(None, &set)?)
    }

    /// Lets the current thread and the threads that it starts preempt replicas on shared cores, if that is permitted.
    /// Replicas keep their priority, because an older thread starts them.
    pub fn raise_thread_priority() {
        let _ = rustix::process::setpriority_process(Some(gettid()), GENERATOR_NICE_VALUE);
    }

    /// Returns whether `path` is on a tmpfs.
    pub fn is_in_memory(path: &Path) -> bool {
        rustix::fs::statfs(path).is_ok_and(|file_system| file_system.f_type == TMPFS_MAGIC)
    }
}

#[cfg(not(target_os = "linux"))]
mod platform {
    use super::{Path, Result};

    pub fn list_cores() -> Result<Vec<usize>> {
        anyhow::bail!("core lists require Linux")
    }

    pub fn set_cores(_: impl Iterator<Item = usize>) -> Result<()> {
        list_cores().map(drop)
    }

    pub fn raise_thread_priority() {}

    pub fn is_in_memory(_: &Path) -> bool {
        false
    }
}
