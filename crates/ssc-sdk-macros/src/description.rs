//! The custom section `ssc_interface`, which describes a module in JSON.

use std::collections::BTreeMap;

use proc_macro2::{Literal, TokenStream, TokenTree};
use quote::{ToTokens, quote};
use serde_json::{Value, json};
use syn::{Attribute, Expr, GenericArgument, Ident, Lit, PathArguments, Type};

use crate::method::Method;

const FORMAT_VERSION: u32 = 1;

pub fn describe_interface(service: &Ident, methods: &[Method]) -> TokenStream {
    let types = methods.iter().flat_map(|method| method.parameter_types.iter().chain([&method.reply_type]));
    let methods: Vec<Value> = methods.iter().map(describe_method).collect();
    embed_section(
        "ssc_interface",
        &json!({"version": FORMAT_VERSION, "service": service.to_string(), "methods": methods}),
        None,
        types,
    )
}

fn describe_method(method: &Method) -> Value {
    let parameters: Vec<Value> = (method.get_parameter_names().into_iter().zip(&method.parameter_types))
        .map(|(name, parameter_type)| json!({"name": name, "type": format_type(parameter_type)}))
        .collect();
    json!({
        "name": method.get_name(),
        "kind": method.kind.get_attribute_name(),
        "is_async": method.is_async,
        "parameters": parameters,
        "reply": format_type(&method.reply_type),
        "documentation": format_documentation(&method.doc_attributes),
    })
}

pub fn format_documentation(attributes: &[Attribute]) -> String {
    let doc_attributes = attributes.iter().filter(|attribute| attribute.path().is_ident("doc"));
    doc_attributes.filter_map(get_doc_line).collect::<Vec<_>>().join("\n")
}

fn get_doc_line(attribute: &Attribute) -> Option<String> {
    match &attribute.meta.require_name_value().ok()?.value {
        Expr::Lit(syn::ExprLit { lit: Lit::Str(line), .. }) => Some(line.value().trim().to_owned()),
        _ => None,
    }
}

/// Returns the type as it is written, with spaces only after commas and semicolons.
pub fn format_type(value_type: &Type) -> String {
    let text: String = value_type.to_token_stream().to_string().split_whitespace().collect();
    text.replace(',', ", ").replace(';', "; ")
}

/// Returns whether `tokens` contain `Self`, `impl` or a lifetime, and so may name no type outside their item.
fn depends_on_item(tokens: TokenStream) -> bool {
    tokens.into_iter().any(|token| match token {
        TokenTree::Group(group) => depends_on_item(group.stream()),
        token => matches!(&*token.to_string(), "Self" | "impl" | "'"),
    })
}

/// Returns the text of each path and container in `value_type` that bindings map, and the type that has its ID.
fn list_probes(value_type: &Type) -> Vec<(String, TokenStream)> {
    match value_type {
        Type::Array(syn::TypeArray { elem, .. })
        | Type::Slice(syn::TypeSlice { elem, .. })
        | Type::Group(syn::TypeGroup { elem, .. })
        | Type::Paren(syn::TypeParen { elem, .. }) => list_probes(elem),
        Type::Tuple(tuple) => tuple.elems.iter().flat_map(list_probes).collect(),
        Type::Path(syn::TypePath { qself: None, path }) if path.segments[0].ident != "Self" => {
            let segment = path.segments.last().expect("a path has a segment");
            let PathArguments::AngleBracketed(arguments) = &segment.arguments else {
                return vec![(format_type(value_type), quote!(#value_type))];
            };
            // The arguments of any other type may be constants, which also parse as paths.
            let is_container = matches!(
                (&*segment.ident.to_string(), arguments.args.len()),
                ("Box" | "Option" | "Vec" | "VecDeque" | "BTreeSet" | "HashSet", 1)
                    | ("Result" | "BTreeMap" | "HashMap", 2)
            );
            let arguments = Vec::from_iter(arguments.args.iter().filter_map(|argument| match argument {
                GenericArgument::Type(argument) if is_container => Some(argument),
                _ => None,
            }));
            let container = (is_container && !depends_on_item(quote!(#value_type))).then(|| {
                let arguments = quote!((#(::core::marker::PhantomData<#arguments>,)*));
                (format_type(value_type), quote!(::ssc_sdk::macro_support::ContainerProbe<#value_type, #arguments>))
            });
            arguments.into_iter().flat_map(list_probes).chain(container).collect()
        }
        _ => Vec::new(),
    }
}

/// Adds the JSON object `content` to the section `name` as one line. The compiler fills in two more members: `id`, the ID of
/// `defined_type`, and `type_ids`, the ID of each path and container in `types`.
pub fn embed_section<'a>(
    name: &str,
    content: &Value,
    defined_type: Option<&Ident>,
    types: impl IntoIterator<Item = &'a Type>,
) -> TokenStream {
    let embed_text = |text: &str| {
        (text.len(), {
            let bytes = Literal::byte_string(text.as_bytes());
            quote!(*#bytes)
        })
    };
    let support = quote!(::ssc_sdk::macro_support);
    let embed_id =
        |path: &dyn ToTokens| (20, quote!(#support::format_type_id(<#support::IdentityProbe<#path>>::TYPE_ID)));
    let mut parts = vec![embed_text(content.to_string().strip_suffix('}').expect("the content is an object"))];
    if let Some(defined_type) = defined_type {
        parts.extend([embed_text(r#","id":"#), embed_id(defined_type)]);
    }
    parts.push(embed_text(r#","type_ids":{"#));
    let paths = BTreeMap::from_iter(types.into_iter().flat_map(list_probes));
    for (index, (text, path)) in paths.iter().enumerate() {
        let separator = if index == 0 { "" } else { "," };
        parts.extend([embed_text(&format!("{separator}{}:", json!(text))), embed_id(path)]);
    }
    parts.push(embed_text("}}\n"));
    let (lengths, parts): (Vec<usize>, Vec<_>) = parts.into_iter().unzip();
    quote! {
        #[cfg(target_arch = "wasm32")]
        const _: () = {
            #[allow(unused_imports)]
            use #support::UnknownIdentity as _;
            #[repr(C)]
            struct __SscSection(#([u8; #lengths]),*);
            #[unsafe(link_section = #name)]
            static __SSC_SECTION: __SscSection = __SscSection(#(#parts),*);
        };
    }
}
