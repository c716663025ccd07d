//! Random bytes that no f members of the group can predict or bias.

use crate::{Bytes, Call, CallError, Refusal, host};

/// Commits the transaction, and resumes with 32 random bytes, for example as the seed of a generator.
///
/// Fix all that the bytes decide before the await, and never draw again for the same decision. Replicas see the bytes
/// before the service does, so they are no secret. The draw is refused only at `max_handle_count`.
pub fn draw_random_bytes() -> impl Future<Output = Result<[u8; 32], Refusal>> {
    let draw = Call::<Bytes>::from_status(host::draw_random_bytes());
    async {
        match draw.await.map(|bytes| bytes.0.try_into()) {
            Ok(Ok(bytes)) => Ok(bytes),
            Err(CallError::Refused(refusal)) => Err(refusal),
            _ => host::abort("the result of a draw is not 32 bytes"),
        }
    }
}
