//! Expands `#[service]` on a struct: binds each field to its key prefix, and exports the storage schema.

use proc_macro2::TokenStream;
use quote::{quote, quote_spanned};
use syn::ext::IdentExt;
use syn::spanned::Spanned;
use syn::{Error, Field, ItemStruct, LitStr, Result};

use crate::service::wrap_export;

pub fn expand_storage(arguments: TokenStream, mut item: ItemStruct) -> Result<TokenStream> {
    if !arguments.is_empty() || !item.generics.params.is_empty() {
        return Err(Error::new_spanned(item.ident, "#[service] on a struct takes no arguments and no generics"));
    }
    let mut names = Vec::new();
    let mut initializers = Vec::new();
    for field in &mut item.fields {
        let name = take_storage_name(field)?;
        if names.contains(&name) {
            return Err(Error::new_spanned(field, format!("two fields have the storage name `{name}`")));
        }
        let (Field { ident, ty, .. }, prefix) = (&*field, format!("{name}\0"));
        initializers.push(quote_spanned!(ty.span()=> #ident: <#ty as ::ssc_sdk::storage::Field>::open(#prefix)));
        names.push(name);
    }
    let service = &item.ident;
    let (service_type, members) = (service.to_string(), item.fields.members());
    let schema_export = wrap_export(
        "ssc_query___schema",
        quote! {
            ::ssc_sdk::macro_support::begin_invocation();
            ::ssc_sdk::schema::describe_storage(#service_type, describe_fields);
        },
    );
    let check_export = wrap_export(
        "ssc_query___check_values",
        quote! {
            ::ssc_sdk::macro_support::begin_invocation();
            ::ssc_sdk::macro_support::check_values(describe_fields);
        },
    );
    Ok(quote! {
        #item

        impl ::ssc_sdk::macro_support::Storage for #service {
            #[inline]
            fn open() -> Self {
                Self { #(#initializers),* }
            }
        }

        const _: () = {
            #[allow(dead_code, unused_variables)]
            fn describe_fields(schema: &mut ::ssc_sdk::schema::Schema) {
                let service = <#service as ::ssc_sdk::macro_support::Storage>::open();
                #(::ssc_sdk::schema::DescribeField::describe_field(&service.#members, schema);)*
            }
            #schema_export
            #check_export
        };
    })
}

/// Returns the name in `#[storage(name = "...")]`, which it removes, or else the name of the field.
fn take_storage_name(field: &mut Field) -> Result<String> {
    let Some(identifier) = &field.ident else { return Err(Error::new_spanned(field, "expected a named field")) };
    let mut name = identifier.unraw().to_string();
    for attribute in field.attrs.extract_if(.., |attribute| attribute.path().is_ident("storage")) {
        attribute.parse_nested_meta(|argument| {
            if !argument.path.is_ident("name") {
                return Err(argument.error("expected name = \"...\""));
            }
            name = argument.value()?.parse::<LitStr>()?.value();
            if name.is_empty() || name.contains('\0') {
                return Err(argument.error("expected a non-empty storage name without a zero byte"));
            }
            Ok(())
        })?;
    }
    Ok(name)
}

#[cfg(test)]
mod tests {
    use syn::parse_quote;

    use super::*;

    #[test]
    fn two_fields_cannot_share_keys() {
        let item = parse_quote!(
            struct Service {
                a: Cell<u8>,
                #[storage(name = "a")]
                b: Cell<u8>,
            }
        );
        assert_eq!(expand_storage(quote!(), item).unwrap_err().to_string(), "two fields have the storage name `a`");
    }
}
