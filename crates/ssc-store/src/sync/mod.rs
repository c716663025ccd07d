//! State sync.

mod protocol;

pub use protocol::{BlobPart, ServeJob, SyncRequest, SyncResponse};
