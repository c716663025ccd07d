//! An exhaustive search of an abstract model of `src/moving/holds.rs`, with three groups.
//!
//! A caller sends numbered calls to a paused callee while both move, singly or in one batch. A third service affects
//! them only through redirects whose ranges contain the callee. So any group may start a refresh at any time, which
//! covers all moves of any number of other services.

use std::collections::{HashSet, VecDeque};

const GROUP_COUNT: usize = 3;

/// A rule that the search can leave out, to show that it finds the consequence.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Rule {
    CallerFenceFollowsLocalCalls,
    NoRefreshAfterAcceptance,
    SealLanes,
    CallerHoldKeepsLaterFences,
    CallerHoldPassesEarlierCalls,
}

#[derive(Debug, PartialEq, Eq)]
enum Violation {
    Order,
    Deadlock,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum HoldKind {
    Refresh,
    Arrival,
    /// With the number of moves of the caller so far, which orders these holds like their IDs.
    Callers(u8),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Fence {
    owner: u8,
    kind: HoldKind,
    is_forwarded: bool,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Hold {
    kind: HoldKind,
    peer: u8,
    fences: Vec<Fence>,
}

impl Hold {
    fn holds_source(&self, source: u8) -> bool {
        self.kind == HoldKind::Refresh || (self.kind == HoldKind::Arrival && source != self.peer)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Message {
    Call(u8),
    Fence(Fence),
    FenceAnswer(HoldKind),
    Handoff { has_caller: bool, has_callee: bool },
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Group {
    /// That of the callee.
    route: u8,
    holds: Vec<Hold>,
    /// The source and the index of each, and for a call of this group the number of earlier moves of the caller.
    held_calls: Vec<(u8, u8, Option<u8>)>,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct State {
    groups: [Group; GROUP_COUNT],
    /// The source, the destination and the content of each message, by stream and then in the order of sending.
    messages: Vec<(u8, u8, Message)>,
    caller_host: Option<u8>,
    sent_count: u8,
    queued_count: u8,
    /// The source of the queued calls that are not sealed.
    open_lane: Option<u8>,
    move_count: u8,
    caller_move_count: u8,
}

struct Step {
    state: State,
    removed_rule: Option<Rule>,
}

impl Step {
    fn get_group(&mut self, group: u8) -> &mut Group {
        &mut self.state.groups[usize::from(group)]
    }

    fn send_message(&mut self, source: u8, destination: u8, message: Message) {
        let index = self.state.messages.partition_point(|other| (other.0, other.1) <= (source, destination));
        self.state.messages.insert(index, (source, destination, message));
    }

    fn start_hold(&mut self, owner: u8, kind: HoldKind, peer: u8) {
        self.get_group(owner).holds.push(Hold { kind, peer, fences: Vec::new() });
        self.send_message(owner, peer, Message::Fence(Fence { owner, kind, is_forwarded: false }));
    }

    fn dispatch_call(&mut self, group: u8, source: u8, index: u8, move_count: Option<u8>) -> Result<(), Violation> {
        let holds_earlier_calls = self.removed_rule == Some(Rule::CallerHoldPassesEarlierCalls);
        let holds_call = |hold: &Hold| match hold.kind {
            HoldKind::Callers(id) => move_count.is_some_and(|count| count >= id || holds_earlier_calls),
            _ => hold.holds_source(source),
        };
        let Group { route, holds, held_calls } = self.get_group(group);
        let route = *route;
        if holds.iter().any(holds_call) {
            held_calls.push((source, index, move_count));
        } else if route != group {
            self.send_message(group, route, Message::Call(index));
        } else if index == self.state.queued_count && *self.state.open_lane.get_or_insert(source) == source {
            self.state.queued_count += 1;
        } else {
            return Err(Violation::Order);
        }
        Ok(())
    }

    fn dispatch_fence(&mut self, group: u8, source: u8, fence: Fence) -> Result<(), Violation> {
        let route = self.get_group(group).route;
        let follows_callers = !fence.is_forwarded && self.removed_rule != Some(Rule::CallerHoldKeepsLaterFences);
        let holds_fence = |hold: &&mut Hold| match (hold.kind, fence.kind) {
            (HoldKind::Callers(id), HoldKind::Callers(fence_id)) => follows_callers && fence_id > id,
            _ => hold.holds_source(source),
        };
        if let Some(hold) = self.get_group(group).holds.iter_mut().find(holds_fence) {
            hold.fences.push(fence);
        } else if route != group {
            self.send_message(group, route, Message::Fence(Fence { is_forwarded: true, ..fence }));
        } else {
            self.state.open_lane = self.state.open_lane.filter(|_| self.removed_rule == Some(Rule::SealLanes));
            if fence.owner == group {
                return self.handle_fence_answer(group, group, fence.kind);
            }
            self.send_message(group, fence.owner, Message::FenceAnswer(fence.kind));
        }
        Ok(())
    }

    fn handle_fence_answer(&mut self, group: u8, host: u8, kind: HoldKind) -> Result<(), Violation> {
        let Group { route, holds, held_calls } = self.get_group(group);
        let hold = holds.remove(holds.iter().position(|hold| hold.kind == kind).unwrap());
        if kind == HoldKind::Refresh && host != group {
            *route = host;
        }
        std::mem::take(held_calls)
            .into_iter()
            .try_for_each(|(source, index, move_count)| self.dispatch_call(group, source, index, move_count))?;
        hold.fences.into_iter().try_for_each(|fence| self.dispatch_fence(group, group, fence))
    }

    fn hand_off(&mut self, source: u8, destination: u8, has_caller: bool, has_callee: bool) {
        self.state.move_count += 1;
        self.state.caller_move_count += u8::from(has_caller);
        self.state.caller_host = self.state.caller_host.filter(|_| !has_caller);
        self.send_message(source, destination, Message::Handoff { has_caller, has_callee });
        if has_callee {
            (self.get_group(source).route, self.state.open_lane) = (destination, None);
            for index in 0..std::mem::take(&mut self.state.queued_count) {
                self.send_message(source, destination, Message::Call(index));
            }
        }
    }

    fn deliver_message(&mut self, index: usize) -> Result<(), Violation> {
        let (source, group, message) = self.state.messages.remove(index);
        match message {
            Message::Call(index) => self.dispatch_call(group, source, index, None),
            Message::Fence(fence) => {
                let is_local = matches!(fence.kind, HoldKind::Callers(_))
                    && !fence.is_forwarded
                    && self.removed_rule != Some(Rule::CallerFenceFollowsLocalCalls);
                self.dispatch_fence(group, if is_local { group } else { source }, fence)
            }
            Message::FenceAnswer(kind) => self.handle_fence_answer(group, source, kind),
            Message::Handoff { has_caller, has_callee } => {
                if has_callee {
                    self.get_group(group).route = group;
                    self.start_hold(group, HoldKind::Arrival, source);
                }
                if has_caller && self.state.sent_count > 0 {
                    self.start_hold(group, HoldKind::Callers(self.state.caller_move_count), source);
                }
                self.state.caller_host = self.state.caller_host.or(has_caller.then_some(group));
                Ok(())
            }
        }
    }
}

struct Search {
    max_call_count: u8,
    max_move_count: u8,
    removed_rule: Option<Rule>,
}

impl Search {
    fn list_successors(&self, state: &State) -> Result<Vec<State>, Violation> {
        let mut steps = Vec::new();
        let create_step = || Step { state: state.clone(), removed_rule: self.removed_rule };
        let get_stream = |index: usize| (state.messages[index].0, state.messages[index].1);
        for index in (0..state.messages.len()).filter(|&index| index == 0 || get_stream(index - 1) != get_stream(index))
        {
            steps.push_mut(create_step()).deliver_message(index)?;
        }
        if let Some(host) = state.caller_host.filter(|_| state.sent_count < self.max_call_count) {
            let step = steps.push_mut(create_step());
            step.state.sent_count += 1;
            step.dispatch_call(host, host, state.sent_count, Some(state.caller_move_count))?;
        }
        let holds_callee = |group: &Group| group.holds.iter().any(|hold| !matches!(hold.kind, HoldKind::Callers(_)));
        for (id, group) in (0..).zip(&state.groups) {
            let has_accepted = state.messages.iter().any(|(_, destination, message)| {
                *destination == id && matches!(message, Message::Handoff { has_callee: true, .. })
            });
            let may_refresh = !has_accepted || self.removed_rule == Some(Rule::NoRefreshAfterAcceptance);
            if group.route != id && !holds_callee(group) && may_refresh {
                steps.push_mut(create_step()).start_hold(id, HoldKind::Refresh, group.route);
            }
            let peers =
                (0..).zip(&state.groups).filter(|(peer, _)| *peer != id && state.move_count < self.max_move_count);
            for (peer, peer_group) in peers {
                let may_move_caller = state.caller_host == Some(id);
                let may_move_callee = [group, peer_group].iter().all(|group| group.route == id && !holds_callee(group));
                for (has_caller, has_callee) in [(true, false), (false, true), (true, true)] {
                    if (may_move_caller || !has_caller) && (may_move_callee || !has_callee) {
                        steps.push_mut(create_step()).hand_off(id, peer, has_caller, has_callee);
                    }
                }
            }
        }
        Ok(steps.into_iter().map(|step| step.state).collect())
    }

    /// Returns the number of reachable states.
    fn count_states(&self) -> Result<usize, Violation> {
        let mut unvisited = VecDeque::from([0, 1].map(|host| State { caller_host: Some(host), ..State::default() }));
        let mut states = HashSet::<_>::from_iter(unvisited.iter().cloned());
        while let Some(state) = unvisited.pop_front() {
            let has_holds = state.groups.iter().any(|group| !group.holds.is_empty());
            if state.messages.is_empty() && (has_holds || state.queued_count < state.sent_count) {
                return Err(Violation::Deadlock);
            }
            unvisited.extend(self.list_successors(&state)?.into_iter().filter(|next| states.insert(next.clone())));
        }
        Ok(states.len())
    }
}

#[test]
fn no_reachable_state_reorders_or_strands_a_call() {
    let bounds = std::env::var("SSC_FENCE_MODEL_BOUNDS").unwrap_or("2,3".into());
    let (calls, moves) = bounds.split_once(',').expect("expected CALLS,MOVES");
    let search =
        Search { max_call_count: calls.parse().unwrap(), max_move_count: moves.parse().unwrap(), removed_rule: None };
    println!("{} states", search.count_states().unwrap());
}

#[test]
fn removing_any_one_rule_reorders_or_strands_a_call() {
    for (rule, expected) in [
        (Rule::CallerFenceFollowsLocalCalls, Violation::Order),
        (Rule::NoRefreshAfterAcceptance, Violation::Deadlock),
        (Rule::SealLanes, Violation::Order),
        (Rule::CallerHoldKeepsLaterFences, Violation::Order),
        (Rule::CallerHoldPassesEarlierCalls, Violation::Order),
    ] {
        let search = Search { max_call_count: 2, max_move_count: 3, removed_rule: Some(rule) };
        assert_eq!(search.count_states(), Err(expected));
    }
}
