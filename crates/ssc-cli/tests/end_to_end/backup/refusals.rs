//! Wrong keys, damaged stores and groups without quorum.

use std::fs;
use std::path::PathBuf;

use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use serde_json::json;
use ssc_client::{Client, ClientError, ClientSettings};
use ssc_types::{
    AdminError, BackupCommand, Certificate, CheckpointId, Digest, Domain, GroupId, Limits, PublicKey, Purpose,
    RegistryRecord, ReplicaId, Scope, Signature, codec,
};

use super::{build_restore_line, create_backup, create_runtime, get_backup_id, start_cluster};
use crate::harness::{COUNTER_MODULE, Cluster, Process, TEST_MODULE, wait_until};
use crate::rollback::copy_directory;

fn get_store_path(cluster: &Cluster, name: &str) -> PathBuf {
    cluster.get_path(&format!("store/{}/{name}", cluster.load_registry().cluster))
}

fn list_files(cluster: &Cluster) -> Vec<PathBuf> {
    fs::read_dir(get_store_path(cluster, "files")).unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[test]
fn damaged_incomplete_and_mixed_backups_are_refused() {
    let (cluster, target) = (start_cluster(&[1, 1]), Cluster::prepare());
    let service = cluster.deploy("service", 0, TEST_MODULE);
    wait_until("a checkpoint is durable", || {
        service.call("append", json!(["line"]));
        cluster.fetch_statuses(0)[0]["checkpoint_height"] != 0
    });
    let id = create_backup(&cluster);
    let verify = || cluster.run_line(&format!("backup verify {id} --store store"));
    let restore = |id, options| target.run_line(&(build_restore_line(&cluster, id) + options));
    let (index_path, files) = (get_store_path(&cluster, &format!("backups/{id}")), list_files(&cluster));
    assert!(files.len() >= 4, "expected a manifest, a table and two logs: {files:?}");
    for path in files.iter().chain([&index_path]) {
        let (mut bytes, name) = (fs::read(path).unwrap(), path.file_name().unwrap().to_str().unwrap());
        let (original, middle) = (bytes.clone(), bytes.len() / 2);
        bytes[middle] ^= 1;
        for damaged in [&bytes[..], &original[..original.len() - 1]] {
            fs::write(path, damaged).unwrap();
            verify().assert_error(1, name);
        }
        restore(&id, " --local refused").assert_error(1, name);
        if *path != index_path {
            let output = target.run_line("node init --cluster refused/cluster.toml --replacement");
            output.assert_error(1, "its restore is unfinished");
        }
        let _ = fs::remove_dir_all(target.get_path("refused"));
        fs::remove_file(path).unwrap();
        verify().assert_error(1, "is missing");
        if *path != index_path {
            cluster.run_line("backup prune --keep 1 --store store").assert_error(1, "nothing is pruned");
        }
        fs::write(path, original).unwrap();
    }

    let report = cluster.run_line("backup create --store store").parse_json(0);
    assert!(2 * report["copied_bytes"].as_u64().unwrap() < report["size_bytes"].as_u64().unwrap(), "{report}");
    let second_id = get_backup_id(&report);
    restore(&id, " --local .ssc").parse_json(0);
    restore(&second_id, " --cluster .ssc/cluster.toml").assert_error(1, "was not created for this backup");
    fs::write(target.get_path(".ssc/keys/uninitialized"), "").unwrap();
    fs::create_dir_all(target.get_path("used/1.0/other")).unwrap();
    restore(&id, " --cluster .ssc/cluster.toml --data-dir used").assert_error(1, "needs an empty data directory");
    cluster
        .run_line(&(build_restore_line(&cluster, &id) + " --local .ssc"))
        .assert_error(1, "was not created for this backup");
    fs::create_dir(target.get_path("store")).unwrap();
    std::os::unix::fs::symlink(get_store_path(&cluster, ""), get_store_path(&target, "").components().as_path())
        .unwrap();
    target.run_line(&format!("backup verify {id} --store store")).assert_error(1, "its signature is invalid");

    for path in files {
        fs::write(&path, vec![0; fs::metadata(&path).unwrap().len() as usize]).unwrap();
    }
    let repaired_id = get_backup_id(&cluster.run_line("backup create --full --store store").parse_json(0));
    let file_count = list_files(&cluster).len();
    assert_eq!(
        cluster.run_line("backup prune --keep 1 --store store").parse_json(0)["deleted_backups"],
        json!([id, second_id])
    );
    assert!(list_files(&cluster).len() < file_count);
    cluster.run_line("backup verify --store store").parse_json(0);
    fs::copy(get_store_path(&cluster, &format!("backups/{repaired_id}")), index_path).unwrap();
    verify().assert_error(1, &format!("is that of backup {repaired_id}"));
}

#[test]
fn new_backup_restores_after_any_damage_and_prune_keeps_one_that_restores() {
    let (cluster, mut random) = (start_cluster(&[1]), rand::rngs::StdRng::seed_from_u64(0));
    let service = cluster.deploy("service", 0, TEST_MODULE);
    let first_id = create_backup(&cluster);
    let first_files = list_files(&cluster);
    wait_until("a header names a checkpoint with tables", || {
        service.call("append", json!(["x".repeat(60_000)]));
        let report = cluster.run_line("backup create --store store").parse_json(0);
        report["size_bytes"].as_u64().unwrap() > report["copied_bytes"].as_u64().unwrap() + 600_000
    });
    for round in 0..8 {
        for path in list_files(&cluster).iter().filter(|path| path.is_file() && !first_files.contains(path)) {
            let mut bytes = fs::read(path).unwrap();
            let offset = random.random_range(0..bytes.len());
            match round % 4 {
                0 => bytes[offset] ^= 1 << random.random_range(0..8),
                1 => bytes.truncate(offset.max(1)),
                2 => bytes.push(0),
                _ => {
                    let directory = path.with_file_name("damaged");
                    fs::create_dir_all(&directory).unwrap();
                    fs::rename(path, directory.join(path.file_name().unwrap())).unwrap();
                    continue;
                }
            }
            fs::write(path, bytes).unwrap();
        }
        cluster.run_line("backup prune --keep 1 --store store").assert_error(1, "nothing is pruned");
        let id = create_backup(&cluster);
        assert_eq!(get_backup_id(&cluster.run_line("backup verify --store store").parse_json(0)), id, "round {round}");
    }
    cluster.run_line(&format!("backup verify {first_id} --store store")).parse_json(0);
}

#[test]
fn last_created_backup_is_the_newest_after_lower_heights_and_times() {
    let mut cluster = start_cluster(&[1]);
    let [data_path, copy_path] = [".ssc/data", "copy"].map(|path| cluster.get_path(path));
    cluster.stop_dev(Signal::TERM);
    copy_directory(&data_path, &copy_path);
    cluster.start_dev(&[]);
    let mut ids = Vec::from([(); 3].map(|()| create_backup(&cluster)));
    cluster.stop_dev(Signal::TERM);
    copy_directory(&copy_path, &data_path);
    cluster.start_dev(&[]);
    for _ in 0..2 {
        let id = create_backup(&cluster);
        assert_eq!(
            cluster.run_line("backup prune --keep 1 --store store").parse_json(0)["deleted_backups"],
            json!(ids)
        );
        // Clocks that are a day ahead write such an index.
        let (magic, mut index) = read_index(&cluster, &id);
        index.2 += 86_400_000;
        ids = vec![id, write_index(&cluster, &magic, index)];
    }
}

#[test]
fn copies_in_subdirectories_of_the_store_count_for_nothing() {
    let cluster = start_cluster(&[1]);
    let ids = [(); 2].map(|()| create_backup(&cluster));
    for name in ["backups", "files"] {
        copy_directory(&get_store_path(&cluster, name), &cluster.get_path("copy"));
        fs::rename(cluster.get_path("copy"), get_store_path(&cluster, name).join("saved")).unwrap();
    }
    assert_eq!(
        cluster.run_line("backup prune --keep 1 --store store").parse_json(0)["deleted_backups"],
        json!([ids[0]])
    );
    assert_eq!(get_backup_id(&cluster.run_line("backup verify --store store").parse_json(0)), ids[1]);
}

#[test]
fn backup_needs_a_listed_key_and_a_quorum_in_every_group() {
    let cluster = start_cluster(&[1, 4]);
    let counter = cluster.deploy("counter", 0, COUNTER_MODULE);
    let (runtime, key) = (create_runtime(), cluster.load_key());
    let is_denied = |admin_key| {
        let client =
            Client::new(cluster.load_registry().into(), ClientSettings { admin_key, ..Default::default() }).unwrap();
        let command = BackupCommand::ReadLog { start_height: 1, skipped_batch_count: 0 };
        let result = runtime.block_on(client.run_backup_command(ReplicaId { group: GroupId(0), member: 0 }, command));
        matches!(result, Err(ClientError::Admin { error: AdminError::BackupDenied, .. }))
    };
    assert!(is_denied(None) && is_denied(Some(key.clone())));
    let create = || cluster.run_line("backup create --store store --key .ssc/developer.key");
    create().assert_error(1, "set-backup-keys");
    cluster.run_line(&format!("registry set-backup-keys {}", key.get_public_key())).parse_json(0);
    assert!(!is_denied(Some(key.clone())));
    let id = get_backup_id(&create().parse_json(0));
    let operator = ssc_client::load_signing_key(cluster.get_path(".ssc/operator.key")).unwrap();
    cluster
        .run_line(&format!("registry set-operators {} {}", operator.get_public_key(), key.get_public_key()))
        .parse_json(0);
    assert!(is_denied(Some(operator)));
    for (store, expected_text) in
        [("missing", "has no backups of this cluster"), ("ftp://a/b", "must be a directory or s3://")]
    {
        cluster.run_line(&format!("backup list --store {store}")).assert_error(1, expected_text);
    }

    cluster.kill_replicas(1..3);
    create().assert_error(1, "group 1 certifies no block");
    assert_eq!(counter.call("add", json!([1])), 1);
    assert_eq!(get_backup_id(&cluster.run_line("backup verify --store store").parse_json(0)), id);
}

#[test]
fn prune_waits_for_a_running_backup_until_its_lock_expires() {
    let cluster = start_cluster(&[1]);
    let ids = [(); 2].map(|()| create_backup(&cluster));
    let lock = fs::File::create(get_store_path(&cluster, "locks/create-1")).unwrap();
    let (mut command, log_path) = (cluster.build_command(), cluster.get_path("prune.log"));
    let prune = Process::spawn(
        command
            .args("backup prune --keep 1 --store store --json".split(' '))
            .stderr(fs::File::create(&log_path).unwrap()),
    );
    wait_until("the prune waits", || fs::read_to_string(&log_path).unwrap().contains("waiting for another command"));
    assert!(get_store_path(&cluster, &format!("backups/{}", ids[0])).exists());
    lock.set_modified(std::time::UNIX_EPOCH).unwrap();
    assert_eq!(prune.wait_for_exit().parse_json(0)["deleted_backups"], json!([ids[0]]));
}

#[test]
fn blocks_and_tables_that_exceed_one_answer_are_copied_in_parts() {
    let cluster = Cluster::start_with_limits(&[4], Limits { max_block_bytes: 8 << 20, ..Limits::default() });
    let service = cluster.deploy("service", 0, TEST_MODULE);
    let call = ssc_client::build_call(&service.name, "append", &("x".repeat(900_000),)).unwrap();
    create_runtime().block_on(async {
        let updates = tokio::task::JoinSet::from_iter((0..16).map(|_| {
            let (client, key, call) = (cluster.create_client(), cluster.load_key(), call.clone());
            async move {
                for _ in 0..4 {
                    client.update(&key, call.clone()).await.unwrap().get_reply().unwrap();
                }
            }
        }));
        updates.join_all().await
    });
    assert_eq!(create_backup(&cluster), get_backup_id(&cluster.run_line("backup verify --store store").parse_json(0)));
}

type Index = (Vec<RegistryRecord>, Vec<(CheckpointId, Vec<Digest>, Certificate, u64)>, u64);

/// Returns the magic number and the index of backup `id`.
fn read_index(cluster: &Cluster, id: &str) -> (Vec<u8>, Index) {
    let bytes = fs::read(get_store_path(cluster, &format!("backups/{id}"))).unwrap();
    (bytes[..8].to_vec(), codec::decode::<(Index, PublicKey, Signature)>(&bytes[8..]).unwrap().0)
}

/// Signs an index with group 0 of the first backup and group 1 of the second, and returns its ID.
fn combine_backups(cluster: &Cluster, ids: [String; 2]) -> String {
    let [(magic, mut index), (_, second)] = ids.map(|id| read_index(cluster, &id));
    index.1[1] = second.1[1].clone();
    write_index(cluster, &magic, index)
}

fn write_index(cluster: &Cluster, magic: &[u8], index: Index) -> String {
    let digest = Digest::hash_value(Domain::Backup, &index);
    let key = ssc_client::load_signing_key(cluster.get_path(".ssc/operator.key")).unwrap();
    let scope = Scope { cluster: cluster.load_registry().cluster, ..Scope::default() };
    let content =
        codec::encode(&(index, key.get_public_key(), key.sign(&scope.build_statement(Purpose::Backup, &digest))));
    let id = digest.to_string()[..16].to_owned();
    fs::write(get_store_path(cluster, &format!("backups/{id}")), [magic, &content].concat()).unwrap();
    id
}

#[test]
fn restore_refuses_a_cut_with_a_credit_but_not_its_debit() {
    let (cluster, target) = (start_cluster(&[1, 1]), Cluster::prepare());
    let counters = [0, 1].map(|group| cluster.deploy("counter", group, COUNTER_MODULE));
    counters[0].call("add", json!([10]));
    let first_id = create_backup(&cluster);
    counters[0].call("move_to", json!([counters[1].name, 10]));
    let id = combine_backups(&cluster, [first_id, create_backup(&cluster)]);
    let restore_line = build_restore_line(&cluster, &id) + " --local .ssc";
    cluster.run_line(&format!("backup verify {id} --store store")).assert_error(1, "the cut is not consistent");
    (0..2).for_each(|_| target.run_line(&restore_line).assert_error(1, "the cut is not consistent"));

    // The marker leaves only group 1 to restore, as on a host without a member of group 0.
    fs::create_dir_all(target.get_path("partial/0.0")).unwrap();
    fs::write(target.get_path(&format!("partial/0.0/restored-{}", target.load_registry().cluster)), "").unwrap();
    let restore_line = build_restore_line(&cluster, &id) + " --cluster .ssc/cluster.toml --data-dir partial";
    target.run_line(&restore_line).assert_error(1, "the cut is not consistent");
    target.run_line(&(restore_line + " --already-verified")).parse_json(0);
}

#[test]
fn prune_deletes_nothing_without_an_index() {
    let cluster = start_cluster(&[1]);
    create_backup(&cluster);
    let files = list_files(&cluster);
    fs::rename(get_store_path(&cluster, "backups"), cluster.get_path("indices")).unwrap();
    cluster.run_line("backup prune --keep 14 --store store").assert_error(1, "lists no index");
    assert_eq!(list_files(&cluster), files);
}

#[test]
fn prune_keeps_the_files_of_a_backup_whose_index_is_not_listed() {
    let cluster = start_cluster(&[1]);
    let (counter, day) = (cluster.deploy("counter", 0, COUNTER_MODULE), std::time::Duration::from_hours(24));
    let set_age = |path: &std::path::Path, day_count: u32| {
        fs::File::open(path).unwrap().set_modified(std::time::SystemTime::now() - day_count * day).unwrap()
    };
    let get_index_path = |id: &str| get_store_path(&cluster, &format!("backups/{id}"));
    let mut old_files = Vec::new();
    let ids = [30, 20, 10].map(|day_count| {
        counter.call("add", json!([1]));
        let (id, files) = (create_backup(&cluster), list_files(&cluster));
        files.iter().filter(|path| !old_files.contains(*path)).for_each(|path| set_age(path, day_count));
        set_age(&get_index_path(&id), day_count);
        old_files = files;
        id
    });
    // The last case deletes the first backup.
    for (hidden_index, kept_count) in [(0, 3), (1, 3), (2, 3), (1, 2), (2, 2), (2, 1)] {
        let id = &ids[hidden_index];
        fs::rename(get_index_path(id), cluster.get_path("hidden")).unwrap();
        let report = cluster.run_line(&format!("backup prune --keep {kept_count} --store store")).parse_json(0);
        fs::rename(cluster.get_path("hidden"), get_index_path(id)).unwrap();
        cluster.run_line(&format!("backup verify {id} --store store")).parse_json(0);
        assert_ne!(report["unlisted_bytes"], 0, "{report}");
    }

    let [old_path, recent_path] =
        ["0", "1"].map(|digit| get_store_path(&cluster, &format!("files/{}", digit.repeat(64))));
    for (path, day_count) in [(&old_path, 12), (&recent_path, 10)] {
        fs::write(path, "orphan").unwrap();
        set_age(path, day_count);
    }
    let report = cluster.run_line("backup prune --keep 1 --store store").parse_json(0);
    assert_eq!((&report["deleted_backups"], &report["unlisted_bytes"]), (&json!([ids[1]]), &json!(6)));
    assert_eq!([old_path.exists(), recent_path.exists()], [false, true]);
    cluster.run_line("backup verify --store store").parse_json(0);
}

#[test]
fn restored_cluster_has_only_the_owners_of_its_inventory() {
    let (cluster, target) = (start_cluster(&[1]), Cluster::prepare());
    cluster.run_line(&format!("registry set-namespace shop {}", cluster.load_key().get_public_key())).parse_json(0);
    let line = build_restore_line(&cluster, &create_backup(&cluster));
    fs::write(target.get_path("inventory.toml"), "groups = 1\nreplicas_per_group = 1\n[[host]]\nname = 'h0'\n")
        .unwrap();
    let output =
        target.run_line(&line.replace("backup restore", "cluster deal inventory.toml --output-dir .ssc --restore"));
    output.assert_error(0, "does not list the namespace \"shop\"");
    let owners = Vec::from_iter(target.load_registry().namespaces.into_values().flatten());
    assert!(owners.iter().all(|key| *key == target.load_key().get_public_key()) && !owners.is_empty(), "{owners:?}");
}
