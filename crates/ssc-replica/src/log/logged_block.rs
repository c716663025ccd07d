//! A certified block with all that its execution needs, as a backup stores it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use ssc_consensus::Block;
use ssc_types::{Bytes, Certificate};

/// The records of the log for one block of the certified chain.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LoggedBlock {
    /// The block.
    pub block: Arc<Block>,
    /// Its encoded batches.
    pub batches: Vec<Bytes>,
    /// Its certificate, unless only that of a descendant covers it.
    pub certificate: Option<Certificate>,
}
