//! The round-trip check of a tuple with references, which cannot be decoded as a whole.

use serde::Serialize;

use super::{Error, MAX_DEPTH, RoundTrip, Writer, encode_checked, try_encode};

/// A [`RoundTrip`] type, a reference to one, or a tuple of up to 8 of those. The compiler infers `Shape`, which only keeps
/// the implementations disjoint.
#[diagnostic::on_unimplemented(
    note = "each argument is decoded to check it: derive `Deserialize`, and pass a `&Vec` instead of a slice"
)]
pub trait Arguments<Shape>: Serialize {
    /// Returns the encoding of the value if that decodes to an equal one.
    fn encode_arguments(&self) -> Result<Vec<u8>, Error>;
}

impl<T: RoundTrip> Arguments<()> for T {
    #[inline]
    fn encode_arguments(&self) -> Result<Vec<u8>, Error> {
        encode_checked(self, MAX_DEPTH).map(Writer::into_bytes)
    }
}

impl<T: RoundTrip> Arguments<&'static ()> for &T {
    #[inline]
    fn encode_arguments(&self) -> Result<Vec<u8>, Error> {
        T::encode_arguments(self)
    }
}

/// Implements [`Arguments`] for each tuple length and each index of the first reference.
macro_rules! implement_tuples {
    ($([$($owned:ident)*])?) => {};
    ([$($owned:ident)*] $first:ident $first_shape:ident $($later:ident $shape:ident)*) => {
        impl<$($owned: RoundTrip,)* $first: RoundTrip, $($shape, $later: Arguments<$shape>),*>
            Arguments<(($($owned,)*), ($($shape,)*))> for ($($owned,)* &$first, $($later),*)
        {
            #[expect(non_snake_case, reason = "each element has the name of its type")]
            fn encode_arguments(&self) -> Result<Vec<u8>, Error> {
                let ($($owned,)* $first, $($later),*) = self;
                $($owned::encode_arguments($owned)?;)*
                $first::encode_arguments($first)?;
                $($later::encode_arguments($later)?;)*
                try_encode(self)
            }
        }
        implement_tuples!([$($owned)* $first] $($later $shape)*);
    };
    ($first:ident $first_shape:ident $($others:ident)*) => {
        implement_tuples!([] $first $first_shape $($others)*);
        implement_tuples!($($others)*);
    };
}

implement_tuples!(A SA B SB C SC D SD E SE F SF G SG H SH);
