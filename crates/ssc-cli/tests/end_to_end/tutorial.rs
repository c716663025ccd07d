//! Follows `docs/tutorial.md` in an empty directory.
//!
//! A code block whose first line is a comment with a path becomes that file. A `console` block runs, and its output
//! must match, with `...` standing for any text. `cargo build` needs a Wasm toolchain, so it runs only if
//! `SSC_TEST_WASM_BUILD` is set, as `scripts/test` does. Otherwise the committed module of the same source is used.

use std::fs;
use std::io::BufRead;
use std::path::Path;

use crate::harness::{COUNTER_MODULE, Output, Process, ROOT, SSC, build_command};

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

/// Returns what the command prints. A new `ssc dev` first stops the one in `dev_process`.
fn run_command(directory: &Path, command: &str, dev_process: &mut Option<Process>) -> String {
    if let Some(options) = command.strip_prefix("ssc dev") {
        *dev_process = None;
        let process = dev_process
            .insert(Process::spawn(build_command(SSC, directory).arg("dev").args(options.split_whitespace())));
        return process.take_stdout().lines().next().unwrap().unwrap();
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

#[test]
fn the_tutorial_works_as_written() {
    let parent_directory = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink(ROOT, parent_directory.path().join("subnet-service-computer")).unwrap();
    let directory = parent_directory.path().join("counter");
    let tutorial = fs::read_to_string(format!("{ROOT}/docs/tutorial.md")).unwrap();
    let (mut dev_process, mut command_count) = (None, 0);
    for (language, block) in tutorial.split("```").skip(1).step_by(2).map(|block| block.split_once('\n').unwrap()) {
        if language == "console" {
            for step in format!("\n{block}").split("\n$ ").skip(1) {
                let (command, expected) = step.split_once('\n').unwrap_or((step, ""));
                let actual = run_command(&directory, command, &mut dev_process);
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
    assert!(command_count >= 10, "only {command_count} commands were found");
    for (path, example_path) in [("src/lib.rs", "counter/src/lib.rs"), (".cargo/config.toml", ".cargo/config.toml")] {
        let example = fs::read_to_string(format!("{ROOT}/examples/{example_path}")).unwrap();
        assert_eq!(fs::read_to_string(directory.join(path)).unwrap(), example);
    }
}
