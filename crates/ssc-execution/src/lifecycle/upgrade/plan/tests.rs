//! Random histories of upgrades, undos, writes and moves of slots, against the invariant of the plan.

mod generation;
mod messages;

use std::cell::Cell;

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use ssc_value::schema::{NodeIndex, Schema, ValueSource, check_value, is_subtype};

use self::generation::*;
use self::messages::run_message_history;
use super::*;
use crate::lifecycle::upgrade::checks::ModulePair;

thread_local! {
    pub static DISABLED_CHECK: Cell<Option<Check>> = const { Cell::new(None) };
}

const HISTORY_COUNT: u64 = 3000;

#[derive(Debug, Default)]
struct Counts {
    immediate_beside_suspended: u64,
    drained: u64,
    refused_by_scan: u64,
    with_hidden_members: u64,
}

/// Returns a version that is independent of the deployed one.
type GenerateSchema = fn(&mut ChaCha8Rng) -> Schema;

struct History {
    random: ChaCha8Rng,
    generate_version: Option<GenerateSchema>,
    /// The deployed module is the first.
    live_modules: Vec<LiveModule>,
    /// The values in the continuations of each live module, with their types.
    continuations: Vec<Vec<(NodeIndex, Item)>>,
    earlier_schemas: Vec<Schema>,
    storage: BTreeMap<String, Item>,
    formats: StorageFormats,
}

fn get_schema(module: &LiveModule) -> &Schema {
    module.schema.declared.as_ref().unwrap()
}

impl History {
    fn run_upgrade(&mut self, counts: &mut Counts) {
        let schema = match (self.random.random_bool(0.3), self.generate_version) {
            (true, _) => self.earlier_schemas.choose(&mut self.random).unwrap().clone(),
            (false, Some(generate_version)) => generate_version(&mut self.random),
            (false, None) => mutate_schema(&mut self.random, get_schema(&self.live_modules[0]).clone()),
        };
        let (new, mut findings) = (&ModuleSchema::from(schema.clone()), ScanFindings::default());
        let (formats, nonempty_prefixes) = (&self.formats, &self.storage.keys().cloned().collect());
        let compute_plan = |live_modules: &[LiveModule], findings: &ScanFindings| {
            let change = ModuleChange {
                live_modules,
                new,
                formats,
                nonempty_prefixes,
                has_retained_events: false,
                unchecked_fields: &[],
                is_forced: true,
                is_undo: false,
                findings,
            };
            plan_upgrade(change, &mut StepBudget::default()).unwrap()
        };
        for field in compute_plan(&self.live_modules, &findings).field_scans {
            let Some(value) = self.storage.get(&field.prefix).map(Item::encode) else { continue };
            let (modules, entry) = (
                ModulePair { deployed: &self.live_modules[0].schema, new, formats, withdrawn: &[] },
                (field.prefix.as_bytes(), &*value),
            );
            if modules.check_entry(&field, entry, true, &mut findings, &mut StepBudget::default()).is_err() {
                counts.refused_by_scan += 1;
                return;
            }
        }
        let (mut plan, mut has_drained) = (compute_plan(&self.live_modules, &findings), false);
        while let Some(index) = (0..self.live_modules.len())
            .find(|index| self.live_modules[*index].is_suspended && plan.drain_causes[*index].is_some())
        {
            if self.random.random_bool(0.5) {
                return;
            }
            end_invocations(&mut self.live_modules, &mut self.continuations, index);
            (plan, has_drained) = (compute_plan(&self.live_modules, &findings), true);
        }
        counts.drained += u64::from(has_drained);
        counts.immediate_beside_suspended += u64::from(!has_drained && self.live_modules[0].is_suspended);
        counts.with_hidden_members += u64::from(plan.formats.stored_types.has_hidden_members());
        self.formats = StorageFormats::decode(&plan.formats.encode().unwrap()).unwrap();
        self.live_modules.insert(0, LiveModule { schema: new.clone(), ..LiveModule::default() });
        self.continuations.insert(0, Vec::new());
        if !self.live_modules[1].is_suspended {
            end_invocations(&mut self.live_modules, &mut self.continuations, 1);
        }
        self.earlier_schemas.push(schema);
    }

    /// Lets a live module keep a part of a stored value across an await, or write a new, stored or kept part.
    fn run_transaction(&mut self) {
        let (index, random) = (self.random.random_range(0..self.live_modules.len()), &mut self.random);
        let schema = get_schema(&self.live_modules[index]);
        let mut parts = Vec::new();
        for field in &schema.storage_fields {
            let Some(value) = self.storage.get_mut(&field.prefix) else { continue };
            visit_parts(schema, field.node, value, &mut |node, part| parts.push((node, part.clone())));
        }
        if random.random_bool(0.3) {
            self.continuations[index].extend(parts);
            self.live_modules[index].is_suspended = true;
            return;
        }
        parts.extend_from_slice(&self.continuations[index]);
        let field = schema.storage_fields.choose(random).unwrap();
        if random.random_bool(0.15) {
            self.storage.remove(&field.prefix);
            return;
        }
        let value =
            self.storage.entry(field.prefix.clone()).or_insert_with(|| generate_item(random, schema, field.node));
        visit_parts(schema, field.node, value, &mut |node, part| {
            let source = parts.iter().filter(|(other, _)| *other == node).choose(random);
            match (random.random_range(0..4), source) {
                (0, Some((_, source))) => *part = source.clone(),
                (1, _) => *part = generate_item(random, schema, node),
                _ => {}
            }
        });
    }

    /// Checks that all live modules would decode each stored or kept value after any move to a storage field of its type.
    fn check_possible_moves(&self) -> std::result::Result<(), String> {
        let mut writes = BTreeSet::new();
        for (module, continuation) in self.live_modules.iter().zip(&self.continuations) {
            let fields = &get_schema(module).storage_fields;
            let stored = fields.iter().filter_map(|field| Some((field.node, self.storage.get(&field.prefix)?)));
            for (node, value) in stored.chain(continuation.iter().map(|(node, value)| (*node, value))) {
                writes.extend(fields.iter().filter(|field| field.node == node).map(|field| (&field.prefix, value)));
            }
        }
        for (prefix, value) in writes {
            for schema in self.live_modules.iter().map(get_schema) {
                let Some(field) = schema.storage_fields.iter().find(|field| field.prefix == *prefix) else { continue };
                check_value(schema, field.node, &value.encode(), ValueSource::Storage)
                    .map_err(|mismatch| format!("{mismatch} in {value:?}"))?;
            }
        }
        Ok(())
    }

    /// Checks that all live modules decode each value, and read it as every earlier reader has.
    fn check_invariant(&mut self) -> std::result::Result<(), String> {
        self.check_possible_moves()?;
        for schema in self.live_modules.iter().map(get_schema) {
            for field in &schema.storage_fields {
                let Some(value) = self.storage.get_mut(&field.prefix) else { continue };
                confirm_meaning(schema, field.node, value)?;
            }
        }
        Ok(())
    }
}

fn end_invocations(live_modules: &mut Vec<LiveModule>, continuations: &mut Vec<Vec<(NodeIndex, Item)>>, index: usize) {
    (live_modules[index].is_suspended, continuations[index]) = (false, Vec::new());
    if index > 0 {
        live_modules.remove(index);
        continuations.remove(index);
    }
}

fn run_history(seed: u64, counts: &mut Counts) -> std::result::Result<(), String> {
    run_versions(seed, (seed % 2 == 1).then_some(generate_open_schema), counts)
}

/// Without `generate_version`, each version is a mutation of the deployed one.
fn run_versions(
    seed: u64,
    generate_version: Option<GenerateSchema>,
    counts: &mut Counts,
) -> std::result::Result<(), String> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let schema = generate_version.unwrap_or(generate_schema)(&mut random);
    let module = LiveModule { schema: schema.clone().into(), ..LiveModule::default() };
    let mut history = History {
        random,
        generate_version,
        formats: module.schema.key_layouts.clone().into(),
        live_modules: vec![module],
        continuations: vec![Vec::new()],
        earlier_schemas: vec![schema],
        storage: BTreeMap::new(),
    };
    for _ in 0..80 {
        match history.random.random_range(0..100) {
            0..35 => history.run_upgrade(counts),
            35..42 => {
                let index = history.random.random_range(0..history.live_modules.len());
                end_invocations(&mut history.live_modules, &mut history.continuations, index);
            }
            _ => history.run_transaction(),
        }
        history.check_invariant()?;
    }
    Ok(())
}

fn read_history_count() -> u64 {
    std::env::var("SSC_UPGRADE_HISTORY_COUNT").map_or(HISTORY_COUNT, |count| count.parse().unwrap())
}

#[test]
fn every_live_module_decodes_every_stored_value() {
    let history_count = read_history_count();
    let mut counts = Counts::default();
    // In those histories, two suspended modules meet in a hidden field, and a variant fits a struct.
    (0..history_count)
        .chain([7903, 11952])
        .for_each(|seed| assert_eq!(run_history(seed, &mut counts), Ok(()), "seed {seed}"));
    for seed in 0..history_count / 2 {
        assert_eq!(
            run_versions(seed, Some(generate_nested_schema), &mut Counts::default()),
            Ok(()),
            "nested, seed {seed}"
        );
    }
    let Counts { immediate_beside_suspended, drained, refused_by_scan, with_hidden_members } = counts;
    assert!(
        [immediate_beside_suspended, drained, refused_by_scan, with_hidden_members]
            .iter()
            .all(|count| *count > history_count),
        "{counts:?}"
    );
}

#[test]
fn invariant_needs_each_check() {
    use Check::*;
    for check in [
        RetypedField,
        AddedField,
        StoredConflict,
        SuspendedWriter,
        SuspendedReader,
        SuspendedConflict,
        WrittenType,
        OwnCall,
        WithdrawnModule,
    ] {
        DISABLED_CHECK.set(Some(check));
        let violation = (0..20 * HISTORY_COUNT).find_map(|seed| {
            let result =
                run_history(seed, &mut Counts::default()).and(run_message_history(seed, &mut Default::default()));
            Some((seed, result.err()?))
        });
        println!("{check:?}: the first violation is {violation:?}");
        assert!(violation.is_some(), "no history needs {check:?}");
    }
}

#[test]
fn supertype_decodes_each_value_of_its_subtype() {
    let mut subtype_count = 0;
    for seed in 0..20_000 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let writer = generate_schema(random);
        let reader = mutate_schema(random, writer.clone());
        let (written, read) = (writer.storage_fields[0].node, reader.storage_fields[0].node);
        for (usage, source) in [
            (Usage::Storage, ValueSource::Storage),
            (Usage::Parameter, ValueSource::Closed),
            (Usage::Reply, ValueSource::Service),
        ] {
            if is_subtype(writer.get_type(written), reader.get_type(read), usage) {
                subtype_count += 1;
                for value in std::iter::repeat_with(|| generate_item(random, &writer, written)).take(4) {
                    let mismatch = check_value(&reader, read, &value.encode(), source).err();
                    assert_eq!(mismatch, None, "seed {seed}, {usage:?}, {value:?}");
                }
            }
        }
    }
    assert!((10_000..50_000).contains(&subtype_count), "{subtype_count}");
}
