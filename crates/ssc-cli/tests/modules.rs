//! The committed Wasm modules must come from the current sources.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use sha2::{Digest, Sha256};

/// Adds a line in the format of `sha256sum` for each file that `scripts/build-services` records.
fn hash_files(root: &Path, relative_path: &Path, lines: &mut BTreeSet<String>) {
    let path = root.join(relative_path);
    if path.is_dir() && !path.ends_with("target") && !path.ends_with("tests") {
        for entry in fs::read_dir(path).unwrap() {
            hash_files(root, &relative_path.join(entry.unwrap().file_name()), lines);
        }
    } else if path.extension().is_some_and(|actual| ["rs", "toml", "lock", "wasm"].iter().any(|known| actual == *known))
    {
        lines.insert(format!("{}  {}", hex::encode(Sha256::digest(fs::read(path).unwrap())), relative_path.display()));
    }
}

#[test]
fn committed_modules_match_their_sources() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let mut actual = BTreeSet::new();
    for directory in ["examples", "crates/ssc-sdk", "crates/ssc-sdk-macros", "crates/ssc-value"] {
        hash_files(&root, Path::new(directory), &mut actual);
    }
    let recorded =
        fs::read_to_string(root.join("examples/sources.sha256")).unwrap().lines().map(String::from).collect();
    let changed_paths =
        BTreeSet::from_iter(actual.symmetric_difference(&recorded).filter_map(|line| line.split(' ').next_back()));
    assert!(changed_paths.is_empty(), "run scripts/build-services; changed since its last run: {changed_paths:#?}");
}
