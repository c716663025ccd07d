//! Finds a field or a variant by its name, at a cost that does not grow with the number of names.

/// A *short* name has at most this many bytes.
pub(super) const MAX_SHORT_BYTES: usize = 16;

/// The first [`MAX_SHORT_BYTES`] of a name, padded with zeros.
type Prefix = [u64; 2];

/// The bits of a [`Prefix`] that a short name of each length has.
const MASKS: [Prefix; MAX_SHORT_BYTES + 1] = {
    let (mut masks, mut length) = ([[0; 2]; _], 0);
    while length < masks.len() {
        masks[length] = read_prefix([u8::MAX; MAX_SHORT_BYTES].split_at(length).0);
        length += 1;
    }
    masks
};

/// An entry of a [`NameTable`].
#[derive(Clone, Copy)]
pub struct Bucket {
    prefix: Prefix,
    length: u32,
    /// The index of the name plus 1, or 0 if the bucket is empty.
    number: u32,
}

/// The encoded names of the members of a type, with a hash table that the compiler builds.
pub struct NameTable {
    /// In the order of their declaration.
    pub names: &'static [&'static str],
    /// The result of [`build_buckets`] for them.
    pub buckets: &'static [Bucket],
}

#[inline(always)]
const fn split_words(bytes: &[u8; MAX_SHORT_BYTES]) -> Prefix {
    let words = bytes.as_chunks().0;
    [u64::from_le_bytes(words[0]), u64::from_le_bytes(words[1])]
}

const fn read_prefix(name: &[u8]) -> Prefix {
    if let Some(bytes) = name.first_chunk() {
        return split_words(bytes);
    }
    let mut bytes = [0; MAX_SHORT_BYTES];
    bytes.split_at_mut(name.len()).0.copy_from_slice(name);
    split_words(&bytes)
}

#[inline(always)]
const fn mix_word(hash: u64, word: u64) -> u64 {
    let product = (hash ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    product ^ product >> 32
}

#[inline(always)]
const fn hash_prefix([first, second]: Prefix) -> u64 {
    mix_word(mix_word(0, first), second)
}

/// For a short name, it equals [`hash_prefix`].
const fn hash_name(name: &[u8]) -> u64 {
    let mut hash = hash_prefix(read_prefix(name));
    if let (Some((_, remainder @ [_, ..])), Some(last_word)) =
        (name.split_at_checked(MAX_SHORT_BYTES), name.last_chunk())
    {
        let mut words = remainder.as_chunks().0;
        while let [word, later_words @ ..] = words {
            (hash, words) = (mix_word(hash, u64::from_le_bytes(*word)), later_words);
        }
        hash = mix_word(hash, u64::from_le_bytes(*last_word));
    }
    hash
}

#[inline(always)]
const fn find_first_bucket(hash: u64, bucket_count: usize) -> usize {
    ((hash.wrapping_mul(0xd6e8_feb8_6659_fd93) >> 32).wrapping_mul(bucket_count as u64) >> 32) as usize
}

/// Returns the hash table of `names`. `N` is a power of two above their number.
pub const fn build_buckets<const N: usize>(names: &[&str]) -> [Bucket; N] {
    assert!(N.is_power_of_two() && names.len() < N);
    let (mut buckets, mut number) = ([Bucket { prefix: [0; 2], length: 0, number: 0 }; N], 0);
    while number < names.len() {
        let name = names[number].as_bytes();
        let mut index = find_first_bucket(hash_name(name), N);
        while buckets[index].number != 0 {
            index = (index + 1) % N;
        }
        number += 1;
        buckets[index] = Bucket { prefix: read_prefix(name), length: name.len() as u32, number: number as u32 };
    }
    buckets
}

impl NameTable {
    /// Returns the index of the first name with `hash`, `prefix` and `length` for which `is_match` holds.
    #[inline(always)]
    fn probe_buckets(
        &self,
        hash: u64,
        prefix: Prefix,
        length: usize,
        is_match: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let mut bucket_index = find_first_bucket(hash, self.buckets.len());
        loop {
            let bucket = self.buckets.get(bucket_index)?;
            let index = (bucket.number as usize).checked_sub(1)?;
            if bucket.prefix[0] == prefix[0]
                && bucket.prefix[1] == prefix[1]
                && bucket.length as usize == length
                && is_match(index)
            {
                return Some(index);
            }
            bucket_index = bucket_index.wrapping_add(1) & self.buckets.len().wrapping_sub(1);
        }
    }

    /// Returns the index of the name that is the first `length` of `bytes`, if there are that many.
    #[inline(always)]
    pub(super) fn find_short_name(&self, bytes: &[u8; MAX_SHORT_BYTES], length: usize) -> Option<usize> {
        let (words, mask) = (split_words(bytes), MASKS.get(length)?);
        let prefix = [words[0] & mask[0], words[1] & mask[1]];
        self.probe_buckets(hash_prefix(prefix), prefix, length, |_| true)
    }

    /// Returns the index of `name`.
    #[inline(never)]
    pub(super) fn find_index(&self, name: &[u8]) -> Option<usize> {
        let is_match =
            |index: usize| self.names[index].as_bytes().get(MAX_SHORT_BYTES..) == name.get(MAX_SHORT_BYTES..);
        self.probe_buckets(hash_name(name), read_prefix(name), name.len(), is_match)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_byte_of_a_name_is_compared() {
        for (length, index) in (1..50).flat_map(|length| (0..length).map(move |index| (length, index))) {
            let names = vec![&*"a".repeat(length).leak()].leak();
            let table = NameTable { names, buckets: build_buckets::<2>(names).to_vec().leak() };
            let mut input = [b'a'; 64];
            let find_name = |input: &[u8; 64], length: usize| {
                let index = table.find_index(&input[..length]);
                let short_index = table.find_short_name(input.first_chunk().unwrap(), length);
                assert_eq!(short_index, index.filter(|_| length <= MAX_SHORT_BYTES));
                index
            };
            assert_eq!([length - 1, length, length + 1].map(|length| find_name(&input, length)), [None, Some(0), None]);
            input[index] = 0;
            assert_eq!(find_name(&input, length), None, "byte {index} of {length}");
        }
    }

    #[test]
    fn similar_names_are_found_after_few_probes() {
        for template in ["N", "field_N", "N_amount_in_cents", "the_address_N_of_the_buyer"] {
            let names = Vec::from_iter((0..128).map(|index| &*template.replace('N', &format!("{index:03}")).leak()));
            let table = NameTable { buckets: build_buckets::<256>(&names).to_vec().leak(), names: names.leak() };
            let mut probe_count = 0;
            for (index, name) in table.names.iter().enumerate() {
                assert_eq!(table.find_index(name.as_bytes()), Some(index));
                assert_eq!(
                    [&name[1..], &format!("{name}_")].map(|other| table.find_index(other.as_bytes())),
                    [None; 2]
                );
                let bucket = table.buckets.iter().position(|entry| entry.number as usize == index + 1).unwrap();
                probe_count += 1 + bucket.wrapping_sub(find_first_bucket(hash_name(name.as_bytes()), 256)) % 256;
            }
            assert!(probe_count < 2 * table.names.len(), "{template}: {probe_count}");
        }
    }
}
