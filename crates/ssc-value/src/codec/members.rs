//! The steps with which generated code decodes the members of a struct, a tuple or an enum.

use super::error::format_name;
use super::name_table::MAX_SHORT_BYTES;
use super::support::{Decoded, Decoder, Failed, NameTable, SlotOwner};
use super::{Decode, Destination, Encode, UnknownFields, UnknownVariant, encode};
use crate::cbor::{ARRAY, MAP, NULL, TEXT};
use crate::schema::SchemaWriter;

/// The index after the last field of a map.
pub const END_OF_STRUCT: usize = usize::MAX;

/// The progress through the map of a struct.
pub struct FieldCursor<'s> {
    /// The encoded names of the known fields.
    pub names: &'static NameTable,
    /// The slot of an open struct.
    pub slot: Option<(&'s mut UnknownFields, &'static SlotOwner)>,
    /// The levels that a field may have.
    pub depth: u32,
    /// The number of unread entries; see [`Decoder::has_next`].
    pub remaining_count: isize,
}

/// The variants of an enum.
pub struct EnumNames {
    /// The encoded names of the known variants.
    pub names: &'static NameTable,
    /// Whether each of them has content.
    pub has_content: &'static [bool],
    /// Whether the enum has a slot.
    pub is_open: bool,
}

impl<'a> Decoder<'a> {
    /// Reads the head of a struct with `field_count` known fields, and returns its number of entries.
    #[inline(always)]
    pub fn begin_map(&mut self, field_count: usize) -> Decoded<isize> {
        self.read_usual_count(MAP, field_count)
    }

    /// Reads up to the value of the next known field, and returns its index or [`END_OF_STRUCT`]. The field is usually that
    /// with the encoded name `key` and `index`.
    #[inline(always)]
    pub fn read_field_name<const N: usize>(
        &mut self,
        cursor: &mut FieldCursor,
        key: &[u8; N],
        index: usize,
    ) -> Decoded<usize> {
        if cursor.remaining_count != 0 && self.skip_literal(key) {
            cursor.remaining_count = cursor.remaining_count.wrapping_sub(1);
            return Ok(index);
        }
        self.find_next_field(cursor)
    }

    /// Like [`Self::read_field_name`], where the struct usually ends.
    #[inline(always)]
    pub fn read_struct_end(&mut self, cursor: &mut FieldCursor) -> Decoded<usize> {
        if cursor.remaining_count == 0 { Ok(END_OF_STRUCT) } else { self.find_next_field(cursor) }
    }

    #[inline(never)]
    fn find_next_field(&mut self, cursor: &mut FieldCursor) -> Decoded<usize> {
        // Most fields that are out of order take this path, which needs less fuel.
        if cursor.remaining_count > 0
            && let Some([head, bytes @ ..]) = self.get_remainder().first_chunk::<{ 1 + MAX_SHORT_BYTES }>()
            && let length = usize::from(head ^ TEXT)
            && let Some(index) = cursor.names.find_short_name(bytes, length)
        {
            cursor.remaining_count = cursor.remaining_count.wrapping_sub(1);
            self.take_bytes(length.wrapping_add(1));
            return Ok(index);
        }
        self.read_other_fields(cursor)
    }

    #[inline(never)]
    fn read_other_fields(&mut self, cursor: &mut FieldCursor) -> Decoded<usize> {
        while self.has_next(&mut cursor.remaining_count) {
            let entry = self.get_remainder();
            let name = self.read_expected("a field name", |decoder| decoder.take_string(TEXT))?;
            if let Some(index) = cursor.names.find_index(name) {
                return Ok(index);
            }
            if self.skip_null() {
                continue;
            }
            match (self.is_from_client, &mut cursor.slot) {
                (None, Some((slot, owner))) => {
                    let (_, level_count) = self.read_any_item(cursor.depth)?;
                    slot.append_entry(owner, &entry[..entry.len() - self.get_remaining_bytes()], level_count);
                }
                (Some(is_from_client), _) if !is_from_client() => _ = self.read_any_item(cursor.depth)?,
                _ => return Err(self.refuse_name(entry.len(), "field", name, cursor.names.names)),
            }
        }
        Ok(END_OF_STRUCT)
    }

    #[cold]
    #[inline(never)]
    pub(super) fn refuse_name(
        &mut self,
        remaining_bytes: usize,
        kind: &str,
        name: &[u8],
        known_names: &[&str],
    ) -> Failed {
        let (name, known_names) = (format_name(name), known_names.join(", "));
        self.fail_at(remaining_bytes, format_args!("unknown {kind} `{name}`; the {kind}s are ({known_names})"))
    }

    /// Fails because the field whose value is next has occurred before.
    #[cold]
    #[inline(never)]
    pub fn refuse_duplicate_field(&mut self) -> Failed {
        self.fail_at(self.get_remaining_bytes(), format_args!("duplicate field"))
    }

    /// Reads the head of an array that usually has `element_count` elements, and returns its number of elements.
    #[inline(always)]
    pub fn begin_array(&mut self, element_count: usize) -> Decoded<isize> {
        self.read_usual_count(ARRAY, element_count)
    }

    /// Decodes the next field, `name`, of the `array` struct that started `start` bytes before the end of the input.
    #[inline(always)]
    pub fn read_array_field<T: Decode<'a>>(
        &mut self,
        remaining_count: &mut isize,
        depth: u32,
        start: usize,
        name: &'static str,
    ) -> Decoded<T> {
        // No type accepts a break, so a required field needs no test for one.
        if T::IS_NULLABLE {
            if self.has_next(remaining_count) {
                return T::decode_item(self, depth);
            }
        } else if *remaining_count != 0 {
            *remaining_count = remaining_count.wrapping_sub(1);
            return T::decode_item(self, depth);
        }
        T::build_null().ok_or_else(|| self.refuse_missing_field(start, name))
    }

    /// Reads the end of an `array` struct of `field_count` fields, after which only nulls may follow.
    #[inline(always)]
    pub fn end_array(&mut self, remaining_count: isize, field_count: usize) -> Decoded<()> {
        if remaining_count == 0 { Ok(()) } else { self.skip_surplus_nulls(remaining_count, field_count) }
    }

    #[cold]
    #[inline(never)]
    fn skip_surplus_nulls(&mut self, mut remaining_count: isize, field_count: usize) -> Decoded<()> {
        while self.has_next(&mut remaining_count) {
            if !self.skip_null() {
                let start = self.get_remaining_bytes();
                return Err(self.fail_at(start, format_args!("expected at most {field_count} elements")));
            }
        }
        Ok(())
    }

    /// Reads the head of an array of exactly `element_count` elements, and returns whether a break ends it.
    #[inline(always)]
    pub fn begin_tuple(&mut self, element_count: usize) -> Decoded<bool> {
        if element_count < 24 && self.skip_literal(&[ARRAY | element_count as u8]) {
            return Ok(false);
        }
        self.begin_unusual_tuple(element_count)
    }

    #[inline(never)]
    fn begin_unusual_tuple(&mut self, element_count: usize) -> Decoded<bool> {
        let start = self.get_remaining_bytes();
        match self.read_count(ARRAY)? {
            count if count < 0 || count as usize == element_count => Ok(count < 0),
            count => Err(self.fail_at(start, format_args!("expected {element_count} elements, found {count}"))),
        }
    }

    /// Reads the end of a tuple, for which [`Self::begin_tuple`] has returned `has_break`.
    #[inline(always)]
    pub fn end_tuple(&mut self, has_break: bool) -> Decoded<()> {
        if has_break { self.read_break() } else { Ok(()) }
    }

    #[cold]
    #[inline(never)]
    fn read_break(&mut self) -> Decoded<()> {
        self.read_expected("the end of the array", |decoder| (!decoder.has_next(&mut -1)).then_some(()))
    }

    /// Reads a known variant up to its content, and returns its index. For an unknown variant of an open enum, it consumes
    /// nothing and returns the number of variants.
    #[inline(never)]
    pub fn read_variant_name(&mut self, names: &EnumNames, depth: u32) -> Decoded<usize> {
        let start = self.get_remaining_bytes();
        let mut known = Decoder::new(self.get_remainder(), None);
        let (name, has_content) = self.read_expected("a variant", |_| known.take_variant_name())?;
        let Some(index) = names.names.find_index(name) else {
            return match names.is_open {
                true => Ok(names.has_content.len()),
                false => Err(self.refuse_name(start, "variant", name, names.names.names)),
            };
        };
        self.take_bytes(start - known.get_remaining_bytes());
        match (names.has_content[index], has_content) {
            (true, false) => {
                Err(self.fail_at(start, format_args!("the variant `{}` lacks its content", names.names.names[index])))
            }
            (false, true) => {
                let depth = self.enter_container(depth)?;
                <()>::decode_item(self, depth).map(|()| index)
            }
            _ => Ok(index),
        }
    }

    /// Returns the name of a variant, and whether content follows.
    fn take_variant_name(&mut self) -> Option<(&'a [u8], bool)> {
        let has_content = self.try_read(|decoder| decoder.take_argument(MAP).filter(|count| *count == 1)).is_some();
        Some((self.take_string(TEXT)?, has_content))
    }

    /// Reads the variant that [`Self::read_variant_name`] has not found.
    #[inline(never)]
    pub fn read_unknown_variant(&mut self, owner: &'static SlotOwner, depth: u32) -> Decoded<UnknownVariant> {
        let (bytes, level_count) = self.read_any_item(depth)?;
        Ok(if self.is_stored() { UnknownVariant::new(owner, bytes, level_count) } else { UnknownVariant::default() })
    }
}

/// Writes the field `name` with its `default` and its type to `schema`.
///
/// # Panics
///
/// If `default` cannot be stored, or if `T` is nullable and `default` is not null.
pub fn describe_default_field<T: Encode>(schema: &mut SchemaWriter, name: &str, default: T) {
    match encode(&default, Destination::Storage) {
        Ok(bytes) if T::IS_NULLABLE && bytes != NULL => {
            panic!("the default of the nullable field `{name}` must be null")
        }
        Ok(bytes) => schema.begin_field(name, &bytes),
        Err(error) => panic!("the default of the field `{name}` cannot be stored: {error}"),
    }
    T::describe_type(schema);
}
