//! Finds the tail calls in a reply type. A `TailCall<V, T>` has the encoding of `(V, Result<T, CallError>)`.

use super::{Enum, Node, NodeIndex, Schema};

/// It ends the chain of a recursive type.
const MAX_CHAIN_LENGTH: usize = 64;

impl Node {
    /// Returns the types of `Ok` and `Err`, if it is a `Result`.
    pub fn split_result(&self) -> Option<[NodeIndex; 2]> {
        let Self::Enum(Enum { name, slot_name: None, variants }) = self else { return None };
        let [value, error] = &variants[..] else { return None };
        ([name, &value.name, &error.name] == ["Result", "Ok", "Err"]).then_some([value.content?, error.content?])
    }
}

impl Schema {
    /// Returns `T`, if `elements` are those of `(V, Result<T, CallError>)`.
    pub fn find_call_reply(&self, elements: &[NodeIndex]) -> Option<NodeIndex> {
        let [_, result] = *elements else { return None };
        let [reply, error] = self.nodes[result].split_result()?;
        let Node::Enum(error) = &self.nodes[error] else { return None };
        (error.name == "CallError" && error.find_variant(b"InvalidReply").is_some()).then_some(reply)
    }

    /// Returns the length of the chain of tail calls in the type `reply`. Each is alone or in `Ok`. Without
    /// [marks](Self::has_marks), every pair of that type counts.
    pub fn count_tail_calls(&self, reply: NodeIndex) -> usize {
        let find_callee_reply = |&reply: &NodeIndex| {
            let index = self.nodes[reply].split_result().map_or(reply, |[ok, _]| ok);
            let Node::Tuple(elements) = &self.nodes[index] else { return None };
            self.find_call_reply(elements)
                .filter(|_| !self.has_marks || self.tail_call_nodes.binary_search(&index).is_ok())
        };
        std::iter::successors(Some(reply), find_callee_reply).skip(1).take(MAX_CHAIN_LENGTH).count()
    }
}
