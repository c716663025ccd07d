//! `#[http]`, which exports a method under a reserved name.

use syn::{Attribute, Error, Result, Signature};

use crate::method::Kind;

/// Removes `#[http]` from `attributes`, and returns the kind that the receiver of `signature` selects.
pub fn take_http_kind(attributes: &mut Vec<Attribute>, signature: &Signature) -> Result<Option<Kind>> {
    let Some(attribute) = attributes.extract_if(.., |attribute| attribute.path().is_ident("http")).last() else {
        return Ok(None);
    };
    attribute.meta.require_path_only()?;
    let Some(receiver) = signature.receiver().filter(|_| signature.inputs.len() == 2) else {
        let message = "expected (&self, request: HttpRequest) for GET and HEAD, or (&mut self, request: HttpRequest)";
        return Err(Error::new_spanned(signature, message));
    };
    match (receiver.mutability, signature.asyncness) {
        (Some(_), _) => Ok(Some(Kind::Update)),
        (None, None) => Ok(Some(Kind::Query)),
        (None, Some(asyncness)) => Err(Error::new_spanned(asyncness, "an #[http] method with &self cannot be async")),
    }
}

#[cfg(test)]
mod tests {
    use crate::service::expand_service;

    #[test]
    fn invalid_http_method_gets_an_error_that_names_the_rule() {
        for (methods, expected) in [
            ("#[http] fn a(&self) -> HttpResponse {}", "(&self, request: HttpRequest)"),
            ("#[http] async fn a(&self, r: HttpRequest) -> HttpResponse {}", "cannot be async"),
            ("#[http] #[query] fn a(&self, r: HttpRequest) -> HttpResponse {}", "only one kind"),
            (
                "#[http] fn a(&self, r: HttpRequest) {} #[http] fn b(&self, r: HttpRequest) {}",
                "at most one #[http] method",
            ),
        ] {
            let item = syn::parse_str(&format!("impl Service {{ {methods} }}")).unwrap();
            let error = expand_service(Default::default(), item).unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}
