//! `ssc generate typescript`: typed bindings for the client in `clients/typescript`.

pub mod description;
mod names;
pub mod schema_query;
mod types;

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::json;
use ssc_value::schema::{Method, MethodKind};

use self::description::read_interface;
use self::names::{Namespace, convert_name, format_comment, is_identifier, quote_text};
use self::schema_query::query_schema;
use self::types::TypeMapper;
use crate::output::{ExitStatus, Printer};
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
    let source = generate_bindings(&load_module(&module)?)
        .with_context(|| format!("cannot generate bindings for {}", module.display()))?;
    fs::write(&output, source).with_context(|| format!("cannot write {}", output.display()))?;
    let report = json!({ "output": output.to_string_lossy() });
    printer.print_result(&report, format_args!("wrote {}", output.display()));
    Ok(ExitStatus::Success)
}

fn generate_bindings(wasm: &[u8]) -> Result<String> {
    let descriptions = read_interface(wasm)?.map(|interface| interface.methods).unwrap_or_default();
    let schema = query_schema(wasm)?;
    let service = &schema.service_type;
    ensure!(is_identifier(service), "invalid service type {service:?}");
    let (mut type_names, mut method_names) = (Namespace::create_for_types(), Namespace::new());
    let class_name = type_names.add_name(format!("{service}Calls"));
    let mapper = TypeMapper::new(&schema, &mut type_names);
    let mut methods = String::new();
    let has_binding = |method: &Method| method.kind.is_callable() && !method.name.starts_with("__");
    for (index, method) in schema.methods.iter().enumerate().filter(|(_, method)| has_binding(method)) {
        let description = descriptions.iter().find(|description| description.name == method.name);
        let comment = format_comment(description.map_or("", |description| &description.documentation), "  ");
        let name = method_names.add_name(convert_name(&method.name).unwrap_or_else(|| format!("method{index}")));
        methods.extend(["\n", &comment, &generate_method(&name, method, &mapper)]);
    }
    let declarations = mapper.format_declarations();
    // A proxy, such as that of Vue's `reactive`, has no private fields. No method name contains a `$`.
    Ok(format!(
        r#"// Written by `ssc generate typescript`. Do not edit.

import * as ssc from "ssc-client";

{declarations}/** Builds calls of a `{service}` service, for `Client.update` and `Client.query`. */
export class {class_name} {{
  readonly $service: string;

  constructor(service: string) {{
    this.$service = service;
  }}
{methods}}}
"#
    ))
}

fn generate_method(name: &str, method: &Method, mapper: &TypeMapper) -> String {
    let mut parameter_names = Namespace::new();
    let (parameters, arguments): (Vec<_>, Vec<_>) = (method.parameters.iter().enumerate())
        .map(|(index, parameter)| {
            let name =
                parameter_names.add_name(convert_name(&parameter.name).unwrap_or_else(|| format!("parameter{index}")));
            let binding = mapper.map_type(parameter.node);
            (format!("{name}: {}", binding.type_text), format!("{}.encode({name})", binding.codec))
        })
        .unzip();
    let (parameter_count, parameters, arguments) = (parameters.len(), parameters.join(", "), arguments.join(", "));
    let kind = if method.kind == MethodKind::Query { "query" } else { "update" };
    let (method_name, reply) = (quote_text(&method.name), mapper.map_type(method.reply));
    format!(
        r#"  {name}({parameters}): ssc.Call<"{kind}", {}> {{
    ssc.codec.checkArgumentCount(arguments.length, {parameter_count});
    return {{
      kind: "{kind}",
      service: this.$service,
      method: {method_name},
      argument: [{arguments}],
      reply: {},
    }};
  }}
"#,
        reply.type_text, reply.codec
    )
}
