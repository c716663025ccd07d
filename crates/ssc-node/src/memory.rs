//! Sizes the caches of a replica from its share of the memory.

use std::fs;
use std::net::IpAddr;
use std::path::Path;

use ssc_replica::ReplicaSettings;
use ssc_types::{Registry, ReplicaId};

use crate::NodeArguments;

/// What a busy replica takes beside its caches: memtables, queues, connections and modules.
const UNCACHED_BYTES: u64 = 256 << 20;
/// The page cache holds the same blocks, so a larger cache gains little.
const CACHE_BYTES_RANGE: (u64, u64) = (16 << 20, 1 << 30);

/// Sets the cache sizes of replica `id`. They keep their defaults if neither `arguments` nor the system names a limit.
pub(crate) fn size_caches(
    settings: &mut ReplicaSettings,
    arguments: &NodeArguments,
    registry: &Registry,
    id: ReplicaId,
) {
    let ReplicaSettings { tree: settings, modules, .. } = settings;
    // The replicas of a supervisor or a local cluster share its cgroup.
    let detect =
        || detect_memory_share(Path::new("/"), count_host_replicas(registry, id), arguments.parent_pid.is_some());
    if let Some(memory_bytes) = arguments.memory_bytes.or_else(detect) {
        let (min_bytes, max_bytes) = CACHE_BYTES_RANGE;
        // Below 2 GiB, the modules may take more than their quarter.
        let excess_bytes = ssc_execution::MAX_RESIDENT_BYTES.saturating_sub(memory_bytes / 4);
        settings.cache_bytes =
            (memory_bytes.saturating_sub(UNCACHED_BYTES + excess_bytes) / 4).clamp(min_bytes, max_bytes);
        // Filters and indexes take 1.3% of tables with 200-byte rows, so this covers tables of 28 times the memory.
        settings.metadata_bytes = memory_bytes / 8 * 3;
        modules.memory_bytes = memory_bytes / 4;
    }
    settings.cache_bytes = arguments.cache_bytes.map_or(settings.cache_bytes, |bytes| bytes as u64);
    tracing::info!(settings.cache_bytes, settings.metadata_bytes, "the caches are sized");
}

/// Returns the number of replicas whose address names the same host as that of replica `id`.
pub(crate) fn count_host_replicas(registry: &Registry, id: ReplicaId) -> u64 {
    let get_host = |id| {
        let host = registry.get_member(id)?.address.rsplit_once(':')?.0;
        let is_loopback = host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok_and(|ip| ip.is_loopback());
        Some(if is_loopback { "localhost" } else { host })
    };
    registry.iter_replicas().filter(|(other, _)| get_host(*other) == get_host(id)).count().max(1) as u64
}

/// Returns the memory of one of the `replica_count` replicas of the Linux host whose file system is at `root`.
fn detect_memory_share(root: &Path, replica_count: u64, is_cgroup_shared: bool) -> Option<u64> {
    let host_share = read_host_bytes(root).map(|bytes| bytes / replica_count);
    let cgroup_share =
        read_cgroup_limit(root).map(|bytes| if is_cgroup_shared { bytes / replica_count } else { bytes });
    host_share.into_iter().chain(cgroup_share).min()
}

fn read_host_bytes(root: &Path) -> Option<u64> {
    let text = fs::read_to_string(root.join("proc/meminfo")).ok()?;
    let size_kib = text.lines().find_map(|line| line.strip_prefix("MemTotal:")?.strip_suffix("kB"))?;
    size_kib.trim().parse::<u64>().ok()?.checked_mul(1024)
}

/// Returns the lowest memory limit of the cgroup of this process and its ancestors, in version 1 or 2.
fn read_cgroup_limit(root: &Path) -> Option<u64> {
    let mut limits = Vec::new();
    for line in fs::read_to_string(root.join("proc/self/cgroup")).ok()?.lines() {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        let (mount_point, names) = match controllers {
            "" => ("sys/fs/cgroup", &["memory.max", "memory.high"][..]),
            _ if controllers.split(',').any(|name| name == "memory") => {
                ("sys/fs/cgroup/memory", &["memory.limit_in_bytes"][..])
            }
            _ => continue,
        };
        for directory in Path::new(path).ancestors().map(|ancestor| root.join(mount_point).join(ancestor)) {
            limits.extend(
                names
                    .iter()
                    .filter_map(|name| fs::read_to_string(directory.join(name)).ok()?.trim().parse::<u64>().ok()),
            );
        }
    }
    limits.into_iter().min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn share_is_the_lowest_limit_divided_among_the_replicas_under_it() {
        let root = tempfile::tempdir().unwrap();
        let write_file = |path: &str, text: &str| {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        };
        let detect_shares = || [false, true].map(|is_shared| detect_memory_share(root.path(), 4, is_shared));
        assert_eq!(detect_shares(), [None; 2]);
        write_file("proc/meminfo", "MemTotal:       16384 kB\nMemFree:  1 kB\n");
        write_file("proc/self/cgroup", "4:cpu,memory:/docker/1f\n0::/system.slice/ssc.service\n");
        write_file("sys/fs/cgroup/system.slice/ssc.service/memory.max", "max\n");
        assert_eq!(detect_shares(), [Some(4 << 20); 2]);
        write_file("sys/fs/cgroup/system.slice/memory.max", "2000000\n");
        assert_eq!(detect_shares(), [Some(2_000_000), Some(500_000)]);
        // A container sees its own cgroup at the mount point.
        write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "1000000\n");
        assert_eq!(detect_shares(), [Some(1_000_000), Some(250_000)]);
    }
}
