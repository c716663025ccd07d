//! Measures the delivery of a Beryl room's messages to many subscribers of one gateway, and the work of its group.
//!
//! usage: fan_out CLUSTER_FILE GATEWAY_IP:PORT ROOM SUBSCRIBER_COUNT MESSAGE_COUNT MESSAGES_PER_SECOND
//!
//! A latency runs from before the message is signed until a subscriber has read its certified batch.

use std::error::Error;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use ssc_client::{Client, ClientSettings, SigningKey, build_call, load_registry, verify_events};
use ssc_types::{AUTHORIZATION_METHOD, Action, CertifiedEvents, SubscriptionRequest, codec};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::task::JoinSet;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

const TEXT_BYTES: usize = 200;
/// How many subscribers wait for their grant at a time.
const CONNECTING_COUNT: usize = 500;

async fn read_frame(stream: &mut BufReader<TcpStream>) -> Result<Vec<u8>> {
    let mut frame = vec![0; stream.read_u32_le().await? as usize];
    stream.read_exact(&mut frame).await?;
    Ok(frame)
}

/// Returns the response after its grant. HTTP/1.0 leaves out the chunked encoding.
async fn open_subscription(client: Client, gateway: String, room: String) -> Result<BufReader<TcpStream>> {
    let authorization = build_call(&room, AUTHORIZATION_METHOD, &())?;
    let group = client.get_registry().route_service(&authorization.service);
    let action = Action::Subscribe(SubscriptionRequest { authorization, start_index: None });
    let body = codec::encode(client.prepare_request(None, group, action).get_request());
    let head = format!("POST /v1/subscriptions HTTP/1.0\r\nContent-Length: {}\r\n\r\n", body.len());
    let (mut stream, mut response_head) = (BufReader::new(TcpStream::connect(gateway).await?), String::new());
    stream.write_all(&[head.as_bytes(), &body].concat()).await?;
    while stream.read_line(&mut response_head).await? > 2 {}
    if !response_head.starts_with("HTTP/1.0 200") {
        return Err(response_head.into());
    }
    read_frame(&mut stream).await?;
    Ok(stream)
}

/// Returns the latency of each message. With `verifier`, it also checks each proof.
async fn receive_messages(
    mut stream: BufReader<TcpStream>,
    send_times: Arc<[OnceLock<Instant>]>,
    verifier: Option<Client>,
) -> Result<Vec<Duration>> {
    let (mut latencies, mut next_index) = (Vec::new(), None);
    while latencies.len() < send_times.len() {
        let events: CertifiedEvents = codec::decode(&read_frame(&mut stream).await?)?;
        assert!(next_index.replace(events.batch.get_end_index()).is_none_or(|index| index == events.batch.first_index));
        for _ in &events.batch.events {
            latencies.push(send_times[latencies.len()].get().expect("the message was sent").elapsed());
        }
        if let Some(registry) = verifier.as_ref().map(Client::get_registry) {
            verify_events(registry, registry.route_service(&events.service), &events)?;
        }
    }
    Ok(latencies)
}

fn describe_latencies(mut latencies: Vec<Duration>) -> String {
    latencies.sort_unstable();
    let [median, p99, max] = [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    format!("p50 {median:.1?}, p99 {p99:.1?}, max {max:.1?}")
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let [cluster_path, gateway, room, subscriber_count, message_count, rate] =
        Vec::from_iter(std::env::args().skip(1)).try_into().map_err(|_| "expected 6 arguments; see the source")?;
    let (subscriber_count, message_count): (usize, usize) = (subscriber_count.parse()?, message_count.parse()?);
    let client = Client::new(load_registry(cluster_path)?.into(), ClientSettings::default())?;
    let send_times: Arc<[_]> = (0..message_count).map(|_| OnceLock::new()).collect();

    let (start_time, mut subscribers) = (Instant::now(), JoinSet::new());
    while subscribers.len() < subscriber_count {
        let connecting_count = CONNECTING_COUNT.min(subscriber_count - subscribers.len());
        let connections =
            (0..connecting_count).map(|_| open_subscription(client.clone(), gateway.clone(), room.clone()));
        for stream in JoinSet::from_iter(connections).join_all().await {
            let verifier = subscribers.is_empty().then(|| client.clone());
            subscribers.spawn(receive_messages(stream?, send_times.clone(), verifier));
        }
    }
    println!("{subscriber_count} subscribers have their grants after {:.1?}", start_time.elapsed());

    let (key, text) = (SigningKey::generate(), ssc_types::Bytes::from(vec![b'x'; TEXT_BYTES]));
    let mut interval = tokio::time::interval(Duration::from_secs(1) / rate.parse()?);
    let (mut heights, mut reply_latencies) = (Vec::new(), Vec::new());
    for (id, send_time) in send_times.iter().enumerate() {
        interval.tick().await;
        let send_time = send_time.get_or_init(Instant::now);
        heights.push(client.update(&key, build_call(&room, "send_message", &(id, &text))?).await?.height);
        reply_latencies.push(send_time.elapsed());
    }
    let latencies = subscribers.join_all().await.into_iter().collect::<Result<Vec<_>>>()?.concat();
    println!("{message_count} messages in {} blocks", heights[message_count - 1] - heights[0] + 1);
    println!("reply to the sender: {}", describe_latencies(reply_latencies));
    println!("{} deliveries: {}", latencies.len(), describe_latencies(latencies));
    Ok(())
}
