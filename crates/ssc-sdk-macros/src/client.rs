//! Generates the typed client of a service or an interface.

use proc_macro2::TokenStream;
use quote::{format_ident, quote};
use syn::{Error, Ident, Result, Visibility, parse_quote};

use crate::method::{Kind, Method};
use crate::tokens::{make_static, name_lifetimes};

const RESERVED_NAMES: [&str; 6] =
    ["new", "with_start_deadline_ms", "into_one_way", "schedule_after_ms", "with_credit_timeout_ms", "with_timer_name"];

pub fn generate_client(visibility: &Visibility, name: &Ident, methods: &[Method]) -> Result<TokenStream> {
    let client = format_ident!("{name}Client");
    let summary = format!("The typed client of `{name}`. A method sends its call at once.");
    let methods = methods.iter().filter(|method| method.kind.is_callable() && !method.is_http).map(generate_method);
    let methods = methods.collect::<Result<Vec<_>>>()?;
    let call_deliveries = [quote!(::ssc_sdk::Awaited), quote!(::ssc_sdk::OneWay)];
    Ok(quote! {
        #[doc = #summary]
        #[derive(Clone, Debug)]
        #[allow(dead_code)]
        #visibility struct #client<D = ::ssc_sdk::Awaited>(D);

        #[allow(dead_code)]
        impl #client {
            /// Returns a client of `service` whose methods return a `Call` to await.
            pub fn new(service: impl ::core::convert::Into<::ssc_sdk::ServiceName>) -> Self {
                Self(::ssc_sdk::Awaited::new(service.into()))
            }

            /// Sets the block time after which the callee's group rejects a call that has not started.
            pub fn with_start_deadline_ms(self, time_ms: u64) -> Self {
                Self(self.0.with_start_deadline_ms(time_ms))
            }

            /// Returns a client whose methods send one-way calls, and return only whether they were accepted.
            pub fn into_one_way(self) -> #client<::ssc_sdk::OneWay> {
                #client(::ssc_sdk::OneWay(self.0))
            }

            /// Returns a client whose methods set a durable timer that runs them on the current service.
            pub fn schedule_after_ms(delay_ms: u64) -> #client<::ssc_sdk::Delayed> {
                #client(::ssc_sdk::Delayed { delay_ms })
            }
        }

        #(
            #[allow(dead_code)]
            impl #client<#call_deliveries> {
                /// Returns a client whose calls wait up to `timeout_ms` for credit. They are sent only while awaited.
                pub fn with_credit_timeout_ms(self, timeout_ms: u64) -> #client<::ssc_sdk::AfterCredit<#call_deliveries>> {
                    #client(::ssc_sdk::AfterCredit { delivery: self.0, timeout_ms })
                }
            }
        )*

        #[allow(dead_code)]
        impl #client<::ssc_sdk::Delayed> {
            /// Names the timer, so that `cancel_timer` can cancel it. It replaces a pending timer of that name.
            pub fn with_timer_name(self, name: impl ::core::convert::Into<::std::string::String>) -> #client<::ssc_sdk::NamedTimer> {
                #client(::ssc_sdk::NamedTimer(self.0, name.into()))
            }
        }

        impl<SscDelivery: ::ssc_sdk::Delivery> ::core::convert::From<SscDelivery> for #client<SscDelivery> {
            fn from(delivery: SscDelivery) -> Self {
                Self(delivery)
            }
        }

        #[allow(dead_code, private_interfaces, private_bounds, clippy::too_many_arguments)]
        impl<SscDelivery: ::ssc_sdk::Delivery> #client<SscDelivery> {
            #(#methods)*
        }
    })
}

fn generate_method(method: &Method) -> Result<TokenStream> {
    let Method { identifier, parameter_identifiers, doc_attributes, .. } = method;
    let name = method.get_name();
    if RESERVED_NAMES.contains(&name.as_str()) {
        return Err(Error::new_spanned(identifier, format!("the generated client reserves the name `{name}`")));
    }
    let deliver = if method.kind == Kind::Query { quote!(deliver_query) } else { quote!(deliver) };
    let lifetime = method.has_borrowed_parameter().then(|| quote!(<'argument>));
    let parameter_types =
        method.list_parameter_types().map(|written| name_lifetimes(written, parse_quote!('argument)).0);
    let reply_type = make_static(&method.reply_type);
    let summary = format!("Calls `{name}`.");
    let documentation = if doc_attributes.is_empty() { quote!(#[doc = #summary]) } else { quote!(#(#doc_attributes)*) };
    Ok(quote! {
        #documentation
        pub fn #identifier #lifetime(
            &self,
            #(#parameter_identifiers: impl ::ssc_sdk::Argument<#parameter_types>),*
        ) -> SscDelivery::Output<#reply_type> {
            ::ssc_sdk::macro_support::deliver_arguments(&(#(#parameter_identifiers,)*), |__argument| {
                self.0.#deliver(#name, __argument)
            })
        }
    })
}
