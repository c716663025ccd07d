//! Measures how many requests one route of a gateway answers, with one request at a time on each connection.
//!
//! usage: request_rate GATEWAY_IP:PORT METHOD PATH CONNECTION_COUNT DURATION_S EXPECTED_TEXT
//!
//! Each response must have status 200 and contain `EXPECTED_TEXT`. Each request replaces `{}` in `PATH` with another number, so
//! that no query cache answers it.

use std::error::Error;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::task::JoinSet;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

static REQUEST_COUNT: AtomicU64 = AtomicU64::new(0);

/// Returns the latency of each request.
async fn send_requests(gateway: String, request: String, expected: String, end_time: Instant) -> Result<Vec<Duration>> {
    let (mut stream, mut latencies) = (BufReader::new(TcpStream::connect(gateway).await?), Vec::new());
    while Instant::now() < end_time {
        let (start_time, mut head) = (Instant::now(), String::new());
        let number = REQUEST_COUNT.fetch_add(1, Ordering::Relaxed);
        stream.write_all(request.replace("{}", &number.to_string()).as_bytes()).await?;
        while stream.read_line(&mut head).await? > 2 {}
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")).ok_or_else(|| head.clone())?;
        let mut body = vec![0; length.parse()?];
        stream.read_exact(&mut body).await?;
        let body = String::from_utf8_lossy(&body);
        if !head.starts_with("HTTP/1.1 200") || !body.contains(&expected) {
            return Err(format!("{head}{body:.200}").into());
        }
        latencies.push(start_time.elapsed());
    }
    Ok(latencies)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let [gateway, method, path, connection_count, duration_s, expected] = &Vec::from_iter(std::env::args().skip(1))[..]
    else {
        return Err("usage: request_rate GATEWAY_IP:PORT METHOD PATH CONNECTION_COUNT DURATION_S EXPECTED_TEXT".into());
    };
    let (request, start_time) = (format!("{method} {path} HTTP/1.1\r\nHost: {gateway}\r\n\r\n"), Instant::now());
    let end_time = start_time + Duration::from_secs(duration_s.parse()?);
    let start_connection = |_| send_requests(gateway.clone(), request.clone(), expected.clone(), end_time);
    let results = JoinSet::from_iter((0..connection_count.parse()?).map(start_connection)).join_all().await;
    let mut latencies = results.into_iter().collect::<Result<Vec<_>>>()?.concat();
    latencies.sort();
    let (count, rate) = (latencies.len(), latencies.len() as f64 / start_time.elapsed().as_secs_f64());
    println!(
        "{count} requests, {rate:.0}/s, p50 {:.1?}, p99 {:.1?}",
        latencies[count / 2],
        latencies[count * 99 / 100]
    );
    Ok(())
}
