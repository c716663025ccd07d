//! The reads of a block, with each queried service resolved once and identical public queries linked.

use std::collections::hash_map::Entry;

use foldhash::{HashMap, HashMapExt};
use ssc_types::{CallOutcome, Digest, Request, StateError, prefetch_value};

use super::QueryUsage;
use crate::block::context::BlockContext;
use crate::block::speculation::SpeculativeQuery;
use crate::guest::modules::sort_by_module;
use crate::scheduler::task::RequestOrigin;
use crate::state::services::Service;

/// Reads change their order only within groups of this size, so a full budget still refuses about the last ones.
const GROUPED_READ_COUNT: usize = 512;
/// The distance at which requests are loaded into the CPU cache.
const LOOKAHEAD_COUNT: usize = 16;

pub struct Read<'a> {
    pub origin: RequestOrigin,
    pub request: &'a Request,
    /// For a query or a subscription, its index in [`ReadPlan::services`].
    pub service_index: Option<usize>,
    /// If the block has an identical public query, their index in [`ReadPlan::shared_outcomes`].
    pub shared_index: Option<usize>,
    /// Whether such a query precedes this one.
    pub is_repetition: bool,
    pub speculation: Option<Box<SpeculativeQuery>>,
    /// Whether a worker of a disk-bound replica has run it in the current pass, with or without a usable result.
    pub has_overlapped: bool,
}

pub struct QueriedService {
    /// `None` if no service has the name.
    pub record: Option<Service>,
    pub(super) usage: QueryUsage,
}

#[derive(Default)]
pub struct ReadPlan<'a> {
    pub reads: Vec<Read<'a>>,
    pub services: Vec<QueriedService>,
    pub shared_outcomes: Vec<Option<(CallOutcome, Digest)>>,
    /// A signed read and the first subscription to a service are recorded, and a load makes its module resident.
    pub can_change_state: bool,
}

impl ReadPlan<'_> {
    /// Makes the queries of a module and of a service consecutive, so that its code and rows stay in the CPU cache.
    pub(super) fn group_by_service(&mut self) {
        for reads in self.reads.chunks_mut(GROUPED_READ_COUNT) {
            let get_key = |index: usize| (self.services[index].record.map(|service| service.module_id), index);
            let keys = Vec::from_iter(reads.iter().map(|read| read.service_index.map(get_key).unwrap_or_default()));
            sort_by_module(reads, keys);
        }
    }

    pub(super) fn link_identical_queries(&mut self) {
        let mut first_indices = HashMap::with_capacity(self.reads.len());
        for index in 0..self.reads.len() {
            self.reads.get(index + LOOKAHEAD_COUNT).inspect(|read| prefetch_value(read.request));
            let later_call =
                self.reads.get(index + LOOKAHEAD_COUNT / 2).and_then(|read| read.request.action.get_query());
            later_call.and_then(|call| call.argument.first()).inspect(|byte| prefetch_value(*byte));
            let Read { request, service_index, .. } = self.reads[index];
            let Some(call) = request.action.get_query().filter(|_| request.authentication.is_none()) else { continue };
            match first_indices.entry((service_index, &call.method, &call.argument)) {
                Entry::Vacant(entry) => drop(entry.insert(index)),
                Entry::Occupied(entry) => {
                    let shared_index = *self.reads[*entry.get()].shared_index.get_or_insert_with(|| {
                        self.shared_outcomes.push(None);
                        self.shared_outcomes.len() - 1
                    });
                    (self.reads[index].shared_index, self.reads[index].is_repetition) = (Some(shared_index), true);
                }
            }
        }
    }
}

/// Resolves the services of `reads`, and marks their resident modules as used.
pub fn plan_reads<'a>(
    context: &mut BlockContext,
    reads: Vec<(RequestOrigin, &'a Request)>,
) -> Result<ReadPlan<'a>, StateError> {
    let mut plan = ReadPlan { reads: Vec::with_capacity(reads.len()), ..ReadPlan::default() };
    let mut service_indices = HashMap::with_capacity(reads.len());
    for (origin, request) in reads {
        plan.can_change_state |= request.authentication.is_some();
        let mut service_index = None;
        if let Some(call) = request.action.get_query() {
            let index = *service_index.insert(*service_indices.entry(&call.service).or_insert(plan.services.len()));
            if index == plan.services.len() {
                let record = context.state.services.find_service(context.tree, &call.service)?;
                let resident_modules = &mut context.state.counters.resident_modules;
                plan.can_change_state |= record.is_some_and(|service| !resident_modules.mark_used(service.module_id));
                plan.services.push(QueriedService { record, usage: QueryUsage::default() });
            }
            plan.can_change_state |= request.action.is_subscription()
                && plan.services[index].record.is_some_and(|service| !service.events.has_been_subscribed);
        }
        plan.reads.push(Read {
            origin,
            request,
            service_index,
            shared_index: None,
            is_repetition: false,
            speculation: None,
            has_overlapped: false,
        });
    }
    Ok(plan)
}
