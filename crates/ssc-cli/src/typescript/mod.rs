//! `ssc generate typescript`: typed bindings for the client in `clients/typescript`.

pub mod description;
mod syntax;
mod types;

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::json;

use self::description::{Method, read_description};
use self::syntax::{convert_name, format_comment, is_identifier, quote_text};
use self::types::TypeMapper;
use crate::output::{ExitStatus, Printer, print_diagnostic};
use crate::project::load_module;

#[derive(Args)]
pub struct TypescriptArguments {
    /// The Wasm module, or a crate directory to build
    #[arg(value_name = "MODULE")]
    module: PathBuf,
    /// The file to write
    #[arg(long, value_name = "FILE.ts")]
    output: PathBuf,
}

pub fn run_generate(
    TypescriptArguments { module, output }: TypescriptArguments,
    printer: Printer,
) -> Result<ExitStatus> {
    let (source, unknown_types) = generate_bindings(&load_module(&module)?)
        .with_context(|| format!("cannot generate bindings for {}", module.display()))?;
    fs::write(&output, source).with_context(|| format!("cannot write {}", output.display()))?;
    for name in &unknown_types {
        print_diagnostic(format_args!(
            "warning: {name} becomes CborValue; it needs one definition with #[ssc_sdk::describe]"
        ));
    }
    let report = json!({ "output": output.to_string_lossy(), "unknown_types": unknown_types });
    printer.print_result(&report, format_args!("wrote {}", output.display()));
    Ok(ExitStatus::Success)
}

/// Returns the source, and the Rust types for which it has no TypeScript type.
fn generate_bindings(wasm: &[u8]) -> Result<(String, Vec<String>)> {
    let (interface, definitions) = read_description(wasm)?;
    let service = &interface.service;
    ensure!(is_identifier(service), "invalid service type {service:?}");
    let mut mapper = TypeMapper::new(definitions, interface.type_ids);
    let methods = interface.methods.iter().filter(|method| matches!(&*method.kind, "update" | "query"));
    let methods = methods.map(|method| generate_method(method, &mut mapper)).collect::<Result<String>>()?;
    let declarations = mapper.declare_used_types();
    let source = format!(
        r#"// Written by `ssc generate typescript`. Do not edit.

import * as ssc from "ssc-client";

{declarations}/** Builds calls of a `{service}` service, for `Client.update` and `Client.query`. */
export class {service}Calls {{
  readonly #service: string;

  constructor(service: string) {{
    this.#service = service;
  }}
{methods}}}
"#
    );
    Ok((source, mapper.unknown_types.into_iter().collect()))
}

fn generate_method(method: &Method, mapper: &mut TypeMapper) -> Result<String> {
    let name = convert_name(&method.name).with_context(|| format!("invalid method name {:?}", method.name))?;
    let (parameters, arguments): (Vec<_>, Vec<_>) = (method.parameters.iter().enumerate())
        .map(|(index, parameter)| {
            let name = convert_name(&parameter.name).unwrap_or_else(|| format!("parameter{index}"));
            let binding = mapper.map_type(&parameter.rust_type);
            (format!("{name}: {}", binding.type_text), format!("{}.encode({name})", binding.codec))
        })
        .unzip();
    let (parameters, arguments) = (parameters.join(", "), arguments.join(", "));
    let (kind, method_name) = (quote_text(&method.kind), quote_text(&method.name));
    let (comment, reply) = (format_comment(&method.documentation, "  "), mapper.map_type(&method.reply));
    Ok(format!(
        "
{comment}  {name}({parameters}): ssc.Call<{kind}, {}> {{
    return {{
      kind: {kind},
      service: this.#service,
      method: {method_name},
      argument: [{arguments}],
      reply: {},
    }};
  }}
",
        reply.type_text, reply.codec
    ))
}
