//! Clusters of the released versions, taken to this build as the manual says. The tests need the old binaries.

mod live;
mod old_cluster;
mod records;
mod scenario;

use ssc_cluster::ClusterDirectory;

use crate::harness::{Cluster, Output, build_command};

#[track_caller]
fn run_shell(cluster: &Cluster, script: &str) -> String {
    let output = Output::from(build_command("sh", &cluster.get_path("")).args(["-ec", script]).output().unwrap());
    assert_eq!(output.exit_code, Some(0), "{output:#?}");
    output.stdout
}

fn hash_data_files(cluster: &Cluster) -> String {
    run_shell(cluster, "find .ssc/data -type f | sort | xargs cksum")
}

/// Replaces only the addresses in the cluster file. No other test gets them until the result is dropped.
fn assign_reserved_ports(cluster: &Cluster, group_sizes: &[usize]) -> ClusterDirectory {
    let reservation =
        ClusterDirectory::create(cluster.get_path("reserved-ports"), group_sizes, 0, Default::default()).unwrap();
    let (path, mut members) = (cluster.get_path(".ssc/cluster.toml"), reservation.get_registry().iter_replicas());
    let replace_address = |line: &str| match line.starts_with("address = ") {
        true => format!("address = \"{}\"\n", members.next().unwrap().1.address),
        false => format!("{line}\n"),
    };
    let text = String::from_iter(std::fs::read_to_string(&path).unwrap().lines().map(replace_address));
    std::fs::write(path, text).unwrap();
    drop(members);
    reservation
}
