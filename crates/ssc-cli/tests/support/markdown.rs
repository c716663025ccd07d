//! Reads the Markdown pages of the repository.

#![allow(dead_code, reason = "each test binary uses a part")]

use std::fs;
use std::path::{Path, PathBuf};

pub const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// Lists the files below `directory` whose names end with `suffix`, except hidden and generated ones.
pub fn list_files(directory: &Path, suffix: &str) -> Vec<PathBuf> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.starts_with('.') || name == "target" || name == "node_modules" {
            continue;
        }
        if entry.file_type().unwrap().is_dir() {
            paths.extend(list_files(&entry.path(), suffix));
        } else if name.ends_with(suffix) {
            paths.push(entry.path());
        }
    }
    paths
}

/// Lists the pages that describe the current product, relative to [`ROOT`].
pub fn list_current_pages() -> Vec<String> {
    let paths = list_files(Path::new(ROOT), ".md");
    let pages = paths.iter().map(|path| path.strip_prefix(ROOT).unwrap().display().to_string());
    pages.filter(|page| !page.starts_with("journal/")).collect()
}

pub fn read_page(page: &str) -> String {
    fs::read_to_string(Path::new(ROOT).join(page)).unwrap()
}

/// Returns `text` without its fenced code blocks.
pub fn extract_prose(text: &str) -> String {
    text.split("```").step_by(2).collect()
}

/// Returns the language and the content of each fenced code block of `text`.
pub fn list_code_blocks(text: &str) -> Vec<(String, String)> {
    let blocks = text.split("```").skip(1).step_by(2).map(|block| block.split_once('\n').unwrap());
    blocks.map(|(language, block)| (language.into(), block.into())).collect()
}

/// Returns the lines of the `sh` blocks of `text`, with continuations joined and without comments.
pub fn list_shell_lines(text: &str) -> Vec<String> {
    let blocks = list_code_blocks(text).into_iter().filter(|(language, _)| language == "sh");
    let script = String::from_iter(blocks.map(|(_, block)| block)).replace("\\\n", "");
    let lines = script.lines().map(|line| line.split("# ").next().unwrap().trim());
    lines.filter(|line| !line.is_empty()).map(String::from).collect()
}
