//! Finds the stored element or map key from which each known one was decoded.
//!
//! A set or a map may order its items differently in two versions of a type, so an index identifies nothing. Items are
//! compared by their *projection*: a canonical encoding of only those fields that both versions have.

use std::collections::BinaryHeap;

use super::{Item, split_item};
use crate::cbor::Error;

/// Items in sorted order, each with its original index.
pub struct Index<'a>(Vec<(&'a [u8], usize)>);

impl<'a> Index<'a> {
    pub fn new(items: Vec<&'a [u8]>) -> Self {
        // A heap sort, because `sort_unstable` would add several kilobytes to every module.
        Self(items.into_iter().zip(0..).collect::<BinaryHeap<_>>().into_sorted_vec())
    }

    fn from_buffers(buffers: &'a [Vec<u8>]) -> Self {
        Self::new(borrow_buffers(buffers))
    }

    /// Returns the lowest original index of `item` that is at least `start_index`.
    fn find_from(&self, item: &[u8], start_index: usize) -> Option<usize> {
        let (found, index) = *self.0.get(self.0.partition_point(|entry| *entry < (item, start_index)))?;
        (found == item).then_some(index)
    }

    /// Returns the lowest original index of `item`.
    pub fn find_item(&self, item: &[u8]) -> Option<usize> {
        self.find_from(item, 0)
    }
}

fn borrow_buffers(buffers: &[Vec<u8>]) -> Vec<&[u8]> {
    buffers.iter().map(Vec::as_slice).collect()
}

/// Returns for each of `targets` the index of an equal source, preferably its own, and the unmatched sources.
pub fn match_equal_items(sources: &[&[u8]], targets: &[&[u8]]) -> (Vec<Option<usize>>, Vec<usize>) {
    let is_in_place = |index: usize| sources.get(index) == targets.get(index);
    let mut matches: Vec<_> = (0..targets.len()).map(|index| is_in_place(index).then_some(index)).collect();
    let mut unmatched: Vec<_> = (0..sources.len()).filter(|index| !is_in_place(*index)).map(Some).collect();
    let index = Index::new(unmatched.iter().flatten().map(|index| sources[*index]).collect());
    // For the first of several equal sources, the index from which they are unused.
    let mut start_indices = vec![0; unmatched.len()];
    for (target, source) in targets.iter().zip(&mut matches).filter(|(_, source)| source.is_none()) {
        if let Some(first) = index.find_item(target)
            && let Some(unused) = index.find_from(target, start_indices[first])
        {
            start_indices[first] = unused + 1;
            *source = unmatched[unused].take();
        }
    }
    (matches, unmatched.into_iter().flatten().collect())
}

/// Returns whether one of `matches` differs from its own index.
pub fn has_moved_item(matches: &[Option<usize>]) -> bool {
    matches.iter().enumerate().any(|(index, source)| source.is_some_and(|source| source != index))
}

/// Appends the path of each map entry in `item`: the concatenation of `path` and the keys that lead to the entry.
fn collect_paths(item: &[u8], path: &[u8], paths: &mut Vec<Vec<u8>>) -> Result<(), Error> {
    match split_item(item)? {
        Item::Array(elements) => elements.iter().try_for_each(|element| collect_paths(element, path, paths)),
        Item::Map(entries) => entries.as_chunks().0.iter().try_for_each(|[key, value]| {
            let path = [path, key].concat();
            collect_paths(value, &path, paths)?;
            paths.push(path);
            Ok(())
        }),
        Item::Other => Ok(()),
    }
}

fn list_paths(items: &[&[u8]]) -> Result<Vec<Vec<u8>>, Error> {
    let mut paths = Vec::new();
    items.iter().try_for_each(|item| collect_paths(item, &[], &mut paths))?;
    Ok(paths)
}

/// Returns `item` without the entries that are not in `kept_paths`, with the children of each container sorted.
fn project_item(item: &[u8], path: &[u8], kept_paths: &Index) -> Result<Vec<u8>, Error> {
    let mut children = Vec::new();
    match split_item(item)? {
        Item::Other => return Ok(item.to_vec()),
        Item::Array(elements) => {
            for element in elements {
                children.push(project_item(element, path, kept_paths)?);
            }
        }
        Item::Map(entries) => {
            for [key, value] in entries.as_chunks().0 {
                let path = [path, key].concat();
                if kept_paths.find_item(&path).is_some() {
                    children.push([*key, &project_item(value, &path, kept_paths)?].concat());
                }
            }
        }
    }
    let mut projection = vec![super::ARRAY_START];
    Index::from_buffers(&children).0.iter().for_each(|(child, _)| projection.extend_from_slice(child));
    projection.push(super::BREAK);
    Ok(projection)
}

fn project_items(items: &[&[u8]], kept_paths: &Index) -> Result<Vec<Vec<u8>>, Error> {
    items.iter().map(|item| project_item(item, &[], kept_paths)).collect()
}

/// Returns for each of `known` the index of the stored item from which it was decoded, if there is one.
///
/// It is an error if a stored item with unknown fields has no such partner.
pub fn pair_items(stored: &[&[u8]], known: &[&[u8]]) -> Result<Vec<Option<usize>>, Error> {
    let (stored_paths, known_paths) = (list_paths(stored)?, list_paths(known)?);
    if stored_paths.is_empty() {
        return Ok(match_equal_items(stored, known).0);
    }
    let (stored_paths, known_paths) = (Index::from_buffers(&stored_paths), Index::from_buffers(&known_paths));
    let (sources, targets) = (project_items(stored, &known_paths)?, project_items(known, &stored_paths)?);
    let (matches, unmatched) = match_equal_items(&borrow_buffers(&sources), &borrow_buffers(&targets));
    // Decoding changed the unmatched items in place, for example by omitting a default value.
    if stored.len() == known.len() && !has_moved_item(&matches) {
        return Ok((0..known.len()).map(Some).collect());
    }
    for index in unmatched {
        if list_paths(&[stored[index]])?.iter().any(|path| known_paths.find_item(path).is_none()) {
            return Err(Error::new(format_args!(
                "stored element or key {index} has unknown fields, and its known fields do not identify it"
            )));
        }
    }
    Ok(matches)
}
