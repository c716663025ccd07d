//! Terminal output and exit codes.

use std::fmt::{Display, Write as _};
use std::io::{ErrorKind, Write as _};
use std::sync::OnceLock;

use serde::Serialize;

/// The exit codes. 2 is a usage error, which clap reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExitStatus {
    Success = 0,
    /// Invalid input, a local error or an unhealthy cluster.
    Error = 1,
    /// The method returned its own `Err`.
    RepliedError = 3,
    /// The request was rejected or has expired, so it never ran.
    NotExecuted = 4,
    /// The method ran and did not return.
    Failed = 5,
    /// The request may have run, or may still run.
    Unknown = 6,
}

static OUTPUT_ERROR: OnceLock<String> = OnceLock::new();

/// Returns the first error of a write to standard output, other than a closed pipe.
pub fn get_output_error() -> Option<&'static String> {
    OUTPUT_ERROR.get()
}

/// Prints plain text, or one JSON object per line. A closed pipe is not an error, so the exit code stays meaningful.
#[derive(Clone, Copy)]
pub struct Printer {
    pub is_json: bool,
}

impl Printer {
    /// Prints `value` with `--json`, and `text` without.
    pub fn print_result(self, value: &impl Serialize, text: impl Display) {
        let _ = self.write_result(value, text);
    }

    /// Like [`Self::print_result`], for a command that must stop when its output is closed.
    pub fn write_result(self, value: &impl Serialize, text: impl Display) -> std::io::Result<()> {
        let text = if self.is_json {
            serde_json::to_string(value).expect("output types have string keys")
        } else {
            text.to_string()
        };
        writeln!(std::io::stdout(), "{}", escape_controls(&text)).inspect_err(|error| {
            if error.kind() != ErrorKind::BrokenPipe {
                OUTPUT_ERROR.get_or_init(|| error.to_string());
            }
        })
    }

    /// Prints one line, unless `--json` is set.
    pub fn print_text(self, text: impl Display) {
        if !self.is_json {
            self.print_result(&(), text);
        }
    }

    /// Prints one line if `--json` is set.
    pub fn print_json(self, value: &impl Serialize) {
        if self.is_json {
            self.print_result(value, "");
        }
    }
}

/// Prints one line to standard error.
pub fn print_diagnostic(text: impl Display) {
    let _ = writeln!(std::io::stderr(), "{}", escape_controls(&text.to_string()));
}

/// Prints a local error, which may have several lines, to standard error.
pub fn print_error(message: &str) {
    format!("error: {message}").lines().for_each(print_diagnostic);
}

/// Replaces the characters that a terminal would act on, line breaks included, with JSON escapes.
fn escape_controls(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}') {
            let _ = write!(escaped, "\\u{:04x}", u32::from(character));
        } else {
            escaped.push(character);
        }
    }
    escaped
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escaping_keeps_text_and_valid_json() {
        let text = "é🙂\u{1b}[2J\u{9b}\u{7f}\u{202e}\n";
        assert_eq!(escape_controls(text), r"é🙂\u001b[2J\u009b\u007f\u202e\u000a");
        let json = escape_controls(&serde_json::to_string(text).unwrap());
        assert_eq!(serde_json::from_str::<String>(&json).unwrap(), text);
    }
}
