//! Finds the data whose meaning an upgrade may change although it decodes. The developer must confirm each such *path*.
//!
//! An undeclared module shows neither the defaults of its fields nor the order in its arrays, and neither does the record of what
//! protocol version 4 has hidden. No schema shows what an `Encoded<T>` means, so the same holds for one that gets a declared type.
//! The new module [re-encodes](super::reencoding) each one that remains, in the storage and in the service's own pending work.

use serde::{Deserialize, Serialize};
use ssc_types::{Bytes, CallOutcome, MethodName, RejectionReason};
use ssc_value::cbor::{NULL, Reader};
use ssc_value::schema::{
    Field, LOG_KEY_LAYOUT, Mismatch, Node, NodeIndex, OpaqueParts, Schema, StepBudget, list_opaque_argument_parts,
    list_opaque_parts,
};

use super::checks::ModulePair;
use super::reencoding::MAX_STEP_ITEM_BYTES;
use crate::lifecycle::schema::{ModuleSchema, format_field_name, format_key};
use crate::lifecycle::withdrawn_modules::select_withdrawn_module;
use crate::state::outcomes::build_rejection;

/// A refusal has at most this many samples. The next attempt shows the others.
const MAX_SAMPLE_COUNT: usize = 16;
const MAX_PRINTED_ITEM_BYTES: usize = 100;
const MAX_PRINTED_FIELD_COUNT: usize = 16;
/// About the bytes whose re-encoding takes as much fuel as that of an empty item.
const ITEM_OVERHEAD_BYTES: usize = 16;

/// The index of the type of an item among the encoded ones of the new module, and of the deployed one. One of them may lack it.
type TypeIndices = (Option<usize>, Option<usize>);

/// An `Encoded<T>` in a stored value or a pending argument.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodedItem {
    /// That of its storage field, or the result of [`format_method_root`].
    pub prefix: String,
    /// The key of its value, without `prefix`, or `None` in an argument.
    pub key: Option<Bytes>,
    pub bytes: Bytes,
    pub type_indices: TypeIndices,
}

impl EncodedItem {
    pub fn measure_size(&self) -> usize {
        ITEM_OVERHEAD_BYTES + self.bytes.len()
    }
}

#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Review {
    /// The values of `--unchecked-field`.
    confirmed_paths: Vec<String>,
    /// Whether a parameter of the new module has an `Encoded<T>` with an unconfirmed path.
    pub has_encoded_parameters: bool,
    /// The number of the service's calls to itself that were reviewed when sent, and that leave its queue only in order.
    pub sent_call_count: u64,
    /// Whether each queued call of the service to itself was reviewed when sent.
    pub has_reviewed_own_calls: bool,
    /// The unconfirmed paths, each with a description of its first value. One refuses the upgrade.
    pub samples: Vec<(String, String)>,
    /// The items that the new module has yet to re-encode.
    pub encoded_items: Vec<EncodedItem>,
    /// Their size.
    pub encoded_bytes: usize,
}

/// Returns the path that stands for all `Encoded<T>` in the storage field or the method `prefix`.
pub fn format_encoded_path(prefix: &str) -> String {
    format!("{}.Encoded", format_field_name(prefix))
}

/// Returns the start of the paths in the arguments of the method `name`, which differs from that of each storage field.
fn format_method_root(module: &ModuleSchema, name: &str) -> String {
    let next_field = module.key_layouts.range(name.to_string()..).next();
    let is_ambiguous = next_field.is_some_and(|(prefix, _)| format_field_name(prefix) == name);
    if is_ambiguous { format!("{name}.argument") } else { name.into() }
}

/// Returns the path that stands for the sizes of the `Encoded<T>` in the storage field `prefix`.
pub fn format_size_path(prefix: &str) -> String {
    format!("{}.size", format_encoded_path(prefix))
}

/// Returns the start of the diagnostic notation of `item`.
pub fn format_item(item: &[u8]) -> String {
    let text = minicbor::display(&item[..item.len().min(8 * MAX_PRINTED_ITEM_BYTES)]).to_string();
    let end = text.floor_char_boundary(MAX_PRINTED_ITEM_BYTES);
    text[..end].replace(char::is_control, " ") + if end < text.len() { "..." } else { "" }
}

/// Returns the name and the fields of the struct `node`. The content of a variant has the name of that.
fn describe_struct<'a>(schema: &'a Schema, node: NodeIndex, budget: &mut StepBudget) -> (&'a str, &'a [Field]) {
    let Node::Struct(definition) = &schema.nodes[node] else { unreachable!("the node {node} is a struct") };
    if !definition.name.is_empty() {
        return (&definition.name, &definition.fields);
    }
    // An enum precedes the contents of its variants. The count only serves the charge.
    let mut enums = schema.nodes[..node].iter().rev().inspect(|_| _ = budget.take_steps(1));
    let variant = enums.find_map(|other| match other {
        Node::Enum(other) => other.variants.iter().find(|variant| variant.content == Some(node)),
        _ => None,
    });
    (variant.map_or("", |variant| &variant.name), &definition.fields)
}

/// Returns the fields of an `array` struct with their values in `item`.
fn format_fields(fields: &[Field], item: &[u8]) -> String {
    let mut reader = Reader::new(item);
    let _ = reader.read_head();
    let format_field =
        |field: &Field| Some(format!("{}: {}", field.name.escape_debug(), format_item(reader.read_item().ok()?)));
    Vec::from_iter(fields.iter().take(MAX_PRINTED_FIELD_COUNT).map_while(format_field)).join(", ")
}

/// Returns the `new` items of a value with their [`EncodedItem::type_indices`], and the `old` ones that an upgrade splits or merges.
/// Both lists are in the order of that value.
fn pair_encoded_items<'a>(new: &[(usize, &'a [u8])], old: &[(usize, &'a [u8])]) -> Vec<(TypeIndices, &'a [u8])> {
    let find_overlap = |others: &[(usize, &'a [u8])], item: &[u8]| {
        let position = others.partition_point(|(_, other)| other.as_ptr_range().end <= item.as_ptr());
        others.get(position).copied().filter(|(_, other)| other.as_ptr() < item.as_ptr_range().end)
    };
    let new_items = new.iter().map(|&(index, item)| {
        let partner = find_overlap(old, item).filter(|(_, other)| other.as_ptr() == item.as_ptr());
        ((Some(index), partner.map(|(old_index, _)| old_index)), item)
    });
    let old_items = old
        .iter()
        .filter(|(_, item)| find_overlap(new, item).is_some_and(|(_, other)| other.as_ptr() != item.as_ptr()));
    new_items.chain(old_items.map(|&(index, item)| ((None, Some(index)), item))).collect()
}

impl Review {
    /// Starts the review for the module `new`. The error is an exceeded `budget`.
    pub fn new(confirmed_paths: &[String], new: &ModuleSchema, budget: &mut StepBudget) -> Result<Self, Mismatch> {
        let mut review = Self { confirmed_paths: confirmed_paths.to_vec(), ..Self::default() };
        review.confirmed_paths.sort_unstable();
        let Some(schema) = new.declared.as_ref().filter(|schema| !schema.encoded_nodes.is_empty()) else {
            return Ok(review);
        };
        for method in schema.methods.iter().filter(|method| method.kind.is_callable()) {
            for parameter in &method.parameters {
                review.has_encoded_parameters = review.has_encoded_parameters
                    || (schema.get_type(parameter.node).has_encoded_type(budget)?
                        && review.needs_sample(&format_encoded_path(&format_method_root(new, &method.name))));
            }
        }
        Ok(review)
    }

    /// Updates `has_reviewed_own_calls` for a queue of `call_count` calls. The calls of one caller start in order, so a queue that
    /// still had one from before the review would also have all `sent_call_count` later ones.
    pub fn observe_queue(&mut self, call_count: u64) {
        self.has_reviewed_own_calls |= self.sent_call_count >= call_count;
        if self.has_reviewed_own_calls {
            self.sent_call_count = 0;
        }
    }

    /// Returns whether a sample of `path` would be stored.
    pub fn needs_sample(&self, path: &String) -> bool {
        self.samples.len() < MAX_SAMPLE_COUNT
            && self.confirmed_paths.binary_search(path).is_err()
            && self.samples.iter().all(|(other, _)| other != path)
    }

    pub fn add_sample(&mut self, path: String, describe_sample: impl FnOnce() -> String) {
        if self.needs_sample(&path) {
            self.samples.push((path, describe_sample()));
        }
    }

    /// Reviews an entry of the storage field `prefix`. Returns the number of steps.
    pub fn review_entry(&mut self, modules: ModulePair, prefix: &str, (key, value): (&[u8], &[u8])) -> u64 {
        let (Some(new), Some(value_type)) = (&modules.new.declared, modules.new.find_value_type(prefix)) else {
            return 0;
        };
        let (key, layout) = (&key[prefix.len()..], &modules.new.key_layouts[prefix]);
        if key.is_empty() && layout.parts == LOG_KEY_LAYOUT {
            return 0;
        }
        let budget = &mut StepBudget::default();
        let ModulePair { deployed, formats, .. } = modules;
        let written = formats.stored_types.find_type(prefix).filter(|_| deployed.declared.is_some());
        let written = written.or(deployed.find_value_type(prefix));
        if formats.hidden_members.is_empty()
            && new.encoded_nodes.is_empty()
            && written.is_some_and(|written| !written.may_have_encoded_schema(budget))
        {
            return budget.get_step_count();
        }
        let parts = list_opaque_parts(value_type, written, value, budget);
        let locate = || {
            if key.is_empty() {
                "the stored value".into()
            } else {
                format!("the value at the key {}", format_key(key, layout))
            }
        };
        self.review_port((new, &[]), &format_field_name(prefix), &parts, locate, budget);
        let may_be_large = || value.len() > MAX_STEP_ITEM_BYTES && self.needs_sample(&format_size_path(prefix));
        if !parts.encoded_items.is_empty() && (self.needs_sample(&format_encoded_path(prefix)) || may_be_large()) {
            let old_type = modules.deployed.find_value_type(prefix);
            let old_items =
                old_type.map(|old| list_opaque_parts(old, None, value, budget).encoded_items).unwrap_or_default();
            self.add_encoded_items((prefix, Some(Bytes::copy_from_slice(key))), &parts, &old_items);
        }
        budget.get_step_count()
    }

    /// Reviews the argument of a timer or a queued call, which `is_own` if the service has sent it. Returns the number of steps.
    ///
    /// Another service can send the same argument after the upgrade, so only a port reviews its call.
    pub fn review_argument(
        &mut self,
        modules: ModulePair,
        is_own: bool,
        (method, argument): (&MethodName, &[u8]),
    ) -> u64 {
        let (name, deployed, budget) =
            (method.as_str(), modules.deployed.declared.as_ref(), &mut StepBudget::default());
        let Some(new) = modules.new.declared.as_ref().filter(|_| is_own || deployed.is_none()) else { return 0 };
        if new.encoded_nodes.is_empty() && deployed.is_some_and(|old| !old.may_have_encoded_type(budget)) {
            return budget.get_step_count();
        }
        let index = select_withdrawn_module(modules.deployed, modules.withdrawn, (method, argument), budget);
        let writer = index.map_or(deployed, |index| modules.withdrawn[index].declared.as_ref());
        let [new, written] = [Some(new), writer].map(|schema| {
            let schema = schema.filter(|schema| budget.take_steps(schema.methods.len()).is_ok())?;
            Some((schema, &schema.find_method(name)?.parameters[..]))
        });
        let Some(new) = new else { return budget.get_step_count() };
        let parts = list_opaque_argument_parts(new, written, argument, budget);
        let root = &format_method_root(modules.new, name);
        self.review_port(new, root, &parts, || "a pending argument".into(), budget);
        if is_own && !parts.encoded_items.is_empty() && self.needs_sample(&format_encoded_path(root)) {
            // Only the deployed module re-encodes, so the items of a withdrawn one are compared with their own bytes.
            let old = written.filter(|_| index.is_none());
            let old_items = old.map(|old| list_opaque_argument_parts(old, None, argument, budget).encoded_items);
            self.add_encoded_items((root, None), &parts, &old_items.unwrap_or_default());
        }
        budget.get_step_count()
    }

    /// Adds the items of one value or argument, which has `parts` in the new module and `old_items` in the deployed one.
    fn add_encoded_items<'a>(
        &mut self,
        (prefix, key): (&str, Option<Bytes>),
        parts: &OpaqueParts<'a>,
        old_items: &[(usize, &'a [u8])],
    ) {
        if let Some(item) = parts.defaulted_item {
            let describe =
                || format!("the item {} lacks a field whose declared default no longer applies", format_item(item));
            self.add_sample(format_encoded_path(prefix), describe);
        }
        for (type_indices, item) in pair_encoded_items(&parts.encoded_items, old_items) {
            let (prefix, key, bytes) = (prefix.into(), key.clone(), Bytes::copy_from_slice(item));
            let item = EncodedItem { prefix, key, bytes, type_indices };
            self.encoded_bytes += item.measure_size();
            self.encoded_items.push(item);
        }
    }

    /// `root` is the storage field or the method of the value that `locate` describes.
    fn review_port(
        &mut self,
        (schema, parameters): (&Schema, &[Field]),
        root: &str,
        parts: &OpaqueParts,
        locate: impl Fn() -> String,
        budget: &mut StepBudget,
    ) {
        // Building a path takes about this many steps.
        let _ = budget.take_steps(16 * (parts.defaulted_fields.len() + parts.array_structs.len()));
        for &(node, index) in &parts.defaulted_fields {
            let (name, fields) = node.map_or(("", parameters), |node| describe_struct(schema, node, budget));
            let member = [name, &fields[index].name].join(".").trim_start_matches('.').escape_debug().to_string();
            let default = fields[index].default.as_deref().unwrap_or(NULL);
            let describe = || format!("{} lacks `{member}`, which would read as {}", locate(), format_item(default));
            self.add_sample(format!("{root}.{member}"), describe);
        }
        for (&node, item) in &parts.array_structs {
            let (name, fields) = describe_struct(schema, node, budget);
            let name = name.escape_debug();
            if fields.len() > 1 {
                let describe = || {
                    format!("{} has an array that would read as {name} {{ {} }}", locate(), format_fields(fields, item))
                };
                self.add_sample(format!("{root}.{name}"), describe);
            }
        }
    }

    /// Returns the outcome of the upgrade, if a path is unconfirmed.
    pub fn build_refusal(&self) -> Option<CallOutcome> {
        let samples = Vec::from_iter(self.samples.iter().map(|(path, sample)| format!("in `{path}`, {sample}")));
        let options = String::from_iter(self.samples.iter().map(|(path, _)| format!(" --unchecked-field {path}")));
        let message = format!(
            "nothing can check that the module reads this data as it was written: {}. Correct the types, or if these samples are \
             right, add `{}`",
            samples.join("; "),
            options.trim_start()
        );
        (!samples.is_empty()).then(|| build_rejection(RejectionReason::Conflict, message))
    }
}
