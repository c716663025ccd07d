//! Reads the variants of nested untagged and internally tagged enums, whose index a serializer does not get.
//!
//! `mem::discriminant` needs a sized type, and serde passes each item to a serializer as `?Sized`. The decoder knows the sized
//! type of each element, field and map entry, so it registers a function that the serializer finds by type ID.

use std::any::{TypeId, type_name};
use std::hash::{Hash, Hasher};
use std::marker::PhantomData;
use std::mem::{discriminant, transmute};

use super::digest::hash_bytes;

/// Returns whether the variant of a `T` only tells whether it owns its content.
#[inline(always)]
pub fn is_borrowing_wrapper<T>() -> bool {
    type_name::<T>().starts_with("alloc::borrow::Cow<") || type_name::<T>().starts_with("ssc_sdk::value_probe::")
}

trait TypeMarker {
    fn get_marked_id(&self) -> TypeId
    where
        Self: 'static;
}

impl<T: ?Sized> TypeMarker for PhantomData<T> {
    #[inline(always)]
    fn get_marked_id(&self) -> TypeId
    where
        Self: 'static,
    {
        TypeId::of::<T>()
    }
}

/// Returns the ID of `T` with all its lifetimes replaced by `'static`.
#[inline(always)]
fn get_type_id<T: ?Sized>() -> TypeId {
    // SAFETY: The marker holds no data, so nothing is accessed beyond its lifetime.
    unsafe { transmute::<&dyn TypeMarker, &(dyn TypeMarker + 'static)>(&PhantomData::<T>) }.get_marked_id()
}

struct DiscriminantHasher(u64);

impl Hasher for DiscriminantHasher {
    fn finish(&self) -> u64 {
        self.0
    }

    fn write(&mut self, bytes: &[u8]) {
        // A type that is no enum has the discriminant 0, and a `Vec` must hash like a slice.
        if bytes.iter().any(|byte| *byte != 0) {
            self.0 = hash_bytes(self.0, bytes);
        }
    }
}

/// Returns a hash of the enum variant of `value`.
pub fn compute_variant_digest<T>(value: &T) -> u64 {
    let mut hasher = DiscriminantHasher(0);
    discriminant(value).hash(&mut hasher);
    hasher.0
}

/// # Safety
///
/// `value` must point to a valid `T`.
unsafe fn hash_discriminant<T>(value: *const (), hasher: &mut DiscriminantHasher) {
    // SAFETY: The caller provides the value.
    discriminant(unsafe { &*value.cast::<T>() }).hash(hasher);
}

#[derive(Clone, Copy)]
struct Registration {
    type_id: TypeId,
    /// The ID of `&T`, as which a collection passes its elements.
    reference_type_id: TypeId,
    hash_discriminant: unsafe fn(*const (), &mut DiscriminantHasher),
}

/// The types whose discriminants are part of a fingerprint.
#[derive(Clone, Default)]
pub struct DiscriminantTypes(Vec<Registration>);

impl DiscriminantTypes {
    #[inline]
    pub fn register_type<T>(&mut self) {
        if !is_borrowing_wrapper::<T>() {
            let (type_id, reference_type_id) = (get_type_id::<T>(), get_type_id::<&T>());
            self.add_registration(Registration {
                type_id,
                reference_type_id,
                hash_discriminant: hash_discriminant::<T>,
            });
        }
    }

    #[inline(never)]
    fn add_registration(&mut self, registration: Registration) {
        if self.0.iter().all(|other| other.type_id != registration.type_id) {
            self.0.push(registration);
        }
    }

    /// Returns a hash of `seed` and the discriminant of `item`, or `seed` if its type is not registered.
    #[inline]
    pub fn hash_item<T: ?Sized>(&self, seed: u64, item: &T) -> u64 {
        // SAFETY: The ID is that of the type of `item`.
        unsafe { self.hash_pointer(seed, get_type_id::<T>(), std::ptr::from_ref(item).cast()) }
    }

    /// # Safety
    ///
    /// `item` must point to a valid value of the type `type_id`.
    #[inline(never)]
    unsafe fn hash_pointer(&self, seed: u64, type_id: TypeId, item: *const ()) -> u64 {
        let mut hasher = DiscriminantHasher(seed);
        for registration in &self.0 {
            if registration.type_id == type_id {
                // SAFETY: `item` points to a value of the registered type.
                unsafe { (registration.hash_discriminant)(item, &mut hasher) }
            } else if registration.reference_type_id == type_id {
                // SAFETY: `item` points to a reference to the registered type, which is sized.
                unsafe { (registration.hash_discriminant)(*item.cast(), &mut hasher) }
            }
        }
        hasher.0
    }
}
