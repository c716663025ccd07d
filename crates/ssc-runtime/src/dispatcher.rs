//! The one function through which the host enters the code of a module.

use wasmtime::{Store, Trap, TypedFunc};

use crate::guest::StoreState;
use crate::rewrite::{DISPATCH_EXPORT, NO_FUNCTION};

/// The dispatcher of one instance. Before and after each call, the control memory has the counters and the globals.
pub struct Dispatcher(TypedFunc<u32, ()>);

impl Dispatcher {
    pub fn new(store: &mut Store<StoreState>, instance: wasmtime::Instance) -> wasmtime::Result<Self> {
        instance.get_typed_func(store, DISPATCH_EXPORT).map(Self)
    }

    /// Calls the function that has `function_index` in the module of the guest.
    #[inline]
    pub fn call_function(&self, store: &mut Store<StoreState>, function_index: u32) -> wasmtime::Result<()> {
        self.0.call(&mut *store, function_index).or_else(|error| self.handle_error(store, error))
    }

    #[cold]
    fn handle_error(&self, store: &mut Store<StoreState>, error: wasmtime::Error) -> wasmtime::Result<()> {
        let trap = error.downcast::<Trap>()?;
        self.0.call(store, NO_FUNCTION)?;
        Err(trap.into())
    }
}
