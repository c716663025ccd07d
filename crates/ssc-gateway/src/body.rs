//! Reads request bodies within limits of size, time and total memory.

use std::sync::Arc;

use axum::body::{Body, HttpBody};
use http_body_util::BodyExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::GatewaySettings;
use crate::error::HttpError;

/// The memory for the bodies of all requests in progress.
pub(crate) const BODY_BUDGET_BYTES: usize = 256 << 20;

/// A body that counts against the budget until it is dropped.
pub(crate) struct BufferedBody {
    pub(crate) bytes: Vec<u8>,
    _permit: OwnedSemaphorePermit,
}

/// Charges `budget` for bytes as they arrive, so that announcing a large body reserves nothing.
pub(crate) async fn read_body(
    mut body: Body,
    settings: &GatewaySettings,
    budget: &Arc<Semaphore>,
) -> Result<BufferedBody, HttpError> {
    let check_size = |size| match size > settings.max_body_bytes as u64 {
        true => Err(HttpError::BodyTooLarge(settings.max_body_bytes)),
        false => Ok(()),
    };
    let reserve_bytes = |size: usize| {
        let permit = budget.clone().try_acquire_many_owned(size as u32);
        permit.map_err(|_| HttpError::Unavailable("the gateway has no memory for further request bodies".into()))
    };
    let read_frames = async {
        check_size(body.size_hint().lower())?;
        let (mut bytes, mut permit) = (Vec::new(), reserve_bytes(0)?);
        while let Some(frame) = body.frame().await {
            let frame = frame.map_err(|error| HttpError::InvalidRequest(format!("cannot read the body: {error}")))?;
            let Ok(data) = frame.into_data() else { continue };
            check_size((bytes.len() + data.len()) as u64)?;
            permit.merge(reserve_bytes(data.len())?);
            bytes.extend_from_slice(&data);
        }
        Ok(BufferedBody { bytes, _permit: permit })
    };
    tokio::time::timeout(settings.timeout, read_frames).await.unwrap_or(Err(HttpError::BodyTimeout(settings.timeout)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn bodies_share_one_budget() {
        let (settings, budget) = (GatewaySettings::default(), Arc::new(Semaphore::new(10)));
        let first_body = read_body("123456".into(), &settings, &budget).await.unwrap();
        assert!(matches!(read_body("123456".into(), &settings, &budget).await, Err(HttpError::Unavailable(_))));
        drop(first_body);
        assert_eq!(read_body("123456".into(), &settings, &budget).await.unwrap().bytes, b"123456");
    }
}
