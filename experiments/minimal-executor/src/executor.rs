//! Deduplicates requests, runs them and their calls to completion within the block, and hashes the outcomes.

use std::collections::VecDeque;
use std::collections::hash_map::Entry as MapEntry;

use foldhash::HashMap;
use ssc_crypto::MerkleTree;
use ssc_runtime::{Compiler, End, Entry, Module, Runtime};
use ssc_types::{
    Action, Bytes, CallOutcome, Caller, Digest, MethodName, Nonce, PublicKey, RequestId, RequestOutcome, ServiceName,
};

use crate::host::{Calls, Results, Service, TransactionHost};
use crate::storage::{Table, WriteLog};

const FUEL_LIMIT: u64 = 50_000_000;
/// Five minutes of blocks of 25 ms.
const RETAINED_BLOCK_COUNT: usize = 12_000;

pub struct Request {
    pub id: RequestId,
    pub nonce: Nonce,
    pub caller: Caller,
    pub action: Action,
}

pub struct ExecutedBlock {
    pub outcomes: Vec<(RequestId, RequestOutcome)>,
    pub reply_tree: MerkleTree,
}

/// Who gets the reply of an invocation.
#[derive(Clone, Copy)]
enum Origin {
    Deployment,
    Request { index: usize },
    Call { invocation_index: usize, handle: usize },
}

struct SuspendedInvocation {
    service_index: usize,
    caller: Caller,
    origin: Origin,
    continuation: Bytes,
    results: Results,
    open_call_count: usize,
}

/// The input of a transaction, apart from its entry point.
struct Task<'a> {
    service_index: usize,
    caller: &'a Caller,
    origin: Origin,
    argument: &'a [u8],
    results: Results,
}

pub struct Executor {
    runtime: Runtime,
    modules: Vec<Module>,
    services: Vec<Service>,
    service_indices: HashMap<ServiceName, usize>,
    /// The accepted updates, with the reply of each finished one.
    updates: HashMap<RequestId, Option<Bytes>>,
    update_ids_by_block: VecDeque<Vec<RequestId>>,
    writes: WriteLog,
    calls: Calls,
    suspended: Vec<Option<SuspendedInvocation>>,
    /// By the index of the request.
    replies: Vec<(usize, Bytes)>,
}

impl Executor {
    pub fn new() -> Self {
        Self {
            runtime: Runtime::new().unwrap(),
            modules: Vec::new(),
            services: Vec::new(),
            service_indices: HashMap::default(),
            updates: HashMap::default(),
            update_ids_by_block: VecDeque::new(),
            writes: WriteLog::default(),
            calls: Calls::default(),
            suspended: Vec::new(),
            replies: Vec::new(),
        }
    }

    pub fn deploy_services(
        &mut self,
        names: &[String],
        wasm: &[u8],
        compiler: Compiler,
        argument: &[u8],
        owner: PublicKey,
    ) {
        self.modules.push(self.runtime.load_module_with(wasm, compiler).unwrap());
        for name in names.iter().map(|name| name.parse::<ServiceName>().unwrap()) {
            let (service_index, caller) = (self.services.len(), &Caller::User(owner));
            self.service_indices.insert(name.clone(), service_index);
            self.services.push(Service { name, module_index: self.modules.len() - 1, table: Table::default() });
            let task = Task { service_index, caller, origin: Origin::Deployment, argument, results: Results::new() };
            self.run_transaction(Entry::Init, task);
        }
    }

    #[inline(never)]
    pub fn execute_block(&mut self, requests: &[Request]) -> ExecutedBlock {
        let mut update_ids = Vec::new();
        for (index, Request { id, caller, action, .. }) in requests.iter().enumerate() {
            let (Action::Update(call) | Action::Query(call)) = action else { panic!("{action:?} is not supported") };
            if matches!(action, Action::Update(_)) {
                match self.updates.entry(*id) {
                    MapEntry::Vacant(entry) => _ = entry.insert(None),
                    MapEntry::Occupied(entry) => {
                        self.replies.extend(entry.get().clone().map(|reply| (index, reply)));
                        continue;
                    }
                }
                update_ids.push(*id);
            }
            self.start_invocation(&call.service, &call.method, &call.argument, caller, Origin::Request { index });
        }
        self.run_calls();
        self.update_ids_by_block.push_back(update_ids);
        if self.update_ids_by_block.len() > RETAINED_BLOCK_COUNT {
            self.update_ids_by_block.pop_front().iter().flatten().for_each(|id| _ = self.updates.remove(id));
        }
        self.finish_block(requests)
    }

    fn run_calls(&mut self) {
        let mut calls = Calls::default();
        while !self.calls.entries.is_empty() {
            std::mem::swap(&mut calls, &mut self.calls);
            for call in calls.entries.drain(..) {
                let sender = self.suspended[call.invocation_index].as_ref().expect("Beryl awaits every call");
                let caller = Caller::Service(self.services[sender.service_index].name.clone());
                let origin = Origin::Call { invocation_index: call.invocation_index, handle: call.handle };
                self.start_invocation(&call.service, &call.method, &calls.arguments[call.argument], &caller, origin);
            }
            calls.arguments.clear();
        }
        if calls.entries.capacity() > self.calls.entries.capacity() {
            self.calls = calls;
        }
        self.suspended.clear();
    }

    fn finish_block(&mut self, requests: &[Request]) -> ExecutedBlock {
        let (leaves, outcomes): (Vec<Digest>, _) = (self.replies.drain(..))
            .map(|(index, reply)| {
                let Request { id, nonce, action, .. } = &requests[index];
                if matches!(action, Action::Update(_)) {
                    self.writes.append_record(&id.0, &reply);
                    self.updates.insert(*id, Some(reply.clone()));
                }
                let outcome = RequestOutcome::Completed(CallOutcome::Replied(reply));
                (outcome.compute_leaf(id, nonce), (*id, outcome))
            })
            .unzip();
        self.writes.finish_block();
        ExecutedBlock { outcomes, reply_tree: MerkleTree::new(leaves) }
    }

    fn start_invocation(
        &mut self,
        service: &ServiceName,
        method: &MethodName,
        argument: &[u8],
        caller: &Caller,
        origin: Origin,
    ) {
        let service_index = self.service_indices[service];
        let method = self.modules[self.services[service_index].module_index].find_method(method.as_str()).unwrap();
        self.run_transaction(
            Entry::Method(method),
            Task { service_index, caller, origin, argument, results: Results::new() },
        );
    }

    fn run_transaction(&mut self, entry: Entry, task: Task) {
        let Task { service_index, caller, origin, argument, mut results } = task;
        let service = &mut self.services[service_index];
        let (writes, calls, invocation_index) = (&mut self.writes, &mut self.calls, self.suspended.len());
        let mut host =
            TransactionHost { service, caller, argument, writes, calls, invocation_index, results: &mut results };
        let transaction = self.runtime.run(&mut self.modules[service.module_index], entry, FUEL_LIMIT, &mut host);
        self.writes.commit_writes(&mut service.table);
        match transaction.unwrap().end {
            End::Replied { value, is_error: false } => self.deliver_reply(origin, value),
            End::Suspended { continuation, handles, .. } => {
                let (caller, open_call_count) = (caller.clone(), handles.len());
                let invocation =
                    SuspendedInvocation { service_index, caller, origin, continuation, results, open_call_count };
                self.suspended.push(Some(invocation));
            }
            end => panic!("a transaction of {} ended with {end:?}", service.name),
        }
    }

    fn deliver_reply(&mut self, origin: Origin, reply: Bytes) {
        match origin {
            Origin::Deployment => {}
            Origin::Request { index } => self.replies.push((index, reply)),
            Origin::Call { invocation_index, handle } => {
                let store_result = |invocation: &mut SuspendedInvocation| {
                    invocation.results[handle] = Some(reply);
                    invocation.open_call_count -= 1;
                    invocation.open_call_count == 0
                };
                if let Some(invocation) = self.suspended[invocation_index].take_if(store_result) {
                    let SuspendedInvocation { service_index, caller, origin, continuation, results, .. } = invocation;
                    let task = Task { service_index, caller: &caller, origin, argument: &[], results };
                    self.run_transaction(Entry::Resume(&continuation), task);
                }
            }
        }
    }
}
