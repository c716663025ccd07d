//! Adds the round-trip check to the calls of `emit_event`.
//!
//! That function accepts any `Serialize` type, and only its call site knows whether the type can also be decoded.

use syn::visit_mut::{VisitMut, visit_expr_call_mut};
use syn::{Expr, ExprCall, ItemImpl, parse_quote};

struct EventVisitor;

impl VisitMut for EventVisitor {
    fn visit_expr_call_mut(&mut self, call: &mut ExprCall) {
        visit_expr_call_mut(self, call);
        let Expr::Path(function) = &*call.func else { return };
        let names = Vec::from_iter(function.path.segments.iter().map(|segment| segment.ident.to_string()));
        if call.args.len() == 1 && (names == ["emit_event"] || names == ["ssc_sdk", "emit_event"]) {
            let event = &call.args[0];
            // The argument keeps its type, so a function of the service with the same name still compiles.
            call.args[0] = parse_quote!(::ssc_sdk::check_event!(#event));
        }
    }
}

pub fn insert_event_checks(item: &mut ItemImpl) {
    EventVisitor.visit_item_impl_mut(item);
}
