//! An HTTP API whose only credential is a bearer token.
use ssc_sdk::{Cell, HttpRequest, HttpResponse};

#[ssc_sdk::service]
pub struct Wallet {
    transfer_count: Cell<u64>,
}

#[ssc_sdk::service]
impl Wallet {
    #[http]
    fn receive_request(&mut self, request: HttpRequest) -> HttpResponse {
        // The module does not contain the whole token, so only a request can put that into the log.
        let token = request.get_header("authorization").and_then(|value| value.strip_prefix("Bearer dummy-"));
        if token.and_then(|token| token.parse().ok()) != Some(4711) {
            return HttpResponse::new(403);
        }
        self.transfer_count.update(|count| *count += 1);
        HttpResponse::new(200)
    }

    #[query]
    fn get_count(&self) -> u64 {
        self.transfer_count.get().unwrap_or(0)
    }
}
