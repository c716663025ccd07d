//! The cluster of [`write_scenario`] as an archive, with the recorded results of the old binary. Its keys are for tests only.

use super::old_cluster::{Release, VERSION_2};
use super::run_shell;
use super::scenario::write_scenario;
use crate::harness::Cluster;

impl Release {
    fn build_fixture_path(self, name: &str) -> String {
        format!("{}/tests/version{}/{name}", env!("CARGO_MANIFEST_DIR"), self.version)
    }

    /// Returns the script that records or plays back `ssc replay` of the release.
    pub fn get_recorded_binary(self) -> String {
        self.build_fixture_path("recorded-ssc")
    }
}

/// The link to [`Release::get_recorded_binary`] in an extracted fixture.
pub const RECORDED_BINARY: &str = "./recorded-ssc";
const ARCHIVE_NAME: &str = "killed_cluster.tar.xz";

/// It has no added group, because the signed addresses of its members cannot be replaced with free ports.
#[test]
#[ignore = "rewrites the fixture; run scripts/test-migration --write-fixture"]
fn write_fixture() {
    let (release, archive_path) = (VERSION_2, VERSION_2.build_fixture_path(ARCHIVE_NAME));
    let hosts = write_scenario(release, false);
    let cluster = &hosts.cluster;
    run_shell(cluster, "cp -a .ssc copy");
    let mut command = cluster.build_command();
    command.args(["migrate", "--cluster", "copy/cluster.toml", "--old-binary", &release.get_recorded_binary()]);
    assert!(command.env("SSC_RECORDED_BINARY", release.get_binary()).status().unwrap().success());
    run_shell(
        cluster,
        &format!("tar --create --owner 0 --group 0 --numeric-owner .ssc recordings | xz -9e >'{archive_path}'"),
    );
}

/// Returns the stored cluster, with free ports in its otherwise unchanged cluster file.
pub fn extract_fixture(release: Release) -> (Cluster, ssc_cluster::ClusterDirectory) {
    let (cluster, archive_path) = (Cluster::prepare(), release.build_fixture_path(ARCHIVE_NAME));
    std::os::unix::fs::symlink(release.get_recorded_binary(), cluster.get_path(RECORDED_BINARY)).unwrap();
    run_shell(&cluster, &format!("tar --extract --xz --no-same-owner --file '{archive_path}'"));
    let reservation =
        ssc_cluster::ClusterDirectory::create(cluster.get_path("ports"), &[4, 4], 0, Default::default()).unwrap();
    let (path, mut members) = (cluster.get_path(".ssc/cluster.toml"), reservation.get_registry().iter_replicas());
    let replace_address = |line: &str| match line.starts_with("address = ") {
        true => format!("address = \"{}\"\n", members.next().unwrap().1.address),
        false => format!("{line}\n"),
    };
    let text = String::from_iter(std::fs::read_to_string(&path).unwrap().lines().map(replace_address));
    std::fs::write(path, text).unwrap();
    drop(members);
    (cluster, reservation)
}
