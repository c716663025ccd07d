//! The end of one protocol version, and the start of the next one from its last checkpoint.
//!
//! **Invariant: no executor runs a block of another version.** The block that completes the key of an upgrade freezes the
//! state. Its descendants execute nothing, and the last of them hands over. The next version skips them all.

use ssc_crypto::Genesis;
use ssc_store::StateTree;
use ssc_types::{GroupId, Handover, Header, StateError, StateWrite, codec};

use super::Executor;
use crate::block::group_state::GroupState;
use crate::resources::reported_costs::ReportedCosts;
use crate::state::keys::decode_record;
use crate::state::protocol_version::{FrozenState, start_version};
use crate::{BlockInput, ExecutionError, ModuleCache, ModuleSettings};

/// Converts a state of the version before `version`. It must depend on that state alone. Its writes stay in memory, and
/// the group pauses meanwhile, so a release converts a large table in later blocks instead.
fn convert_state(tree: &mut StateTree, version: u32) -> Result<(), StateError> {
    start_version(tree, version)?;
    ReportedCosts::remove_record(tree);
    #[cfg(feature = "test-release")]
    crate::block::test_release::convert_state(tree, version)?;
    Ok(())
}

/// Returns the header that stands for the handover block in the next version. `upgrade` has the handover, and may be
/// that of any descendant, so no other field of it is used.
pub fn build_start_header(upgrade: &Header) -> Header {
    let Handover { height, view, block_digest, .. } = *upgrade.handover.as_ref().expect("an upgrade has a handover");
    let Header { epoch, checkpoint, reply_root, stream_root, .. } = *upgrade;
    let handover = upgrade.handover.clone();
    Header { epoch, view, height, block_digest, checkpoint, reply_root, stream_root, handover, ..Header::default() }
}

impl Executor {
    /// As [`Self::open_with_version`], for a group whose last upgrade has the header `upgrade`. If `tree` has opened at the
    /// checkpoint that it names, the executor converts that state, and continues from the handover.
    pub fn open_after_upgrade(
        genesis: Genesis,
        (group, version): (GroupId, u32),
        mut tree: StateTree,
        upgrade: Option<&Header>,
    ) -> Result<Self, ExecutionError> {
        let Some(upgrade) = upgrade.filter(|upgrade| upgrade.checkpoint == tree.get_durable_checkpoint()) else {
            return Self::open_with_version(genesis, (group, version), tree);
        };
        let annotation = tree.get_checkpoint_annotation().expect("the last checkpoint follows a block");
        let (parent, start): (Header, _) =
            (decode_record(b"checkpoint annotation", &annotation)?, build_start_header(upgrade));
        tree.begin_upgrade(start.height);
        convert_state(&mut tree, version)?;
        tree.finish_upgrade(|summary| {
            let parent_header_digest = parent.compute_digest();
            codec::encode(&Header {
                time: parent.time,
                parent_header_digest,
                state_digest: summary.state_digest,
                ..start
            })
        });
        let executor = Self::open_with_version(genesis, (group, version), tree)?;
        let has_move = executor.state.as_ref().is_some_and(|state| state.moves.has_unfinished_batch());
        assert!(!has_move, "group {group} has frozen its state during a move");
        Ok(executor)
    }

    /// Checks that `version` can convert and load `tree`, which has opened at any checkpoint of the version before.
    ///
    /// While `may_compile` returns true, it then loads the modules in use. The code cache holds nothing for a new binary, so
    /// the first blocks of `version` would otherwise compile them all.
    pub fn try_upgrade(
        genesis: &Genesis,
        (group, version): (GroupId, u32),
        mut tree: StateTree,
        settings: &ModuleSettings,
        may_compile: impl Fn() -> bool,
    ) -> Result<(), ExecutionError> {
        tree.begin_upgrade(tree.get_height() + 1);
        convert_state(&mut tree, version)?;
        tree.finish_block();
        let (state, mut modules) = (GroupState::load(genesis, (group, version), &tree, None)?, ModuleCache::new()?);
        modules.apply_settings(&ModuleSettings { memory_bytes: 0, ..settings.clone() });
        let mut ids = state.counters.resident_modules.iter_ids().take_while(|_| may_compile());
        ids.try_for_each(|id| modules.load_module(&tree, id).map(drop))
    }

    /// Lets the following blocks execute as if no upgrade or other handover were pending, and without tasks, for a restore into another cluster.
    pub fn abandon_upgrade(&mut self) {
        self.is_upgrade_abandoned = true;
        self.state.iter_mut().for_each(|state| state.frozen = None);
        self.tree.set_frozen(false);
    }

    /// Returns the handover of the frozen state, for the block `input`.
    pub(super) fn build_upgrade_handover(&self, input: &BlockInput) -> Option<Handover> {
        let FrozenState { key, members } = self.state.as_ref()?.frozen.clone()?;
        Some(Handover { height: input.height, view: input.view, block_digest: input.block_digest, key, members })
    }

    /// Applies the key generation messages of the open block `input`. Returns its handover, unless that is an upgrade.
    /// `previous_registry` is that of its parent.
    pub(super) fn advance_key_generation(
        &mut self,
        input: &BlockInput,
        previous_registry: &ssc_types::Registry,
    ) -> Option<Handover> {
        if self.is_upgrade_abandoned {
            return None;
        }
        let (state, registry, index) = (self.state.as_mut()?, self.history.get_registry(), self.group.to_index());
        let release = &registry.groups[index].next_release;
        // A member sends the messages of an attempt only after it has tried the release of that attempt.
        if *release != previous_registry.groups[index].next_release {
            state.key_generations.remove_attempt(&mut self.tree);
        }
        // A move copies records without converting them.
        let may_freeze = !state.moves.has_unfinished_batch();
        // The next key would give a draw another value.
        let has_coin = state.draws.iter_coins().any(|coin| coin.key == registry.groups[index].key);
        let may_finish = |tree: &mut StateTree| !has_coin && (release.is_none() || (may_freeze && tree.try_freeze()));
        let mut handover = state.key_generations.apply_block(&mut self.tree, registry, self.group, input, may_finish);
        if let Some(Handover { key, members, .. }) = handover.take_if(|_| release.is_some()) {
            self.tree.put_record(&FrozenState::build_key(), state.frozen.insert(FrozenState { key, members }), true);
        }
        if release.is_some() || previous_registry.groups[index].next_release.is_some() || !state.draws.is_empty() {
            self.next_work_time = state.compute_next_work_time(registry, self.group);
        }
        handover
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ssc_store::{BlockInfo, MemoryFileSystem, TreeSettings};
    use ssc_types::{Registry, StateRead, Timestamp};

    use super::*;
    use crate::block::group_state::Counters;
    use crate::resources::reported_costs::Costs;
    use crate::state::keys::Table;

    const GROUP: GroupId = GroupId(0);

    /// Returns the genesis of one group of 4, and its empty state with an open block.
    fn open_state() -> (Arc<Registry>, StateTree) {
        let registry = ssc_crypto::deal_cluster(&[4], |id| id.to_string(), [3; 32]).0;
        let file_system = Arc::new(MemoryFileSystem::new());
        let mut tree = StateTree::open(file_system, TreeSettings::default(), &registry.limits).unwrap();
        tree.begin_block(BlockInfo { height: 1, time: Timestamp(1), log_bytes: 0, executes_nothing: false });
        (registry.into(), tree)
    }

    fn write_counters(tree: &mut StateTree, version: u32) {
        let counters = Counters { last_sequence: 77, ..Counters::default() };
        tree.put_record(&Table::Counters.build_key(&[]), &(version, counters), false);
    }

    fn convert_and_load(registry: &Arc<Registry>, tree: &mut StateTree, version: u32) -> GroupState {
        convert_state(tree, version).unwrap();
        GroupState::load(&registry.clone().into(), (GROUP, version), tree, None).unwrap()
    }

    #[test]
    fn reported_costs_of_version_4_are_removed_and_can_be_reported_again() {
        let (registry, mut tree) = open_state();
        let (group, key) = (&registry.groups[0], Table::ReportedCosts.build_key(&[]));
        // The layout of version 4: the reports, the end of the cooldown, and the services with a long task.
        let costs = (50_000u64, vec![1u64], vec![("a/slow", 8u64)], 100u64, 0u64);
        let reports = Vec::from_iter(group.members.iter().map(|member| (member.key, &costs)));
        tree.put_record(&key, &(reports, Timestamp(9000), vec!["a/slow"]), true);
        write_counters(&mut tree, 4);
        assert!(ReportedCosts::load(&tree, group).is_err(), "version 5 decodes the record without a conversion");

        let mut state = convert_and_load(&registry, &mut tree, 5);
        assert_eq!((tree.get(&key).unwrap(), state.costs.get_group_costs()), (None, &Costs::default()));
        let report = Costs { read_fuel: 50_000, ..Costs::default() };
        group.members.iter().for_each(|member| state.costs.set_report(&mut tree, group, member.key, &report));
        assert_eq!(ReportedCosts::load(&tree, group).unwrap().get_group_costs(), &report);
    }

    #[test]
    fn frozen_state_of_version_4_keeps_its_counters_and_executes_again() {
        let (registry, mut tree) = open_state();
        let frozen = FrozenState { key: registry.groups[0].key, members: registry.groups[0].members.clone() };
        tree.put_record(&FrozenState::build_key(), &frozen, true);
        write_counters(&mut tree, 4);
        let state = convert_and_load(&registry, &mut tree, 5);
        assert_eq!((state.counters.last_sequence, state.frozen.is_some()), (77, false));
    }

    #[test]
    fn state_without_an_executed_block_is_converted() {
        let (registry, mut tree) = open_state();
        assert_eq!(convert_and_load(&registry, &mut tree, 5).counters.last_sequence, 0);
    }

    #[test]
    fn only_the_state_of_the_preceding_version_is_converted() {
        for version in [3, 5] {
            let mut tree = open_state().1;
            write_counters(&mut tree, version);
            let message = convert_state(&mut tree, 5).unwrap_err().to_string();
            assert!(message.ends_with(&format!("it has protocol version {version}; expected version 4")), "{message}");
        }
    }

    #[cfg(feature = "test-release")]
    #[test]
    fn registry_records_are_converted_only_for_the_test_release() {
        let (mut tree, key) = (open_state().1, Table::Registry.build_key(&[0]));
        tree.put_record(&key, &7u8, true);
        for (version, expected) in [(5, &[7][..]), (6, &[0x55, 7])] {
            convert_state(&mut tree, version).unwrap();
            assert_eq!(tree.get(&key).unwrap().unwrap(), expected);
        }
    }
}
