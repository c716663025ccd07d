//! Reads request bodies within limits of size, time and total memory.

use std::net::IpAddr;

use axum::body::{Body, HttpBody};
use http_body_util::BodyExt;

use crate::admission::BodyPermit;
use crate::error::HttpError;
use crate::routes::Context;

/// A body that counts against the budget until it is dropped.
pub(crate) struct BufferedBody {
    pub(crate) bytes: Vec<u8>,
    _permit: BodyPermit,
}

/// Charges the client at `address` for bytes as they arrive, so that announcing a large body reserves nothing.
pub(crate) async fn read_body(mut body: Body, context: &Context, address: IpAddr) -> Result<BufferedBody, HttpError> {
    let settings = &context.settings;
    let check_size = |size| match size > settings.max_body_bytes as u64 {
        true => Err(HttpError::BodyTooLarge(settings.max_body_bytes)),
        false => Ok(()),
    };
    let read_frames = async {
        check_size(body.size_hint().lower())?;
        let (mut bytes, mut permit) = (Vec::new(), BodyPermit::new(context.clients.clone(), address));
        while let Some(frame) = body.frame().await {
            let frame = frame.map_err(|error| HttpError::InvalidRequest(format!("cannot read the body: {error}")))?;
            let Ok(data) = frame.into_data() else { continue };
            check_size((bytes.len() + data.len()) as u64)?;
            if !permit.add_bytes(data.len() as u32) {
                return Err(HttpError::Unavailable(
                    "the client address exceeds its share of the memory for bodies".into(),
                ));
            }
            bytes.extend_from_slice(&data);
        }
        Ok(BufferedBody { bytes, _permit: permit })
    };
    tokio::time::timeout(settings.timeout, read_frames).await.unwrap_or(Err(HttpError::BodyTimeout(settings.timeout)))
}
