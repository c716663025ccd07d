//! Expands `#[describe]`: one line of JSON in the custom section `ssc_types`, which the linker concatenates.

use proc_macro2::TokenStream;
use quote::quote;
use serde_json::{Value, json};
use syn::ext::IdentExt;
use syn::{Attribute, Error, Expr, Fields, Ident, Item, LitStr, Result, Token, Variant};

use crate::description::{embed_section, format_documentation, format_type};

/// The options of serde that do not change what a value looks like.
const NEUTRAL_OPTIONS: [&str; 3] = ["bound", "crate", "deny_unknown_fields"];

/// The serde options of a type, a variant or a field.
#[derive(Default)]
struct SerdeOptions {
    name: Option<String>,
    aliases: Vec<String>,
    is_skipped: bool,
    /// `"type"` for `Default::default`, and `"custom"` for a function.
    default: Option<&'static str>,
}

pub fn expand_describe(item: Item) -> Result<TokenStream> {
    if matches!(item, Item::Struct(_) | Item::Enum(_)) {
        // The first derive also sees the later ones.
        return Ok(quote!(#[derive(::ssc_sdk::macro_support::Describe)] #item));
    }
    let section = embed_definition(&item)?;
    Ok(quote!(#item #section))
}

pub fn embed_definition(item: &Item) -> Result<TokenStream> {
    let (identifier, attributes, generics, shape, types) = match item {
        Item::Struct(item) => {
            let types = Vec::from_iter(item.fields.iter().map(|field| &field.ty));
            (&item.ident, &item.attrs, &item.generics, describe_fields(&item.fields, &item.attrs)?, types)
        }
        Item::Enum(item) if has_repr_derive(&item.attrs) => {
            let representation = item.attrs.iter().find(|attribute| attribute.path().is_ident("repr"));
            let representation = representation.ok_or_else(|| Error::new_spanned(item, "serde_repr needs #[repr]"))?;
            let integer_type = format_type(&representation.parse_args()?);
            (&item.ident, &item.attrs, &item.generics, json!({"alias": integer_type}), Vec::new())
        }
        Item::Enum(item) => {
            let variants = item.variants.iter().map(describe_variant).collect::<Result<Vec<_>>>()?;
            let variants = Vec::from_iter(variants.into_iter().flatten());
            let types = item.variants.iter().flat_map(|variant| &variant.fields).map(|field| &field.ty);
            (&item.ident, &item.attrs, &item.generics, json!({"enum": variants}), types.collect())
        }
        Item::Type(item) => {
            (&item.ident, &item.attrs, &item.generics, json!({"alias": format_type(&item.ty)}), vec![&*item.ty])
        }
        item => return Err(Error::new_spanned(item, "#[describe] expects a struct, an enum or a type alias")),
    };
    if !generics.params.is_empty() {
        return Err(Error::new_spanned(generics, "#[describe] does not support generic types"));
    }
    parse_options(attributes)?;
    let (name, is_alias) = (identifier.unraw().to_string(), matches!(item, Item::Type(_)));
    let description = json!({
        "name": name,
        "documentation": format_documentation(attributes),
        "shape": shape,
        "derives_default": is_alias || (has_derive(attributes, "Default") && !has_repr_derive(attributes)),
    });
    let section = embed_section("ssc_types", &description, Some(identifier), types);
    let identity = (!is_alias).then(|| quote! {
        impl ::ssc_sdk::macro_support::TypeIdentity for #identifier {
            const TYPE_ID: u64 = ::ssc_sdk::macro_support::compute_type_id(concat!(module_path!(), "::", #name), &[]);
        }
    });
    Ok(quote!(#identity #section))
}

fn has_derive(attributes: &[Attribute], name: &str) -> bool {
    let derives = attributes.iter().filter(|attribute| attribute.path().is_ident("derive"));
    let mut tokens = derives.flat_map(|attribute| attribute.meta.require_list()).flat_map(|list| list.tokens.clone());
    tokens.any(|token| token.to_string() == name)
}

/// Returns whether `serde_repr` encodes an enum as its discriminant.
fn has_repr_derive(attributes: &[Attribute]) -> bool {
    has_derive(attributes, "Serialize_repr") || has_derive(attributes, "Deserialize_repr")
}

fn describe_variant(variant: &Variant) -> Result<Option<Value>> {
    let Some(mut description) = parse_options(&variant.attrs)?.describe_names(&variant.ident) else { return Ok(None) };
    description["shape"] = match &variant.fields {
        Fields::Unit => Value::Null,
        Fields::Unnamed(fields) if fields.unnamed.len() == 1 && parse_options(&fields.unnamed[0].attrs)?.is_skipped => {
            Value::Null
        }
        fields => describe_fields(fields, &[])?,
    };
    if variant.attrs.iter().any(|attribute| attribute.path().is_ident("default")) {
        description["is_default"] = true.into();
    }
    Ok(Some(description))
}

/// `attributes` are those of the struct.
fn describe_fields(fields: &Fields, attributes: &[Attribute]) -> Result<Value> {
    // Only a derived `Default` of a struct consists of the defaults of its fields' types.
    let struct_default =
        parse_options(attributes)?.default.map(|kind| if has_derive(attributes, "Default") { kind } else { "custom" });
    let (mut named_fields, mut types) = (Vec::new(), Vec::new());
    for field in fields {
        let identifier = field.ident.clone().unwrap_or_else(|| quote::format_ident!("unnamed"));
        let options = parse_options(&field.attrs)?;
        let Some(mut description) = options.describe_names(&identifier) else { continue };
        description["type"] = format_type(&field.ty).into();
        if let Some(default) = options.default.or(struct_default) {
            description["default"] = default.into();
        }
        named_fields.push(description);
        types.push(format_type(&field.ty));
    }
    let is_tuple = has_derive(attributes, "Serialize_tuple") || has_derive(attributes, "Deserialize_tuple");
    Ok(match fields {
        Fields::Named(_) if is_tuple => json!({"tuple_struct": named_fields}),
        Fields::Named(_) => json!({"struct": named_fields}),
        Fields::Unit => json!({"alias": "()"}),
        // A newtype is its content. Any other number of declared fields is an array, however many are skipped.
        Fields::Unnamed(fields) => json!({"alias": match &types[..] {
            _ if fields.unnamed.len() == 1 => format_type(&fields.unnamed[0].ty),
            [] => "[(); 0]".into(),
            [element] => format!("({element},)"),
            _ => format!("({})", types.join(", ")),
        }}),
    })
}

impl SerdeOptions {
    /// Returns `None` for a skipped field or variant.
    fn describe_names(&self, identifier: &Ident) -> Option<Value> {
        let mut description = json!({"name": self.name.clone().unwrap_or_else(|| identifier.unraw().to_string())});
        if !self.aliases.is_empty() {
            description["aliases"] = json!(self.aliases);
        }
        (!self.is_skipped).then_some(description)
    }
}

/// An option that the description cannot express is an error.
fn parse_options(attributes: &[Attribute]) -> Result<SerdeOptions> {
    let mut options = SerdeOptions::default();
    for attribute in attributes.iter().filter(|attribute| attribute.path().is_ident("serde")) {
        attribute.parse_nested_meta(|option| {
            if option.path.is_ident("rename") {
                options.name = Some(option.value()?.parse::<LitStr>()?.value());
            } else if option.path.is_ident("alias") {
                options.aliases.push(option.value()?.parse::<LitStr>()?.value());
            } else if option.path.is_ident("skip") {
                options.is_skipped = true;
            } else if option.path.is_ident("default") {
                options.default = Some(if option.input.peek(Token![=]) { "custom" } else { "type" });
            } else if !NEUTRAL_OPTIONS.iter().any(|neutral| option.path.is_ident(neutral)) {
                return Err(option.error(format!(
                    "#[describe] supports only the serde options rename, skip, alias, default, {}",
                    NEUTRAL_OPTIONS.join(", ")
                )));
            }
            if option.input.peek(Token![=]) {
                option.value()?.parse::<Expr>()?;
            }
            Ok(())
        })?;
    }
    Ok(options)
}

#[cfg(test)]
mod tests {
    use syn::parse_quote;

    use super::*;

    #[test]
    fn enum_of_serde_repr_is_described_as_its_integer_type() {
        let item = parse_quote! {
            #[derive(serde_repr::Serialize_repr)] #[repr(i16)] enum Level { Low = 1 }
        };
        let section = embed_definition(&item).unwrap().to_string();
        assert!(section.contains("alias") && section.contains("i16") && !section.contains("Low"), "{section}");
    }

    #[test]
    fn serde_options_change_the_description_or_are_refused() {
        let item: syn::ItemEnum = parse_quote! {
            enum Event { #[serde(rename = "moved", alias = "old")] Moved { r#type: u8, #[serde(skip)] cache: u8 } }
        };
        let expected =
            json!({"name": "moved", "aliases": ["old"], "shape": {"struct": [{"name": "type", "type": "u8"}]}});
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
            assert!(embed_definition(&item).unwrap_err().to_string().contains(expected), "{expected}");
        }
    }
}
