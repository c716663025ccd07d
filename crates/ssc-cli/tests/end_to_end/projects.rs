//! `ssc new`, `ssc vendor` and `ssc build`, and a service in C. The tutorial test covers their main path.

use std::fs;

use rustix::process::{Signal, kill_process};
use serde_json::json;
use ssc_types::MAX_MODULE_BYTES;

use crate::harness::{COUNTER_MODULE, Cluster, Output, Process, ROOT, SSC, build_command, run_ssc, wait_until};

#[test]
fn new_project_resolves_without_the_checkout_and_overwrites_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let project = directory.path().join("my-bank");
    let run = |arguments: &[&str]| run_ssc(directory.path(), arguments);
    assert_eq!(run(&["new", "my-bank", "--json"]).parse_json(0)["name"], "my-bank");
    fs::write(project.join("vendor/ssc/stale.rs"), "").unwrap();
    run(&["vendor", "my-bank", "--json"]).parse_json(0);
    assert!(!project.join("vendor/ssc/stale.rs").exists());
    let tree = Output::from(build_command(env!("CARGO"), &project).args(["tree", "--offline"]).output().unwrap());
    let local_crates = Vec::from_iter(tree.stdout.lines().filter(|line| line.contains(" ssc-")));
    assert!(local_crates.iter().any(|line| line.contains("ssc-runtime")), "{tree:#?}");
    assert!(local_crates.iter().all(|line| line.contains("my-bank/vendor/ssc/")), "{local_crates:#?}");

    run(&["new", "my-bank"]).assert_error(1, "exists and is not an empty directory");
    run(&["new", "1 Bank"]).assert_error(1, "is not a crate name");
    run(&["new", "ssc_sdk"]).assert_error(1, "is reserved");
    run(&["build", "missing"]).assert_error(1, "there is no Cargo.toml in missing");
    let mut build = build_command(SSC, &project);
    Output::from(build.arg("build").env("SSC_WASM_TOOLCHAIN", "missing").output().unwrap())
        .assert_error(1, "cannot run rustc");
    fs::write(project.join("vendor/ssc/Cargo.toml"), "").unwrap();
    run(&["vendor", "my-bank"]).assert_error(1, "`ssc` did not write it");
}

#[test]
#[ignore = "needs a Wasm toolchain; scripts/test runs it"]
fn crate_that_is_no_service_or_does_not_compile_is_not_deployed() {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir(directory.path().join("src")).unwrap();
    let manifest = "\u{feff}[package]\r\nname = 'library'\r\nedition = '2024'\r\n[workspace]\r\n";
    fs::write(directory.path().join("Cargo.toml"), manifest).unwrap();
    let unknown_import = r#"#[link(wasm_import_module = "other")] unsafe extern "C" { safe fn read_file(); }
        #[unsafe(no_mangle)] extern "C" fn ssc_update_run() { read_file() }"#;
    let device_import = r#"#[link(wasm_import_module = "ssc")] unsafe extern "C" { safe fn get_device(address: u32, capacity: u32) -> i32; }
        #[unsafe(no_mangle)] extern "C" fn ssc_update_run() { get_device(0, 0); }"#;
    for (source, expected_error) in [
        (device_import, "calls get_device() but has no #[authorize] method"),
        ("", "has no impl block with #[ssc_sdk::service]"),
        ("fn", "src/lib.rs:1"),
        (unknown_import, "imports other.read_file, which is not a function of the guest ABI:\nlibrary v0.0.0"),
        (&unknown_import.replace("other", "ssc"), "a group would reject"),
    ] {
        fs::write(directory.path().join("src/lib.rs"), source).unwrap();
        for arguments in [&["deploy", "dev/a", "."][..], &["build"]] {
            let mut command = build_command(SSC, directory.path());
            command.args(arguments).env_remove("CARGO_TARGET_DIR");
            Output::from(command.output().unwrap()).assert_error(1, expected_error);
        }
    }
}

#[test]
#[ignore = "needs a Wasm toolchain; scripts/test runs it"]
fn build_error_names_the_dependency_that_needs_a_host_and_the_remedy() {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir(directory.path().join("src")).unwrap();
    fs::copy(format!("{ROOT}/Cargo.lock"), directory.path().join("Cargo.lock")).unwrap();
    for (name, version, expected_texts) in [
        ("chrono", "0.4", ["guest ABI:\nwasm-bindgen v", " chrono v0.4"]),
        ("getrandom", "0.2", ["with its features:\ngetrandom v0.2", " library v0.0.0"]),
    ] {
        let manifest = format!("[package]\nname = 'library'\n[dependencies]\n{name} = '{version}'\n[workspace]\n");
        fs::write(directory.path().join("Cargo.toml"), manifest).unwrap();
        fs::write(directory.path().join("src/lib.rs"), format!("extern crate {name};")).unwrap();
        let mut command = build_command(SSC, directory.path());
        let output = Output::from(command.arg("build").env_remove("CARGO_TARGET_DIR").output().unwrap());
        output.assert_error(1, "`default-features = false`");
        let message = output.stderr.rsplit("error: ").next().unwrap();
        assert!(expected_texts.iter().all(|text| message.contains(text)), "{message}");
    }
}

#[test]
#[ignore = "needs a Wasm toolchain; scripts/test runs it"]
fn comparison_that_is_both_a_condition_and_an_integer_is_not_miscompiled() {
    let cluster = Cluster::start(1, 1);
    fs::create_dir_all(cluster.get_path("trials/src")).unwrap();
    let manifest = "[package]\nname = 'trials'\nedition = '2024'\n[workspace]\n";
    fs::write(cluster.get_path("trials/Cargo.toml"), manifest).unwrap();
    fs::write(cluster.get_path("trials/src/lib.rs"), include_str!("projects/trial_counter.rs")).unwrap();
    let mut command = cluster.build_command();
    command.args(["deploy", "dev/trials", "trials", "--json"]).env_remove("CARGO_TARGET_DIR");
    Output::from(command.output().unwrap()).parse_json(0);
    assert_eq!(cluster.run_line("call dev/trials count_grants []").parse_json(0)["reply"], 2);
}

#[test]
fn module_of_the_maximum_size_is_deployed_moved_and_exported() {
    let cluster = Cluster::start_with_limits(&[4, 1], Default::default());
    let mut wasm = fs::read(COUNTER_MODULE).unwrap();
    // A custom section with an empty name follows its ID and four bytes of LEB128 length.
    let section_bytes = MAX_MODULE_BYTES - wasm.len() - 5;
    wasm.push(0);
    wasm.extend([0, 7, 14].map(|shift| (section_bytes >> shift) as u8 | 0x80));
    wasm.push((section_bytes >> 21) as u8);
    wasm.resize(MAX_MODULE_BYTES, 0);
    fs::write(cluster.get_path("large.wasm"), wasm).unwrap();
    let (service, copy) = (cluster.deploy("large", 0, "large.wasm"), cluster.open_service("copy", 0));
    service.call("add", json!([5]));
    cluster.run_line(&format!("service move {} --group 1", service.name)).parse_json(0);
    cluster.run_line(&format!("service export {} large.export", service.name)).parse_json(0);
    cluster.run_line(&format!("service import {} large.export", copy.name)).parse_json(0);
    assert_eq!([service, copy].map(|service| service.call("add", json!([1]))), [6, 6]);
}

/// `clients/typescript/test/described_types.test.ts` decodes values with the expected bindings.
#[test]
#[ignore = "needs a Wasm toolchain; scripts/test runs it"]
fn bindings_follow_the_declared_types() {
    let directory = tempfile::tempdir().unwrap();
    run_ssc(directory.path(), &["new", "probe", "--json"]).parse_json(0);
    fs::write(directory.path().join("probe/src/lib.rs"), include_str!("projects/described_types.rs")).unwrap();
    let mut command = build_command(SSC, directory.path());
    command.args(["generate", "typescript", "probe", "--output=probe.ts", "--json"]).env_remove("CARGO_TARGET_DIR");
    Output::from(command.output().unwrap()).parse_json(0);
    let expected = fs::read_to_string(format!("{ROOT}/clients/typescript/test/bindings/described-types.ts")).unwrap();
    assert_eq!(fs::read_to_string(directory.path().join("probe.ts")).unwrap(), expected);
}

#[test]
#[ignore = "needs clang and lld; scripts/test runs it"]
fn service_in_c_stores_data_and_awaits_a_call_across_a_restart() {
    let mut cluster = Cluster::start(2, 1);
    let build_script = format!("{ROOT}/examples/c-counter/build");
    assert!(build_command(&build_script, &cluster.get_path("")).arg("c.wasm").status().unwrap().success());
    let (c_counter, rust_counter) = (cluster.deploy("c", 0, "c.wasm"), cluster.deploy("rust", 1, COUNTER_MODULE));
    assert_eq!(c_counter.call("add", json!([100])), 100);
    assert_eq!(c_counter.call("move_to", json!([rust_counter.name, 30])), json!({ "Ok": 30 }));
    assert_eq!(rust_counter.call("move_to", json!([c_counter.name, 5])), json!({ "Ok": 75 }));
    for (recipient, amount, error) in
        [("dev/nobody", 76, "InsufficientCount"), ("dev/nobody", 1, "Refunded"), ("?", 1, "Refused")]
    {
        assert_eq!(c_counter.call_expecting_error("move_to", json!([recipient, amount])), error);
    }
    let failure = c_counter.run("call", "add", json!([u64::MAX])).parse_json(5);
    assert_eq!(failure["message"], "the count overflows");
    cluster.run_line("generate typescript c.wasm --output c.ts").parse_json(0);
    let bindings = fs::read_to_string(cluster.get_path("c.ts")).unwrap();
    assert!(bindings.contains("moveTo(recipient: string, amount: bigint)"), "{bindings}");
    assert_eq!(c_counter.query("get_count", json!([])), 75);

    // The amount to refund is only in the continuation when every process stops.
    let argument = json!([cluster.find_name("missing", 1), 70]).to_string();
    kill_process(cluster.replica_pids[1], Signal::KILL).unwrap();
    let call = Process::spawn(cluster.build_command().args(["call", &c_counter.name, "move_to", &argument]));
    wait_until("the amount is subtracted", || c_counter.query("get_count", json!([])) == 5);
    call.stop(Signal::KILL);
    cluster.stop_dev(Signal::TERM);
    cluster.start_dev(&[]);
    wait_until("the amount is refunded", || cluster.open_service("c", 0).query("get_count", json!([])) == 75);
}

#[test]
#[ignore = "needs a Wasm toolchain; scripts/test runs it"]
fn crates_of_one_name_get_their_own_modules_in_a_shared_directory() {
    let directory = tempfile::tempdir().unwrap();
    let projects = ["first", "second"];
    for project in projects {
        let path = directory.path().join(project);
        fs::create_dir_all(path.join("src")).unwrap();
        fs::write(path.join("Cargo.toml"), "[package]\nname = 'same'\nedition = '2024'\n[workspace]\n").unwrap();
        fs::write(path.join("src/lib.rs"), format!("#[unsafe(no_mangle)] extern \"C\" fn ssc_update_{project}() {{}}"))
            .unwrap();
    }
    let shared_paths = [("CARGO_TARGET_DIR", "target"), ("CARGO_BUILD_BUILD_DIR", "build")]
        .map(|(variable, name)| (variable, directory.path().join(name)));
    for (variable, path) in shared_paths.into_iter().chain([("CARGO_TARGET_DIR", "../relative".into())]) {
        let [first, second] = projects.map(|project| {
            let mut command = build_command(SSC, directory.path());
            command.args(["build", project, "--json"]).env_remove("CARGO_TARGET_DIR");
            Output::from(command.env(variable, &path).output().unwrap()).parse_json(0)["module"].take()
        });
        assert_ne!(first, second, "{variable}={path:?}");
    }
}
