//! Lists the source files that `ssc new` copies into a project, so that the binary contains them.

use std::fmt::Write as _;
use std::path::{Path, PathBuf};
use std::{env, fs};

/// `ssc-sdk`, `ssc-test` and their dependencies.
const CRATES: [&str; 11] = [
    "ssc-build",
    "ssc-crypto",
    "ssc-execution",
    "ssc-messaging",
    "ssc-runtime",
    "ssc-sdk",
    "ssc-sdk-macros",
    "ssc-store",
    "ssc-test",
    "ssc-types",
    "ssc-value",
];

fn list_files(path: &Path, files: &mut Vec<PathBuf>) {
    if path.is_dir() {
        fs::read_dir(path).unwrap().for_each(|entry| list_files(&entry.unwrap().path(), files));
    } else {
        files.push(path.into());
    }
}

/// The repository, from the directory in which cargo runs this script. All paths are relative, because cargo reuses
/// the output for another checkout that shares the target directory.
const ROOT: &str = "../..";

fn main() {
    let root = Path::new(ROOT);
    let mut files = Vec::from(["Cargo.toml", "LICENSE-APACHE", "LICENSE-MIT"].map(|name| root.join(name)));
    for name in CRATES {
        let directory = root.join("crates").join(name);
        println!("cargo::rerun-if-changed={}", directory.join("src").display());
        files.push(directory.join("Cargo.toml"));
        list_files(&directory.join("src"), &mut files);
    }
    files.sort();
    let mut entries = String::new();
    for file in files {
        let name = file.strip_prefix(root).unwrap();
        writeln!(entries, r#"({name:?}, include_bytes!(concat!(env!("CARGO_MANIFEST_DIR"), "/", {file:?}))),"#)
            .unwrap();
    }
    fs::write(Path::new(&env::var_os("OUT_DIR").unwrap()).join("vendored_files.rs"), format!("&[{entries}]")).unwrap();
}
