//! The documentation and the manifests of the repository stay consistent.

#[path = "support/markdown.rs"]
mod markdown;

use std::fs;
use std::path::Path;

use ssc_types::Limits;

use crate::markdown::{ROOT, extract_prose, list_files};

/// Returns the Markdown of `path` without its fenced code blocks.
fn read_prose(path: &Path) -> String {
    extract_prose(&fs::read_to_string(path).unwrap())
}

/// Returns the anchors that GitHub derives from the headings of `path`.
fn list_anchors(path: &Path) -> Vec<String> {
    let is_kept = |character: &char| character.is_alphanumeric() || matches!(character, ' ' | '-' | '_');
    let prose = read_prose(path).to_lowercase();
    let headings = prose.lines().filter_map(|line| line.strip_prefix('#'));
    headings.map(|heading| String::from_iter(heading.chars().filter(is_kept)).trim().replace(' ', "-")).collect()
}

#[test]
fn relative_links_resolve() {
    let mut broken_links = Vec::new();
    for page in list_files(Path::new(ROOT), ".md") {
        let prose = read_prose(&page);
        let links = prose.split("](").skip(1).filter_map(|text| text.split(')').next());
        for link in links.filter(|link| !link.contains("://")) {
            let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
            let target = if file.is_empty() { page.clone() } else { page.with_file_name(file) };
            if !target.exists() || !(anchor.is_empty() || list_anchors(&target).iter().any(|known| known == anchor)) {
                broken_links.push(format!("{}: {link}", page.strip_prefix(ROOT).unwrap().display()));
            }
        }
    }
    assert!(broken_links.is_empty(), "{broken_links:#?}");
}

#[test]
fn limits_page_states_every_default() {
    let page = read_prose(&Path::new(ROOT).join("docs/limits.md"));
    for (name, default) in serde_json::to_value(Limits::default()).unwrap().as_object().unwrap() {
        let row = page.lines().find_map(|line| line.strip_prefix(&format!("| `{name}` | ")));
        let cell = row.unwrap_or_else(|| panic!("docs/limits.md has no row for {name}")).split(" |").next().unwrap();
        let (number, unit) = cell.split_once(' ').unwrap_or((cell, ""));
        let factor: u64 = match unit {
            "" | "B" | "ms" => 1,
            "s" => 1_000,
            "min" => 60_000,
            "h" => 3_600_000,
            "days" => 86_400_000,
            "KiB" => 1 << 10,
            "MiB" => 1 << 20,
            "GiB" => 1 << 30,
            "TiB" => 1 << 40,
            _ => panic!("{name} has the unknown unit {unit:?}"),
        };
        assert_eq!(number.replace(',', "").parse::<u64>().unwrap() * factor, default.as_u64().unwrap(), "{name}");
    }
}

/// `cargo install --git` searches the whole repository, and fails if several packages have binaries.
#[test]
fn only_the_cli_package_has_a_binary() {
    let mut manifests = list_files(Path::new(ROOT), "Cargo.toml");
    manifests.retain(|path| {
        let manifest = fs::read_to_string(path).unwrap();
        let has_default_binary = ["src/main.rs", "src/bin"].iter().any(|source| path.with_file_name(source).exists());
        manifest.contains("[[bin]]") || (has_default_binary && !manifest.contains("autobins = false"))
    });
    assert_eq!(manifests, [Path::new(ROOT).join("crates/ssc-cli/Cargo.toml")]);
}
