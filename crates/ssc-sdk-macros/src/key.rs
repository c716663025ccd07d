//! Expands `#[derive(Key)]`.

use proc_macro2::TokenStream;
use quote::quote;
use syn::{Data, DeriveInput, Error, Result};

pub fn expand_key(input: DeriveInput) -> Result<TokenStream> {
    let name = &input.ident;
    let (members, types): (Vec<_>, Vec<_>) = match &input.data {
        Data::Struct(data) if !data.fields.is_empty() => {
            data.fields.members().zip(data.fields.iter().map(|field| &field.ty)).unzip()
        }
        _ => return Err(Error::new_spanned(name, "#[derive(Key)] expects a struct with at least one field")),
    };
    let (impl_generics, type_generics, where_clause) = input.generics.split_for_impl();
    Ok(quote! {
        impl #impl_generics ::ssc_sdk::Key for #name #type_generics #where_clause {
            fn encode_key(&self, output: &mut ::std::vec::Vec<u8>) {
                #(::ssc_sdk::Key::encode_key(&self.#members, output);)*
            }

            fn decode_key(input: &mut &[u8]) -> ::core::option::Option<Self> {
                ::core::option::Option::Some(Self { #(#members: ::ssc_sdk::Key::decode_key(input)?),* })
            }

            fn describe_key(layout: &mut ::std::string::String) {
                #(<#types as ::ssc_sdk::Key>::describe_key(layout);)*
            }
        }
    })
}
