//! Follows `docs/tutorial.md` and the other pages with commands, each in an empty directory.
//!
//! A code block whose first line is a comment with a path becomes that file. A `console` block runs, and its output
//! must match. There, `...` stands for any text, and `<name>` for an identifier that later steps repeat.

use std::collections::BTreeMap;
use std::fs;
use std::io::BufRead;
use std::path::{Path, PathBuf};

use tempfile::TempDir;

use crate::harness::{Output, Process, ROOT, SSC, build_command};
use crate::markdown::{list_code_blocks, read_page};

/// The address in the pages. The test uses a free port instead.
const GATEWAY_ADDRESS: &str = "127.0.0.1:8470";
const PLACEHOLDERS: [&str; 3] = ["<request-id>", "<reference>", "<invocation>"];

/// Returns whether `text` matches `pattern`, and adds the value of each placeholder in it to `values`.
fn match_pattern(text: &str, pattern: &str, values: &mut BTreeMap<&'static str, String>) -> bool {
    let wildcards = PLACEHOLDERS.into_iter().chain(["..."]);
    let Some((index, wildcard)) = wildcards.filter_map(|wildcard| Some((pattern.find(wildcard)?, wildcard))).min()
    else {
        return text == pattern;
    };
    let Some(text) = text.strip_prefix(&pattern[..index]) else { return false };
    let pattern = &pattern[index + wildcard.len()..];
    if wildcard == "..." {
        let mut suffixes = (0..=text.len()).filter_map(|index| text.get(index..));
        return suffixes.any(|suffix| match_pattern(suffix, pattern, values));
    }
    let suffix = text.trim_start_matches(|character: char| character.is_ascii_hexdigit() || character == '-');
    let value = &text[..text.len() - suffix.len()];
    *values.entry(wildcard).or_insert_with(|| value.into()) == value && match_pattern(suffix, pattern, values)
}

fn write_file(path: &Path, content: &[u8]) {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, content).unwrap();
}

/// The terminals of a user who follows pages.
struct Session {
    /// `ssc dev` and `ssc gateway` stay here until the next of their kind.
    servers: BTreeMap<String, Process>,
    directory: PathBuf,
    gateway_address: String,
    values: BTreeMap<&'static str, String>,
    parent_directory: TempDir,
}

impl Session {
    fn new(directory_name: &str) -> Self {
        let parent_directory = tempfile::tempdir().unwrap();
        let directory = parent_directory.path().join(directory_name);
        fs::create_dir(&directory).unwrap();
        let gateway_address = "127.0.0.1:0".into();
        Self { servers: BTreeMap::new(), directory, gateway_address, values: BTreeMap::new(), parent_directory }
    }

    /// Returns what the command prints.
    fn run_command(&mut self, command: &str) -> String {
        if let Some(directory) = command.strip_prefix("cd ") {
            self.directory.push(directory);
            return String::new();
        }
        if let ["ssc", arguments @ ..] = &Vec::from_iter(command.split_whitespace())[..]
            && let [kind @ ("dev" | "gateway"), ..] = arguments
        {
            self.servers.remove(*kind);
            let process = Process::spawn(build_command(SSC, &self.directory).args(arguments));
            return self
                .servers
                .entry(kind.to_string())
                .or_insert(process)
                .take_stdout()
                .lines()
                .next()
                .unwrap()
                .unwrap();
        }
        let script = format!(r#"ssc() {{ "$SSC" "$@"; }}; exec 2>&1; {command}"#);
        let mut shell = build_command("bash", &self.directory);
        shell.args(["-c", &script]).env("SSC", SSC).env_remove("CARGO_TARGET_DIR").env_remove("RUSTFLAGS");
        let output = Output::from(shell.output().unwrap());
        assert!(output.exit_code == Some(0) || command.starts_with("ssc"), "$ {command}\n{}", output.stdout);
        output.stdout
    }

    fn run_step(&mut self, step: &str) {
        let (command, expected) = step.split_once('\n').unwrap_or((step, ""));
        let command = command.replace(GATEWAY_ADDRESS, &self.gateway_address);
        let command = self.values.iter().fold(command, |command, (name, value)| command.replace(name, value));
        let mut actual = self.run_command(&command);
        if command.starts_with("ssc gateway") {
            self.gateway_address = actual.rsplit('/').next().unwrap().to_owned();
            actual = actual.replace(&self.gateway_address, GATEWAY_ADDRESS);
        }
        let is_match = match_pattern(actual.trim_end(), expected.trim_end(), &mut self.values);
        assert!(is_match, "$ {command}\n{actual}\nexpected:\n{expected}");
    }

    fn follow_page(&mut self, page: &str, min_command_count: usize) {
        let mut command_count = 0;
        for (language, block) in read_code_blocks(page) {
            if language == "console" {
                for step in format!("\n{block}").split("\n$ ").skip(1) {
                    self.run_step(step);
                    command_count += 1;
                }
            } else if let Some((path, content)) = split_file_block(&block) {
                write_file(&self.directory.join(path), content.as_bytes());
            }
        }
        assert!(command_count >= min_command_count, "only {command_count} commands were found");
    }
}

fn read_code_blocks(page: &str) -> Vec<(String, String)> {
    list_code_blocks(&read_page(&format!("docs/{page}")))
}

fn split_file_block(block: &str) -> Option<(&str, &str)> {
    block.strip_prefix("# ").or(block.strip_prefix("// "))?.split_once('\n')
}

/// Follows `docs/PAGE` in an empty directory beside a link to the repository.
fn follow_page(page: &str, directory_name: &str, min_command_count: usize) {
    let mut session = Session::new(directory_name);
    std::os::unix::fs::symlink(ROOT, session.parent_directory.path().join("subnet-service-computer")).unwrap();
    session.follow_page(page, min_command_count);
}

#[test]
fn the_identity_page_works_as_written() {
    follow_page("identity.md", "app", 9);
}

#[test]
fn the_events_page_works_as_written() {
    follow_page("events.md", "app", 5);
}

#[test]
fn the_erasure_page_works_as_written() {
    follow_page("erasure.md", "app", 2);
}

#[test]
fn the_timers_page_works_as_written() {
    follow_page("timers.md", "app", 4);
}

#[test]
fn the_signals_page_works_as_written() {
    follow_page("signals.md", "app", 5);
}

#[test]
fn the_randomness_page_works_as_written() {
    follow_page("randomness.md", "app", 4);
}

#[test]
fn the_moving_page_works_as_written() {
    follow_page("moving.md", "app", 4);
}

#[test]
fn the_gateway_page_works_as_written() {
    follow_page("gateway.md", "app", 10);
}

#[test]
fn the_http_page_works_as_written() {
    follow_page("http.md", "app", 5);
}

#[test]
fn the_inspection_page_works_as_written() {
    follow_page("inspection.md", "app", 8);
}

#[test]
fn the_services_page_works_as_written() {
    follow_page("services.md", "app", 25);
}

#[test]
fn the_debugging_page_works_as_written() {
    follow_page("debugging.md", "app", 10);
}

#[test]
#[ignore = "needs a Wasm toolchain and compiles a new project; scripts/test runs it"]
fn the_tutorial_and_its_sequel_work_as_written_without_a_checkout() {
    let mut session = Session::new("a directory with spaces");
    session.follow_page("tutorial.md", 20);
    session.follow_page("awaits.md", 3);
}

#[test]
fn rust_excerpts_are_those_of_the_template() {
    let remove_indentation = |code: &str| Vec::from_iter(code.lines().map(str::trim_start)).join("\n");
    let template =
        remove_indentation(concat!(include_str!("../../template/lib.rs"), include_str!("../../template/tests.rs")));
    let mut blocks = ["tutorial.md", "awaits.md", "testing.md"].map(read_code_blocks).concat();
    blocks.retain(|(language, block)| language == "rust" && split_file_block(block).is_none());
    assert!(blocks.len() >= 4, "{blocks:#?}");
    blocks.retain(|(_, block)| !template.contains(&remove_indentation(block)));
    assert_eq!(blocks, []);
}
