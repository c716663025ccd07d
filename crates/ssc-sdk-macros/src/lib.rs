//! The procedural macros of `ssc-sdk`. Use them through that crate.

mod authorization;
mod client;
mod description;
mod http;
mod interface;
mod key;
mod method;
mod service;
mod storage;
mod tokens;
mod value;

use proc_macro::TokenStream;
use syn::{Error, Item, parse_macro_input};

/// Declares a service. Put it on the struct and on one impl block.
///
/// On the **struct**, each field is a `Cell`, `Map` or `Log`. Its keys start with the field's name, so fields can be
/// reordered, added and removed. `#[storage(name = "old_name")]` keeps the data of a renamed field.
///
/// On the **impl block**, it exports the marked methods:
///
/// | Attribute | Receiver | Runs |
/// |---|---|---|
/// | `#[update]` | `&mut self` or `&self`, may be `async` | for a signed request, a call or a timer |
/// | `#[query]` | `&self` | as a certified read, or for a call |
/// | `#[authorize]` | `&self`, and optionally a `Request` | before each request of a client; `true` or `Ok(())` admits it |
/// | `#[http]` | `&self` for GET and HEAD, `&mut self` for other methods | for an `HttpRequest` through the gateway |
/// | `#[init]` | `&mut self` | when the service is created |
/// | `#[post_upgrade]` | `&mut self` | when this module replaces another |
///
/// For a struct `Name` it also generates `NameClient`. With `#[service(implements(path::Trait))]` it instead checks
/// that the service has every method of those [`macro@interface`] traits, whose clients it then uses.
/// `#[service(events(A, B))]` adds the types of its events to the schema, for bindings.
#[proc_macro_attribute]
pub fn service(arguments: TokenStream, item: TokenStream) -> TokenStream {
    match parse_macro_input!(item as Item) {
        Item::Struct(item) => storage::expand_storage(arguments.into(), item),
        Item::Impl(item) => service::expand_service(arguments.into(), item),
        item => Err(Error::new_spanned(item, "#[service] expects a struct or an impl block")),
    }
    .unwrap_or_else(Error::into_compile_error)
    .into()
}

/// Declares the methods of a service as a trait `Name`, and generates `NameClient`.
///
/// Each method has `#[update]` or `#[query]` and no body; a receiver is optional. A crate of interfaces exports nothing
/// to the host, so services that call each other can all depend on it.
#[proc_macro_attribute]
pub fn interface(arguments: TokenStream, item: TokenStream) -> TokenStream {
    parse_macro_input!(arguments as syn::parse::Nothing);
    interface::expand_interface(parse_macro_input!(item)).unwrap_or_else(Error::into_compile_error).into()
}

/// Declares a struct or enum as a value: generates its encoder, its decoder and its schema.
///
/// | `#[value(..)]` | On | Effect |
/// |---|---|---|
/// | `name = "text"` | A field or variant | Sets its encoded name |
/// | `default`, `default = expression` | A named field | Sets the constant that it has if it is absent or null |
/// | `array` | A struct or variant with named fields | Encodes the fields by index, without names |
/// | `closed` | A struct or enum | Declares that it has no slot for unknown members |
///
/// A field of type `UnknownFields` makes a struct open, and a variant with an `UnknownVariant` an enum.
#[proc_macro_derive(Value, attributes(value))]
pub fn derive_value(item: TokenStream) -> TokenStream {
    value::expand_value(&parse_macro_input!(item)).unwrap_or_else(Error::into_compile_error).into()
}

/// Lets a [`Value`] be a set element or a map key. It derives `PartialEq`, `Eq`, `PartialOrd`, `Ord` and `Hash`, so that
/// the group and the module agree on which values are duplicates.
#[proc_macro_attribute]
pub fn ordered(arguments: TokenStream, item: TokenStream) -> TokenStream {
    parse_macro_input!(arguments as syn::parse::Nothing);
    let item = proc_macro2::TokenStream::from(item);
    quote::quote! {
        #[derive(::core::cmp::PartialEq, ::core::cmp::Eq, ::core::cmp::PartialOrd, ::core::cmp::Ord, ::core::hash::Hash)]
        #[derive(::ssc_sdk::macro_support::OrderedValue)]
        #item
    }
    .into()
}

/// The second step of `#[ordered]`. Unlike an attribute, a derive gets its item after `cfg` is evaluated.
#[doc(hidden)]
#[proc_macro_derive(OrderedValue)]
pub fn derive_ordered_value(item: TokenStream) -> TokenStream {
    value::expand_ordered(&parse_macro_input!(item)).unwrap_or_else(Error::into_compile_error).into()
}

/// Derives `Key` for a struct. Keys are ordered by their fields, in the order of declaration.
///
/// A group refuses to rename a field or newtype of stored keys, unless `#[value(name = "old_name")]` keeps its name.
#[proc_macro_derive(Key, attributes(value))]
pub fn derive_key(item: TokenStream) -> TokenStream {
    key::expand_key(parse_macro_input!(item)).unwrap_or_else(Error::into_compile_error).into()
}
