//! Follows `docs/tutorial.md` and the other pages with commands, each in an empty directory.
//!
//! A code block whose first line is a comment with a path becomes that file. A `console` block runs, and its output
//! must match, with `...` standing for any text. `cargo build` needs a Wasm toolchain, so it runs only if
//! `SSC_TEST_WASM_BUILD` is set, as `scripts/test` does. Otherwise the committed module of the same source is used.

use std::collections::BTreeMap;
use std::fs;
use std::io::BufRead;
use std::path::Path;

use tempfile::TempDir;

use crate::harness::{COUNTER_MODULE, Output, Process, ROOT, SSC, build_command};

/// The address in the pages. The test uses a free port instead.
const GATEWAY_ADDRESS: &str = "127.0.0.1:8470";
const BUILT_MODULE: &str = "target/wasm32-unknown-unknown/release/counter.wasm";

fn matches_pattern(text: &str, pattern: &str) -> bool {
    let Some((prefix, remaining_pattern)) = pattern.split_once("...") else { return text == pattern };
    text.strip_prefix(prefix).is_some_and(|text| {
        (0..=text.len()).filter_map(|index| text.get(index..)).any(|suffix| matches_pattern(suffix, remaining_pattern))
    })
}

fn write_file(path: &Path, content: &[u8]) {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, content).unwrap();
}

/// Returns what the command prints. `ssc dev` and `ssc gateway` stay in `servers` until the next of their kind.
fn run_command(directory: &Path, command: &str, servers: &mut BTreeMap<String, Process>) -> String {
    if let ["ssc", arguments @ ..] = &Vec::from_iter(command.split_whitespace())[..]
        && let [kind @ ("dev" | "gateway"), ..] = arguments
    {
        servers.remove(*kind);
        let process = Process::spawn(build_command(SSC, directory).args(arguments));
        return servers.entry(kind.to_string()).or_insert(process).take_stdout().lines().next().unwrap().unwrap();
    }
    if command.starts_with("cargo build") && std::env::var_os("SSC_TEST_WASM_BUILD").is_none() {
        write_file(&directory.join(BUILT_MODULE), &fs::read(COUNTER_MODULE).unwrap());
        return String::new();
    }
    let script =
        format!(r#"ssc() {{ "$SSC" "$@"; }}; cargo() {{ "$ROOT/scripts/wasm-cargo" "$@"; }}; exec 2>&1; {command}"#);
    let mut shell = build_command("bash", directory);
    shell
        .args(["-c", &script])
        .envs([("SSC", SSC), ("ROOT", ROOT)])
        .env_remove("CARGO_TARGET_DIR")
        .env_remove("RUSTFLAGS");
    let output = Output::from(shell.output().unwrap());
    assert!(output.exit_code == Some(0) || command.starts_with("ssc"), "{output:#?}");
    output.stdout
}

/// Follows `docs/PAGE` in an empty directory beside a link to the repository, and returns their parent.
fn follow_page(page: &str, directory_name: &str, min_command_count: usize) -> TempDir {
    let parent_directory = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink(ROOT, parent_directory.path().join("subnet-service-computer")).unwrap();
    let directory = parent_directory.path().join(directory_name);
    fs::create_dir(&directory).unwrap();
    let text = fs::read_to_string(format!("{ROOT}/docs/{page}")).unwrap();
    let mut gateway_address = String::from("127.0.0.1:0");
    let (mut servers, mut command_count) = (BTreeMap::new(), 0);
    for (language, block) in text.split("```").skip(1).step_by(2).map(|block| block.split_once('\n').unwrap()) {
        if language == "console" {
            for step in format!("\n{block}").split("\n$ ").skip(1) {
                let (command, expected) = step.split_once('\n').unwrap_or((step, ""));
                let mut actual =
                    run_command(&directory, &command.replace(GATEWAY_ADDRESS, &gateway_address), &mut servers);
                if command.starts_with("ssc gateway") {
                    gateway_address = actual.rsplit('/').next().unwrap().to_owned();
                    actual = actual.replace(&gateway_address, GATEWAY_ADDRESS);
                }
                assert!(
                    matches_pattern(actual.trim_end(), expected.trim_end()),
                    "$ {command}\n{actual}\nexpected:\n{expected}"
                );
                command_count += 1;
            }
        } else if let Some(file) = block.strip_prefix("# ").or(block.strip_prefix("// ")) {
            let (path, content) = file.split_once('\n').unwrap();
            write_file(&directory.join(path), content.as_bytes());
        }
    }
    assert!(command_count >= min_command_count, "only {command_count} commands were found");
    parent_directory
}

#[test]
fn the_gateway_page_works_as_written() {
    follow_page("gateway.md", "app", 10);
}

#[test]
fn the_services_page_works_as_written() {
    follow_page("services.md", "app", 25);
}

#[test]
fn the_tutorial_works_as_written() {
    let parent_directory = follow_page("tutorial.md", "counter", 10);
    let directory = parent_directory.path().join("counter");
    for (path, example_path) in [("src/lib.rs", "counter/src/lib.rs"), (".cargo/config.toml", ".cargo/config.toml")] {
        let example = fs::read_to_string(format!("{ROOT}/examples/{example_path}")).unwrap();
        assert_eq!(fs::read_to_string(directory.join(path)).unwrap(), example);
    }
}
