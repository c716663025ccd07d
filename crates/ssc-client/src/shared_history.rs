//! The registry records that the I/O threads of a client have learned.

use std::sync::{Arc, Mutex, PoisonError};

use ssc_crypto::RegistryHistory;

#[derive(Clone)]
pub(crate) struct SharedHistory(Arc<Mutex<RegistryHistory>>);

impl SharedHistory {
    pub(crate) fn new(history: RegistryHistory) -> Self {
        Self(Arc::new(Mutex::new(history)))
    }

    pub(crate) fn get_history(&self) -> RegistryHistory {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub(crate) fn get_registry(&self) -> Arc<ssc_types::Registry> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).get_registry().clone()
    }

    pub(crate) fn merge_history(&self, other: &RegistryHistory) {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).merge(other);
    }
}
