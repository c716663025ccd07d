//! Prints the fixed CPU time and traffic of a block per replica: consensus, signatures and encoding, without I/O.
//! With the argument `--broadcast-votes`, votes go to all members.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use ssc_consensus::{Action, Consensus, ConsensusConfig, ConsensusSettings, Recipient, SafetyRecord};
use ssc_crypto::{RandomSource, deal_cluster};
use ssc_types::{Bytes, GROUP_SIZES, GroupId, Header, MemberIndex, Now, codec};

const BLOCK_COUNT: usize = 500;

struct Group {
    replicas: Vec<Consensus>,
    /// Sender, recipient and message.
    messages: VecDeque<(MemberIndex, MemberIndex, Bytes)>,
    cpu_times: Vec<Duration>,
    message_count: usize,
    message_bytes: usize,
}

impl Group {
    fn start(member_count: usize) -> Self {
        let (registry, mut keys) = deal_cluster(&[member_count], |_| String::new(), [1; 32]);
        let replicas = (0..).zip(keys.remove(0)).map(|(member, keys)| {
            let (scope, group) = (registry.get_scope(GroupId(0)), registry.groups[0].clone());
            let broadcasts_votes = std::env::args().any(|argument| argument == "--broadcast-votes");
            let settings = ConsensusSettings { broadcasts_votes, ..ConsensusSettings::default() };
            let (identity, key_share) = (keys.identity, Some(keys.group_share));
            let config =
                ConsensusConfig { scope, member, group, identity, key_share, past_epochs: Vec::new(), settings };
            let safety = Some(SafetyRecord::create_initial());
            Consensus::new(
                config,
                &Header::default(),
                None,
                safety,
                Vec::new(),
                RandomSource::OperatingSystem(|| 0),
                Now::default(),
            )
        });
        let (replicas, cpu_times) = (replicas.collect(), vec![Duration::ZERO; member_count]);
        let mut group = Self { replicas, messages: VecDeque::new(), cpu_times, message_count: 0, message_bytes: 0 };
        for member in 0..member_count as MemberIndex {
            for peer in (0..member_count as MemberIndex).filter(|peer| *peer != member) {
                group.apply_input(member, |replica| replica.handle_peer_connected(Now::default(), peer));
            }
        }
        group.deliver_messages();
        group
    }

    fn apply_input(&mut self, member: MemberIndex, input: impl FnOnce(&mut Consensus)) {
        let (start, now, member_count) = (Instant::now(), Now::default(), self.replicas.len() as MemberIndex);
        let replica = &mut self.replicas[usize::from(member)];
        input(replica);
        while let Some(action) = replica.poll_action() {
            match action {
                Action::Send { to, message, .. } => {
                    let encoded = codec::encode(&message);
                    let is_recipient =
                        |peer: &_| to == Recipient::Member(*peer) || to == Recipient::AllPeers && *peer != member;
                    self.messages
                        .extend((0..member_count).filter(is_recipient).map(|peer| (member, peer, encoded.clone())));
                }
                Action::Persist(safety) => drop(std::hint::black_box(codec::encode(&safety))),
                Action::StorePayload(block) => replica.handle_payload_stored(now, block.get_digest()),
                Action::Execute(blocks) => {
                    for block in blocks {
                        let header =
                            Header { height: block.height, block_digest: block.get_digest(), ..Header::default() };
                        replica.handle_executed(now, &header);
                    }
                }
                Action::Commit { certificate, .. } => {
                    replica.set_applied_height(now, certificate.unwrap().header.height)
                }
                Action::EndEpoch(_) => unreachable!("no epoch ends"),
            }
        }
        self.cpu_times[usize::from(member)] += start.elapsed();
    }

    fn deliver_messages(&mut self) {
        while let Some((from, to, encoded)) = self.messages.pop_front() {
            if from != to {
                self.message_count += 1;
                self.message_bytes += encoded.len();
            }
            self.apply_input(to, |replica| {
                replica.handle_message(Now::default(), from, codec::decode(&encoded).unwrap()).unwrap()
            });
        }
    }
}

fn main() {
    println!(
        "| Replicas | Leader, µs | Signing follower, µs | Other follower, µs | Messages | Bytes |\n|---|---|---|---|---|---|"
    );
    for member_count in GROUP_SIZES {
        let mut group = Group::start(member_count);
        let mut samples = Vec::new();
        for _ in 0..BLOCK_COUNT {
            group.cpu_times.fill(Duration::ZERO);
            (group.message_count, group.message_bytes) = (0, 0);
            group.apply_input(0, |leader| leader.propose(Now::default(), Bytes::new()));
            group.deliver_messages();
            samples.push([0, 1.min(member_count - 1), member_count - 1].map(|index| group.cpu_times[index]));
        }
        assert!(group.replicas.iter().all(|replica| replica.get_status().committed_height == BLOCK_COUNT as u64));
        print!("| {member_count} |");
        for role in 0..3 {
            samples.sort_by_key(|sample| sample[role]);
            let median_us = samples[BLOCK_COUNT / 2][role].as_micros();
            print!(" {} |", if role > 0 && member_count == 1 { String::new() } else { median_us.to_string() });
        }
        println!(" {} | {} |", group.message_count, group.message_bytes);
    }
}
