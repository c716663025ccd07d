//! `ssc service scan`: the rows of one storage field, from a group or from an export.

mod keys;

use std::fs::File;
use std::io::{BufReader, Seek};
use std::num::NonZeroU64;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde::Serialize;
use serde_json::value::RawValue;
use ssc_client::ExportReader;
use ssc_client::json::convert_to_json;
use ssc_types::{Bytes, Inspection, ServiceName, StateEntry, StoragePage, codec};
use ssc_value::schema::StorageField;

use self::keys::KeyFormat;
use super::service::ServiceArguments;
use crate::output::{ExitStatus, Printer, print_diagnostic};
use crate::typescript::schema_query::query_schema;

#[derive(Args)]
pub struct ScanArguments {
    #[command(flatten)]
    service: ServiceArguments,
    /// The storage name of a Cell, Map or Log
    field: String,
    /// Only the keys that start with these parts, in JSON
    #[arg(long, value_name = "KEY", allow_negative_numbers = true)]
    prefix: Option<String>,
    /// Start at this key, or at the first with these parts
    #[arg(long, value_name = "KEY", allow_negative_numbers = true)]
    from: Option<String>,
    /// Start after this key, or after the last with these parts
    #[arg(long, value_name = "KEY", allow_negative_numbers = true)]
    after: Option<String>,
    /// End before this key, or before the first with these parts
    #[arg(long, value_name = "KEY", allow_negative_numbers = true)]
    before: Option<String>,
    /// The number of rows to print; 0 for all
    #[arg(long, value_name = "N", default_value_t = 100)]
    limit: u64,
    /// Read this export of the service, and no cluster
    #[arg(long, value_name = "FILE")]
    export: Option<PathBuf>,
    /// Do not use the schema of the module, and print keys as bytes. The FIELD '' is then the whole storage
    #[arg(long)]
    raw: bool,
}

#[derive(Serialize)]
struct Row {
    key: Box<RawValue>,
    value: Box<RawValue>,
}

/// Prints the rows of a key range, up to a limit.
struct Scan {
    format: KeyFormat,
    start: Vec<u8>,
    /// `None` if the range is unbounded.
    end: Option<Vec<u8>>,
    limit: Option<NonZeroU64>,
    row_count: u64,
    last_key: Option<Box<RawValue>>,
    has_more_rows: bool,
    printer: Printer,
}

/// Returns the first key after all that start with `prefix`, if there is one.
fn compute_prefix_end(mut prefix: Vec<u8>) -> Option<Vec<u8>> {
    while prefix.pop_if(|byte| *byte == u8::MAX).is_some() {}
    *prefix.last_mut()? += 1;
    Some(prefix)
}

fn find_key_format(arguments: &ScanArguments, wasm: &[u8]) -> Result<KeyFormat> {
    let name = &arguments.field;
    if arguments.raw {
        return Ok(KeyFormat::new_raw(if name.is_empty() { String::new() } else { format!("{name}\0") }));
    }
    let fields =
        query_schema(wasm).context("cannot read the schema of the module, which --raw does not need")?.storage_fields;
    let get_name = |field: &StorageField| field.prefix.strip_suffix('\0').unwrap_or(&field.prefix).to_owned();
    let field = fields.iter().find(|field| get_name(field) == *name).with_context(|| {
        format!(
            "the module has no storage field {name:?}; its fields are {:?}",
            Vec::from_iter(fields.iter().map(get_name))
        )
    })?;
    Ok(KeyFormat::new(field))
}

impl Scan {
    fn new(arguments: &ScanArguments, wasm: &[u8], printer: Printer) -> Result<Self> {
        let format = find_key_format(arguments, wasm)?;
        let encode_bound = |option: &str, text: &Option<String>| {
            text.as_deref()
                .map(|text| format.encode_key(text).with_context(|| format!("invalid --{option}")))
                .transpose()
        };
        let prefix =
            encode_bound("prefix", &arguments.prefix)?.map_or_else(|| format.get_prefix().into(), |key| key.bytes);
        let from = encode_bound("from", &arguments.from)?.map(|key| key.bytes);
        let after = encode_bound("after", &arguments.after)?.map(|key| key.compute_successor());
        let before = encode_bound("before", &arguments.before)?.map(|key| key.bytes);
        Ok(Self {
            start: [from, after].into_iter().flatten().fold(prefix.clone(), Ord::max),
            end: before.into_iter().chain(compute_prefix_end(prefix)).min(),
            format,
            limit: NonZeroU64::new(arguments.limit),
            row_count: 0,
            last_key: None,
            has_more_rows: false,
            printer,
        })
    }

    /// Takes the entries of the storage in order.
    fn print_entry(&mut self, key: &[u8], value: &[u8]) -> ControlFlow<()> {
        if self.end.as_deref().is_some_and(|end| key >= end) {
            return ControlFlow::Break(());
        }
        if key < &self.start[..] || !self.format.is_row(key) {
            return ControlFlow::Continue(());
        }
        if self.limit.is_some_and(|limit| self.row_count == limit.get()) {
            self.has_more_rows = true;
            return ControlFlow::Break(());
        }
        let row = Row { key: self.format.format_key(key), value: convert_to_json(value) };
        let result = Printer { is_json: true }.write_result(&row, "");
        (self.row_count, self.last_key) = (self.row_count + 1, Some(row.key));
        if result.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    }

    /// `time_ms` is the block time of the last page.
    fn print_summary(self, time_ms: u64) {
        #[derive(Serialize)]
        struct Summary {
            row_count: u64,
            next_after: Option<Box<RawValue>>,
            time_ms: u64,
        }
        let next_after = self.last_key.filter(|_| self.has_more_rows);
        if let Some(key) = next_after.as_ref().filter(|_| !self.printer.is_json) {
            let key = shlex::try_quote(key.get()).expect("JSON has no zero byte");
            print_diagnostic(format_args!("more rows follow; continue with --after {key}"));
        }
        self.printer.print_json(&Summary { row_count: self.row_count, next_after, time_ms });
    }
}

pub async fn run_scan(arguments: ScanArguments, printer: Printer) -> Result<ExitStatus> {
    let name = &arguments.service.name;
    match &arguments.export {
        Some(path) => {
            scan_export(&arguments, name, path, printer).with_context(|| format!("cannot scan {}", path.display()))?
        }
        None => scan_group(&arguments, name, printer).await.with_context(|| format!("cannot scan {name}"))?,
    }
    Ok(ExitStatus::Success)
}

async fn scan_group(arguments: &ScanArguments, name: &ServiceName, printer: Printer) -> Result<()> {
    let (client, key) = (arguments.service.request.create_client()?, arguments.service.request.load_key()?);
    let module = client.describe_service(&key, name.clone()).await?.module;
    let wasm: Bytes =
        client.run_inspection(&key, client.route_service(name), Inspection::ReadModule(name.clone(), module)).await?;
    let mut scan = Scan::new(arguments, &wasm, printer)?;
    let mut start = Bytes::from(scan.start.clone());
    loop {
        let inspection =
            Inspection::ScanStorage { service: name.clone(), start, end: scan.end.clone().map(Bytes::from) };
        let page: StoragePage = client.run_inspection(&key, client.route_service(name), inspection).await?;
        ensure!(arguments.raw || page.module == module, "it was upgraded during the scan; continue with --after");
        let flow = page.entries.iter().try_for_each(|(key, value)| scan.print_entry(key, value));
        match page.next.filter(|_| flow.is_continue()) {
            Some(next) => start = next,
            None => {
                scan.print_summary(page.time.0);
                return Ok(());
            }
        }
    }
}

fn scan_export(arguments: &ScanArguments, name: &ServiceName, path: &Path, printer: Printer) -> Result<()> {
    let mut file = BufReader::new(File::open(path)?);
    // The checksum is at the end, and no row of a damaged file is printed.
    let (mut reader, header) = ExportReader::start(&mut file)?;
    ensure!(header.service == *name, "it is an export of {}", header.service);
    let mut scan = Scan::new(arguments, &header.wasm, printer)?;
    while reader.read_page()?.is_some() {}
    file.rewind()?;
    let (mut reader, _) = ExportReader::start(&mut file)?;
    while let Some(page) = reader.read_page()? {
        let flow = codec::decode::<Vec<StateEntry>>(&page)?.iter().try_for_each(|entry| match entry {
            StateEntry::Value { key, value } => scan.print_entry(key, value),
            _ => ControlFlow::Continue(()),
        });
        if flow.is_break() {
            break;
        }
    }
    scan.print_summary(header.snapshot.time.0);
    Ok(())
}
