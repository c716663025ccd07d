//! Finds untagged enums with two variants that read the same items, such as `Email(String)` and `Phone(String)`.
//!
//! Such variants make the same calls of a serializer, so no comparison of values shows that one has become the other.
//! But an untagged enum tries each variant in turn, and each failure creates an [`Error`]. So an item is replaced by
//! one that no variant accepts, and two equal errors mean that two variants expect the same.
//!
//! The encoder selects the items. For a type without `Serialize` the decoder does, which sees none within serde's buffer.

use std::cell::{Cell, RefCell};
use std::ops::Range;

use super::round_trip::describe_short_tuple;
use super::{ARRAY, BREAK, Error, Head, INVALID_ITEM, NULL, Reader, SOME_HEAD, TEXT};

/// The name of a tuple that is neither a struct nor a tagged variant.
pub const UNNAMED_TUPLE: &str = "(,)";

/// Serde ends the errors of the variants with this message and the name of the enum.
pub const NO_VARIANT_PREFIX: &str = "data did not match any variant of untagged enum ";
/// The levels of `Some` around the null that no variant accepts.
const REJECTED_ITEM_DEPTH: usize = 3;
const MAX_PROBED_CHILD_COUNT: usize = 32;
const MAX_SAMPLED_TUPLE_LENGTH: u8 = 6;

thread_local! {
    /// The messages of the errors that a probe has created so far.
    static MESSAGES: RefCell<Option<Vec<String>>> = const { RefCell::new(None) };
    /// The length of the input from the rejected item of the current probe on, or 0.
    pub(super) static REJECTED_POSITION: Cell<usize> = const { Cell::new(0) };
    /// The latest types whose tag has passed its probe, so that repeated writes need only one.
    static CHECKED_TAGS: RefCell<[(&'static str, Option<&'static str>); 4]> = const { RefCell::new([("", None); 4]) };
    /// The type of the item that is being decoded, unless that is serde's buffer or a JSON value.
    static ITEM_TYPE: Cell<Option<&'static str>> = const { Cell::new(None) };
    /// The type and the remaining input length of each untyped item that [`check_untyped_items`] has decoded so far.
    static UNTYPED_ITEMS: RefCell<Option<Vec<(&'static str, usize)>>> = const { RefCell::new(None) };
}

/// Returns whether a decoder with `remaining_length` unread bytes has reached the rejected item of a probe. It must then not
/// start over, because that would repeat the errors of all earlier items.
#[cold]
pub fn has_read_rejected_item(remaining_length: usize) -> bool {
    remaining_length < REJECTED_POSITION.get()
}

#[inline]
pub fn record_item_type(type_name: Option<&'static str>) {
    ITEM_TYPE.set(type_name);
}

#[inline]
pub fn record_untyped_item(remaining_length: usize) {
    if let Some(type_name) = ITEM_TYPE.take() {
        UNTYPED_ITEMS.with_borrow_mut(|items| items.as_mut().map(|items| items.push((type_name, remaining_length))));
    }
}

/// Fails if `decode`, which decodes the type `type_name`, reads an ambiguous untagged enum from `encoded`.
#[cold]
#[inline(never)]
pub fn check_untyped_items(encoded: &[u8], type_name: &'static str, decode: fn(&[u8]) -> bool) -> Result<(), Error> {
    record_item_type(Some(type_name));
    UNTYPED_ITEMS.set(Some(Vec::new()));
    let probe = Probe::new(encoded, decode);
    let mut samples = Samples { is_from_decoder: true, ..Samples::default() };
    for (type_name, remaining_length) in UNTYPED_ITEMS.take().unwrap_or_default() {
        // A `Deserialize` implementation may have decoded another input.
        let Some(start) = encoded.len().checked_sub(remaining_length) else { continue };
        let Ok(item) = Reader::new(&encoded[start..]).read_item() else { continue };
        samples.add_item(type_name, &encoded[..start + item.len()], start);
    }
    probe.check_samples(&samples)
}

pub fn record_error(message: &str) {
    MESSAGES.with_borrow_mut(|messages| {
        let Some(messages) = messages else { return };
        // Other than newtype variants end the message with their name.
        let length =
            message.bytes().rposition(|byte| byte == b' ').filter(|index| message[..*index].ends_with(" variant"));
        messages.push(message[..length.unwrap_or(message.len())].into());
    });
}

/// One encoded item of each Rust type and each kind of item.
#[derive(Default)]
pub struct Samples {
    items: Vec<(&'static str, Range<usize>)>,
    /// The name and the start of the struct whose first field comes next. A map has no name.
    pub new_struct: Option<(Option<&'static str>, usize)>,
    /// The start of the map whose first key comes next.
    pub new_map: Option<usize>,
    /// The start and the tag of each internally tagged enum that has not ended.
    open_tags: Vec<(usize, Tag)>,
    /// One tag for each Rust type and struct name.
    tags: Vec<(&'static str, Tag)>,
    /// The Rust type, name and length of each kind of tuple that may omit elements, with the start of one.
    tuples: Vec<((&'static str, &'static str, usize), usize)>,
    /// Whether no item is within another untagged enum. Its type may then be a wrapper, such as an `Option`.
    is_from_decoder: bool,
}

/// The variant name of an internally tagged enum, whose index the serializer does not get.
struct Tag {
    struct_name: Option<&'static str>,
    range: Range<usize>,
}

impl Samples {
    pub fn is_empty(&self) -> bool {
        self.items.is_empty() && self.tags.is_empty() && self.tuples.is_empty()
    }

    #[inline(never)]
    pub fn add_tuple(&mut self, type_name: &'static str, name: &'static str, count: usize, start: usize) {
        let is_primitive = type_name.bytes().find(|byte| *byte != b'&') == Some(b'(');
        if !is_primitive && self.tuples.iter().all(|(kind, _)| *kind != (type_name, name, count)) {
            self.tuples.push(((type_name, name, count), start));
        }
    }

    /// Adds the item from `start` to the end of `output`, unless a similar one is present.
    #[inline(never)]
    pub fn add_item(&mut self, type_name: &'static str, output: &[u8], start: usize) {
        let (new_struct, new_map) = (self.new_struct.take(), self.new_map.take());
        // Only a tag is a field without a size.
        if type_name == "str" {
            if let Some(map_start) = new_map {
                self.new_struct = Some((None, map_start));
            } else if let Some((struct_name, struct_start)) = new_struct {
                self.open_tags.push((struct_start, Tag { struct_name, range: start..output.len() }));
            }
            return;
        }
        if let Some((_, tag)) = self.open_tags.pop_if(|(struct_start, _)| *struct_start == start) {
            let is_tagged_enum = tag.struct_name.is_some_and(|name| type_name.ends_with(name));
            let is_checked = CHECKED_TAGS.with_borrow(|tags| {
                tags.iter().any(|(name, struct_name)| std::ptr::eq(*name, type_name) && *struct_name == tag.struct_name)
            });
            if !is_checked
                && !self.tags.iter().any(|(name, other)| *name == type_name && other.struct_name == tag.struct_name)
            {
                self.tags.push((type_name, tag));
            }
            if is_tagged_enum {
                return;
            }
        }
        // Primitive types have short names.
        if type_name.len() <= "u128".len() || type_name == "alloc::string::String" {
            return;
        }
        // Tuple variants of different lengths are different kinds.
        let max_length = |byte: u8| if byte & 0xe0 == ARRAY { MAX_SAMPLED_TUPLE_LENGTH } else { 1 };
        let get_kind = |start: usize| output.get(start).map(|byte| (byte >> 5, max_length(*byte).min(byte & 0x1f)));
        if !self.items.iter().any(|(name, range)| *name == type_name && get_kind(range.start) == get_kind(start)) {
            self.items.push((type_name, start..output.len()));
        }
    }
}

/// Decodes edited copies of a value.
pub struct Probe<'a> {
    encoded: &'a [u8],
    /// Returns whether its input decodes as the type of the value.
    decode: fn(&[u8]) -> bool,
    /// The errors that the decoding of `encoded` creates and discards.
    original_messages: Vec<String>,
}

fn collect_messages(decode: fn(&[u8]) -> bool, input: &[u8]) -> (bool, Vec<String>) {
    MESSAGES.set(Some(Vec::new()));
    (decode(input), MESSAGES.take().unwrap_or_default())
}

fn list_duplicates<T: PartialEq>(elements: &[T]) -> impl Iterator<Item = &T> {
    elements.iter().enumerate().filter(|(index, element)| elements[..*index].contains(element)).map(|entry| entry.1)
}

/// Unlike `str::contains`, it adds little code to a module.
#[inline(never)]
fn contains_text(text: &str, part: &str) -> bool {
    text.as_bytes().windows(part.len()).any(|window| window == part.as_bytes())
}

/// Returns the name of a type without its path and parameters, or `None` for a type of the standard library. It looks
/// through references and smart pointers.
fn extract_identifier(type_name: &str) -> Option<&[u8]> {
    for path in type_name.as_bytes().split(|byte| *byte == b'<') {
        let path = path.rsplit(|byte| matches!(byte, b'&' | b' ')).next()?;
        let identifier = path.rsplit(|byte| *byte == b':').next()?;
        if !path.starts_with(b"alloc::") && !path.starts_with(b"core::") && !path.starts_with(b"std::") {
            return (identifier.len() < path.len()).then_some(identifier);
        }
        if !matches!(identifier, b"Box" | b"Rc" | b"Arc" | b"Cow" | b"Cell" | b"RefCell") {
            break;
        }
    }
    None
}

impl<'a> Probe<'a> {
    pub fn new(encoded: &'a [u8], decode: fn(&[u8]) -> bool) -> Self {
        Self { encoded, decode, original_messages: collect_messages(decode, encoded).1 }
    }

    /// Fails if one of `samples` is an enum with two variants that expect the same.
    pub fn check_samples(&self, samples: &Samples) -> Result<(), Error> {
        samples.tags.iter().try_for_each(|(type_name, tag)| self.check_tag(type_name, tag))?;
        samples.tuples.iter().try_for_each(|((_, name, count), start)| self.check_tuple(name, *count, *start))?;
        for (type_name, range) in &samples.items {
            let identifier = extract_identifier(type_name);
            if identifier.is_none() && !samples.is_from_decoder {
                continue;
            }
            let messages = self.reject_item(range);
            let mut enum_names = messages.iter().map(|message| message.strip_prefix(NO_VARIANT_PREFIX));
            let end = if samples.is_from_decoder {
                enum_names.rposition(|name| name.is_some())
            } else {
                enum_names.position(|name| name.map(str::as_bytes) == identifier)
            };
            let Some(end) = end.or_else(|| self.find_custom_end(&messages, range)) else { continue };
            if list_duplicates(&messages[..end]).any(|message| self.confirm_duplicate(message, range)) {
                return Err(Error::new(format_args!(
                    "it could decode as a different value, because two variants of the untagged enum in `{type_name}` \
                     have the same encoding; tag the enum, or merge those variants"
                )));
            }
        }
        Ok(())
    }

    /// Fails if the type of the tuple at `start` reads more than its `count` elements. Serde's buffer hides the declared length.
    fn check_tuple(&self, name: &str, count: usize, start: usize) -> Result<(), Error> {
        let mut tuple = Reader::new(Reader::new(&self.encoded[start..]).read_item()?);
        let range = start..start + tuple.input.len();
        tuple.read_head()?;
        let messages = self.replace_item(&range, &[&[ARRAY | 31], tuple.input, INVALID_ITEM, &[BREAK]].concat()).1;
        let has_message = |part: &str| messages.iter().any(|message| contains_text(message, part));
        // Of the unnamed tuples, only a variant of an untagged enum is derived.
        let is_complete = has_message("more elements than expected")
            || has_message(&format!("expected {count} element"))
            || (name == UNNAMED_TUPLE && !has_message(NO_VARIANT_PREFIX));
        if is_complete { Ok(()) } else { Err(describe_short_tuple()) }
    }

    /// Fails if the error for an unknown value of `tag` lists a variant name twice.
    fn check_tag(&self, type_name: &'static str, tag: &Tag) -> Result<(), Error> {
        let messages = self.replace_item(&tag.range, &[TEXT]).1;
        for list in messages.iter().filter_map(|message| message.strip_prefix("unknown variant ``")) {
            let names = Vec::from_iter(list.as_bytes().split(|byte| *byte == b'`').skip(1).step_by(2));
            if list_duplicates(&names).next().is_some() {
                return Err(Error::new(format_args!(
                    "it could decode as a different value, because two variants of the tagged enum in `{type_name}` \
                     have the same serde name"
                )));
            }
        }
        CHECKED_TAGS.with_borrow_mut(|tags| *tags = [(type_name, tag.struct_name), tags[0], tags[1], tags[2]]);
        Ok(())
    }

    /// Returns the index of the message that `#[serde(expecting)]` sets, if the item at `range` is such an enum.
    ///
    /// That message does not name its enum. It belongs to an enclosing one if rejecting the parent item also causes it.
    fn find_custom_end(&self, messages: &[String], range: &Range<usize>) -> Option<usize> {
        let end = messages.iter().position(|message| !message.starts_with("invalid type: "))?;
        let is_own_message = end > 1
            && !messages[end].starts_with(NO_VARIANT_PREFIX)
            && self.find_parent(range).is_none_or(|parent| !self.reject_item(&parent).contains(&messages[end]));
        is_own_message.then_some(end)
    }

    /// Returns the range of the innermost item that encloses the item at `range`.
    fn find_parent(&self, range: &Range<usize>) -> Option<Range<usize>> {
        let (mut start, mut parent) = (0, None);
        while start < range.start {
            let mut reader = Reader::new(&self.encoded[start..]);
            let end = start + Reader::new(reader.input).read_item().ok()?.len();
            if end <= range.start {
                start = end;
            } else {
                parent = Some(start..end);
                reader.read_head().ok()?;
                start = self.encoded.len() - reader.input.len();
            }
        }
        parent
    }

    /// Looks further into two variants that have both failed with `message`, if different types share that message.
    fn confirm_duplicate(&self, message: &str, range: &Range<usize>) -> bool {
        if message.ends_with("unit variant") {
            return self.encoded[range.clone()] == *NULL;
        }
        let is_struct = message.ends_with("struct variant");
        if is_struct && self.original_messages.iter().any(|original| contains_text(original, " field `")) {
            return false;
        }
        let container_expectations =
            ["expected a sequence", "expected a map", "expected a tuple", "expected an array", " variant"];
        if container_expectations.iter().any(|expectation| contains_text(message, expectation)) {
            // Two variants that both miss or refuse a field do not match the original item either.
            let has_duplicate = |child: &Range<usize>| {
                list_duplicates(&self.reject_item(child)).any(|message| !contains_text(message, " field `"))
            };
            let children = self.list_children(range, is_struct || message.ends_with("a map"));
            return children.is_some_and(|children| children.iter().all(has_duplicate))
                && !(message.ends_with("tuple variant") && self.has_unique_length(range));
        }
        // Validated strings, and enums with different variants, refuse an empty string in different ways.
        let is_string = message.ends_with("expected a string");
        if is_string || message.ends_with("expected string or map") {
            let (is_decoded, messages) = self.replace_item(range, &[TEXT]);
            return (is_string && is_decoded) || list_duplicates(&messages).next().is_some();
        }
        true
    }

    /// Returns whether only one variant reads as many elements as the array at `range` has.
    fn has_unique_length(&self, range: &Range<usize>) -> bool {
        let mut array = Reader::new(&self.encoded[range.clone()]);
        let Ok(Head::Array(Some(count))) = array.read_head() else { return false };
        // One sample represents all longer arrays.
        if count >= MAX_SAMPLED_TUPLE_LENGTH.into() {
            return false;
        }
        let messages = self.collect_rejections(range, &[&[ARRAY | 31], array.input, INVALID_ITEM, &[BREAK]].concat());
        let expectation = format!("expected {count} element");
        messages.iter().filter(|message| contains_text(message, &expectation)).count() == 1
    }

    /// Returns the first items within the item at `range`, if it is the specified kind of container.
    fn list_children(&self, range: &Range<usize>, is_map: bool) -> Option<Vec<Range<usize>>> {
        let mut reader = Reader::new(&self.encoded[range.clone()]);
        let mut remaining_count = match reader.read_head().ok()? {
            Head::Array(count) if !is_map => count,
            Head::Map(count) if is_map => count.map(|count| 2 * count),
            _ => return None,
        };
        let mut children = Vec::new();
        while children.len() < MAX_PROBED_CHILD_COUNT && reader.has_next(&mut remaining_count) {
            let start = range.end - reader.input.len();
            children.push(start..start + reader.read_item().ok()?.len());
        }
        Some(children)
    }

    fn reject_item(&self, range: &Range<usize>) -> Vec<String> {
        self.collect_rejections(range, &[[SOME_HEAD; REJECTED_ITEM_DEPTH].as_flattened(), NULL].concat())
    }

    /// Returns the errors that the undecodable `item` causes at `range`.
    fn collect_rejections(&self, range: &Range<usize>, item: &[u8]) -> Vec<String> {
        REJECTED_POSITION.set(item.len() + self.encoded.len() - range.end);
        let messages = self.replace_item(range, item).1;
        REJECTED_POSITION.set(0);
        messages
    }

    /// Returns whether the value decodes with `item` at `range`, and the errors that this change causes.
    #[inline(never)]
    fn replace_item(&self, range: &Range<usize>, item: &[u8]) -> (bool, Vec<String>) {
        let input = [&self.encoded[..range.start], item, &self.encoded[range.end..]].concat();
        let (is_decoded, mut messages) = collect_messages(self.decode, &input);
        let prefix_count = messages.iter().zip(&self.original_messages).take_while(|(new, old)| new == old).count();
        let mut later_messages = self.original_messages[prefix_count..].iter();
        while messages.len() > prefix_count && messages.last() == later_messages.next_back() {
            messages.pop();
        }
        (is_decoded, messages.split_off(prefix_count))
    }
}
