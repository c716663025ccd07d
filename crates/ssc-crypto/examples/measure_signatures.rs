//! Prints the cost of signing and of verification, alone and in batches of distinct keys.

use std::hint::black_box;
use std::time::Instant;

use ssc_crypto::{SigningKey, verify_signatures};
use ssc_types::{Digest, Purpose, Scope, SignedStatement};

/// Returns the fastest of 30 runs of `operation`, in microseconds.
fn measure_us<T>(mut operation: impl FnMut() -> T) -> f64 {
    let measure_run = |_| {
        let start = Instant::now();
        black_box(operation());
        start.elapsed().as_secs_f64() * 1e6
    };
    (0..30).map(measure_run).fold(f64::INFINITY, f64::min)
}

fn main() {
    let statement = Scope::default().build_statement(Purpose::Request, &Digest::default());
    let key = SigningKey::generate();
    println!("sign: {:.1} us", measure_us(|| key.sign(&statement)));
    let statements: Vec<_> = (0..1024)
        .map(|_| SigningKey::generate())
        .map(|key| SignedStatement { key: key.get_public_key(), statement, signature: key.sign(&statement) })
        .collect();
    for count in [1, 2, 4, 16, 64, 256, 1024] {
        let batch_us = measure_us(|| assert!(verify_signatures(&statements[..count])));
        println!("verify a batch of {count}: {:.1} us per signature", batch_us / count as f64);
    }
}
