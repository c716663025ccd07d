//! Who may query the next chunk of a large body.
//!
//! A query takes a permit of its client, of its service and of its group, in this order. A client or a service gets only some
//! of the permits of a group, and its other queries wait in its own queue. So a query waits for a few queries of each other client
//! or service, however many downloads those have.

use std::hash::{BuildHasher, Hash, RandomState};

use ssc_types::{GroupId, MAX_GROUP_COUNT, ServiceName};
use tokio::sync::{Semaphore, SemaphorePermit};

/// The chunks that a gateway queries from one group at a time. They take 3 MiB of the 5 MiB of replies in a block.
const MAX_GROUP_CHUNK_COUNT: usize = 6;
/// How many of those may be for one client, or of one service.
const MAX_OWNER_CHUNK_COUNT: usize = 4;
/// Clients and services each hash to this many queues. Those that collide share their permits.
const QUEUE_COUNT: usize = 1 << 14;

pub(crate) struct ChunkCapacity {
    hasher: RandomState,
    clients: Vec<Semaphore>,
    services: Vec<Semaphore>,
    groups: Vec<Semaphore>,
}

impl Default for ChunkCapacity {
    fn default() -> Self {
        let create_queues = |count, permit_count| Vec::from_iter((0..count).map(|_| Semaphore::new(permit_count)));
        Self {
            hasher: RandomState::new(),
            clients: create_queues(QUEUE_COUNT, MAX_OWNER_CHUNK_COUNT),
            services: create_queues(QUEUE_COUNT, MAX_OWNER_CHUNK_COUNT),
            groups: create_queues(MAX_GROUP_COUNT, MAX_GROUP_CHUNK_COUNT),
        }
    }
}

impl ChunkCapacity {
    pub(super) async fn admit_client(&self, address_hash: u64, group: GroupId) -> SemaphorePermit<'_> {
        acquire_permit(&self.clients[self.select_queue((address_hash, group))]).await
    }

    pub(super) async fn admit_service(&self, service: &ServiceName) -> SemaphorePermit<'_> {
        acquire_permit(&self.services[self.select_queue(service)]).await
    }

    pub(super) async fn admit_query(&self, group: GroupId) -> SemaphorePermit<'_> {
        acquire_permit(&self.groups[group.to_index()]).await
    }

    fn select_queue(&self, owner: impl Hash) -> usize {
        self.hasher.hash_one(owner) as usize % QUEUE_COUNT
    }
}

async fn acquire_permit(queue: &Semaphore) -> SemaphorePermit<'_> {
    queue.acquire().await.expect("the semaphore is never closed")
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use futures_util::future::maybe_done;

    use super::*;

    #[test]
    fn downloads_of_one_client_or_of_one_service_leave_permits_for_others() {
        for (client_count, service_count) in [(1, 1), (1, 50), (50, 1)] {
            let capacity = ChunkCapacity::default();
            let admit_chunk = async |address_hash: u64, service_index: u64| {
                let client_permit = capacity.admit_client(address_hash, GroupId(0)).await;
                let service_permit = capacity.admit_service(&format!("dev/{service_index}").parse().unwrap()).await;
                (client_permit, service_permit, capacity.admit_query(GroupId(0)).await)
            };
            let start_query =
                |index: u64| Box::pin(maybe_done(admit_chunk(index % client_count, index % service_count)));
            let mut queries = Vec::from_iter((0..200).map(start_query));
            assert!(queries.iter_mut().filter_map(FutureExt::now_or_never).count() > 0);
            // Some may share a queue with the others.
            assert!((100..110).any(|index| admit_chunk(index, index).now_or_never().is_some()));
        }
    }
}
