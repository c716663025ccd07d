//! Cluster files and key files as editors save them.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use ssc_client::{SigningKey, load_registry, load_signing_key, save_registry, save_signing_key};
use ssc_types::Registry;

fn build_registry() -> Registry {
    ssc_crypto::deal_cluster(&[1, 4], |id| format!("host-{id}:7000"), [1; 32]).0
}

#[test]
fn cluster_file_may_have_a_byte_order_mark_comments_and_crlf() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("cluster.toml");
    save_registry(&path, &build_registry()).unwrap();
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("\u{feff}# A comment\n{}", text.trim_end()).replace('\n', "\r\n")).unwrap();
    assert_eq!(load_registry(&path), Ok(build_registry()));
}

#[test]
fn cluster_file_errors_name_the_file_the_line_and_the_cause() {
    let (directory, registry) = (tempfile::tempdir().unwrap(), build_registry());
    let path = directory.path().join("cluster.toml");
    assert!(load_registry(&path).unwrap_err().to_string().contains("cluster.toml: cannot read the file"));
    save_registry(&path, &registry).unwrap();
    let text = fs::read_to_string(&path).unwrap();
    let [first_key, last_key] = [0, 3].map(|member| registry.groups[1].members[member].key.to_string());
    for (original, replacement, cause) in [
        ("protocol_version", "protocol_versoin", "unknown field `protocol_versoin`"),
        ("protocol_version = 5", "protocol_version = 6", "this build supports only versions 1 to 5"),
        ("protocol_version = 5", "protocol_version = \"1\"", "expected u32"),
        ("host-1.2:7000", "host-1.2", "replica 1.2 has address \"host-1.2\"; expected HOST:PORT"),
        (&last_key, "abcd", "Invalid string length"),
        (&last_key, &first_key, "replica 1.3 has the same key"),
    ] {
        fs::write(&path, text.replace(original, replacement)).unwrap();
        let line = 1 + text.lines().position(|line| line.contains(original)).unwrap();
        let error = load_registry(&path).unwrap_err().to_string();
        assert!(error.starts_with(&format!("{}:{line}: ", path.display())) && error.contains(cause), "{error}");
    }
    fs::write(&path, b"\xff\xfec\x00").unwrap();
    assert!(load_registry(&path).unwrap_err().to_string().contains(":1: the file is not UTF-8"));
}

#[test]
fn key_file_is_private_never_overwritten_and_never_quoted() {
    let (directory, key) = (tempfile::tempdir().unwrap(), SigningKey::from_seed([0xab; 32]));
    let path = directory.path().join("user.key");
    save_signing_key(&path, &key).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    assert!(save_signing_key(&path, &SigningKey::generate()).is_err());
    assert_eq!(load_signing_key(&path).unwrap().to_seed(), key.to_seed());

    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, text.replace("abababab", "cdababab")).unwrap();
    assert!(
        load_signing_key(&path).unwrap_err().to_string().contains("public_key is not the public key of secret_key")
    );
    fs::write(&path, text.replace("secret_key = \"", "secret_key = ")).unwrap();
    let error = load_signing_key(&path).unwrap_err();
    assert!(error.line == Some(2) && !error.to_string().contains("abab"), "{error}");
}

#[test]
fn a_secret_file_deletes_only_the_temporary_files_of_its_interrupted_creations() {
    let directory = tempfile::tempdir().unwrap();
    for name in [".0.1.key.tmp-a1b2c3", ".0.2.key.tmp-a1b2c3"] {
        std::fs::write(directory.path().join(name), "secret").unwrap();
    }
    ssc_client::save_signing_key(directory.path().join("0.1.key"), &ssc_client::SigningKey::generate()).unwrap();
    let names = std::fs::read_dir(directory.path()).unwrap().map(|entry| entry.unwrap().file_name());
    assert_eq!(std::collections::BTreeSet::from_iter(names), [".0.2.key.tmp-a1b2c3", "0.1.key"].map(Into::into).into());
}
