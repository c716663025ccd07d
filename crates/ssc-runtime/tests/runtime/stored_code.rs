//! Modules that take their code from the cache on disk.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ssc_runtime::{CodeCache, Entry, Runtime};

use crate::support::*;

/// Loads and runs a module with the cache at `path`, and compares it with a module that does not use that.
fn run_guest(path: &Path) {
    let wasm = build_wasm(1, r#"(func (export "ssc_query_read") (call $reply_i32 (i32.const 7)))"#);
    let (mut guest, mut runtime) = (TestGuest::load_wasm(&wasm), Runtime::new().unwrap());
    runtime.set_code_cache(Some(Arc::new(CodeCache::open(path).unwrap())));
    guest.modules[0] = runtime.load_module(&wasm).unwrap();
    assert_eq!(get_i32_reply(guest.run_method("read")), 7);
}

/// Returns each file with its inode, which a write replaces.
fn list_files(path: &Path) -> Vec<(PathBuf, u64)> {
    let entries = std::fs::read_dir(path).unwrap().map(Result::unwrap);
    let mut files = Vec::from_iter(entries.map(|entry| (entry.path(), entry.metadata().unwrap().ino())));
    files.sort_unstable();
    files
}

#[test]
fn restart_compiles_nothing_unless_the_file_is_damaged() {
    let directory = tempfile::tempdir().unwrap();
    let path = &directory.path().join("code");
    run_guest(path);
    let files = list_files(path);
    run_guest(path);
    assert_eq!((files.len(), &list_files(path)), (1, &files));
    let mut content = std::fs::read(&files[0].0).unwrap();
    content[4096..8192].fill(0xcc);
    std::fs::write(&files[0].0, content).unwrap();
    run_guest(path);
    assert_ne!(list_files(path), files);
}

#[test]
fn module_from_the_cache_equals_the_compiled_one() {
    let (directory, mut runtime) = (tempfile::tempdir().unwrap(), Runtime::new().unwrap());
    runtime.set_code_cache(Some(Arc::new(CodeCache::open(&directory.path().join("code")).unwrap())));
    let wasm = include_bytes!("../../../../examples/beryl/modules/room.wasm");
    let [compiled, stored] = [(); 2].map(|()| {
        let mut module = runtime.load_module(wasm).unwrap();
        let methods =
            Vec::from_iter(ssc_runtime::iter_method_names(wasm).map(|name| module.find_method(name.as_str()).unwrap()));
        let transactions = Vec::from_iter(methods.iter().map(|method| {
            runtime.run(&mut module, Entry::Method(*method), FUEL_LIMIT, &mut TestHost::default()).unwrap()
        }));
        let hooks = (module.has_init(), module.has_post_upgrade(), module.get_device_policy());
        let sizes = (module.get_load_cost(), module.estimate_instance_bytes(), module.measure_code_bytes());
        (methods, transactions, hooks, sizes, module.get_interface().map(String::from))
    });
    assert_eq!(compiled, stored);
    assert!(!compiled.0.is_empty() && list_files(&directory.path().join("code")).len() == 1);
}

#[test]
fn missing_directory_is_no_error() {
    let (directory, mut runtime) = (tempfile::tempdir().unwrap(), Runtime::new().unwrap());
    let path = &directory.path().join("code");
    runtime.set_code_cache(Some(Arc::new(CodeCache::open(path).unwrap())));
    std::fs::remove_dir_all(path).unwrap();
    assert!(runtime.load_module(&build_wasm(1, "")).unwrap().has_code());
}
