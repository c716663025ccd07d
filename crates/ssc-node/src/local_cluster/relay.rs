//! The relay through which the replicas of a cluster with partitions dial each other.
//!
//! A dialer first sends one length byte and the encoded IDs of source and destination. While either is partitioned,
//! the relay discards all bytes in both directions and propagates no close, like a cut cable, so only keep-alives
//! reveal the fault. When the partition heals, it closes the connections that lost bytes.

use std::collections::BTreeSet;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use ssc_types::{Registry, ReplicaId, codec};
use tokio::io::{AsyncReadExt, copy, copy_bidirectional_with_sizes, sink};
use tokio::net::{TcpSocket, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::watch;

const THREAD_COUNT: usize = 4;
const BUFFER_BYTES: usize = 32 << 10;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

type PartitionedReplicas = BTreeSet<ReplicaId>;

pub(super) struct Relay {
    address: SocketAddr,
    partitioned_replicas: watch::Sender<PartitionedReplicas>,
    /// `None` only during the drop.
    runtime: Option<Runtime>,
}

impl Relay {
    pub(super) fn start(registry: Arc<Registry>) -> io::Result<Self> {
        let socket = TcpSocket::new_v4()?;
        socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(THREAD_COUNT).thread_name("ssc-relay").enable_all();
        let (partitioned_replicas, receiver) = watch::channel(PartitionedReplicas::new());
        let relay = Self { address: socket.local_addr()?, partitioned_replicas, runtime: Some(builder.build()?) };
        let handle = relay.runtime.as_ref().expect("the runtime was just built").handle().clone();
        let _guard = handle.enter();
        let listener = socket.listen(4096)?;
        handle.spawn(async move {
            loop {
                match listener.accept().await {
                    Ok((socket, _)) => drop(tokio::spawn(relay_connection(socket, registry.clone(), receiver.clone()))),
                    Err(error) => {
                        tracing::warn!("the relay cannot accept a connection: {error}");
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    }
                }
            }
        });
        Ok(relay)
    }

    pub(super) fn get_address(&self) -> SocketAddr {
        self.address
    }

    pub(super) fn set_partitioned(&self, replica: ReplicaId, is_partitioned: bool) {
        let update =
            |set: &mut PartitionedReplicas| if is_partitioned { set.insert(replica) } else { set.remove(&replica) };
        self.partitioned_replicas.send_if_modified(update);
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        // A plain drop blocks, which is not allowed inside the caller's own runtime.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

async fn relay_connection(
    mut dialer: TcpStream,
    registry: Arc<Registry>,
    mut partitioned_replicas: watch::Receiver<PartitionedReplicas>,
) -> io::Result<()> {
    let mut route = vec![0; dialer.read_u8().await?.into()];
    dialer.read_exact(&mut route).await?;
    let (source, destination): (ReplicaId, ReplicaId) = codec::decode(&route).map_err(io::Error::other)?;
    let address = &registry.get_member(destination).ok_or(io::ErrorKind::InvalidInput)?.address;
    let is_cut = |set: &PartitionedReplicas| set.contains(&source) || set.contains(&destination);

    let mut acceptor = None;
    let forward = async {
        let acceptor = acceptor.insert(TcpStream::connect(address).await?);
        acceptor.set_nodelay(true)?;
        dialer.set_nodelay(true)?;
        copy_bidirectional_with_sizes(&mut dialer, acceptor, BUFFER_BYTES, BUFFER_BYTES).await
    };
    tokio::select! {
        biased;
        _ = partitioned_replicas.wait_for(is_cut) => {}
        result = forward => return result.map(drop),
    }
    tokio::select! {
        _ = partitioned_replicas.wait_for(|set| !is_cut(set)) => {}
        _ = async { tokio::join!(discard_input(Some(dialer)), discard_input(acceptor)) } => {}
    }
    Ok(())
}

async fn discard_input(socket: Option<TcpStream>) {
    if let Some(mut socket) = socket {
        let _ = copy(&mut socket, &mut sink()).await;
    }
}
