//! What serde tells about an encoded item, and CBOR does not record.

/// The role of an item in its Rust type.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ItemKind {
    /// A map whose keys are field names.
    Struct,
    /// A map whose keys are data.
    Map,
    /// A map from the name of an enum variant to its content.
    Variant,
    /// An array whose indices identify its elements.
    Tuple,
    /// An array whose elements can move.
    List,
    /// An array whose order is not part of the value.
    Set,
    /// The name of a unit variant.
    UnitVariant,
    /// The variant name of an enum with `#[serde(tag)]`, or a field name beside a flattened field.
    Tag,
    /// Any other item.
    Scalar,
}

/// Describes an item that is not an [`ItemKind::Scalar`].
#[derive(Clone, Debug)]
pub struct Annotation {
    /// The start of the item in the encoding.
    pub offset: usize,
    /// The role of the item.
    pub kind: ItemKind,
    /// A hash of the names of its type and of the declared fields.
    pub type_digest: u64,
    /// The fields that `skip_serializing_if` omits. Serde reports none for a struct with a flattened field.
    pub skipped_fields: Vec<&'static str>,
    /// Whether it is the content of a `Some`.
    pub is_optional: bool,
}

/// Returns the kind of a sequence of the type `type_name`. A set and a `Vec` make the same calls of a serializer, so only
/// the name distinguishes them. An unknown type counts as ordered, which can only refuse a value.
#[inline(never)]
pub(super) fn classify_sequence(type_name: &str) -> ItemKind {
    let mut paths = type_name.as_bytes().split(|byte| *byte == b'<');
    let path = paths.find(|path| !path.starts_with(b"core::iter::")).unwrap_or_default();
    let is_set = path.starts_with(b"std::collections::hash::")
        || ["HashSet", "BTreeSet", "BinaryHeap"].iter().any(|name| path.ends_with(name.as_bytes()));
    if is_set { ItemKind::Set } else { ItemKind::List }
}

/// Returns the kind of a serde tuple of the type `type_name`, which may be an array such as `[T; 2]`.
#[inline(never)]
pub(super) fn classify_tuple(type_name: &str) -> ItemKind {
    if type_name.bytes().rfind(|byte| *byte != b'>') == Some(b']') { ItemKind::List } else { ItemKind::Tuple }
}

/// Returns `type_name` without enclosing references and boxes, so that a type has one name in every container.
pub(super) fn strip_pointers(type_name: &str) -> &[u8] {
    let mut name = type_name.as_bytes();
    while let Some(target) =
        name.strip_prefix(b"&").or_else(|| name.strip_prefix(b"alloc::boxed::Box<")?.strip_suffix(b">"))
    {
        name = target;
    }
    name
}
