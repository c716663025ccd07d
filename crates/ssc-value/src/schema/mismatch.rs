//! The error of a check, and the bound on its work.

use std::fmt;

use super::{Node, StructLayout};

const MAX_PRINTED_NAME_BYTES: usize = 64;
const MAX_PATH_BYTES: usize = 256;

/// Why a value or a type does not fit a type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("`value{path}` {problem}")]
pub struct Mismatch {
    /// The position within the value, such as `.items[2].price`.
    pub path: String,
    /// A predicate for that position.
    pub problem: String,
}

impl Mismatch {
    pub(super) fn new(problem: impl Into<String>) -> Self {
        Self { path: String::new(), problem: problem.into() }
    }

    /// Returns the description with `root` as the name of the whole value.
    pub fn describe_at(&self, root: &str) -> String {
        format!("`{root}{}` {}", self.path, self.problem)
    }

    /// States that the value has a member which the deployed module lacks.
    pub(super) fn blame_earlier_module(mut self) -> Self {
        const NOTE: &str = " (an earlier module has declared that member: keep its declaration, or use another name)";
        if !self.problem.ends_with(NOTE) {
            self.problem.push_str(NOTE);
        }
        self
    }

    pub(super) fn prepend_segment(mut self, segment: impl fmt::Display) -> Self {
        if self.path.len() < MAX_PATH_BYTES {
            self.path.insert_str(0, &segment.to_string());
        } else if !self.path.starts_with("..") {
            self.path.insert_str(0, "..");
        }
        self
    }

    pub(super) fn prepend_member(self, name: &str) -> Self {
        self.prepend_segment(format_args!(".{}", format_name(name)))
    }
}

/// Bounds the time and the memory of checks. A step takes about 10 ns and a few bytes.
#[derive(Debug)]
pub struct StepBudget {
    step_count: u64,
    max_step_count: u64,
    /// How many more steps of searches for variants, which take no memory, may raise `max_step_count`.
    extra_search_step_count: u64,
}

impl Default for StepBudget {
    /// Allows 32 steps per byte of a value of 1 MiB.
    fn default() -> Self {
        Self::with_limit(1 << 25)
    }
}

impl StepBudget {
    pub(super) fn with_limit(max_step_count: u64) -> Self {
        Self { step_count: 0, max_step_count, extra_search_step_count: 0 }
    }

    /// Returns the default budget, with `extra_search_step_count` further steps that only searches for variants can take.
    pub fn with_search_steps(extra_search_step_count: u64) -> Self {
        Self { extra_search_step_count, ..Self::default() }
    }

    /// Like [`Self::take_steps`], for a search among `count` variants.
    pub(super) fn take_search_steps(&mut self, count: usize) -> Result<(), Mismatch> {
        let extra_count = self.extra_search_step_count.min(count as u64);
        self.extra_search_step_count -= extra_count;
        self.max_step_count += extra_count;
        self.take_steps(count)
    }

    /// Returns the number of steps that the checks have taken.
    pub fn get_step_count(&self) -> u64 {
        self.step_count
    }

    /// Counts `count` steps, and fails once the budget is exceeded.
    pub fn take_steps(&mut self, count: usize) -> Result<(), Mismatch> {
        self.step_count += count as u64;
        if self.step_count > self.max_step_count {
            return Err(Mismatch::new(format!("takes more than {} steps to check", self.max_step_count)));
        }
        Ok(())
    }
}

/// Returns the start of an untrusted `name` without control characters.
pub(super) fn format_name(name: impl AsRef<[u8]>) -> String {
    let name = name.as_ref();
    String::from_utf8_lossy(&name[..name.len().min(MAX_PRINTED_NAME_BYTES)]).escape_debug().to_string()
}

pub(super) fn describe_node(node: &Node) -> String {
    let description = match node {
        Node::Unsigned(bits) => return format!("u{bits}"),
        Node::Signed(bits) => return format!("i{bits}"),
        Node::Float(bits) => return format!("f{bits}"),
        Node::Bytes(Some(length)) => return format!("a byte string of {length} bytes"),
        Node::Tuple(elements) => return format!("a tuple of {} elements", elements.len()),
        Node::Unit => "null",
        Node::Bool => "bool",
        Node::Char => "char",
        Node::Text => "UTF-8 text",
        Node::Bytes(None) => "a byte string",
        Node::Uuid => "Uuid",
        Node::Dynamic => "Dynamic",
        Node::Option(_) => "an Option",
        Node::List(_) => "a list",
        Node::Set(_) => "a set",
        Node::Map(..) => "a map",
        Node::Newtype(..) => "a newtype",
        Node::Struct(definition) if definition.layout == StructLayout::Array => "an `array` struct",
        Node::Struct(_) => "a struct",
        Node::Enum(_) => "an enum",
    };
    description.into()
}
