//! Expands `#[service]` on an impl block: the exports, the client and the interface description.

use proc_macro2::TokenStream;
use quote::{quote, quote_spanned};
use syn::parse::{Parse, Parser};
use syn::spanned::Spanned;
use syn::{Error, Ident, ImplItem, ItemImpl, Path, Result, Token, Type, parse_quote};

use crate::client::generate_client;
use crate::description::describe_interface;
use crate::method::{Kind, Method};
use crate::value::{decoder, schema};

pub fn expand_service(arguments: TokenStream, mut item: ItemImpl) -> Result<TokenStream> {
    let (interfaces, event_types) = parse_arguments(arguments)?;
    let service = get_service_identifier(&item)?;
    let mut methods = take_methods(&mut item)?;
    let hook_export = crate::authorization::take_hook_export(&service, &mut methods);
    let client = interfaces.is_empty().then(|| generate_client(&parse_quote!(pub), &service, &methods)).transpose()?;
    let exports = methods.iter().map(|method| generate_export(&service, method));
    let timer_check = generate_timer_check(&methods);
    let schema_export = generate_schema_export(&service, &methods, &event_types);
    let resume_export = (methods.iter().any(|method| method.is_async))
        .then(|| wrap_export("ssc_resume", quote!(::ssc_sdk::macro_support::resume_task();)));
    let marker_traits = methods.iter().filter(|method| method.kind.is_callable()).map(Method::build_marker_trait);
    let interface_checks = interfaces.iter().map(|interface| {
        let service = Ident::new(&service.to_string(), interface.span());
        quote!(const _: () = { const fn check_interface<T: #interface>() {} check_interface::<#service>() };)
    });
    let description = describe_interface(&service, &methods);
    Ok(quote! {
        #item
        #client
        const _: () = {
            #[allow(unused_imports)]
            use ::ssc_sdk::codec::support as __ssc;
            #timer_check
            #schema_export
            #(#exports)*
        };
        #hook_export
        #resume_export
        #(#[allow(clippy::unused_unit)] impl #marker_traits for #service {})*
        #(#interface_checks)*
        #description
    })
}

/// Returns the interfaces and the event types.
fn parse_arguments(arguments: TokenStream) -> Result<(Vec<Path>, Vec<Type>)> {
    let (mut interfaces, mut event_types) = (Vec::new(), Vec::new());
    let parser = syn::meta::parser(|argument| {
        let is_events = argument.path.is_ident("events");
        if !is_events && !argument.path.is_ident("implements") {
            return Err(argument.error("expected implements(Interface, ...) or events(Type, ...)"));
        }
        let content;
        syn::parenthesized!(content in argument.input);
        if is_events {
            event_types.extend(content.parse_terminated(Type::parse, Token![,])?);
        } else {
            interfaces.extend(content.parse_terminated(Path::parse, Token![,])?);
        }
        Ok(())
    });
    parser.parse2(arguments)?;
    Ok((interfaces, event_types))
}

fn get_service_identifier(item: &ItemImpl) -> Result<Ident> {
    match &*item.self_ty {
        Type::Path(self_type) if item.trait_.is_none() && item.generics.params.is_empty() => {
            self_type.path.require_ident().cloned()
        }
        self_type => Err(Error::new_spanned(self_type, "expected `impl Name` without a trait or generics")),
    }
}

fn take_methods(item: &mut ItemImpl) -> Result<Vec<Method>> {
    let mut methods: Vec<Method> = Vec::new();
    for item in &mut item.items {
        let ImplItem::Fn(function) = item else { continue };
        let Some(method) = Method::parse(&mut function.attrs, &mut function.sig)? else { continue };
        if function.sig.receiver().is_none() {
            return Err(Error::new_spanned(&function.sig, "expected &self or &mut self as the first parameter"));
        }
        if method.is_http && methods.iter().any(|other| other.get_name() == method.get_name()) {
            let message = "a service has at most one #[http] method with &self, and one with &mut self";
            return Err(Error::new_spanned(&method.identifier, message));
        }
        if !method.is_http && method.get_name().starts_with("__") {
            return Err(Error::new_spanned(&method.identifier, "method names that start with `__` are reserved"));
        }
        if !method.kind.is_callable() && methods.iter().any(|other| other.kind == method.kind) {
            let message = format!("a service has at most one #[{}] method", method.kind.get_attribute_name());
            return Err(Error::new_spanned(&method.identifier, message));
        }
        methods.push(method);
    }
    Ok(methods)
}

/// On other targets the function is compiled and not exported, so that one program can link several services.
pub fn wrap_export(export_name: &str, body: TokenStream) -> TokenStream {
    quote! {
        const _: () = {
            #[cfg_attr(target_arch = "wasm32", unsafe(export_name = #export_name))]
            #[allow(dead_code, unused_mut, unused_variables, unused_imports, clippy::let_unit_value, clippy::unit_arg, clippy::unused_unit)]
            extern "C" fn run_export() {
                #body
            }
        };
    }
}

/// Returns the closure that decodes the parameters of `method` into their variables, and then returns `result`.
fn generate_parameter_reader(method: &Method, result: &TokenStream) -> TokenStream {
    let statements = decoder::generate_array(&method.parameters);
    quote!(|__decoder, __depth| { #statements ::core::result::Result::Ok(#result) })
}

/// Returns the function that decodes the argument of an untyped timer as its method will.
fn generate_timer_check(methods: &[Method]) -> TokenStream {
    let arms = methods.iter().filter(|method| method.kind.is_callable()).map(|method| {
        let (name, names, read) =
            (method.get_name(), method.generate_parameter_names(), generate_parameter_reader(method, &quote!(())));
        quote!(#name => ::ssc_sdk::macro_support::check_argument(argument, #names, #read),)
    });
    quote! {
        #[allow(dead_code, unused_mut, unused_variables, clippy::let_unit_value, clippy::match_single_binding)]
        fn check_timer_argument(method: &str, argument: &[u8]) -> ::core::result::Result<(), ::ssc_sdk::ValueError> {
            match method {
                #(#arms)*
                _ => ::core::result::Result::Ok(()),
            }
        }
    }
}

/// Returns the query `__schema`.
fn generate_schema_export(service: &Ident, methods: &[Method], event_types: &[Type]) -> TokenStream {
    let methods = methods.iter().map(|method| {
        let Method { is_async, parameters, reply_type, .. } = method;
        let kind = match method.kind {
            Kind::Update => quote!(Update),
            Kind::Query => quote!(Query),
            Kind::Init => quote!(Init),
            Kind::PostUpgrade => quote!(PostUpgrade),
            Kind::Authorize => unreachable!("take_hook_export has removed the hook"),
        };
        let (name, count, fields) = (method.get_name(), parameters.fields.len(), schema::generate_fields(parameters));
        let describe_reply = quote_spanned!(reply_type.span()=> ::ssc_sdk::schema::describe_reply::<#reply_type>);
        quote! {
            __schema.begin_method(__ssc::MethodKind::#kind, #name, #is_async, #count);
            #fields
            #describe_reply(__schema);
        }
    });
    let event_types = event_types.iter().map(schema::generate_type);
    let body = quote! {
        ::ssc_sdk::macro_support::begin_invocation();
        let mut schema = <#service as ::ssc_sdk::macro_support::Storage>::describe_storage();
        let __schema = &mut schema;
        #(#methods)*
        #(__schema.begin_exported_type(); #event_types)*
        ::ssc_sdk::schema::send_schema(schema);
    };
    wrap_export("ssc_query___schema", body)
}

fn generate_export(service: &Ident, method: &Method) -> TokenStream {
    let (identifier, support) = (&method.identifier, quote!(::ssc_sdk::macro_support));
    let (names, values) = (method.generate_parameter_names(), method.parameters.list_variables());
    let parameters = quote!((#(#values,)*));
    let read = generate_parameter_reader(method, &parameters);
    let read_parameters = if method.has_borrowed_parameter() {
        quote! {
            let argument = #support::read_owned_argument(#names);
            let #parameters = #support::decode_argument(&argument, #names, #read);
        }
    } else {
        quote!(let #parameters = #support::read_parameters(#names, #read);)
    };
    let reply_type = &method.reply_type;
    let send_reply = quote_spanned!(reply_type.span()=> ::ssc_sdk::macro_support::send_reply::<#reply_type>);
    let await_suffix = method.is_async.then(|| quote!(.await));
    let mut call = quote!(service.#identifier(#(#values),*) #await_suffix);
    if method.is_http {
        call = quote_spanned! {identifier.span()=> {
            #(let #values: ::ssc_sdk::HttpRequest = #values;)*
            ::ssc_sdk::http::IntoHttpResult::into_http_result(#call)
        }};
    }
    let run_method = quote! {
        let mut service = <#service as #support::Storage>::open();
        let reply = #call;
        if #support::ReplyProbe(&reply).send_tail_call() {
            // Dropping the reply would release the handle of its call.
            let _ = ::core::mem::ManuallyDrop::new(reply);
            return;
        }
        let is_error = #support::ReplyProbe(&reply).is_error();
        #send_reply(reply, is_error);
    };
    let body = if method.is_async {
        // Parameters that the task captured would occupy the continuation twice, so the task reads them itself.
        quote! {
            #support::begin_async_invocation();
            #support::start_task(async {
                #read_parameters
                #run_method
            });
        }
    } else {
        quote!(#support::begin_invocation(); #read_parameters #run_method)
    };
    let body = quote! {
        use #support::OtherReply as _;
        #support::set_timer_check(check_timer_argument);
        #body
    };
    wrap_export(&method.get_export_name(), body)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn invalid_methods_get_an_error_that_names_the_rule() {
        for (methods, expected) in [
            (
                quote!(
                    #[query]
                    async fn a(&self) {}
                ),
                "only an #[update] method can be async",
            ),
            (
                quote!(
                    #[query]
                    fn a(&mut self) {}
                ),
                "cannot write",
            ),
            (
                quote!(
                    #[update]
                    fn a() {}
                ),
                "expected &self or &mut self",
            ),
            (
                quote!(
                    #[update]
                    fn a(&self, text: &String) {}
                ),
                "owned parameter type",
            ),
            (
                quote!(
                    #[update]
                    fn a<T>(&self) {}
                ),
                "cannot be generic",
            ),
            (
                quote!(
                    #[update]
                    #[query]
                    fn a(&self) {}
                ),
                "only one kind",
            ),
            (
                quote!(
                    #[update]
                    fn new(&self) {}
                ),
                "reserves the name `new`",
            ),
            (
                quote!(
                    #[init]
                    fn a(&mut self) {}
                    #[init]
                    fn b(&mut self) {}
                ),
                "at most one #[init]",
            ),
        ] {
            let error = expand_service(quote!(), parse_quote!(impl Service { #methods })).unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}
