//! The signature of a marked method.

use proc_macro2::TokenStream;
use quote::{quote, quote_spanned};
use syn::ext::IdentExt;
use syn::{Attribute, Error, Fields, FnArg, Ident, Pat, Result, ReturnType, Signature, Type, parse_quote};

use crate::http::take_http_kind;
use crate::tokens::{make_static, name_lifetimes};
use crate::value::definition::Record;

const MAX_NAME_BYTES: usize = 64;
/// A client encodes the parameters as a tuple, which has at most this length.
const MAX_PARAMETER_COUNT: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Authorize,
    Init,
    PostUpgrade,
    Update,
    Query,
}

impl Kind {
    pub fn get_attribute_name(self) -> &'static str {
        match self {
            Self::Authorize => "authorize",
            Self::Init => "init",
            Self::PostUpgrade => "post_upgrade",
            Self::Update => "update",
            Self::Query => "query",
        }
    }

    pub fn is_callable(self) -> bool {
        matches!(self, Self::Update | Self::Query)
    }

    /// Removes the attribute that marks a method, and returns its kind.
    fn take_from(attributes: &mut Vec<Attribute>) -> Result<Option<Self>> {
        let mut found = None;
        for kind in [Self::Authorize, Self::Init, Self::PostUpgrade, Self::Update, Self::Query] {
            for attribute in attributes.extract_if(.., |attribute| attribute.path().is_ident(kind.get_attribute_name()))
            {
                attribute.meta.require_path_only()?;
                if found.replace(kind).is_some() {
                    return Err(Error::new_spanned(attribute, "a method has only one kind"));
                }
            }
        }
        Ok(found)
    }
}

pub struct Method {
    pub kind: Kind,
    pub identifier: Ident,
    pub is_async: bool,
    /// Whether it has `#[http]`. Clients and interfaces omit such a method.
    pub is_http: bool,
    pub parameter_identifiers: Vec<Ident>,
    /// They are encoded like the fields of an `array` struct.
    pub parameters: Record,
    pub reply_type: Type,
    pub doc_attributes: Vec<Attribute>,
}

impl Method {
    /// Returns the method if `attributes` mark it, and removes that mark and the options of its parameters.
    pub fn parse(attributes: &mut Vec<Attribute>, signature: &mut Signature) -> Result<Option<Self>> {
        let (kind, is_http) = match (Kind::take_from(attributes)?, take_http_kind(attributes, signature)?) {
            (None, None) => return Ok(None),
            (Some(kind), None) => (kind, false),
            (None, Some(kind)) => (kind, true),
            (Some(_), Some(_)) => return Err(Error::new_spanned(&signature.ident, "a method has only one kind")),
        };
        check_signature(kind, signature)?;
        if let Some(attribute) = attributes.iter().find(|attribute| attribute.path().is_ident("cfg")) {
            return Err(Error::new_spanned(attribute, "#[cfg] is not supported on a method of a service"));
        }
        let (mut parameter_identifiers, mut fields) = (Vec::new(), Vec::new());
        for input in &mut signature.inputs {
            let FnArg::Typed(syn::PatType { attrs, pat, ty, .. }) = input else { continue };
            let Pat::Ident(syn::PatIdent { ident, .. }) = &**pat else {
                return Err(Error::new_spanned(pat, "expected a parameter name"));
            };
            if let Type::Reference(syn::TypeReference { mutability, elem, .. }) = &**ty
                && (mutability.is_some() || quote!(#elem).to_string() != "str")
            {
                return Err(Error::new_spanned(ty, "expected an owned parameter type, `&str` or `BytesRef<'_>`"));
            }
            let options = attrs.extract_if(.., |attribute| attribute.path().is_ident("value"));
            // A renamed parameter would be an incompatible change of the interface.
            let name = is_http.then(|| quote!(#[value(name = "request")]));
            fields.push(quote!(#name #(#options)* #ident: #ty));
            parameter_identifiers.push(ident.clone());
        }
        if parameter_identifiers.len() > MAX_PARAMETER_COUNT {
            let message = format!("expected at most {MAX_PARAMETER_COUNT} parameters");
            return Err(Error::new_spanned(&signature.inputs, message));
        }
        Ok(Some(Self {
            kind,
            identifier: signature.ident.clone(),
            is_async: signature.asyncness.is_some(),
            is_http,
            parameter_identifiers,
            parameters: Record::parse(&signature.ident, &Fields::Named(parse_quote!({ #(#fields),* })), true)?,
            reply_type: match &signature.output {
                _ if is_http => parse_quote!(::ssc_sdk::http::HttpResult),
                ReturnType::Default => parse_quote!(()),
                ReturnType::Type(_, reply_type) => (**reply_type).clone(),
            },
            doc_attributes: attributes.iter().filter(|attribute| attribute.path().is_ident("doc")).cloned().collect(),
        }))
    }

    pub fn get_name(&self) -> String {
        if self.is_http {
            format!("__http_{}", self.kind.get_attribute_name())
        } else {
            self.identifier.unraw().to_string()
        }
    }

    /// Returns a slice expression with the encoded names of the parameters.
    pub fn generate_parameter_names(&self) -> TokenStream {
        let names = self.parameters.fields.iter().map(|field| &field.name);
        quote!(&[#(#names),*])
    }

    pub fn list_parameter_types(&self) -> impl Iterator<Item = &Type> {
        self.parameters.fields.iter().map(|field| &field.field_type)
    }

    /// Returns whether a parameter borrows from the argument.
    pub fn has_borrowed_parameter(&self) -> bool {
        self.list_parameter_types().any(|parameter_type| name_lifetimes(parameter_type, parse_quote!('static)).1)
    }

    pub fn get_export_name(&self) -> String {
        let kind = self.kind.get_attribute_name();
        if self.kind.is_callable() { format!("ssc_{kind}_{}", self.get_name()) } else { format!("ssc_{kind}") }
    }

    /// Returns the `HasMethod` trait that stands for the kind, name and types of this method.
    pub fn build_marker_trait(&self) -> TokenStream {
        // FNV-1a, because a const generic cannot be a string.
        let hash = (self.get_export_name().bytes())
            .fold(0xcbf2_9ce4_8422_2325_u64, |hash, byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3));
        let (parameter_types, reply_type) =
            (self.list_parameter_types().map(make_static), make_static(&self.reply_type));
        quote_spanned!(self.identifier.span()=> ::ssc_sdk::macro_support::HasMethod<#hash, (#(#parameter_types,)*), #reply_type>)
    }
}

fn check_signature(kind: Kind, signature: &Signature) -> Result<()> {
    let name = signature.ident.unraw().to_string();
    if name.len() > MAX_NAME_BYTES || !name.is_ascii() {
        let message = format!("expected a method name of at most {MAX_NAME_BYTES} ASCII characters");
        return Err(Error::new_spanned(&signature.ident, message));
    }
    if !signature.generics.params.is_empty() {
        return Err(Error::new_spanned(&signature.generics, "a method of a service cannot be generic"));
    }
    if signature.asyncness.is_some() && kind != Kind::Update {
        return Err(Error::new_spanned(signature.asyncness, "only an #[update] method can be async"));
    }
    match signature.receiver() {
        Some(receiver) if receiver.reference.is_none() => {
            Err(Error::new_spanned(receiver, "expected &self or &mut self"))
        }
        Some(receiver) if kind == Kind::Authorize && (receiver.mutability.is_some() || signature.inputs.len() > 2) => {
            let message = "an #[authorize] method cannot write; expected (&self) or (&self, request: Request)";
            Err(Error::new_spanned(&signature.inputs, message))
        }
        Some(receiver) if kind == Kind::Query && receiver.mutability.is_some() => {
            Err(Error::new_spanned(receiver, "a #[query] method cannot write; expected &self"))
        }
        _ => Ok(()),
    }
}
