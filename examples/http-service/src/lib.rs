//! A service for the tests of `#[http]` and `verify_signature`.

use ssc_sdk::{Bytes, Cell, HttpRequest, HttpResponse, SignatureAlgorithm, get_caller, sleep, verify_signature};

const CHUNK_BYTES: u64 = 100_000;

#[ssc_sdk::service]
pub struct HttpService {
    count: Cell<u64>,
}

#[ssc_sdk::service]
impl HttpService {
    #[query]
    fn get_count(&self) -> u64 {
        self.count.get().unwrap_or(0)
    }

    #[update]
    fn increment_count(&mut self) -> u64 {
        self.count.set(&(self.get_count() + 1));
        self.get_count()
    }

    /// Returns the error, if there is one.
    #[query]
    fn verify_message(&self, algorithm: u8, key: Bytes, message: Bytes, signature: Bytes) -> Option<String> {
        use SignatureAlgorithm::*;
        let algorithm =
            [Ed25519, EcdsaP256Sha256, EcdsaP256Sha256Der, RsaPkcs1Sha256, RsaPssSha256][usize::from(algorithm)];
        verify_signature(algorithm, &key, &message, &signature).err().map(|error| error.to_string())
    }

    #[http]
    fn serve_request(&self, request: HttpRequest) -> HttpResponse {
        let (response, count) = (HttpResponse::new(200), self.get_count());
        match &*request.path {
            "/count" => response.with_etag(&count.to_string()).with_body(count.to_string()),
            // Each byte of chunk `index` is `count + index`.
            "/large" => {
                let total_bytes: u64 = request.query.parse().expect("the query is the size");
                let read_chunk = |index| {
                    Bytes(vec![(count + index) as u8; CHUNK_BYTES.min(total_bytes - index * CHUNK_BYTES) as usize])
                };
                response.with_etag(&count.to_string()).with_chunks(&request, total_bytes, CHUNK_BYTES, read_chunk)
            }
            "/header" => {
                let (name, value) = request.query.split_once('=').expect("the query is a header");
                response.with_header(name, value)
            }
            "/status" => HttpResponse::new(request.query.parse().expect("the query is a status")).with_body("body"),
            _ => describe_request(&request),
        }
    }

    #[http]
    async fn receive_request(&mut self, request: HttpRequest) -> Result<HttpResponse, HttpResponse> {
        self.increment_count();
        match &*request.path {
            "/refuse" => return Err(HttpResponse::new(409)),
            "/panic" => panic!("the request asks for a panic"),
            "/sleep" => {
                sleep(request.query.parse().expect("the query is a duration")).await.expect("the sleep is accepted")
            }
            _ => {}
        }
        Ok(describe_request(&request))
    }
}

fn describe_request(request: &HttpRequest) -> HttpResponse {
    let HttpRequest { method, path, query, headers, body, .. } = request;
    let head = format!("{:?} {method} {path} {query} {headers:?}\n", get_caller());
    HttpResponse::new(200).with_body([head.as_bytes(), body].concat())
}
