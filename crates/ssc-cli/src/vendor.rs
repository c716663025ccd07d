//! `ssc vendor`: copies the SDK and the test crate into a project. No registry has them, so the binary contains them.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::json;

use crate::output::{ExitStatus, Printer};

/// Relative to the root of a project.
const VENDOR_DIRECTORY: &str = "vendor/ssc";
/// The first line of each manifest, by which a later run knows that it may replace the directory.
const MARKER: &str = "# Written by `ssc vendor`, which replaces this directory.\n";
/// The relative path and the content of each file.
const FILES: &[(&str, &[u8])] = include!(concat!(env!("OUT_DIR"), "/vendored_files.rs"));

#[derive(Args)]
pub struct VendorArguments {
    /// The root of the project
    #[arg(default_value = ".")]
    directory: PathBuf,
}

pub fn write_file(path: &Path, content: impl AsRef<[u8]>) -> Result<()> {
    let result = path.parent().map_or(Ok(()), fs::create_dir_all).and_then(|()| fs::write(path, content));
    result.with_context(|| format!("cannot write {}", path.display()))
}

/// Removes what refers to files that are not copied.
fn reduce_manifest(content: &[u8]) -> Result<String> {
    let mut manifest: toml::Table = toml::from_slice(content)?;
    manifest.retain(|key, _| !matches!(key, "bench" | "dev-dependencies" | "example" | "profile" | "test"));
    if let Some(toml::Value::Table(workspace)) = manifest.get_mut("workspace") {
        workspace.retain(|key, _| !matches!(key, "default-members" | "exclude"));
        workspace.insert("members".into(), vec!["crates/*"].into());
    }
    Ok(format!("{MARKER}{manifest}"))
}

/// Returns whether [`write_vendored_crates`] has run on `project`.
pub fn has_vendored_crates(project: &Path) -> bool {
    let manifest = fs::read_to_string(project.join(VENDOR_DIRECTORY).join("Cargo.toml"));
    manifest.is_ok_and(|manifest| manifest.contains(MARKER.trim_end()))
}

pub fn write_vendored_crates(project: &Path) -> Result<PathBuf> {
    let directory = project.join(VENDOR_DIRECTORY);
    if directory.exists() {
        ensure!(has_vendored_crates(project), "{} exists, and `ssc` did not write it", directory.display());
        fs::remove_dir_all(&directory).with_context(|| format!("cannot remove {}", directory.display()))?;
    }
    for (path, content) in FILES {
        if path.ends_with("Cargo.toml") {
            write_file(&directory.join(path), reduce_manifest(content)?)?;
        } else {
            write_file(&directory.join(path), content)?;
        }
    }
    Ok(directory)
}

pub fn run_vendor(VendorArguments { directory }: VendorArguments, printer: Printer) -> Result<ExitStatus> {
    ensure!(directory.join("Cargo.toml").is_file(), ssc_build::BuildError::NoManifest(directory));
    let path = write_vendored_crates(&directory)?;
    printer.print_result(&json!({ "directory": path.to_string_lossy() }), format_args!("wrote {}", path.display()));
    Ok(ExitStatus::Success)
}
