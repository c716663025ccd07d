//! Generates the encoder of a declared type.

use proc_macro2::{Literal, TokenStream};
use quote::{quote, quote_spanned};
use syn::spanned::Spanned;

use super::definition::{Body, FieldDefault, Layout, Record};
use super::{ARRAY, MAP, encode_head, encode_name, generate_owner};

fn generate_nesting() -> TokenStream {
    quote!(let ::core::option::Option::Some(__depth) = __encoder.enter_container(__depth) else { return };)
}

/// Returns the statements that encode the variables of `record`.
fn generate_record(record: &Record, owner_name: &str) -> TokenStream {
    let writes = record.fields.iter().zip(record.list_variables()).map(|(field, variable)| {
        let field_type = &field.field_type;
        let function = quote_spanned!(field_type.span()=> <#field_type as __ssc::Encode>::encode_item);
        quote!(#function(#variable, __encoder, __depth);)
    });
    let (nesting, count) = (generate_nesting(), record.fields.len());
    match record.layout {
        Layout::Unit => quote!(__ssc::Encode::encode_item(&(), __encoder, __depth);),
        Layout::Newtype => quote!(#(#writes)*),
        Layout::Tuple | Layout::Array => {
            let head = Literal::byte_string(&encode_head(ARRAY, count));
            quote!(#nesting __encoder.write_raw(#head); #(#writes)*)
        }
        Layout::Map => {
            let (head, owner) = (Literal::byte_string(&encode_head(MAP, count)), generate_owner(owner_name));
            let keys = record.fields.iter().map(|field| encode_name(&[], &field.name));
            let omissions = record.fields.iter().zip(record.list_variables()).map(|(field, variable)| {
                let field_type = &field.field_type;
                let (is_optional, default) = match &field.default {
                    Some(FieldDefault { expression, .. }) => (quote!(true), quote!(Some(|| #expression))),
                    None => (quote_spanned!(field_type.span()=> <#field_type as __ssc::Encode>::IS_NULLABLE), quote!(None)),
                };
                let omit = quote_spanned!(field_type.span()=> omit_default_field::<#field_type>);
                quote!(#is_optional && __encoder.omits_defaults && __encoder.#omit(__head_end, #variable, ::core::option::Option::#default))
            });
            let entries = quote! {
                let __head_end = __encoder.get_length();
                #(if !(#omissions) { __encoder.write_raw(#keys); #writes })*
            };
            match record.slot {
                None => quote!(#nesting __encoder.write_raw(#head); #entries),
                Some(_) => quote! {
                    #nesting
                    __encoder.begin_open_struct(#head, #count, __slot);
                    #entries
                    __encoder.end_open_struct(__slot, #owner, __depth);
                },
            }
        }
    }
}

/// Returns the items of `Encode` that concern the encoding.
pub fn generate_items(name: &str, body: &Body) -> TokenStream {
    let statements = match body {
        Body::Struct(record) => {
            let (pattern, statements) = (record.bind_variables(&quote!(Self)), generate_record(record, name));
            quote!(let #pattern = self; #statements)
        }
        Body::Enum(variants, None) if variants.is_empty() => quote!(match *self {}),
        Body::Enum(variants, slot) => {
            let arms = variants.iter().map(|variant| {
                let (identifier, start) = (&variant.identifier, variant.encode_start());
                let pattern = variant.record.bind_variables(&quote!(Self::#identifier));
                let content = (variant.record.layout != Layout::Unit)
                    .then(|| [generate_nesting(), generate_record(&variant.record, &format!("{name}::{identifier}"))]);
                let content = content.iter().flatten();
                quote!(#pattern => { __encoder.write_raw(#start); #(#content)* })
            });
            let slot_arm = slot.as_ref().map(|variant| {
                let (identifier, key, owner) =
                    (&variant.identifier, encode_name(&[], &variant.name), generate_owner(name));
                quote!(Self::#identifier(__slot) => __encoder.write_unknown_variant(__slot, #key, #owner, __depth),)
            });
            quote!(match self { #(#arms)* #slot_arm })
        }
    };
    let nullability = match body {
        Body::Struct(Record { layout: Layout::Unit, .. }) => Some((quote!(true), quote!(true))),
        Body::Struct(Record { layout: Layout::Newtype, fields, .. }) => {
            let content = &fields[0].field_type;
            let content = quote_spanned!(content.span()=> <#content as __ssc::Encode>);
            Some((quote!(#content::IS_NULLABLE), quote!(#content::needs_some_tag(&self.0))))
        }
        _ => None,
    };
    let nullability = nullability.map(|(is_nullable, needs_some_tag)| {
        quote! {
            const IS_NULLABLE: bool = #is_nullable;

            #[inline]
            fn needs_some_tag(&self) -> bool {
                #needs_some_tag
            }
        }
    });
    quote! {
        #nullability

        #[inline]
        fn encode_item(&self, __encoder: &mut __ssc::Encoder, __depth: u32) {
            #statements
        }
    }
}
