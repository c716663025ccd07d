//! Expands `#[interface]`.

use proc_macro2::TokenStream;
use quote::quote;
use syn::{Error, ItemTrait, Result, TraitItem};

use crate::client::generate_client;
use crate::method::Method;

pub fn expand_interface(mut item: ItemTrait) -> Result<TokenStream> {
    if !item.generics.params.is_empty() || !item.supertraits.is_empty() {
        return Err(Error::new_spanned(item.ident, "an interface cannot have generics or supertraits"));
    }
    let methods = item.items.iter_mut().map(parse_method).collect::<Result<Vec<_>>>()?;
    let ItemTrait { attrs, vis, ident, .. } = &item;
    let client = generate_client(vis, ident, &methods)?;
    let marker_traits = methods.iter().map(Method::build_marker_trait);
    Ok(quote! {
        #(#attrs)*
        #[allow(dead_code)]
        #vis trait #ident {}

        impl<SscService> #ident for SscService where #(SscService: #marker_traits,)* {}

        #client
    })
}

fn parse_method(item: &mut TraitItem) -> Result<Method> {
    if let TraitItem::Fn(function) = item
        && function.default.is_none()
        && let Some(method) = Method::parse(&mut function.attrs, &mut function.sig)?
        && method.kind.is_callable()
        && !method.is_http
    {
        return Ok(method);
    }
    Err(Error::new_spanned(item, "expected a method with #[update] or #[query] and without a body"))
}
