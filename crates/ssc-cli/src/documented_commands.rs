//! Parses every `ssc` command of the documentation. The end-to-end tests also run those that need only one machine.

#[path = "../tests/support/markdown.rs"]
mod markdown;

use clap::Parser;
use clap::error::{ContextKind, ContextValue, ErrorKind};

use self::markdown::{extract_prose, list_code_blocks, list_current_pages, list_shell_lines, read_page};
use crate::Cli;

/// A valid public key, digest and request ID.
const KEY: &str = "a09aa5f47a6759802ff955f8dc2d2a14a5c99d23be97f864127ff9383455a4f0";
const SHELL_OPERATORS: [&str; 6] = [";", "|", "||", "&", "&&", ">"];

/// Replaces a placeholder with a value of its type. Placeholders for paths and other text are valid as they are.
fn substitute_placeholder(word: &str) -> String {
    match word {
        "N" | "G" | "VERSION" | "RATE" | "SECONDS/60" | "<invocation>" => "1".into(),
        "COMMAND" => "call".into(),
        "OPTIONS" => "--json".into(),
        "G.M" => "0.1".into(),
        "I/16" => "0/16".into(),
        "NAME" | "SERVICE" => "dev/counter".into(),
        "<request-id>" => KEY.into(),
        "<reference>" => format!("0-1-{}-{KEY}", &KEY[..32]),
        _ => word.replace("KEY", KEY),
    }
}

/// Returns the arguments of each run of `ssc` in the shell command `line`, including substitutions and quoted commands.
fn list_argument_lists(line: &str) -> Vec<Vec<String>> {
    if let Some((prefix, rest)) = line.rsplit_once("$(")
        && let Some((substitution, suffix)) = rest.split_once(')')
    {
        return [substitution, &format!("{prefix}{KEY}{suffix}")].map(list_argument_lists).concat();
    }
    if !line.contains("ssc ") && !line.contains("cargo run ") {
        return Vec::new();
    }
    let words = shlex::split(&line.replace("; ", " ; ")).unwrap_or_else(|| panic!("invalid quoting in: {line}"));
    let quoted_commands = words.iter().filter(|word| word.contains("ssc "));
    let mut lists = Vec::from_iter(quoted_commands.flat_map(|command| list_argument_lists(command)));
    for command in words.split(|word| SHELL_OPERATORS.contains(&word.as_str())) {
        let is_cargo_run = command.starts_with(&["cargo".into(), "run".into()]) && !line.contains("--example");
        let is_program = |word: &String| if is_cargo_run { word == "--" } else { word == "ssc" };
        if let Some(index) = command.iter().position(is_program) {
            lists.push(command[index + 1..].iter().map(|word| substitute_placeholder(word)).collect());
        }
    }
    lists
}

/// Returns whether `error` says only that the command ends too early.
fn is_incomplete(error: &clap::Error) -> bool {
    error.get(ContextKind::InvalidValue) == Some(&ContextValue::String(String::new()))
        || matches!(
            error.kind(),
            ErrorKind::MissingRequiredArgument | ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand
        )
}

/// Returns one result per command of `text`. A command in a code block must be complete, and one in a sentence need not.
fn parse_commands(text: &str) -> Vec<Result<(), String>> {
    let mut lines = Vec::from_iter(list_shell_lines(text).into_iter().map(|line| (line, false)));
    for (_, block) in list_code_blocks(text).iter().filter(|(language, _)| language != "sh") {
        let block = block.replace("\\\n", "");
        let commands = block.lines().filter(|line| line.starts_with("$ ") || line.starts_with("ssc "));
        lines.extend(commands.map(|line| (line.into(), false)));
    }
    lines.extend(extract_prose(text).split('`').skip(1).step_by(2).map(|span| (span.replace('\n', " "), true)));

    let mut results = Vec::new();
    for (line, is_inline) in lines {
        for arguments in list_argument_lists(&line) {
            results.push(match Cli::try_parse_from(["ssc".into()].into_iter().chain(arguments)) {
                Err(error) if error.use_stderr() && !(is_inline && is_incomplete(&error)) => {
                    Err(format!("{line}\n{error}"))
                }
                _ => Ok(()),
            });
        }
    }
    results
}

#[test]
fn every_documented_command_parses() {
    let (mut command_count, mut errors) = (0, Vec::new());
    for page in list_current_pages() {
        let results = parse_commands(&read_page(&page));
        command_count += results.len();
        errors.extend(results.into_iter().filter_map(|result| Some(format!("{page}: {}", result.err()?))));
    }
    assert!(errors.is_empty(), "{}", errors.join("\n"));
    println!("parsed {command_count} commands");
    assert!(command_count >= 200, "only {command_count} commands were found");
}

#[test]
fn a_planted_wrong_command_does_not_parse() {
    for (text, correct, wrong) in [
        ("Run `ssc\nstream repair`.", "repair", "mend"),
        ("Set `ssc service create --controller`.", "--controller", "--owner"),
        ("```sh\nssc cluster recover --key a \\\n  --group 3  # a comment\n```", "--group 3", ""),
        ("```sh\nssh host 'sudo ssc node drain --cluster a && reboot' || break\n```", "drain", "stop"),
        ("```sh\ncargo run --release -- demo\n```", "demo", "show"),
        ("```console\n$ echo $(ssc key show a.key) | cat\n```", "show", "print"),
        ("```text\nssc dev --groups N\n```", "N", "many"),
    ] {
        assert_eq!(parse_commands(text), [Ok(())], "{text}");
        assert!(matches!(parse_commands(&text.replace(correct, wrong))[..], [Err(_)]), "{text}");
    }
}
