//! Lets the SDK functions that take an untyped value, such as `send`, check a tuple with references.
//!
//! Those functions decode the value, and only the call site knows which elements are references, which cannot be decoded.

use proc_macro2::{Delimiter, Group, TokenStream, TokenTree};
use quote::{ToTokens, quote};
use syn::parse::Parser;
use syn::punctuated::Punctuated;
use syn::{Expr, Token};

/// The name of each function, its parameter count, and the index of its untyped parameter.
const FUNCTIONS: [(&str, usize, usize); 8] = [
    ("emit_event", 1, 0),
    ("call", 3, 2),
    ("send", 3, 2),
    ("set_timer", 3, 1),
    ("set_named_timer", 4, 2),
    ("create_service", 3, 2),
    ("upgrade_service", 3, 2),
    ("force_upgrade_service", 3, 2),
];

/// The longest tuple with references that implements `Arguments`.
const MAX_TUPLE_LENGTH: usize = 8;

fn is_punctuation(token: &TokenTree, expected: char) -> bool {
    matches!(token, TokenTree::Punct(punctuation) if punctuation.as_char() == expected)
}

fn strip_path_separator(tokens: &[TokenTree]) -> Option<&[TokenTree]> {
    let (prefix, separator) = tokens.split_last_chunk::<2>()?;
    separator.iter().all(|token| is_punctuation(token, ':')).then_some(prefix)
}

/// Returns `tokens` without their final `::<...>`, if they have one.
fn strip_type_arguments(tokens: &[TokenTree]) -> Option<&[TokenTree]> {
    let mut depth = 0;
    let start = tokens.iter().rposition(|token| {
        depth += i32::from(is_punctuation(token, '>')) - i32::from(is_punctuation(token, '<'));
        depth <= 0
    })?;
    strip_path_separator(&tokens[..start]).filter(|_| is_punctuation(&tokens[start], '<'))
}

/// Returns the entry of [`FUNCTIONS`] if `tokens` end with `NAME` or `ssc_sdk::NAME`.
fn find_function(tokens: &[TokenTree]) -> Option<(&'static str, usize, usize)> {
    let [prefix @ .., TokenTree::Ident(name)] = strip_type_arguments(tokens).unwrap_or(tokens) else { return None };
    let is_sdk_path = match (strip_path_separator(prefix), prefix.last()) {
        (Some(path), _) => path.last().is_some_and(|parent| parent.to_string() == "ssc_sdk"),
        (None, previous) => previous.is_none_or(|token| !is_punctuation(token, '.') && token.to_string() != "fn"),
    };
    FUNCTIONS.into_iter().find(|function| name == function.0 && is_sdk_path)
}

/// Wraps each element of a tuple expression. With `accepts_references`, a reference directly in it keeps its type.
fn wrap_value(value: &mut Expr, is_element: bool, accepts_references: bool) {
    match value {
        Expr::Tuple(tuple) => {
            let accepts_references = accepts_references && !is_element && tuple.elems.len() <= MAX_TUPLE_LENGTH;
            tuple.elems.iter_mut().for_each(|element| wrap_value(element, true, accepts_references));
        }
        Expr::Reference(reference) if !is_element => wrap_value(&mut reference.expr, false, false),
        Expr::Lit(_) | Expr::Closure(_) => {}
        _ if is_element && accepts_references => {
            *value = Expr::Verbatim(quote!(::ssc_sdk::check_value!(#value, Slice)))
        }
        _ if is_element => *value = Expr::Verbatim(quote!(::ssc_sdk::check_value!(#value, Slice, Reference))),
        _ => {}
    }
}

/// Wraps the elements of the untyped argument of each call. Only a reference changes its type.
pub fn insert_value_checks(tokens: TokenStream) -> TokenStream {
    let mut output = Vec::new();
    for mut token in tokens {
        if let TokenTree::Group(group) = &mut token {
            let (mut content, span) = (insert_value_checks(group.stream()), group.span());
            if group.delimiter() == Delimiter::Parenthesis
                && let Some((name, parameter_count, index)) = find_function(&output)
                && let Ok(mut arguments) = Punctuated::<Expr, Token![,]>::parse_terminated.parse2(content.clone())
                && arguments.len() == parameter_count
            {
                wrap_value(&mut arguments[index], false, !matches!(name, "call" | "emit_event"));
                content = arguments.into_token_stream();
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
    fn reference_is_wrapped_only_where_the_function_needs_it() {
        for (source, expected) in
            [("send(a, b, (&c, 1))", false), ("send(a, b, ((&c,),))", true), ("call(a, b, (&c,))", true)]
        {
            assert_eq!(insert_value_checks(source.parse().unwrap()).to_string().contains("Reference"), expected);
        }
    }

    #[test]
    fn only_calls_of_the_function_are_checked() {
        for (source, expected) in [
            ("Ok(emit_event(&(a, b),))", true),
            ("return ::ssc_sdk::emit_event(&(a,))", true),
            ("ssc_sdk::call::<Vec<u8>>(a, b, (&c, 1))", true),
            ("set_timer(a, (b,), c)", true),
            ("set_timer(a, (1,), c); set_timer(a, b, c); other::call::<u8>(a, b, (c,)); send((a,))", false),
            ("self.emit_event((a,)); Self::emit_event((a,)); emit_event((a,), b); fn emit_event(&self) {}", false),
        ] {
            assert_eq!(insert_value_checks(source.parse().unwrap()).to_string().contains("check_value"), expected);
        }
    }
}
