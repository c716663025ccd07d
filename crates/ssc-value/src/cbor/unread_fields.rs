//! Finds a field that a type has copied into serde's buffer and has not read.
//!
//! A *probe* replaces the value of a field with an item that no type accepts, and decodes the input again. If that
//! creates the same errors, nothing has read the field. Untagged enums and flattened options discard errors, so probes
//! compare the digest of all created errors. If only a rejected variant reads the field, the errors differ, but there are
//! no more of them, and the decoded value has the same encoding.
//!
//! Probes of the whole input would take quadratic time. So each element of a large *collection*, an array or a map
//! whose elements decode independently of each other, is probed in a copy of the input that lacks the other elements.

use std::ops::Range;

use super::{Error, Head, Reader, compute_digest, count_errors};

/// An item that no type accepts: `{[true, h'', -1]: true}`.
pub const INVALID_ITEM: &[u8] = b"\xa1\x83\xf5\x40\x20\xf5";
/// Up to these limits, splitting a collection takes longer than probing it whole.
const MAX_UNSPLIT_BYTES: usize = 128;
const MAX_UNSPLIT_FIELD_COUNT: usize = 3;

/// Returns `None` unless the input decodes. On request, it returns the encoding of the value, if its type has one.
pub type Decode<'a> = &'a dyn Fn(&[u8], bool) -> Option<Vec<u8>>;

pub struct UnreadField {
    pub offset: usize,
    /// Whether a rejected variant or flattened option has read it.
    pub is_rejected: bool,
}

/// Returns a field that `decode` ignores. `offsets` are the ascending starts of field values in `item`.
pub fn find_unread_field(item: &[u8], offsets: &[usize], decode: Decode) -> Option<UnreadField> {
    if offsets.is_empty() {
        return None;
    }
    let part = Part { item, decode, range: 0..item.len(), prefix: &[], suffix: &[], collections: Vec::new() };
    let digest = part.hash_errors(&(0..0), &[])?;
    part.find_unread_field(offsets, digest)
}

/// A sequence of whole items at `range` of `item`. Between `prefix` and `suffix`, it is an input that decodes.
struct Part<'a> {
    item: &'a [u8],
    decode: Decode<'a>,
    range: Range<usize>,
    prefix: &'a [u8],
    suffix: &'a [u8],
    /// Disjoint and ascending. They are empty in each copy of the input.
    collections: Vec<Range<usize>>,
}

fn select_offsets<'a>(offsets: &'a [usize], range: &Range<usize>) -> &'a [usize] {
    let count_below = |limit: usize| offsets.partition_point(|offset| *offset < limit);
    &offsets[count_below(range.start + 1)..count_below(range.end)]
}

impl Part<'_> {
    /// `digest` is that of the errors of the unchanged part.
    fn find_unread_field(mut self, offsets: &[usize], digest: u64) -> Option<UnreadField> {
        if offsets.len() > MAX_UNSPLIT_FIELD_COUNT {
            self.add_collections(self.range.clone());
        }
        let (base_digest, element_digests) = loop {
            if let Some(digests) = self.hash_elements(digest) {
                break digests;
            }
            for collection in std::mem::take(&mut self.collections) {
                self.add_nested_collections(&collection);
            }
        };
        let mut later_collections = self.collections.iter().peekable();
        for &offset in offsets {
            while later_collections.next_if(|collection| collection.end <= offset).is_some() {}
            if later_collections.peek().is_none_or(|collection| offset <= collection.start)
                && let Some(field) = self.probe_field(offset, base_digest)
            {
                return Some(field);
            }
        }
        let mut element_digests = element_digests.into_iter();
        for collection in &self.collections {
            let (mut prefix, suffix) = self.copy_surroundings(collection);
            prefix.push(self.get_major_type(collection) | 1);
            for (range, digest) in self.list_elements(collection).into_iter().zip(&mut element_digests) {
                let offsets = select_offsets(offsets, &range);
                let part = Part { range, prefix: &prefix, suffix: &suffix, collections: Vec::new(), ..self };
                if let Some(field) = part.find_unread_field(offsets, digest) {
                    return Some(field);
                }
            }
        }
        None
    }

    fn probe_field(&self, offset: usize, base_digest: u64) -> Option<UnreadField> {
        let value = self.locate_item(offset)?;
        let digest = self.hash_errors(&value, INVALID_ITEM)?;
        let hash_result = |range: &Range<usize>, replacement: &[u8]| {
            // Without `Serialize`, all values that decode count as equal.
            (self.decode)(&self.edit_input(range, replacement), true).map(|encoded| compute_digest(&encoded).ok())
        };
        let is_unread = digest == base_digest
            || (count_errors(digest) <= count_errors(base_digest)
                && hash_result(&value, INVALID_ITEM)? == hash_result(&(offset..offset), &[])?);
        is_unread.then_some(UnreadField { offset, is_rejected: digest != base_digest })
    }

    /// Adds the outermost large containers within `range` that may be empty.
    fn add_collections(&mut self, mut range: Range<usize>) {
        while range.len() > MAX_UNSPLIT_BYTES
            && let Some(item) = self.locate_item(range.start)
        {
            range.start = item.end;
            if item.len() <= MAX_UNSPLIT_BYTES {
                continue;
            }
            if self.list_elements(&item).len() > 1 && self.hash_copies(&item, &(0..0), 0).is_some() {
                self.collections.push(item);
            } else {
                self.add_nested_collections(&item);
            }
        }
    }

    #[inline(never)]
    fn add_nested_collections(&mut self, container: &Range<usize>) {
        self.list_elements(container).into_iter().for_each(|element| self.add_collections(element));
    }

    /// Returns the digest with empty collections and that with each single element, if the elements are independent:
    /// each adds its own errors, whatever else its collection holds.
    fn hash_elements(&self, digest: u64) -> Option<(u64, Vec<u64>)> {
        let base_digest = if self.collections.is_empty() {
            digest
        } else {
            self.hash_errors(&(self.range.start..self.range.start), &[])?
        };
        let (mut digests, mut sum) = (Vec::new(), base_digest);
        for collection in &self.collections {
            let mut checked_increment = 0;
            for element in self.list_elements(collection) {
                let digest = self.hash_copies(collection, &element, 1)?;
                let increment = digest.wrapping_sub(base_digest);
                // The errors of an element that selects the variant of an enclosing enum do not occur twice.
                if increment != 0 && increment != checked_increment {
                    checked_increment = increment;
                    self.hash_copies(collection, &element, 2)
                        .filter(|other| other.wrapping_sub(digest) == increment)?;
                }
                sum = sum.wrapping_add(increment);
                digests.push(digest);
            }
        }
        (sum == digest).then_some((base_digest, digests))
    }

    /// Like [`Self::hash_errors`], for a `container` that holds `count` copies of `element`.
    #[inline(never)]
    fn hash_copies(&self, container: &Range<usize>, element: &Range<usize>, count: u8) -> Option<u64> {
        let mut replacement = vec![self.get_major_type(container) | count];
        (0..count).for_each(|_| append_bytes(&mut replacement, &self.item[element.clone()]));
        self.hash_errors(container, &replacement)
    }

    /// Returns the digest of the discarded errors, if the input decodes with `replacement` at `range`.
    #[inline(never)]
    fn hash_errors(&self, range: &Range<usize>, replacement: &[u8]) -> Option<u64> {
        let (digest, result) = Error::hash_instances(|| (self.decode)(&self.edit_input(range, replacement), false));
        result.map(|_| digest)
    }

    #[inline(never)]
    fn edit_input(&self, range: &Range<usize>, replacement: &[u8]) -> Vec<u8> {
        let (mut input, suffix) = self.copy_surroundings(range);
        append_bytes(&mut input, replacement);
        append_bytes(&mut input, &suffix);
        input
    }

    /// Returns the input before and after `range`.
    #[inline(never)]
    fn copy_surroundings(&self, range: &Range<usize>) -> (Vec<u8>, Vec<u8>) {
        let (mut prefix, mut suffix) = (Vec::new(), Vec::new());
        append_bytes(&mut prefix, self.prefix);
        self.append_range(&mut prefix, self.range.start..range.start);
        self.append_range(&mut suffix, range.end..self.range.end);
        append_bytes(&mut suffix, self.suffix);
        (prefix, suffix)
    }

    #[inline(never)]
    fn append_range(&self, output: &mut Vec<u8>, Range { mut start, end }: Range<usize>) {
        for collection in &self.collections {
            if start <= collection.start && collection.end <= end {
                append_bytes(output, &self.item[start..collection.start]);
                append_bytes(output, &[self.get_major_type(collection)]);
                start = collection.end;
            }
        }
        append_bytes(output, &self.item[start..end]);
    }

    fn get_major_type(&self, item: &Range<usize>) -> u8 {
        self.item[item.start] & 0xe0
    }

    #[inline(never)]
    fn locate_item(&self, start: usize) -> Option<Range<usize>> {
        Some(start..start + Reader::new(&self.item[start..]).read_item().ok()?.len())
    }

    /// Returns the elements of an array or the entries of a map, and nothing for any other item.
    #[inline(never)]
    fn list_elements(&self, container: &Range<usize>) -> Vec<Range<usize>> {
        let (mut reader, mut elements) = (Reader::new(&self.item[container.clone()]), Vec::new());
        let (is_map, mut remaining_count) = match reader.read_head() {
            Ok(Head::Array(count)) => (false, count),
            Ok(Head::Map(count)) => (true, count),
            _ => (false, Some(0)),
        };
        while reader.has_next(&mut remaining_count) {
            let start = container.end - reader.input.len();
            if (0..=u8::from(is_map)).any(|_| reader.read_item().is_err()) {
                break;
            }
            elements.push(start..container.end - reader.input.len());
        }
        elements
    }
}

#[inline(never)]
fn append_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    output.extend_from_slice(bytes);
}
