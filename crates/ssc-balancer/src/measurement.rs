//! Fetches the reports of the members, and the certified hosts and sizes of the slots.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::future::{join_all, try_join_all};
use ssc_client::{Client, Hops, SigningKey};
use ssc_types::{GroupId, HashRange, Inspection, MoveStatus, ReplicaId, Slot, SlotUsage, SlotUsagePage};
use tokio::time::Instant;

use crate::group_load::{GroupLoad, MemberReport};
use crate::slots::{SLOT_COUNT, SlotLayout};

const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

/// Measures the load of all open groups in consecutive intervals.
pub struct LoadMeter {
    start_time: Instant,
    /// The open groups at `start_time`.
    groups: Vec<GroupId>,
    /// The report of each serving member at `start_time`, by group.
    reports: Vec<Vec<Option<MemberReport>>>,
}

impl LoadMeter {
    /// Starts the first interval. `client` needs an operator key as its admin key.
    pub async fn start(client: &Client) -> Self {
        let fetch_report = async |replica| {
            let details = tokio::time::timeout(REPORT_TIMEOUT, client.get_details(replica)).await.ok()?.ok()?;
            details.status.phase.counts_for_quorum().then(|| details.into())
        };
        let (start_time, registry) = (Instant::now(), client.get_current_registry());
        let groups = Vec::from_iter(registry.iter_groups().map(|(group, description)| {
            join_all((0..description.members.len() as u8).map(|member| fetch_report(ReplicaId { group, member })))
        }));
        Self { start_time, groups: registry.list_open_groups(), reports: join_all(groups).await }
    }

    /// Returns the groups of the last loads. A plan names each by its index here; see [`crate::SlotMove::map_groups`].
    pub fn get_groups(&self) -> &[GroupId] {
        &self.groups
    }

    /// Waits until the interval has lasted for `duration`, starts the next, and returns the load of each of [`Self::get_groups`].
    pub async fn measure_interval(&mut self, client: &Client, duration: Duration) -> Result<Vec<GroupLoad>> {
        tokio::time::sleep_until(self.start_time + duration).await;
        let previous = std::mem::replace(self, Self::start(client).await);
        let registry = client.get_current_registry();
        let loads = self.groups.iter().map(|&id| {
            let group = &registry.groups[id.to_index()];
            let [first, last] = [&previous, &*self].map(|meter| meter.reports.get(id.to_index()).into_iter().flatten());
            let pairs = first.zip(last).filter_map(|(first, last)| Some([first.as_ref()?, last.as_ref()?]));
            GroupLoad::from_reports(&Vec::from_iter(pairs), group.get_quorum_size())
                .with_context(|| format!("no quorum of group {id} reports its load; see `ssc status`"))
        });
        loads.collect()
    }
}

/// Returns the unfinished moves of the cluster.
pub async fn list_unfinished_moves(client: &Client, key: &SigningKey) -> Result<Vec<MoveStatus>> {
    let list_moves = |group| client.run_inspection::<Vec<MoveStatus>>(key, group, Inspection::ListMoves);
    Ok(client.run_in_all_groups(list_moves).await?.concat())
}

/// Returns the group of each slot, from certified routes. Services that were moved singly do not count.
pub async fn fetch_slot_hosts(client: &Client, key: &SigningKey) -> Result<Vec<GroupId>> {
    let mut hops = Hops::default();
    while client.wait_for_next_hop(&mut hops).await {
        let mut hosts = vec![Vec::new(); SLOT_COUNT];
        let list_names = async |group| client.list_hosted_names(key, group).await.map(|names| (group, names));
        for (group, names) in client.run_in_all_groups(list_names).await? {
            for range in names.get_ranges() {
                let slots = range.get_slots().filter(|&slot| range.first <= HashRange::from_slots(slot, slot).first);
                slots.for_each(|slot| hosts[usize::from(slot)].push(group));
            }
        }
        if hosts.iter().all(|groups| groups.len() == 1) {
            return Ok(hosts.concat());
        }
    }
    bail!("some slots are between two groups; check `ssc status`, and repeat this command")
}

/// Returns the hosts of all slots, and the usages of the slots of the groups for which `is_measured` holds. Both name a group
/// by its index in `groups`.
pub async fn fetch_slot_layout(
    client: &Client,
    key: &SigningKey,
    groups: &[GroupId],
    is_measured: impl Fn(GroupId) -> bool,
) -> Result<SlotLayout> {
    let find_index = |host| {
        let index = groups.binary_search(&host).map(|index| GroupId(index as u16)).ok();
        index.with_context(|| {
            format!("group {host} hosts slots and was not measured; finish `ssc cluster shrink` if it is closed")
        })
    };
    let hosts = fetch_slot_hosts(client, key).await?.into_iter().map(find_index).collect::<Result<_>>()?;
    let usages = (0..).map(GroupId).zip(groups).map(async |(index, &group)| {
        if is_measured(index) { fetch_slot_usages(client, key, group).await } else { Ok(Vec::new()) }
    });
    Ok(SlotLayout { hosts, usages: try_join_all(usages).await? })
}

async fn fetch_slot_usages(client: &Client, key: &SigningKey, group: GroupId) -> Result<Vec<(Slot, SlotUsage)>> {
    let (mut usages, mut start) = (Vec::new(), None);
    loop {
        let page: SlotUsagePage = client.run_inspection(key, group, Inspection::MeasureSlots(start)).await?;
        usages.extend(page.slots);
        start = page.next;
        if start.is_none() {
            return Ok(usages);
        }
    }
}
