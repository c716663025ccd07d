//! Finds out which variant of an untagged enum a module selects for each item of a value.
//!
//! If an item is replaced by one that no variant accepts, the trace diverges where the errors of that item start, and then
//! lists what each variant expects. If such an item is inserted behind it, the trace diverges where its errors end. Apart from
//! those of the enums within it, the item has one error per variant before the selected one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use ssc_types::Bytes;
use ssc_value::cbor::NO_VARIANT_PREFIX;

use super::{
    CheckResult, Comparison, Container, Fragment, MAJOR_TYPE_MASK, TEXT_MAJOR_TYPE, Trace, count_common_messages,
    replace_range, require_steps,
};

/// Encoded items, each with its description in an error: a byte string that is not UTF-8, and for an enum that accepts
/// that or has a custom error for it, a null within three levels of `Some`.
pub(super) const REJECTED_ITEMS: [(&[u8], &str); 2] =
    [(&[0x41, 0xff], ": a byte string,"), (&[0xd8, 122, 0xd8, 122, 0xd8, 122, 0xf6], ": null,")];
/// The entry `false: null`. It fails each variant of a flattened enum, which gets only maps.
const REJECTED_ENTRY: (&[u8], &str) = (&[0xf4, 0xf6], ": a boolean,");

/// The variant that a module selects for one item.
pub(super) struct Selection {
    /// The error of each variant for a rejected item, and the final error of each enum.
    variant_errors: Vec<Rc<str>>,
    /// The number of its errors, which includes those that a flattened `Option` discards.
    index: usize,
    /// Like `index`, but lower if a probe shows that only one earlier variant can match.
    corrected_index: usize,
}

/// Returns the name of the variant of `error`, or the expected type if it is a newtype variant.
fn extract_name(error: &str) -> Option<&str> {
    error.split_once(", expected ")?.1.rsplit("::").next()
}

/// Like [`extract_name`], with one name for all integer types.
fn extract_name_without_width(error: &str) -> Option<&str> {
    let is_integer = |name: &str| name.strip_prefix(['u', 'i']).is_some_and(|bits| bits.parse::<u8>().is_ok());
    extract_name(error).map(|name| if is_integer(name) { "an integer" } else { name })
}

impl Selection {
    /// Returns the names of both variants, unless `new` is this variant or replaces it.
    pub fn describe_change(&self, new: &Self) -> Option<[String; 2]> {
        // The correction may succeed in only one module, so it cannot show a change by itself.
        self.compare_variants(new, (self.index, new.index))?;
        self.compare_variants(new, (self.corrected_index, new.corrected_index))
    }

    fn compare_variants(&self, new: &Self, indices: (usize, usize)) -> Option<[String; 2]> {
        let (old_error, new_error) = (&self.variant_errors[indices.0], &new.variant_errors[indices.1]);
        let names @ [old_name, new_name] = [extract_name(old_error)?, extract_name(new_error)?];
        // Variants with one name correspond in their order.
        for extract in [extract_name_without_width, extract_name] {
            let [old_indices, new_indices] = [self, new].map(|Self { variant_errors: errors, .. }| {
                Vec::from_iter((0..errors.len()).filter(|index| extract(&errors[*index]) == extract(old_error)))
            });
            if old_indices.len() == new_indices.len() {
                let is_same = old_indices.into_iter().zip(new_indices).any(|pair| pair == indices);
                return (!is_same).then(|| names.map(String::from));
            }
        }
        let [old_names, new_names] = [self, new].map(|selection| {
            BTreeSet::from_iter(selection.variant_errors.iter().flat_map(|error| extract_name(error)))
        });
        // A name that only the new module has may be that of the old variant.
        let may_be_renamed = old_names.contains(new_name) && !new_names.is_subset(&old_names);
        (old_name != new_name && (new_names.contains(old_name) || may_be_renamed)).then(|| names.map(String::from))
    }
}

/// Returns the selection for each untagged item of `fragment` that overlaps `range`, by the start of that item.
pub(super) fn list_selections(
    comparison: &mut Comparison,
    module_index: usize,
    fragment: &Fragment,
    range: &Range<usize>,
) -> CheckResult<BTreeMap<usize, Selection>> {
    let (value, messages) = (&fragment.value[..], &fragment.traces[module_index].messages[..]);
    let (enclosing_enums, selections) = Default::default();
    let mut search = SelectionSearch { comparison, module_index, value, messages, range, enclosing_enums, selections };
    search.visit_item(&Position { range: 0..value.len(), parent: None })?;
    Ok(search.selections)
}

/// An item within a value.
struct Position<'a> {
    range: Range<usize>,
    /// The enclosing item, and the range of the key of the entry, which may be this item.
    parent: Option<(&'a Position<'a>, &'a Container, Range<usize>)>,
}

/// The first attempt of a module to read an item as an untagged enum.
struct EnumDecoding {
    /// See [`Selection::variant_errors`].
    variant_errors: Vec<Rc<str>>,
    /// Its errors within the trace.
    span: Range<usize>,
    /// The trace of its probe from `variant_errors` on.
    probe_errors: Vec<Rc<str>>,
}

struct SelectionSearch<'a, 'c> {
    comparison: &'a mut Comparison<'c>,
    module_index: usize,
    value: &'a [u8],
    /// The trace of `value`.
    messages: &'a [Rc<str>],
    range: &'a Range<usize>,
    /// The enums around the current item, outermost first.
    enclosing_enums: Vec<EnumDecoding>,
    selections: BTreeMap<usize, Selection>,
}

impl SelectionSearch<'_, '_> {
    /// Returns the [`EnumDecoding::span`] of each outermost untagged enum within the item.
    fn visit_item(&mut self, position: &Position) -> CheckResult<Vec<Range<usize>>> {
        let Range { start, end } = position.range;
        if self.enclosing_enums.is_empty() && (end <= self.range.start || start >= self.range.end) {
            return Ok(Vec::new());
        }
        let container = Container::parse_item(self.value, start, self.comparison.budget)?;
        let Some(decoding) = self.probe_item(position, container.as_ref())? else {
            return self.visit_children(position, container.as_ref());
        };
        let (variant_errors, mut span) = (decoding.variant_errors.clone(), decoding.span.clone());
        self.enclosing_enums.push(decoding);
        let mut spans = self.visit_children(position, container.as_ref())?;
        self.enclosing_enums.pop();
        let inner_spans = Vec::from_iter(spans.extract_if(.., |inner| span.contains(&inner.start)));
        let own_indices = self.list_own_errors(&span, &inner_spans)?;
        match own_indices.get(variant_errors.len() - 1) {
            // No variant matches, and the final error is that of a variant of an enclosing enum.
            Some(index) => span.end = *index,
            None => {
                let index = own_indices.len();
                let mut selection = Selection { variant_errors, index, corrected_index: index };
                if let Some(container) = &container
                    && own_indices.iter().any(|index| is_missing_field(&self.messages[*index]))
                {
                    self.correct_index(&mut selection, container, span.start)?;
                }
                self.selections.insert(start, selection);
            }
        }
        spans.extend((!span.is_empty()).then_some(span));
        Ok(spans)
    }

    /// Probes the first field of `container`. If each variant then has one error, those that miss a field are not selected.
    fn correct_index(
        &mut self,
        selection: &mut Selection,
        container: &Container,
        span_start: usize,
    ) -> CheckResult<()> {
        let Some((element, key_end)) = container.elements.first() else { return Ok(()) };
        let (start, trace) =
            self.trace_probe(replace_range(self.value, &(*key_end..element.end), REJECTED_ITEMS[0].0))?;
        let Some(common_errors) = self.messages.get(span_start..start) else { return Ok(()) };
        let errors = [common_errors, &trace.messages].concat();
        let final_index = errors.iter().position(|error| Some(error) == selection.variant_errors.last());
        if final_index == Some(selection.variant_errors.len() - 1)
            && let [index] =
                Vec::from_iter((0..=selection.index).filter(|index| !is_missing_field(&errors[*index])))[..]
        {
            selection.corrected_index = index;
        }
        Ok(())
    }

    fn visit_children(&mut self, position: &Position, container: Option<&Container>) -> CheckResult<Vec<Range<usize>>> {
        let mut spans = Vec::new();
        let Some(container) = container else { return Ok(spans) };
        for (element, key_end) in &container.elements {
            let key = element.start..*key_end;
            let is_data_key = container.is_map && self.value[key.start] & MAJOR_TYPE_MASK != TEXT_MAJOR_TYPE;
            for range in is_data_key.then(|| key.clone()).into_iter().chain(std::iter::once(key.end..element.end)) {
                spans.extend(self.visit_item(&Position { range, parent: Some((position, container, key.clone())) })?);
            }
        }
        Ok(spans)
    }

    /// Returns the indices in `span` that belong neither to one of `inner_spans` nor to its repetition by a later variant.
    fn list_own_errors(&mut self, span: &Range<usize>, inner_spans: &[Range<usize>]) -> CheckResult<Vec<usize>> {
        let inner_count: usize = inner_spans.iter().map(Range::len).sum();
        require_steps(self.comparison.budget, span.len() * (1 + inner_count))?;
        let (mut index, mut own_indices) = (span.start, Vec::new());
        while index < span.end {
            let is_repeated = |inner: &&Range<usize>| {
                inner.end <= index && self.messages[index..span.end].starts_with(&self.messages[(*inner).clone()])
            };
            let original = inner_spans.iter().find(|inner| inner.start == index);
            let inner = original.or_else(|| inner_spans.iter().filter(is_repeated).max_by_key(|inner| inner.len()));
            own_indices.extend(inner.is_none().then_some(index));
            index += inner.map_or(1, Range::len);
        }
        Ok(own_indices)
    }

    /// Returns the index at which the trace of `probe` diverges, and that trace from there on.
    fn trace_probe(&mut self, probe: Bytes) -> CheckResult<(usize, Trace)> {
        let mut trace = (self.comparison.tracer)(self.module_index, &[probe], self.comparison.budget)?.remove(0);
        let index = count_common_messages(&trace.messages, self.messages);
        trace.messages.drain(..index);
        Ok((index, trace))
    }

    /// Returns `None` unless the item is an untagged enum, or a map with a flattened one.
    fn probe_item(&mut self, position: &Position, container: Option<&Container>) -> CheckResult<Option<EnumDecoding>> {
        for (item, description) in REJECTED_ITEMS {
            let (start, trace) = self.trace_probe(replace_range(self.value, &position.range, item))?;
            if let Some(variant_errors) = self.parse_variant_errors(&trace.messages, description)? {
                let span = start..self.find_span_end(position, item)?;
                return Ok(Some(EnumDecoding { variant_errors, span, probe_errors: trace.messages }));
            }
            if !trace.is_decoded && !trace.messages.iter().any(|message| message.is_empty()) {
                break;
            }
        }
        let Some(map) = container.filter(|container| container.is_map) else { return Ok(None) };
        let (entry, description) = REJECTED_ENTRY;
        let probe = map.replace_content(self.value, map.head.end..map.head.end, entry, map.elements.len() + 1);
        let (start, trace) = self.trace_probe(probe)?;
        let Some(variant_errors) = self.parse_variant_errors(&trace.messages, description)? else { return Ok(None) };
        let span = start..self.find_span_end(position, REJECTED_ITEMS[0].0)?;
        Ok(Some(EnumDecoding { variant_errors, span, probe_errors: trace.messages }))
    }

    /// Returns the first of `messages` that an enum creates for a rejected item with `description`. The variants of an
    /// enclosing enum create such errors too, if several of them read the item.
    fn parse_variant_errors(&mut self, messages: &[Rc<str>], description: &str) -> CheckResult<Option<Vec<Rc<str>>>> {
        let mut enclosing_errors = self.enclosing_enums.iter().map(|outer| &outer.variant_errors);
        require_steps(self.comparison.budget, enclosing_errors.clone().map(Vec::len).sum())?;
        if let Some(recursive) = enclosing_errors.find(|errors| messages.starts_with(errors)) {
            return Ok(Some(recursive.clone()));
        }
        let (mut seen_errors, mut length) = (BTreeSet::new(), 0);
        for (index, message) in messages.iter().enumerate().filter(|(_, message)| !message.contains(description)) {
            // A trace omits the text of `#[serde(expecting)]`.
            let is_final = (index > 0 && message.starts_with(NO_VARIANT_PREFIX)) || (index > 1 && message.is_empty());
            if !is_final || !seen_errors.insert(message) || self.is_enclosing_error(messages, index)? {
                break;
            }
            length = index + 1;
        }
        Ok((length > 0).then(|| messages[..length].into()))
    }

    /// Returns whether the final error `messages[index]` is that of an enclosing enum, and not of an item whose enum has the
    /// same name.
    fn is_enclosing_error(&mut self, messages: &[Rc<str>], index: usize) -> CheckResult<bool> {
        let (errors, final_error) = (&messages[..=index], &messages[index]);
        let outer = self.enclosing_enums.iter().rfind(|outer| outer.variant_errors.contains(final_error));
        let Some(EnumDecoding { variant_errors, probe_errors, .. }) = outer else { return Ok(false) };
        require_steps(
            self.comparison.budget,
            variant_errors.len() * errors.len() + probe_errors.len() + messages.len(),
        )?;
        // The item has the type of a newtype variant, as in `One(T) | Many(Vec<T>)`.
        let is_variant_type =
            variant_errors[..variant_errors.len() - 1].windows(errors.len()).any(|other| other == errors);
        // A generic enum within itself fails once more than the outer one alone.
        let count_failures = |trace: &[Rc<str>]| trace.iter().filter(|message| *message == final_error).count();
        Ok(index < 2 || !(is_variant_type || count_failures(messages) > count_failures(probe_errors)))
    }

    /// Returns the index in the trace at which the first decoding of the item ends.
    fn find_span_end(&mut self, position: &Position, rejected_item: &[u8]) -> CheckResult<usize> {
        let Some((parent, container, key)) = &position.parent else { return Ok(self.messages.len()) };
        let (mut items, end) = ([&self.value[key.clone()], rejected_item], position.range.end);
        if *key == position.range {
            items.reverse();
        }
        let probe = container.replace_content(self.value, end..end, &items.concat(), container.elements.len() + 1);
        let (index, trace) = self.trace_probe(probe)?;
        // A tagged variant refuses a second entry before it reads the first.
        if container.elements.len() == 1 && trace.messages.first().is_none_or(|message| !is_element_error(message)) {
            return self.find_span_end(parent, rejected_item);
        }
        Ok(index)
    }
}

fn is_missing_field(message: &str) -> bool {
    message.starts_with("missing field")
}

/// Returns whether `message` is about an inserted element or entry, and not about its container.
fn is_element_error(message: &str) -> bool {
    message.starts_with("duplicate field")
        || REJECTED_ITEMS.iter().any(|(_, description)| message.contains(description))
}
