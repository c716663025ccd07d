//! Adds the round-trip check to the calls of `emit_event`.
//!
//! That function accepts any `Serialize` type, and only its call site knows whether the type can also be decoded.

use proc_macro2::{Delimiter, Group, TokenStream, TokenTree};
use quote::quote;
use syn::parse::Parser;
use syn::punctuated::Punctuated;
use syn::{Expr, Token};

/// Returns whether `tokens` end with the path `emit_event` or `ssc_sdk::emit_event`.
fn ends_with_emit_event(tokens: &[TokenTree]) -> bool {
    use TokenTree::{Ident, Punct};
    let [prefix @ .., Ident(name)] = tokens else { return false };
    name == "emit_event"
        && match prefix {
            [.., parent, Punct(first), Punct(second)] if [first.as_char(), second.as_char()] == [':'; 2] => {
                parent.to_string() == "ssc_sdk"
            }
            [.., Punct(previous)] => previous.as_char() != '.',
            [.., Ident(previous)] => previous != "fn",
            _ => true,
        }
}

/// Wraps the argument of each call. It keeps its type, so a function of the service with that name still compiles.
pub fn insert_event_checks(tokens: TokenStream) -> TokenStream {
    let mut output = Vec::new();
    for mut token in tokens {
        if let TokenTree::Group(group) = &mut token {
            let (mut content, span) = (insert_event_checks(group.stream()), group.span());
            if group.delimiter() == Delimiter::Parenthesis
                && ends_with_emit_event(&output)
                && Punctuated::<Expr, Token![,]>::parse_terminated
                    .parse2(content.clone())
                    .is_ok_and(|list| list.len() == 1)
            {
                content = quote!(::ssc_sdk::check_event!(#content));
            }
            *group = Group::new(group.delimiter(), content);
            group.set_span(span);
        }
        output.push(token);
    }
    output.into_iter().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_calls_of_the_function_are_checked() {
        for (source, expected) in [
            ("Ok(emit_event(&(a, b),))", true),
            ("return ::ssc_sdk::emit_event(a)", true),
            ("self.emit_event(a); Self::emit_event(a); emit_event(a, b); fn emit_event(&self) {}", false),
        ] {
            assert_eq!(insert_event_checks(source.parse().unwrap()).to_string().contains("check_event"), expected);
        }
    }
}
