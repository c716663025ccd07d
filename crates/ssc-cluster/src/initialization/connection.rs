//! The connection between a host and the coordinator: frames with a 4-byte length, over TCP.
//!
//! It needs neither encryption nor authentication, because each message is public and signed.

use std::io::{self, ErrorKind};
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::{SockRef, TcpKeepalive};
use ssc_types::{Digest, codec};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

/// The attestation of a host that has all replicas of the largest cluster fits.
const MAX_FRAME_BYTES: u32 = 1 << 20;
const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(5);

/// The first frame in each direction. The coordinator's `host_index` is 0.
#[derive(Serialize, serde::Deserialize)]
pub(super) struct Hello {
    pub plan_digest: Digest,
    pub host_index: usize,
}

/// Sends `hello`, and returns that of the other side with the halves of `stream`.
pub(super) async fn exchange_hellos(
    stream: TcpStream,
    hello: Hello,
) -> io::Result<(Hello, BufReader<OwnedReadHalf>, OwnedWriteHalf)> {
    stream.set_nodelay(true)?;
    SockRef::from(&stream)
        .set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEP_ALIVE_INTERVAL).with_interval(KEEP_ALIVE_INTERVAL))?;
    let (reader, mut writer) = stream.into_split();
    let mut reader = BufReader::new(reader);
    writer.write_all(&encode_frame(&hello)).await?;
    Ok((tokio::time::timeout(HELLO_TIMEOUT, read_frame(&mut reader)).await??, reader, writer))
}

pub(super) fn encode_frame(value: &impl Serialize) -> Vec<u8> {
    let mut frame = (codec::compute_encoded_size(value) as u32).to_be_bytes().to_vec();
    codec::encode_into(value, &mut frame);
    frame
}

pub(super) async fn read_frame<T: DeserializeOwned>(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<T> {
    let length = reader.read_u32().await?;
    if length > MAX_FRAME_BYTES {
        let cause = format!("a frame has {length} bytes; expected at most {MAX_FRAME_BYTES}");
        return Err(io::Error::new(ErrorKind::InvalidData, cause));
    }
    let mut bytes = vec![0; length as usize];
    reader.read_exact(&mut bytes).await?;
    codec::decode(&bytes).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
}
