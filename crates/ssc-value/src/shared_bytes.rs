//! A byte string that can refer to the buffer from which it was decoded.

use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use crate::Bytes;

/// An immutable [`Bytes`], with the same encoding and schema. A scan, or a read of a large value, decodes it without a copy.
///
/// It then keeps the whole result of that read in memory, so convert it to [`Bytes`] if it must outlive an await.
#[derive(Clone)]
pub struct SharedBytes(Content);

#[derive(Clone)]
enum Content {
    Owned(Vec<u8>),
    /// `length` bytes at `offset` are within `buffer`.
    Shared {
        buffer: Arc<Vec<u8>>,
        offset: usize,
        length: usize,
    },
}

impl SharedBytes {
    /// Refers to `bytes` if they are within `buffer`, and otherwise copies them.
    #[inline(always)]
    pub(crate) fn share_or_copy(bytes: &[u8], buffer: Option<&Arc<Vec<u8>>>) -> Self {
        if let Some(buffer) = buffer {
            let (offset, length) = (bytes.as_ptr().addr().wrapping_sub(buffer.as_ptr().addr()), bytes.len());
            if buffer.len().checked_sub(offset).is_some_and(|max_length| length <= max_length) {
                return Self(Content::Shared { buffer: buffer.clone(), offset, length });
            }
        }
        bytes.into()
    }

    /// Keeps at most the first `max_length` bytes.
    #[inline]
    pub fn truncate(&mut self, max_length: usize) {
        match &mut self.0 {
            Content::Owned(bytes) => bytes.truncate(max_length),
            Content::Shared { length, .. } => *length = max_length.min(*length),
        }
    }
}

impl Deref for SharedBytes {
    type Target = [u8];

    #[inline(always)]
    fn deref(&self) -> &[u8] {
        match &self.0 {
            Content::Owned(bytes) => bytes,
            // SAFETY: The range is within `buffer`, which is immutable while it is shared.
            Content::Shared { buffer, offset, length } => unsafe {
                buffer.get_unchecked(*offset..).get_unchecked(..*length)
            },
        }
    }
}

impl Default for SharedBytes {
    fn default() -> Self {
        Vec::new().into()
    }
}

impl PartialEq for SharedBytes {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl Eq for SharedBytes {}

impl fmt::Debug for SharedBytes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("SharedBytes").field(&&**self).finish()
    }
}

impl From<Vec<u8>> for SharedBytes {
    #[inline]
    fn from(bytes: Vec<u8>) -> Self {
        Self(Content::Owned(bytes))
    }
}

impl From<&[u8]> for SharedBytes {
    #[inline(always)]
    fn from(bytes: &[u8]) -> Self {
        bytes.to_vec().into()
    }
}

impl From<Bytes> for SharedBytes {
    #[inline]
    fn from(bytes: Bytes) -> Self {
        bytes.0.into()
    }
}

impl From<SharedBytes> for Bytes {
    fn from(bytes: SharedBytes) -> Self {
        if let Content::Owned(bytes) = bytes.0 { bytes.into() } else { bytes[..].into() }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::codec::{Destination, ValueSource, decode_shared, encode, encode_into};

    proptest! {
        #[test]
        fn decoding_shares_only_the_buffer_of_the_input(contents: Vec<Vec<u8>>, max_length in 0..200usize) {
            let mut expected = Vec::from_iter(contents.into_iter().map(Bytes));
            let [input, other] = [(); 2].map(|()| Arc::new(encode(&expected, Destination::Storage).unwrap()));
            expected.iter_mut().for_each(|bytes| bytes.truncate(max_length));
            for (buffer, shared_count) in [(&input, expected.len()), (&other, 0)] {
                let mut decoded: Vec<SharedBytes> = decode_shared(&input, Some(buffer), ValueSource::Storage).unwrap();
                prop_assert_eq!(Arc::strong_count(buffer), 1 + shared_count);
                decoded.iter_mut().for_each(|bytes| bytes.truncate(max_length));
                let mut output = std::mem::MaybeUninit::<[u8; 1000]>::uninit();
                let actual = encode_into(&decoded, Destination::Storage, &mut output).unwrap();
                prop_assert_eq!(actual, encode(&expected, Destination::Storage).unwrap());
            }
        }
    }
}
