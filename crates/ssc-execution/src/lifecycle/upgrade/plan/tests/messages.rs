//! Random histories of upgrades and undos, with timers and calls that start late, replies, and retained events.

use std::sync::Arc;

use ssc_types::MethodName;
use ssc_value::schema::*;

use super::*;
use crate::lifecycle::withdrawn_modules::{accepts_argument, select_withdrawn_module};

const METHOD: &str = "act";

/// How a reader can take a message for another one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Misreading {
    /// It skips a member that has a value other than its default.
    Truncated,
    /// It reads an element as another field, or `None` as a default.
    Reinterpreted,
    /// It has a field that the writer lacks.
    Defaulted,
}

/// A value, with the type that has written it.
#[derive(Clone, Debug)]
struct Message {
    schema: Schema,
    node: NodeIndex,
    item: Item,
}

impl Message {
    fn generate(random: &mut ChaCha8Rng, schema: &Schema, node: NodeIndex) -> Self {
        Self { item: generate_item(random, schema, node), schema: schema.clone(), node }
    }

    /// Returns an argument for the module `schema`, if that has the method.
    fn generate_argument(random: &mut ChaCha8Rng, schema: &Schema) -> Option<Self> {
        schema.find_method(METHOD).map(|_| Self::generate(random, schema, get_parameters(schema)))
    }

    fn list_misreadings(&self, reader: &Schema, node: NodeIndex) -> BTreeSet<Misreading> {
        let mut misreadings = BTreeSet::new();
        collect_misreadings((&self.schema, self.node), (reader, node), &self.item, &mut misreadings);
        misreadings
    }

    /// Checks that the module `reader`, which decodes this argument, reads all of it as it was sent.
    fn check_argument(&self, reader: &Schema) -> std::result::Result<(), String> {
        let mut misreadings = self.list_misreadings(reader, get_parameters(reader));
        misreadings.remove(&Misreading::Defaulted);
        if misreadings.is_empty() { Ok(()) } else { Err(format!("the argument {:?} is {misreadings:?}", self.item)) }
    }
}

fn collect_misreadings(
    (writer, written): (&Schema, NodeIndex),
    (reader, read): (&Schema, NodeIndex),
    item: &Item,
    misreadings: &mut BTreeSet<Misreading>,
) {
    let mut parts = Vec::new();
    match (&writer.nodes[written], &reader.nodes[read], item) {
        (_, _, Item::Null) => {}
        (Node::Option(content), ..) => parts.push((*content, read, item)),
        (_, Node::Option(content), _) => parts.push((written, *content, item)),
        (Node::Struct(old), Node::Struct(new), _) => {
            let find_field = |fields: &'_ [Field], name: &str| fields.iter().position(|field| field.name == name);
            for (index, field) in old.fields.iter().enumerate() {
                let (value, new_index) = match item {
                    Item::Fields(elements) => (&elements[index].1, Some(index)),
                    Item::Map(members) => (&members[&field.name], find_field(&new.fields, &field.name)),
                    _ => unreachable!("{item:?} is no struct"),
                };
                match new_index.and_then(|index| new.fields.get(index)) {
                    None if *value == Item::Null || field.default == Some(value.encode()) => {}
                    None => _ = misreadings.insert(Misreading::Truncated),
                    Some(new) if *value == Item::Null && (new.name != field.name || new.default.is_none()) => {}
                    Some(new) if *value == Item::Null || new.name != field.name => {
                        misreadings.insert(Misreading::Reinterpreted);
                    }
                    Some(new) => parts.push((field.node, new.node, value)),
                }
            }
            let is_absent = |field: &Field| find_field(&old.fields, &field.name).is_none();
            misreadings.extend(new.fields.iter().any(is_absent).then_some(Misreading::Defaulted));
        }
        (Node::Enum(old), Node::Enum(new), _) => {
            let (name, content) = match item {
                Item::Name(name) => (name, None),
                Item::Map(members) => members.iter().map(|(name, content)| (name, Some(content))).next().unwrap(),
                _ => unreachable!("{item:?} is no variant"),
            };
            match [old, new].map(|definition| definition.variants.iter().find(|variant| variant.name == *name)) {
                [Some(old), Some(new)] => parts.extend((|| Some((old.content?, new.content?, content?)))()),
                _ => _ = misreadings.insert(Misreading::Truncated),
            }
        }
        (old, new @ (Node::List(_) | Node::Set(_) | Node::Tuple(_)), Item::Array(elements)) => {
            let children = old.list_children().into_iter().cycle().zip(new.list_children().into_iter().cycle());
            parts.extend(children.zip(elements).map(|((old, new), element)| (old, new, element)));
        }
        _ => {}
    }
    parts.into_iter().for_each(|(old, new, part)| collect_misreadings((writer, old), (reader, new), part, misreadings));
}

/// Returns a module without storage. The type of the first storage field of `source` gives its parameters, and that of the last one
/// its reply and its event.
fn build_module(source: &Schema, has_method: bool) -> Schema {
    let [parameter, reply] =
        [source.storage_fields.first(), source.storage_fields.last()].map(|field| field.unwrap().node);
    let parameters = match &source.nodes[parameter] {
        Node::Struct(definition) => definition.fields.clone(),
        _ => vec![Field { name: "a".into(), node: parameter, default: None }],
    };
    let mut nodes = source.nodes.clone();
    nodes.push(Node::Struct(Struct { name: String::new(), layout: StructLayout::Array, fields: parameters.clone() }));
    let method = Method { name: METHOD.into(), kind: MethodKind::Update, is_async: false, parameters, reply };
    Schema {
        nodes,
        methods: Vec::from_iter(has_method.then_some(method)),
        exported_types: vec![reply],
        ..Schema::default()
    }
}

/// Returns the `array` struct of the parameters of a result of [`build_module`].
fn get_parameters(schema: &Schema) -> NodeIndex {
    schema.nodes.len() - 1
}

#[derive(Debug, Default)]
pub struct MessageCounts {
    on_withdrawn_module: u64,
    with_withdrawn_member: u64,
    fenced: u64,
    run_after_upgrade: u64,
    immediate_undos: u64,
}

struct MessageHistory {
    random: ChaCha8Rng,
    /// The deployed module is the first.
    live_modules: Vec<LiveModule>,
    withdrawn_modules: Vec<Arc<ModuleSchema>>,
    /// The arguments of [`build_module`] for the deployed module and for the previous one.
    source: (Schema, bool),
    previous_source: Option<(Schema, bool)>,
    /// Whether the last upgrade has needed `--break-interface`.
    has_broken_interface: bool,
    formats: StorageFormats,
    /// The timers, and the calls of the service to itself.
    own_work: Vec<Message>,
    /// The calls of other services, each with whether it is queued and whether a fence rejects it.
    other_calls: Vec<(Message, bool, bool)>,
    /// Those since the last `--break-interface`.
    events: Vec<Message>,
}

impl MessageHistory {
    fn build_live_module(&mut self, (source, has_method): &(Schema, bool)) -> LiveModule {
        let can_set_timers = self.random.random_bool(0.5);
        let schema = build_module(source, *has_method).into();
        LiveModule { schema, is_suspended: false, can_set_timers, can_call: !can_set_timers }
    }

    fn run_upgrade(&mut self, counts: &mut MessageCounts) -> std::result::Result<(), String> {
        let undone = self.previous_source.clone().filter(|_| self.random.random_bool(0.4));
        let is_undo = undone.is_some();
        let source = undone
            .unwrap_or_else(|| (mutate_schema(&mut self.random, self.source.0.clone()), self.random.random_bool(0.95)));
        let new = self.build_live_module(&source);
        let change = ModuleChange {
            live_modules: &self.live_modules,
            new: &new.schema,
            formats: &self.formats,
            nonempty_prefixes: &BTreeSet::new(),
            has_retained_events: true,
            unchecked_fields: &[],
            is_forced: false,
            is_undo,
            findings: &ScanFindings::default(),
        };
        let plan = plan_upgrade(change, &mut StepBudget::default()).unwrap();
        let is_breaking = !is_undo && !plan.interface_changes.is_empty();
        let is_drained = |(module, cause): (&LiveModule, &Option<String>)| module.is_suspended && cause.is_some();
        if (is_breaking && self.random.random_bool(0.7))
            || self.live_modules.iter().zip(&plan.drain_causes).any(is_drained)
        {
            return Ok(());
        }
        let (deployed, method): (_, MethodName) = (&self.live_modules[0].schema, METHOD.parse().unwrap());
        let modules =
            ModulePair { deployed, new: &new.schema, formats: &self.formats, withdrawn: &self.withdrawn_modules };
        let queued_calls =
            self.other_calls.iter().filter(|(_, is_queued, _)| *is_queued).map(|(call, ..)| (call, false));
        let is_refused = self.own_work.iter().map(|work| (work, true)).chain(queued_calls).any(|(message, is_own)| {
            let (work, budget) = ((&method, &*message.item.encode()), &mut StepBudget::default());
            modules.check_pending_argument(std::slice::from_ref(&method), ("task", is_own), work, budget).is_err()
        });
        if is_refused && !(plan.interface_changes.is_empty() && self.withdrawn_modules.is_empty()) {
            return Ok(());
        }
        if !is_undo && !is_breaking {
            self.check_reply(get_schema(&new))?;
        }
        if is_breaking || (is_undo && self.has_broken_interface) {
            self.events.clear();
        }
        for (_, is_queued, is_fenced) in &mut self.other_calls {
            *is_fenced |= !*is_queued && plan.reinterpreted_methods.contains(METHOD);
        }
        self.formats = StorageFormats::decode(&plan.formats.encode().unwrap()).unwrap();
        let modules = self.live_modules.iter().zip(plan.withdrawn_methods);
        let modules = modules.filter(|(module, methods)| module.is_suspended && !methods.is_empty());
        self.withdrawn_modules = modules.map(|(module, _)| module.schema.clone().into()).collect();
        counts.immediate_undos += u64::from(is_undo && !self.withdrawn_modules.is_empty());
        self.live_modules.retain(|module| module.is_suspended);
        self.live_modules.insert(0, new);
        self.previous_source = Some(std::mem::replace(&mut self.source, source)).filter(|_| !is_undo);
        self.has_broken_interface = is_breaking;
        Ok(())
    }

    /// Checks that the callers and the subscribers of the deployed module understand `new`.
    fn check_reply(&mut self, new: &Schema) -> std::result::Result<(), String> {
        let old = get_schema(&self.live_modules[0]);
        let (reply, old_reply) =
            (Message::generate(&mut self.random, new, new.exported_types[0]), old.exported_types[0]);
        check_value(old, old_reply, &reply.item.encode(), ValueSource::Service).map_err(|error| error.to_string())?;
        match reply.list_misreadings(old, old_reply).into_iter().find(|misreading| *misreading != Misreading::Truncated)
        {
            Some(misreading) => Err(format!("the reply {:?} is {misreading:?}", reply.item)),
            None => Ok(()),
        }
    }

    fn start_own_work(&mut self, counts: &mut MessageCounts) -> std::result::Result<(), String> {
        let Some(message) = self.own_work.pop() else { return Ok(()) };
        let (deployed, budget) = (&self.live_modules[0].schema, &mut StepBudget::default());
        let work = (&METHOD.parse().unwrap(), &*message.item.encode());
        let index = select_withdrawn_module(deployed, &self.withdrawn_modules, work, budget);
        counts.on_withdrawn_module += u64::from(index.is_some());
        let module = index.map_or(deployed, |index| &self.withdrawn_modules[index]);
        let schema = module.declared.as_ref().unwrap();
        if !accepts_argument(schema, work, budget).unwrap() {
            return Err(format!("the own argument {:?} fails", message.item));
        }
        let result = message.check_argument(schema);
        if index.is_some() && self.random.random_bool(0.3) {
            self.live_modules.push(LiveModule {
                schema: module.clone(),
                is_suspended: true,
                can_set_timers: true,
                can_call: false,
            });
        }
        result
    }

    fn start_other_call(&mut self, counts: &mut MessageCounts) -> std::result::Result<(), String> {
        let Some((message, _, is_fenced)) = self.other_calls.pop() else { return Ok(()) };
        let (deployed, budget, argument) =
            (get_schema(&self.live_modules[0]), &mut StepBudget::default(), message.item.encode());
        let parameters =
            self.formats.interface.parameters.find_type(METHOD).filter(|_| deployed.find_method(METHOD).is_some());
        if is_fenced {
            counts.fenced += 1;
        } else if parameters
            .is_some_and(|parameters| find_withdrawn_member(parameters, &argument, budget).unwrap().is_some())
        {
            counts.with_withdrawn_member += 1;
            if message.schema == *deployed {
                return Err(format!("the current argument {:?} is rejected", message.item));
            }
        } else if accepts_argument(deployed, (&METHOD.parse().unwrap(), &argument), budget).unwrap() {
            counts.run_after_upgrade += u64::from(message.schema != *deployed);
            return message.check_argument(deployed);
        }
        Ok(())
    }

    fn check_events(&self) -> std::result::Result<(), String> {
        let deployed = get_schema(&self.live_modules[0]);
        let is_misread = |event: &&Message| {
            event.list_misreadings(deployed, deployed.exported_types[0]).contains(&Misreading::Reinterpreted)
        };
        self.events
            .iter()
            .find(is_misread)
            .map_or(Ok(()), |event| Err(format!("the event {:?} is misread", event.item)))
    }
}

pub fn run_message_history(seed: u64, counts: &mut MessageCounts) -> std::result::Result<(), String> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let source = (generate_schema(&mut random), true);
    let mut history = MessageHistory {
        random,
        live_modules: Vec::new(),
        withdrawn_modules: Vec::new(),
        source: source.clone(),
        previous_source: None,
        has_broken_interface: false,
        formats: StorageFormats::default(),
        own_work: Vec::new(),
        other_calls: Vec::new(),
        events: Vec::new(),
    };
    history.live_modules = vec![history.build_live_module(&source)];
    for _ in 0..100 {
        let (random, live_modules) = (&mut history.random, &mut history.live_modules);
        let (index, deployed) = (random.random_range(0..live_modules.len()), get_schema(&live_modules[0]));
        match random.random_range(0..100) {
            0..40 => history.run_upgrade(counts)?,
            40..48 => live_modules[0].is_suspended = true,
            48..54 if index == 0 => live_modules[0].is_suspended = false,
            48..54 => _ = live_modules.remove(index),
            54..64 => history.own_work.extend(Message::generate_argument(random, get_schema(&live_modules[index]))),
            64..73 => {
                let call = Message::generate_argument(random, deployed);
                history.other_calls.extend(call.map(|call| (call, random.random_bool(0.2), false)));
            }
            73..77 => history.events.push(Message::generate(random, deployed, deployed.exported_types[0])),
            77..92 => history.start_own_work(counts)?,
            _ => history.start_other_call(counts)?,
        }
        history.check_events()?;
    }
    Ok(())
}

#[test]
fn no_argument_reply_or_event_is_misread() {
    let (mut counts, history_count) = (MessageCounts::default(), read_history_count());
    (0..history_count).for_each(|seed| assert_eq!(run_message_history(seed, &mut counts), Ok(()), "seed {seed}"));
    let MessageCounts { on_withdrawn_module, with_withdrawn_member, fenced, run_after_upgrade, immediate_undos } =
        counts;
    let rarest_count =
        [on_withdrawn_module, with_withdrawn_member, fenced, run_after_upgrade, immediate_undos].into_iter().min();
    assert!(rarest_count > Some(history_count / 50), "{counts:?}");
}
