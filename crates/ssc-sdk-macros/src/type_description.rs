//! Expands `#[describe]`: one line of JSON in the custom section `ssc_types`, which the linker concatenates.

use proc_macro2::TokenStream;
use quote::{ToTokens, quote};
use serde_json::{Value, json};
use syn::ext::IdentExt;
use syn::{Attribute, Error, Expr, Fields, Ident, Item, LitStr, Result, Token, Variant};

use crate::description::{embed_text, format_documentation, format_type};

/// The options of serde that do not change what a value looks like.
const NEUTRAL_OPTIONS: [&str; 5] = ["alias", "bound", "crate", "default", "deny_unknown_fields"];

pub fn expand_describe(item: Item) -> Result<TokenStream> {
    let (identifier, attributes, generics, shape) = match &item {
        Item::Struct(item) => {
            (&item.ident, &item.attrs, &item.generics, describe_fields(&item.fields, derives_tuple(&item.attrs))?)
        }
        Item::Enum(item) => {
            let variants = item.variants.iter().map(describe_variant).collect::<Result<Vec<_>>>()?;
            let variants = Vec::from_iter(variants.into_iter().flatten());
            (&item.ident, &item.attrs, &item.generics, json!({"enum": variants}))
        }
        Item::Type(item) => (&item.ident, &item.attrs, &item.generics, json!({"alias": format_type(&item.ty)})),
        item => return Err(Error::new_spanned(item, "#[describe] expects a struct, an enum or a type alias")),
    };
    if !generics.params.is_empty() {
        return Err(Error::new_spanned(generics, "#[describe] does not support generic types"));
    }
    find_serialized_name(identifier, attributes)?;
    let description = json!({"name": identifier.unraw().to_string(), "documentation": format_documentation(attributes), "shape": shape});
    let section = embed_text("ssc_types", &format!("{description}\n"));
    Ok(quote!(#item #section))
}

fn derives_tuple(attributes: &[Attribute]) -> bool {
    let mut derives = attributes.iter().filter(|attribute| attribute.path().is_ident("derive"));
    derives.any(|attribute| attribute.meta.to_token_stream().to_string().contains("erialize_tuple"))
}

fn describe_variant(variant: &Variant) -> Result<Option<Value>> {
    let Some(name) = find_serialized_name(&variant.ident, &variant.attrs)? else { return Ok(None) };
    let shape =
        (!matches!(variant.fields, Fields::Unit)).then(|| describe_fields(&variant.fields, false)).transpose()?;
    Ok(Some(json!({"name": name, "shape": shape})))
}

fn describe_fields(fields: &Fields, is_tuple: bool) -> Result<Value> {
    let (mut named_fields, mut types) = (Vec::new(), Vec::new());
    for field in fields {
        let identifier = field.ident.clone().unwrap_or_else(|| quote::format_ident!("unnamed"));
        if let Some(name) = find_serialized_name(&identifier, &field.attrs)? {
            named_fields.push(json!({"name": name, "type": format_type(&field.ty)}));
            types.push(format_type(&field.ty));
        }
    }
    Ok(match fields {
        Fields::Named(_) if is_tuple => json!({"tuple_struct": named_fields}),
        Fields::Named(_) => json!({"struct": named_fields}),
        // Parentheses around one type without a comma are that type, as a newtype is its content.
        _ => json!({"alias": format!("({})", types.join(", "))}),
    })
}

/// Returns `None` for a skipped field or variant. An option that the description cannot express is an error.
fn find_serialized_name(identifier: &Ident, attributes: &[Attribute]) -> Result<Option<String>> {
    let (mut name, mut is_skipped) = (identifier.unraw().to_string(), false);
    for attribute in attributes.iter().filter(|attribute| attribute.path().is_ident("serde")) {
        attribute.parse_nested_meta(|option| {
            if option.path.is_ident("rename") {
                name = option.value()?.parse::<LitStr>()?.value();
            } else if option.path.is_ident("skip") {
                is_skipped = true;
            } else if !NEUTRAL_OPTIONS.iter().any(|neutral| option.path.is_ident(neutral)) {
                return Err(option.error(format!(
                    "#[describe] supports only the serde options rename, skip, {}",
                    NEUTRAL_OPTIONS.join(", ")
                )));
            } else if option.input.peek(Token![=]) {
                option.value()?.parse::<Expr>()?;
            }
            Ok(())
        })?;
    }
    Ok((!is_skipped).then_some(name))
}

#[cfg(test)]
mod tests {
    use syn::parse_quote;

    use super::*;

    #[test]
    fn serde_options_change_the_description_or_are_refused() {
        let item: syn::ItemEnum = parse_quote! {
            enum Event { #[serde(rename = "moved", alias = "old")] Moved { r#type: u8, #[serde(skip)] cache: u8 } }
        };
        let expected = json!({"name": "moved", "shape": {"struct": [{"name": "type", "type": "u8"}]}});
        assert_eq!(describe_variant(&item.variants[0]).unwrap(), Some(expected));

        for (item, expected) in [
            (
                parse_quote!(
                    #[serde(untagged)]
                    enum Event {
                        Moved(u8),
                    }
                ),
                "only the serde options",
            ),
            (
                parse_quote!(
                    struct Event {
                        #[serde(flatten)]
                        base: Base,
                    }
                ),
                "only the serde options",
            ),
            (
                parse_quote!(
                    struct Page<T>(T);
                ),
                "generic",
            ),
        ] {
            assert!(expand_describe(item).unwrap_err().to_string().contains(expected), "{expected}");
        }
    }
}
