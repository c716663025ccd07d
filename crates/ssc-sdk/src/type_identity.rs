//! IDs of types at compile time. A macro sees only a path, and the ID tells bindings which type that path names.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};
use std::marker::PhantomData;

pub use ssc_value::compute_type_id;

use crate::{
    Bytes, CallError, Caller, Failure, FailureReason, PublicKey, Refusal, Rejection, RejectionReason, ServiceName,
};

/// A primitive, a type of the SDK, a type with `#[describe]`, or a container of those.
pub trait TypeIdentity {
    /// The hash of its name and of the IDs of its type arguments.
    const TYPE_ID: u64;
}

/// `<IdentityProbe<T>>::TYPE_ID` is the ID of `T` if it has one, and otherwise that of [`UnknownIdentity`].
pub struct IdentityProbe<T: ?Sized>(PhantomData<T>);

impl<T: TypeIdentity> IdentityProbe<T> {
    /// The ID of `T`.
    pub const TYPE_ID: u64 = T::TYPE_ID;
}

/// The fallback of [`IdentityProbe`].
pub trait UnknownIdentity {
    /// It matches no definition.
    const TYPE_ID: u64 = 0;
}

impl<T: ?Sized> UnknownIdentity for IdentityProbe<T> {}

/// Returns `id` as a JSON number, with leading spaces.
pub const fn format_type_id(mut id: u64) -> [u8; 20] {
    let (mut text, mut index) = ([b' '; 20], 20);
    while index == 20 || id > 0 {
        index -= 1;
        (text[index], id) = (b'0' + (id % 10) as u8, id / 10);
    }
    text
}

macro_rules! identify_types {
    ($($name:ident $(<$($argument:ident),+>)?),+) => {$(
        impl$(<$($argument: TypeIdentity),+>)? TypeIdentity for $name$(<$($argument),+>)? {
            const TYPE_ID: u64 = compute_type_id(stringify!($name), &[$($($argument::TYPE_ID),+)?]);
        }
    )+};
}

identify_types!(u8, u16, u32, u64, u128, usize, i8, i16, i32, i64, i128, isize, f32, f64, bool, char, String);
identify_types!(Bytes, PublicKey, ServiceName);
identify_types!(Caller, Refusal, RejectionReason, Rejection, FailureReason, Failure, CallError);
identify_types!(Box<T>, Option<T>, Result<T, E>, Vec<T>, VecDeque<T>, BTreeSet<T>, HashSet<T>, BTreeMap<K, V>, HashMap<K, V>);

/// It has an ID if `T` is a standard container of exactly `Arguments`, a tuple of `PhantomData`. Those need no IDs.
pub struct ContainerProbe<T: ?Sized, Arguments>(PhantomData<T>, PhantomData<Arguments>);

macro_rules! identify_containers {
    ($($name:ident<$($argument:ident $(: ?$bound:ident)?),+>),+) => {$(
        impl<$($argument $(: ?$bound)?),+> TypeIdentity for ContainerProbe<$name<$($argument),+>, ($(PhantomData<$argument>,)+)> {
            const TYPE_ID: u64 = compute_type_id(stringify!($name), &[]);
        }
    )+};
}

identify_containers!(Box<T: ?Sized>, Option<T>, Result<T, E>, Vec<T>, VecDeque<T>);
identify_containers!(BTreeSet<T>, HashSet<T>, BTreeMap<K, V>, HashMap<K, V>);

macro_rules! identify_tuples {
    ($($first:ident $($other:ident)*)?) => {
        impl$(<$first: TypeIdentity, $($other: TypeIdentity),*>)? TypeIdentity for ($($first, $($other),*)?) {
            const TYPE_ID: u64 = compute_type_id("()", &[$($first::TYPE_ID, $($other::TYPE_ID),*)?]);
        }
        $(identify_tuples!($($other)*);)?
    };
}

identify_tuples!(A B C D E F G H I J K L M N O P);

impl<T: TypeIdentity, const LENGTH: usize> TypeIdentity for [T; LENGTH] {
    const TYPE_ID: u64 = compute_type_id("[]", &[T::TYPE_ID, LENGTH as u64]);
}
