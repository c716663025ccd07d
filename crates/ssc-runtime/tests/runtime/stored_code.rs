//! Modules that take their code from the cache on disk.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ssc_runtime::{CodeCache, Compiler, Runtime};

use crate::support::*;

/// Returns a guest whose third module uses the cache at `path`. Each run compares it with modules that do not.
fn start_guest(path: &Path) -> TestGuest {
    let wasm = build_wasm(
        1,
        r#"(func (export "ssc_update_first") (loop (br 0))) (func (export "ssc_update_second") (loop (br 0)))
           (func (export "ssc_query_read") (call $reply_i32 (i32.const 7)))"#,
    );
    let (mut guest, mut runtime) = (TestGuest::load_wasm(&wasm), Runtime::new().unwrap());
    runtime.set_code_cache(Some(Arc::new(CodeCache::open(path, 1).unwrap())));
    (guest.modules[2], guest.fuel_limit) = (runtime.load_module(&wasm).unwrap(), 20_000_000);
    assert_eq!(get_i32_reply(guest.run_method("read")), 7);
    guest
}

/// Runs `method`, and returns whether that has caused a job.
fn optimize_method(guest: &mut TestGuest, method: &str) -> bool {
    guest.run_method(method);
    guest.modules[2].take_compile_job().map(|job| guest.modules[2].install(job.run())).is_some()
}

/// Returns each file with its inode, which a write replaces.
fn list_files(path: &Path) -> Vec<(PathBuf, u64)> {
    let entries = std::fs::read_dir(path).unwrap().map(Result::unwrap);
    let mut files = Vec::from_iter(entries.map(|entry| (entry.path(), entry.metadata().unwrap().ino())));
    files.sort_unstable();
    files
}

#[test]
fn restart_compiles_nothing_and_a_later_job_keeps_the_stored_functions() {
    let directory = tempfile::tempdir().unwrap();
    let path = &directory.path().join("code");
    assert!(optimize_method(&mut start_guest(path), "first"));
    let (files, mut guest) = (list_files(path), start_guest(path));
    assert_eq!((guest.modules[2].get_compiler(), list_files(path)), (Compiler::Cranelift, files));
    assert_eq!(["first", "second", "first"].map(|method| optimize_method(&mut guest, method)), [false, true, false]);
}

#[test]
fn running_module_installs_the_code_of_another_replica() {
    let directory = tempfile::tempdir().unwrap();
    let path = &directory.path().join("code");
    let [mut first, mut second, mut third] = [(); 3].map(|()| start_guest(path));
    assert!(optimize_method(&mut first, "first"));
    let files = list_files(path);
    assert!(!second.modules[2].install_stored_code(), "an idle module reads no file");
    for (method, expected) in [("first", true), ("second", false)] {
        second.run_method(method);
        assert_eq!(second.modules[2].install_stored_code(), expected, "{method}");
    }
    assert!(optimize_method(&mut third, "first"));
    assert_eq!(list_files(path), files, "the job has compiled although the code was stored");
}

#[test]
fn damaged_files_are_compiled_again_and_a_missing_directory_is_no_error() {
    let directory = tempfile::tempdir().unwrap();
    let path = &directory.path().join("code");
    optimize_method(&mut start_guest(path), "first");
    for (file_path, _) in list_files(path) {
        let mut content = std::fs::read(&file_path).unwrap();
        content[4096..8192].fill(0xcc);
        std::fs::write(file_path, content).unwrap();
    }
    let mut guest = start_guest(path);
    assert_eq!(guest.modules[2].get_compiler(), Compiler::Winch);
    assert!(optimize_method(&mut guest, "first"));
    assert_eq!(start_guest(path).modules[2].get_compiler(), Compiler::Cranelift);
    std::fs::remove_dir_all(path).unwrap();
    assert_eq!(["second", "second"].map(|method| optimize_method(&mut guest, method)), [true, false]);
}
