//! Reads request bodies within limits of size and time, and counts the memory of request and response bodies.

use std::net::IpAddr;

use axum::body::{Body, Bytes, HttpBody};
use http_body_util::BodyExt;

use crate::admission::BodyPermit;
use crate::error::HttpError;
use crate::routes::Context;

/// A response of up to this size is not counted. The limits of connections bound those, and it is never refused.
const MAX_UNCOUNTED_RESPONSE_BYTES: usize = 16 << 10;

/// A body that counts against the budget until it is dropped.
pub(crate) struct BufferedBody {
    pub(crate) bytes: Vec<u8>,
    permit: BodyPermit,
}

impl BufferedBody {
    /// Frees the bytes, and returns the permit for their decoded form, which is larger by `added_bytes`.
    pub(crate) fn into_permit(mut self, added_bytes: usize) -> Result<BodyPermit, HttpError> {
        if added_bytes > 0 {
            charge_bytes(&mut self.permit, added_bytes)?;
        }
        Ok(self.permit)
    }
}

impl AsRef<[u8]> for BufferedBody {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Charges the client at `address` for a response of `size_bytes`, until the permit is dropped.
pub(crate) fn reserve_response(context: &Context, address: IpAddr, size_bytes: usize) -> Result<BodyPermit, HttpError> {
    let mut permit = BodyPermit::new(context.clients.clone(), address);
    if size_bytes > MAX_UNCOUNTED_RESPONSE_BYTES {
        charge_bytes(&mut permit, size_bytes)?;
    }
    Ok(permit)
}

/// Charges the client at `address` for the response `bytes`, until its connection has written or dropped them.
pub(crate) fn charge_response(context: &Context, address: IpAddr, bytes: Vec<u8>) -> Result<Bytes, HttpError> {
    reserve_response(context, address, bytes.len()).map(|permit| attach_permit(bytes, permit))
}

/// Returns `bytes`, which hold `permit` until they are dropped.
pub(crate) fn attach_permit(mut bytes: Vec<u8>, permit: BodyPermit) -> Bytes {
    bytes.shrink_to_fit();
    Bytes::from_owner(BufferedBody { bytes, permit })
}

fn charge_bytes(permit: &mut BodyPermit, size_bytes: usize) -> Result<(), HttpError> {
    match permit.add_bytes(size_bytes as u32) {
        true => Ok(()),
        false => Err(HttpError::Unavailable("the client address exceeds its share of the memory for bodies".into())),
    }
}

pub(crate) async fn read_body(body: Body, context: &Context, address: IpAddr) -> Result<BufferedBody, HttpError> {
    read_limited_body(body, context, address, usize::MAX).await
}

/// Charges the client at `address` for bytes as they arrive, so that announcing a large body reserves nothing.
pub(crate) async fn read_limited_body(
    mut body: Body,
    context: &Context,
    address: IpAddr,
    max_bytes: usize,
) -> Result<BufferedBody, HttpError> {
    let (settings, max_bytes) = (&context.settings, max_bytes.min(context.settings.max_body_bytes));
    let check_size = |size| match size > max_bytes as u64 {
        true => Err(HttpError::BodyTooLarge(max_bytes)),
        false => Ok(()),
    };
    let read_frames = async {
        check_size(body.size_hint().lower())?;
        let (mut bytes, mut permit) = (Vec::new(), BodyPermit::new(context.clients.clone(), address));
        while let Some(frame) = body.frame().await {
            let frame = frame.map_err(|error| HttpError::InvalidRequest(format!("cannot read the body: {error}")))?;
            let Ok(data) = frame.into_data() else { continue };
            check_size((bytes.len() + data.len()) as u64)?;
            charge_bytes(&mut permit, data.len())?;
            bytes.extend_from_slice(&data);
        }
        Ok(BufferedBody { bytes, permit })
    };
    tokio::time::timeout(settings.timeout, read_frames).await.unwrap_or(Err(HttpError::BodyTimeout(settings.timeout)))
}
