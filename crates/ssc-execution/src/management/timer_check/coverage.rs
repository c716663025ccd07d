//! Selects the arguments that a decoder may treat differently from all earlier ones, when no format describes their type.
//!
//! A derived decoder depends on the keys, the variant names, the length of a tuple, the type of an item and the range of a
//! number. A *feature* is one such property together with those of the enclosing maps. A position with more than
//! [`MAX_EXACT_VALUE_COUNT`] values holds data and no names, so further values there count only by their class.

use std::collections::{BTreeMap, BTreeSet};

use ssc_value::cbor::{Error, Head, Reader, hash_bytes, hash_integer};

const MAX_EXACT_VALUE_COUNT: usize = 512;
/// The longest array or byte string that may have a type of fixed length.
const MAX_FIXED_LENGTH: usize = 64;
/// The elements from this index share one position.
const MAX_ELEMENT_INDEX: usize = 16;
/// Once this many values and features are recorded, every argument is new.
const MAX_RECORD_COUNT: usize = 1 << 20;

/// The features of the arguments so far.
#[derive(Default)]
pub struct Coverage {
    /// The hashes of the first scalars, by the hash of their position.
    exact_values: BTreeMap<u64, BTreeSet<u64>>,
    features: BTreeSet<u64>,
    record_count: usize,
}

/// The features of one argument.
#[derive(Default)]
struct Features {
    hashes: Vec<u64>,
    item_count: u64,
}

impl Coverage {
    /// Returns whether `argument` has a feature that no earlier one of `method` has, and the number of its items.
    pub fn add_argument(&mut self, method: &str, argument: &[u8]) -> (bool, u64) {
        let (position, mut features) = (hash_bytes(0, method.as_bytes()), Features::default());
        if self.record_count >= MAX_RECORD_COUNT
            || self.visit_item(&mut Reader::new(argument), position, &mut features).is_err()
        {
            return (true, features.item_count);
        }
        let old_count = self.features.len();
        self.features.extend(features.hashes);
        self.record_count += self.features.len() - old_count;
        (self.features.len() > old_count, features.item_count)
    }

    /// Appends the features of the next item. Returns its name if it is a text, and otherwise its type.
    fn visit_item(&mut self, reader: &mut Reader, position: u64, features: &mut Features) -> Result<u64, Error> {
        let head = reader.read_head()?;
        self.visit_content(head, reader, position, features)
    }

    /// Like [`Self::visit_item`], after the `head` of the item.
    fn visit_content(
        &mut self,
        head: Head,
        reader: &mut Reader,
        position: u64,
        features: &mut Features,
    ) -> Result<u64, Error> {
        features.item_count += 1;
        let start = features.hashes.len();
        let (token, signature) = match head {
            Head::Array(mut remaining_count) => {
                // A run of integers of one class adds no feature to a position that holds data.
                let (mut length, mut run_class) = (0, None);
                while reader.has_next(&mut remaining_count) {
                    let element = reader.read_head()?;
                    let class = if let Head::Unsigned(value) = element { Some(value.leading_zeros()) } else { None };
                    if class.is_some() && class == run_class {
                        features.item_count += 1;
                    } else {
                        let position = hash_integer(position, length.min(MAX_ELEMENT_INDEX) as u64);
                        reader.read_nested(|reader| self.visit_content(element, reader, position, features))?;
                        run_class = class.filter(|_| {
                            length >= MAX_ELEMENT_INDEX && self.exact_values[&position].len() == MAX_EXACT_VALUE_COUNT
                        });
                    }
                    length += 1;
                }
                (hash_integer(1, length.min(MAX_FIXED_LENGTH + 1) as u64), 1)
            }
            Head::Map(mut remaining_count) => {
                let mut entries = BTreeSet::new();
                while reader.has_next(&mut remaining_count) {
                    let key = reader.read_nested(|reader| self.visit_item(reader, !position, features))?;
                    let position = hash_integer(!position, key);
                    let value = reader.read_nested(|reader| self.visit_item(reader, position, features))?;
                    entries.insert(hash_integer(key, value));
                }
                // The keys and the tag of a map select the variant that decodes its values.
                let variant = entries.into_iter().fold(2, hash_integer);
                features.hashes[start..].iter_mut().for_each(|hash| *hash = hash_integer(variant, *hash));
                (variant, 2)
            }
            Head::Tag(tag) => {
                reader.read_nested(|reader| self.visit_item(reader, hash_integer(position, tag), features))?;
                (3, 3)
            }
            scalar => self.classify_scalar(scalar, position),
        };
        let hash = hash_integer(position, token);
        if features.hashes.len() == start && features.hashes.last() == Some(&hash) {
            return Ok(signature);
        }
        features.hashes.push(hash);
        Ok(signature)
    }

    /// Returns the value or the class of `scalar`, and the result of [`Self::visit_item`].
    fn classify_scalar(&mut self, scalar: Head, position: u64) -> (u64, u64) {
        let (kind, class, value) = match scalar {
            Head::Unsigned(value) => (4, value.leading_zeros().into(), value),
            Head::Negative(value) => (5, value.leading_zeros().into(), value),
            Head::Float(value) => (6, u64::from(f64::from(value as f32) == value), value.to_bits()),
            Head::Bytes(bytes) => (7, bytes.len().min(MAX_FIXED_LENGTH + 1) as u64, 0),
            Head::Text(text) => (8, text.len().min(2) as u64, hash_bytes(0, text)),
            Head::Bool(value) => (9, 0, value.into()),
            _ => (10, 0, 0),
        };
        let class = hash_integer(kind, class);
        let (value, values) = (hash_integer(class, value), self.exact_values.entry(position).or_default());
        let is_text = matches!(scalar, Head::Text(_));
        let is_exact = match values.len() < MAX_EXACT_VALUE_COUNT {
            true => {
                self.record_count += usize::from(values.insert(value));
                true
            }
            false => is_text && values.contains(&value),
        };
        let token = if is_exact { value } else { class };
        (token, if is_text { token } else { kind })
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn only_a_new_name_structure_or_range_is_new_after_many_arguments() {
        let mut coverage = Coverage::default();
        let mut is_new = |value: &Value| coverage.add_argument("run", &ssc_value::cbor::encode(value)).0;
        let build_job =
            |tag: &str, id: u64| json!({"id": id, "ids": [id, 1], "text": format!("job {id}"), "type": tag});
        let new_count = (4096..8192).filter(|id| is_new(&build_job(["A", "B"][*id as usize % 2], *id))).count();
        assert!(new_count <= MAX_EXACT_VALUE_COUNT + 2, "{new_count}");
        assert!(is_new(&build_job("A", 8192)) && is_new(&build_job("B", 8192)) && is_new(&build_job("C", 5000)));
        for (key, value) in [("id", json!(-1)), ("id", json!(0.1)), ("ids", json!([5000])), ("fee", json!(null))] {
            let mut job = build_job("A", 5000);
            job[key] = value;
            assert!(is_new(&job) && !is_new(&job), "{job}");
        }
    }
}
