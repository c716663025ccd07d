//! Decides which replaced files stay for backups.
//!
//! A pin keeps the files of one checkpoint that its backup has not copied yet. They never exceed the space that stays
//! free, so they take at most half of it, and yield as other files grow. Beyond that, each member keeps other files, so that the group
//! keeps nearly the sum of the budgets. Pins only add to the live files, so they never cause the deletion of another file.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use ssc_types::{Digest, Height, MonotonicTime, PIN_TIMEOUT, PinRank};

/// A further pin replaces the oldest one.
pub const MAX_PIN_COUNT: usize = 2;
/// A pin ignores the release of further files. It is the number of tables of about 16 TB.
const MAX_RELEASED_FILE_COUNT: usize = 1 << 20;

/// A change of the files that a member keeps for backups. A checkpoint is identified by its height.
#[derive(Clone, Debug)]
pub enum PinCommand {
    /// Keeps the files of a checkpoint, which the member may not have reached yet.
    Pin {
        /// The start of [`PIN_TIMEOUT`].
        now: MonotonicTime,
        /// The height of the checkpoint.
        height: Height,
        /// The index of this member.
        member_index: usize,
        /// The size of its group.
        member_count: usize,
    },
    /// Renews the pins of a checkpoint, and removes each of `digests` from one of them.
    ReleaseFiles {
        /// The new start of [`PIN_TIMEOUT`].
        now: MonotonicTime,
        /// The height of the checkpoint.
        height: Height,
        /// The files that one backup no longer needs.
        digests: Vec<Digest>,
    },
    /// Ends one pin of a checkpoint.
    ReleaseCheckpoint(Height),
    /// Reports a measurement of the space by which the directory can still grow.
    SetFreeBytes(u64),
}

/// Backups of one checkpoint are indistinguishable, so a release applies to its first pin that still has the file. A file
/// then stays until all of them have released it.
struct Pin {
    height: Height,
    released_files: BTreeSet<Digest>,
    expiry: MonotonicTime,
}

struct ReplacedFile {
    length: u64,
    /// The heights of the checkpoints that have the file.
    heights: RangeInclusive<Height>,
}

#[derive(Default)]
pub(super) struct Pins {
    /// Oldest first.
    pins: VecDeque<Pin>,
    replaced_files: BTreeMap<Digest, ReplacedFile>,
    budget_bytes: u64,
    member_index: usize,
    member_count: usize,
    /// The size of the files that the last call of [`Self::select_files`] has selected.
    selected_bytes: u64,
    /// A pin has released a file of `replaced_files` since that call.
    has_released_files: bool,
}

fn is_pinned(pins: &VecDeque<Pin>, digest: &Digest, file: &ReplacedFile) -> bool {
    pins.iter().any(|pin| file.heights.contains(&pin.height) && !pin.released_files.contains(digest))
}

impl Pins {
    pub fn run_command(&mut self, command: PinCommand) {
        match command {
            PinCommand::Pin { now, height, member_index, member_count } => {
                (self.member_index, self.member_count) = (member_index, member_count);
                self.pins.push_back(Pin { height, released_files: BTreeSet::new(), expiry: now + PIN_TIMEOUT });
                if self.pins.len() > MAX_PIN_COUNT {
                    self.remove_pin(0);
                }
            }
            PinCommand::ReleaseFiles { now, height, mut digests } => {
                self.has_released_files |= digests.iter().any(|digest| self.replaced_files.contains_key(digest));
                for pin in self.pins.iter_mut().filter(|pin| pin.height == height) {
                    pin.expiry = now + PIN_TIMEOUT;
                    let files = &mut pin.released_files;
                    digests.retain(|digest| files.len() < MAX_RELEASED_FILE_COUNT && !files.insert(*digest));
                }
            }
            PinCommand::ReleaseCheckpoint(height) => {
                if let Some(index) = self.pins.iter().position(|pin| pin.height == height) {
                    self.remove_pin(index);
                }
            }
            // The second bound limits the growth until the next measurement.
            PinCommand::SetFreeBytes(bytes) => self.budget_bytes = bytes.min(self.selected_bytes + bytes / 2),
        }
    }

    fn remove_pin(&mut self, index: usize) {
        self.pins.remove(index);
        self.has_released_files |= !self.replaced_files.is_empty();
    }

    pub fn remove_expired_pins(&mut self, now: MonotonicTime) {
        while let Some(index) = self.pins.iter().position(|pin| now >= pin.expiry) {
            self.remove_pin(index);
        }
    }

    /// Returns whether [`Self::select_files`] may keep fewer files than in its last call.
    pub fn has_obsolete_files(&self) -> bool {
        self.has_released_files || self.selected_bytes > self.budget_bytes
    }

    pub fn keeps_files_before(&self, height: Height) -> bool {
        self.replaced_files.values().any(|file| *file.heights.end() < height)
    }

    /// Records a file that exists, and that only the checkpoints at `heights` have.
    pub fn add_replaced_file(&mut self, digest: Digest, length: u64, heights: RangeInclusive<Height>) {
        let file = ReplacedFile { length, heights };
        if is_pinned(&self.pins, &digest, &file) {
            // A merge can write a table again that an earlier checkpoint had.
            let end_height = *file.heights.end();
            let heights = &mut self.replaced_files.entry(digest).or_insert(file).heights;
            *heights = *heights.start()..=end_height.max(*heights.end());
        }
    }

    /// Adds the pinned files to `live_blobs` that fit into the budget, and forgets the others.
    pub fn select_files(&mut self, live_blobs: &mut BTreeSet<Digest>) {
        self.replaced_files.retain(|digest, file| is_pinned(&self.pins, digest, file));
        let files = self.replaced_files.iter().filter(|(digest, _)| !live_blobs.contains(digest));
        let mut files =
            Vec::from_iter(files.map(|(digest, file)| {
                (PinRank::new(*digest, self.member_index, self.member_count), *digest, file.length)
            }));
        files.sort_unstable();
        (self.selected_bytes, self.has_released_files) = (0, false);
        for (_, digest, length) in files {
            if self.selected_bytes + length <= self.budget_bytes {
                self.selected_bytes += length;
                live_blobs.insert(digest);
            } else {
                self.replaced_files.remove(&digest);
            }
        }
    }
}
