//! Generates the decoder of a declared type.

use proc_macro2::TokenStream;
use quote::{quote, quote_spanned};
use syn::spanned::Spanned;

use super::definition::{Body, Field, FieldDefault, Layout, Record, Variant};
use super::{encode_name, generate_owner};

/// Later variants are found only by the slower search in a table, which keeps the code of a large enum small.
const MAX_INLINE_VARIANT_COUNT: usize = 8;

/// Returns the path of the functions that decode `field`.
fn generate_trait_path(field: &Field) -> TokenStream {
    let field_type = &field.field_type;
    quote_spanned!(field_type.span()=> <#field_type as __ssc::Decode<'_>>)
}

/// Returns the statements that decode the `array` struct or parameter list `record` into its variables.
pub fn generate_array(record: &Record) -> TokenStream {
    let (count, variables) = (record.fields.len(), record.list_variables());
    let reads = record.fields.iter().map(|field| {
        let (Field { name, field_type, .. }, functions) = (field, generate_trait_path(field));
        match &field.default {
            Some(FieldDefault { expression, .. }) => quote! {
                if __decoder.has_next(&mut __remaining_count) && !__decoder.skip_null() {
                    #functions::decode_item(__decoder, __depth)?
                } else {
                    #expression
                }
            },
            None => quote!(__decoder.read_array_field::<#field_type>(&mut __remaining_count, __depth, __start, #name)?),
        }
    });
    quote! {
        let __start = __decoder.get_remaining_bytes();
        let mut __remaining_count = __decoder.begin_array(#count)?;
        let __depth = __decoder.enter_container(__depth)?;
        #(let #variables = #reads;)*
        __decoder.end_array(__remaining_count, #count)?;
    }
}

/// Returns a constant reference to the table of `names`.
fn generate_name_table<'a>(names: impl Iterator<Item = &'a String>) -> TokenStream {
    let names = Vec::from_iter(names);
    let bucket_count = (names.len() * 3 / 2 + 1).next_power_of_two();
    quote!(const {
        &__ssc::NameTable { names: &[#(#names),*], buckets: &__ssc::build_buckets::<#bucket_count>(&[#(#names),*]) }
    })
}

/// The loop decodes the fields in one iteration if they are in the order of their declaration.
fn generate_map(record: &Record, owner_name: &str) -> TokenStream {
    let (count, variables) = (record.fields.len(), record.list_variables());
    let names = generate_name_table(record.fields.iter().map(|field| &field.name));
    let read_name = |index: usize| match record.fields.get(index).map(|field| encode_name(&[], &field.name)) {
        Some(key) => quote!(__decoder.read_field_name(&mut __cursor, #key, #index)?),
        None => quote!(__decoder.read_struct_end(&mut __cursor)?),
    };
    let (mut steps, mut absent_values) = (Vec::new(), Vec::new());
    for (index, (field, variable)) in record.fields.iter().zip(&variables).enumerate() {
        let (name, functions, read_next_name) = (&field.name, generate_trait_path(field), read_name(index + 1));
        let mut read = quote!(#functions::decode_item(__decoder, __depth)?);
        if let Some(FieldDefault { expression, .. }) = &field.default {
            read = quote!(if __decoder.skip_null() { #expression } else { #read });
            absent_values.push(expression.clone());
        } else {
            absent_values
                .push(quote!(#functions::build_null().ok_or_else(|| __decoder.refuse_missing_field(__start, #name))?));
        }
        steps.push(quote! {
            if __index == #index {
                if #variable.is_some() {
                    return ::core::result::Result::Err(__decoder.refuse_duplicate_field());
                }
                #variable = ::core::option::Option::Some(#read);
                __index = #read_next_name;
            }
        });
    }
    let (owner, read_first_name) = (generate_owner(owner_name), read_name(0));
    let (slot_variable, slot) = match record.slot {
        Some(_) => (quote!(let mut __slot = __ssc::UnknownFields::new();), quote!(Some((&mut __slot, #owner)))),
        None => (quote!(), quote!(None)),
    };
    quote! {
        let __start = __decoder.get_remaining_bytes();
        #slot_variable
        let mut __cursor = __ssc::FieldCursor {
            remaining_count: __decoder.begin_map(#count)?,
            depth: __decoder.enter_container(__depth)?,
            names: #names,
            slot: ::core::option::Option::#slot,
        };
        let __depth = __cursor.depth;
        #(let mut #variables = ::core::option::Option::None;)*
        let mut __index = #read_first_name;
        while __index != __ssc::END_OF_STRUCT {
            #(#steps)*
        }
        #(let #variables = match #variables {
            ::core::option::Option::Some(__value) => __value,
            ::core::option::Option::None => #absent_values,
        };)*
    }
}

/// Returns the statements that decode `record` and return it as the struct or variant `path`.
fn generate_record(record: &Record, path: &TokenStream, owner_name: &str) -> TokenStream {
    let (count, variables) = (record.fields.len(), record.list_variables());
    let functions = record.fields.iter().map(generate_trait_path);
    let reads = quote!(#(let #variables = #functions::decode_item(__decoder, __depth)?;)*);
    let statements = match record.layout {
        Layout::Unit => quote!(<() as __ssc::Decode<'_>>::decode_item(__decoder, __depth)?;),
        Layout::Newtype => reads,
        Layout::Tuple => quote! {
            let __has_break = __decoder.begin_tuple(#count)?;
            let __depth = __decoder.enter_container(__depth)?;
            #reads
            __decoder.end_tuple(__has_break)?;
        },
        Layout::Array => generate_array(record),
        Layout::Map => generate_map(record, owner_name),
    };
    let value = record.bind_variables(path);
    quote!(#statements ::core::result::Result::Ok(#value))
}

fn generate_enum(name: &str, variants: &[Variant], slot: Option<&Variant>) -> TokenStream {
    let names = generate_name_table(variants.iter().map(|variant| &variant.name));
    let has_content = variants.iter().map(|variant| variant.record.layout != Layout::Unit);
    let (starts, indices) = (variants.iter().map(Variant::encode_start), 0..MAX_INLINE_VARIANT_COUNT);
    let arms = variants.iter().enumerate().map(|(index, Variant { identifier, record, .. })| {
        if record.layout == Layout::Unit {
            return quote!(#index => ::core::result::Result::Ok(Self::#identifier),);
        }
        let statements = generate_record(record, &quote!(Self::#identifier), &format!("{name}::{identifier}"));
        quote!(#index => { let __depth = __decoder.enter_container(__depth)?; #statements })
    });
    let (is_open, owner) = (slot.is_some(), generate_owner(name));
    let other_variant = match slot {
        Some(Variant { identifier, .. }) => {
            quote!(__decoder.read_unknown_variant(#owner, __depth).map(Self::#identifier))
        }
        None => quote!(::core::unreachable!()),
    };
    quote! {
        let __index = #(if __decoder.skip_literal(#starts) { #indices } else)* {
            let __names = const { &__ssc::EnumNames { names: #names, has_content: &[#(#has_content),*], is_open: #is_open } };
            __decoder.read_variant_name(__names, __depth)?
        };
        match __index {
            #(#arms)*
            _ => #other_variant,
        }
    }
}

/// Returns the items of `Decode`.
pub fn generate_items(name: &str, body: &Body) -> TokenStream {
    let statements = match body {
        Body::Struct(record) => generate_record(record, &quote!(Self), name),
        Body::Enum(variants, slot) => generate_enum(name, variants, slot.as_ref()),
    };
    let null_value = match body {
        Body::Struct(Record { layout: Layout::Unit, .. }) => Some(quote!(::core::option::Option::Some(Self))),
        Body::Struct(Record { layout: Layout::Newtype, fields, .. }) => {
            let functions = generate_trait_path(&fields[0]);
            Some(quote!(#functions::build_null().map(Self)))
        }
        _ => None,
    };
    let null_value = null_value.iter();
    quote! {
        #(
            #[inline]
            fn build_null() -> ::core::option::Option<Self> {
                #null_value
            }
        )*

        #[inline]
        fn decode_item(__decoder: &mut __ssc::Decoder<'__input>, __depth: u32) -> __ssc::Decoded<Self> {
            #statements
        }
    }
}
