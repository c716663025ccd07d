//! Every record layout of version 4 is still readable, or has a conversion.
//!
//! The encoding has no names or tags, so the order and the types of fields and variants are the format. `record_layouts_v4.txt` is
//! the result of [`trace_layouts`] in that release.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_reflection::{ContainerFormat, Format, Named, Registry, Samples, Tracer, TracerConfig, VariantFormat};
use ssc_execution::visit_record_formats;
use ssc_types::{FormatVisitor, Framing};

/// The records whose layout `convert_state` changes. Stream messages cannot be converted, because certificates cover their bytes.
const CONVERTED_RECORDS: &[&str] = &["ReportedCosts"];

struct LayoutTracer {
    tracer: Tracer,
    samples: &'static Samples,
    formats: BTreeMap<String, Format>,
}

impl FormatVisitor for LayoutTracer {
    fn visit_record<T: Deserialize<'static>>(&mut self, name: &str, _: &dyn Fn(&[u8]) -> bool, _: Framing) {
        self.formats.insert(name.into(), self.tracer.trace_type::<T>(self.samples).expect(name).0);
    }

    fn visit_enumeration<T: Deserialize<'static>>(&mut self) {
        self.tracer.trace_type::<T>(self.samples).unwrap();
        // This enumeration is private, so each of its variants is reached through its structure.
        if self.tracer.check_incomplete_enum("DeviceUse").is_some() {
            self.visit_enumeration::<T>();
        }
    }
}

/// Returns the layout of each type by its name, and that of each record by `record:NAME`.
fn trace_layouts() -> Registry {
    let config = TracerConfig::default();
    let tracer = Tracer::new(config.default_borrowed_str_value("a/b").default_string_value("a".into()));
    let mut visitor = LayoutTracer { tracer, samples: Box::leak(Box::default()), formats: BTreeMap::new() };
    visit_record_formats(&mut visitor);
    let mut layouts = visitor.tracer.registry().expect("visit_record_formats lists each nested enumeration");
    let records = visitor.formats.into_iter();
    layouts.extend(
        records.map(|(name, format)| (format!("record:{name}"), ContainerFormat::NewTypeStruct(format.into()))),
    );
    layouts
}

/// A layout without names. Structures and tuples have one encoding.
#[derive(Debug, PartialEq)]
enum Layout {
    Primitive(Format),
    Fields(Vec<Self>),
    List(Box<Self>),
    Variants(Vec<Self>),
}

impl Layout {
    fn from_fields<'a>(layouts: &Registry, formats: impl IntoIterator<Item = &'a Format>) -> Self {
        let flatten = |format| match Self::from_format(layouts, format) {
            Self::Fields(fields) => fields,
            other => vec![other],
        };
        Self::Fields(formats.into_iter().flat_map(flatten).collect())
    }

    fn from_format(layouts: &Registry, format: &Format) -> Self {
        match format {
            Format::TypeName(name) => Self::from_name(layouts, name),
            Format::Unit => Self::Fields(Vec::new()),
            Format::Option(content) => {
                Self::Variants(vec![Self::Fields(Vec::new()), Self::from_fields(layouts, [&**content])])
            }
            Format::Seq(content) => Self::List(Self::from_fields(layouts, [&**content]).into()),
            Format::Map { key, value } => Self::List(Self::from_fields(layouts, [&**key, &**value]).into()),
            Format::Tuple(formats) => Self::from_fields(layouts, formats),
            Format::TupleArray { content, size } => Self::from_fields(layouts, vec![&**content; *size]),
            primitive => Self::Primitive(primitive.clone()),
        }
    }

    fn from_name(layouts: &Registry, name: &str) -> Self {
        let from_struct =
            |fields: &[Named<Format>]| Self::from_fields(layouts, fields.iter().map(|field| &field.value));
        let from_variant = |variant: &Named<VariantFormat>| match &variant.value {
            VariantFormat::NewType(content) => Self::from_fields(layouts, [&**content]),
            VariantFormat::Tuple(formats) => Self::from_fields(layouts, formats),
            VariantFormat::Struct(fields) => from_struct(fields),
            VariantFormat::Unit | VariantFormat::Variable(_) => from_struct(&[]),
        };
        match &layouts[name] {
            ContainerFormat::UnitStruct => from_struct(&[]),
            ContainerFormat::NewTypeStruct(content) => Self::from_fields(layouts, [&**content]),
            ContainerFormat::TupleStruct(formats) => Self::from_fields(layouts, formats),
            ContainerFormat::Struct(fields) => from_struct(fields),
            ContainerFormat::Enum(variants) => Self::Variants(variants.values().map(from_variant).collect()),
        }
    }

    /// Returns whether it decodes every encoding of `old`. Only appended variants keep that.
    fn can_decode(&self, old: &Self) -> bool {
        let can_decode_all = |new: &[Self], old: &[Self]| new.iter().zip(old).all(|(new, old)| new.can_decode(old));
        match (self, old) {
            (Self::Fields(new), Self::Fields(old)) => new.len() == old.len() && can_decode_all(new, old),
            (Self::Variants(new), Self::Variants(old)) => new.len() >= old.len() && can_decode_all(new, old),
            (Self::List(new), Self::List(old)) => new.can_decode(old),
            _ => self == old,
        }
    }
}

fn read_old_layouts() -> Registry {
    let lines = include_str!("record_layouts_v4.txt").lines().map(|line| line.split_once(' ').unwrap());
    Registry::from_iter(lines.map(|(name, layout)| (name.into(), serde_json::from_str(layout).unwrap())))
}

#[test]
fn every_changed_record_has_a_conversion() {
    let (old, new) = (read_old_layouts(), trace_layouts());
    let is_changed = |name: &&String| {
        !new.contains_key(*name) || !Layout::from_name(&new, name).can_decode(&Layout::from_name(&old, name))
    };
    let changed_records = old.keys().filter(is_changed).filter_map(|name| name.strip_prefix("record:"));
    assert_eq!(
        Vec::from_iter(changed_records),
        CONVERTED_RECORDS,
        "add a conversion to convert_state, or use a new key instead"
    );
}
