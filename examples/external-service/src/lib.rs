//! Exposes signals, external calls and draws to tests and benchmarks. It admits every account.

use futures_util::future::join_all;
use ssc_sdk::{
    Bytes, CallError, Cell, HttpRequest, Refusal, SignalError, call_external, draw_random_bytes, send_signal,
    wait_for_signal,
};

#[ssc_sdk::service]
pub struct External {
    /// The calls of `fetch_many` that have got status 200.
    success_count: Cell<u64>,
}

#[ssc_sdk::service]
impl External {
    /// Returns the status and the body of the response to a GET of `path`.
    #[update]
    async fn fetch(&mut self, endpoint: String, path: String, timeout_ms: u64) -> Result<(u16, String), CallError> {
        let response = call_external(endpoint, &HttpRequest::new("GET", &path), timeout_ms).await?;
        Ok((response.status, String::from_utf8_lossy(&response.body).into()))
    }

    /// Posts `body_bytes` to `/` in `count` concurrent calls, and returns the number of all successful ones so far.
    #[update]
    async fn fetch_many(&mut self, endpoint: String, count: u32, body_bytes: u32) -> u64 {
        let request = HttpRequest::new("POST", "/").with_body(vec![b'x'; body_bytes as usize]);
        let results = join_all((0..count).map(|_| call_external(&endpoint, &request, 60_000))).await;
        let success_count = results.iter().flatten().filter(|response| response.status == 200).count();
        self.success_count.update(|total_count| {
            *total_count += success_count as u64;
            *total_count
        })
    }

    /// Draws `count` times in a row, and returns all bytes.
    #[update]
    async fn draw(&mut self, count: u32) -> Result<Vec<Bytes>, Refusal> {
        let mut values = Vec::new();
        for _ in 0..count {
            values.push(Bytes(draw_random_bytes().await?.into()));
        }
        Ok(values)
    }

    #[update]
    async fn wait(&mut self, name: String, timeout_ms: u64) -> Result<(), SignalError> {
        wait_for_signal(name, timeout_ms).await
    }

    #[update]
    fn signal(&mut self, name: String) -> Result<(), Refusal> {
        send_signal(name)
    }
}
