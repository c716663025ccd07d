//! Readers of server-sent events, which check the order of the events and resume like an `EventSource`.

use std::cell::RefCell;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use memchr::memmem::Finder;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::cluster::{build_service_name, build_user_header};
use crate::histogram::Histogram;

static ID_FINDER: LazyLock<Finder> = LazyLock::new(|| Finder::new(b"\nid: "));

#[derive(clap::Args)]
pub struct SubscriberOptions {
    gateway: SocketAddr,
    subscriber_count: usize,
    service_count: usize,
    /// The time over which they connect
    ramp_ms: u64,
}

/// What has happened since the previous report.
#[derive(Default, Serialize, Deserialize)]
pub struct Report {
    pub latencies: Histogram,
    pub start_count: u64,
    pub close_count: u64,
    /// The messages that are not the next event.
    pub gap_count: u64,
}

thread_local! {
    static REPORT: RefCell<Report> = RefCell::default();
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; 256 << 10]);
}

pub fn get_wall_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().expect("the clock is after 1970").as_millis() as u64
}

/// Returns the leading number of `text`, and the bytes after its terminator.
fn split_number(text: &[u8]) -> (u64, &[u8]) {
    let length = text.iter().take_while(|byte| byte.is_ascii_digit()).count();
    (text[..length].iter().fold(0, |number, digit| 10 * number + u64::from(digit - b'0')), &text[length + 1..])
}

#[derive(Default)]
struct Subscriber {
    /// The service ID and the next index.
    cursor: Option<(u64, u64)>,
    incomplete_message: Vec<u8>,
}

impl Subscriber {
    /// The value of an event is a text that starts with its send time.
    fn handle_messages(&mut self, text: &[u8], report: &mut Report) {
        let now_ms = get_wall_time_ms();
        for position in ID_FINDER.find_iter(text) {
            let (service_id, rest) = split_number(&text[position + ID_FINDER.needle().len()..]);
            let (next_index, rest) = split_number(rest);
            let previous_cursor = self.cursor.replace((service_id, next_index));
            if text[..position].ends_with(b"start") {
                report.start_count += 1;
            } else if text[..position].ends_with(b"message") && previous_cursor == Some((service_id, next_index - 1)) {
                let value_position = memchr::memchr(b'T', rest).expect("each event has a time");
                let send_time_ms = split_number(&rest[value_position + 1..]).0;
                report.latencies.add_samples(now_ms.saturating_sub(send_time_ms) as usize, 1);
            } else {
                report.gap_count += 1;
            }
        }
    }

    fn read_socket(&mut self, socket: &TcpStream, buffer: &mut [u8]) -> std::io::Result<()> {
        let start = self.incomplete_message.len();
        buffer[..start].copy_from_slice(&self.incomplete_message);
        let text = match socket.try_read(&mut buffer[start..]) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
            result => &buffer[..start + result?],
        };
        if text.len() == start || text.ends_with(b"\r\n0\r\n\r\n") || text.starts_with(b"HTTP/1.1 5") {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let end = memchr::memmem::rfind(text, b"\n\n").map_or(0, |position| position + 2);
        REPORT.with_borrow_mut(|report| self.handle_messages(&text[..end], report));
        self.incomplete_message.clear();
        self.incomplete_message.extend(&text[end..]);
        Ok(())
    }

    async fn read_response(&mut self, gateway: SocketAddr, service: &str) -> std::io::Result<()> {
        let mut socket = TcpStream::connect(gateway).await?;
        let cursor = self.cursor.map(|(id, index)| format!("last-event-id: {id}.{index}\r\n")).unwrap_or_default();
        let head = format!("GET /v1/events/{service} HTTP/1.1\r\nhost: test\r\n{}{cursor}\r\n", build_user_header());
        socket.write_all(head.as_bytes()).await?;
        self.incomplete_message.clear();
        loop {
            socket.readable().await?;
            READ_BUFFER.with_borrow_mut(|buffer| self.read_socket(&socket, buffer))?;
            tokio::task::yield_now().await;
        }
    }
}

/// Prints a report for each line of the standard input.
pub fn run_subscribers(options: SubscriberOptions) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    for index in 0..options.subscriber_count {
        let (mut subscriber, service) = (Subscriber::default(), build_service_name(index % options.service_count));
        runtime.spawn(async move {
            sleep(Duration::from_millis(rand::random_range(0..=options.ramp_ms))).await;
            loop {
                let _ = subscriber.read_response(options.gateway, &service).await;
                REPORT.with_borrow_mut(|report| report.close_count += 1);
                sleep(Duration::from_millis(rand::random_range(1000..3000))).await;
            }
        });
    }
    while runtime.block_on(runtime.spawn_blocking(|| std::io::stdin().read_line(&mut String::new())))?? > 0 {
        println!("{}", serde_json::to_string(&REPORT.take())?);
    }
    Ok(())
}
