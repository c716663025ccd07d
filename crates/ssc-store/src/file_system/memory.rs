//! A deterministic file system in memory, with the faults of a real disk.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{DiskSpace, File, FileSystem};

/// The unit in which a power loss tears a write.
const SECTOR_BYTES: usize = 512;
const EIO: i32 = 5;

type SharedInode = Arc<Mutex<Inode>>;

#[derive(Default)]
struct Inode {
    /// Shared with snapshots, and copied on write.
    data: Arc<Vec<u8>>,
    synced_length: usize,
    /// The earlier contents of each sector that was overwritten since the last sync, oldest first.
    dirty_sectors: BTreeMap<usize, Vec<Vec<u8>>>,
    /// The durable contents of sectors whose sync failed. As in Linux, a later sync does not retry them.
    abandoned_sectors: BTreeMap<usize, Vec<u8>>,
    /// Reads of these sectors fail until they are written.
    unreadable_sectors: BTreeSet<usize>,
    /// Each open handle holds a clone.
    handle_token: Arc<()>,
}

impl Inode {
    fn write(&mut self, offset: usize, bytes: &[u8]) {
        let end = offset + bytes.len();
        let data = Arc::make_mut(&mut self.data);
        for sector in offset / SECTOR_BYTES..end.min(data.len()).div_ceil(SECTOR_BYTES) {
            self.unreadable_sectors.remove(&sector);
            let versions = self.dirty_sectors.entry(sector).or_default();
            versions.extend(self.abandoned_sectors.remove(&sector));
            versions.extend(data.chunks(SECTOR_BYTES).nth(sector).map(<[u8]>::to_vec));
        }
        data.resize(data.len().max(end), 0);
        data[offset..end].copy_from_slice(bytes);
    }

    fn finish_sync(&mut self) {
        self.dirty_sectors.clear();
        self.synced_length = self.data.len();
    }

    fn abandon_writes(&mut self) {
        for (sector, versions) in std::mem::take(&mut self.dirty_sectors) {
            self.abandoned_sectors.insert(sector, versions.into_iter().next().unwrap_or_default());
        }
        for sector in self.synced_length.div_ceil(SECTOR_BYTES)..self.data.len().div_ceil(SECTOR_BYTES) {
            self.abandoned_sectors.insert(sector, Vec::new());
        }
    }

    fn lose_power(&mut self, random: &mut ChaCha8Rng) {
        let loss_probability = [0.0, 0.05, 0.5, 1.0][random.random_range(0..4)];
        let mut reverted = std::mem::take(&mut self.abandoned_sectors);
        for (&sector, versions) in &self.dirty_sectors {
            if !versions.is_empty() && random.random_bool(loss_probability) {
                reverted.insert(sector, versions[random.random_range(0..versions.len())].clone());
            }
        }
        for sector in self.synced_length.div_ceil(SECTOR_BYTES)..self.data.len().div_ceil(SECTOR_BYTES) {
            if random.random_bool(loss_probability) {
                reverted.insert(sector, Vec::new());
            }
        }
        for (sector, contents) in reverted {
            if let Some(target) = Arc::make_mut(&mut self.data).chunks_mut(SECTOR_BYTES).nth(sector) {
                target.fill(0);
                target[..contents.len()].copy_from_slice(&contents);
            }
        }
        if self.data.len() > self.synced_length && random.random_bool(loss_probability) {
            let length = random.random_range(self.synced_length..self.data.len());
            Arc::make_mut(&mut self.data).truncate(length);
        }
        self.finish_sync();
    }
}

/// An atomic change of names: a creation, a removal, or both for a rename.
struct NameChange {
    removed: Option<String>,
    added: Option<(String, SharedInode)>,
}

impl NameChange {
    fn apply_to(&self, names: &mut BTreeMap<String, SharedInode>) {
        if let Some(name) = &self.removed {
            names.remove(name);
        }
        names.extend(self.added.clone());
    }
}

#[derive(Default)]
struct Disk {
    names: BTreeMap<String, SharedInode>,
    durable_names: BTreeMap<String, SharedInode>,
    unsynced_changes: Vec<NameChange>,
    /// Handles that were opened before the last power loss or restore fail.
    generation: u64,
    capacity_bytes: Option<u64>,
    reported_size_bytes: Option<u64>,
    written_bytes: u64,
    read_duration: Option<Duration>,
    is_sync_failing: bool,
    are_state_reads_failing: bool,
    remaining_operations: Option<u64>,
}

impl Disk {
    fn begin_mutation(&mut self) -> io::Result<()> {
        match &mut self.remaining_operations {
            Some(0) => return Err(io::Error::other("injected disk failure")),
            Some(count) => *count -= 1,
            None => {}
        }
        Ok(())
    }

    fn change_names(&mut self, change: NameChange) -> io::Result<()> {
        self.begin_mutation()?;
        change.apply_to(&mut self.names);
        self.unsynced_changes.push(change);
        Ok(())
    }

    fn find_inode(&self, name: &str) -> io::Result<SharedInode> {
        self.names.get(name).cloned().ok_or_else(|| ErrorKind::NotFound.into())
    }

    fn get_used_bytes(&self) -> u64 {
        self.names.values().map(|inode| lock(inode).data.len() as u64).sum()
    }

    fn restart_with(&mut self, names: BTreeMap<String, SharedInode>) {
        self.durable_names = names.clone();
        self.names = names;
        self.unsynced_changes.clear();
        self.remaining_operations = None;
        self.generation += 1;
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics while it holds the lock")
}

/// A file system in memory. Clones share the files.
#[derive(Clone, Default)]
pub struct MemoryFileSystem(Arc<Mutex<Disk>>);

/// The contents of all files at one moment. The default is an empty disk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemorySnapshot(BTreeMap<String, Arc<Vec<u8>>>);

impl MemoryFileSystem {
    /// Returns an empty file system.
    pub fn new() -> Self {
        Self::default()
    }

    /// Keeps a subset, chosen by `seed`, of the unsynced sectors and name changes. Open handles become invalid.
    pub fn lose_power(&self, seed: u64) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut disk = lock(&self.0);
        let mut names = std::mem::take(&mut disk.durable_names);
        for change in disk.unsynced_changes.iter().filter(|_| random.random_bool(0.5)) {
            change.apply_to(&mut names);
        }
        for inode in names.values() {
            lock(inode).lose_power(&mut random);
        }
        disk.restart_with(names);
    }

    /// Returns the current contents, synced or not.
    pub fn take_snapshot(&self) -> MemorySnapshot {
        MemorySnapshot(
            lock(&self.0).names.iter().map(|(name, inode)| (name.clone(), lock(inode).data.clone())).collect(),
        )
    }

    /// Replaces all files by those of `snapshot`. Open handles become invalid.
    pub fn restore_snapshot(&self, snapshot: &MemorySnapshot) {
        let names = snapshot.0.iter().map(|(name, data)| {
            let inode = Inode { data: data.clone(), synced_length: data.len(), ..Inode::default() };
            (name.clone(), Arc::new(Mutex::new(inode)))
        });
        lock(&self.0).restart_with(names.collect());
    }

    /// Inverts bit `bit_index`, modulo the length, of file `name`. Returns false if it is missing or empty.
    pub fn flip_bit(&self, name: &str, bit_index: u64) -> bool {
        let Ok(inode) = lock(&self.0).find_inode(name) else { return false };
        let mut inode = lock(&inode);
        let Some(offset) = (bit_index / 8).checked_rem(inode.data.len() as u64) else { return false };
        Arc::make_mut(&mut inode.data)[offset as usize] ^= 1 << (bit_index % 8);
        true
    }

    /// Makes reads of the sector at `offset` of file `name` fail with `EIO`, until it is written.
    pub fn make_sector_unreadable(&self, name: &str, offset: u64) -> io::Result<()> {
        let inode = lock(&self.0).find_inode(name)?;
        lock(&inode).unreadable_sectors.insert(offset as usize / SECTOR_BYTES);
        Ok(())
    }

    /// Makes all reads fail with `EIO`, except those of the log, whose errors stop the process. No byte changes.
    pub fn set_state_reads_failing(&self, is_failing: bool) {
        lock(&self.0).are_state_reads_failing = is_failing;
    }

    /// Makes writes fail that would grow the files beyond `capacity_bytes` in total.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        lock(&self.0).capacity_bytes = capacity_bytes;
    }

    /// Sets the size that [`FileSystem::measure_space`] reports. Like a quota, [`Self::set_capacity`] can differ from it.
    pub fn set_reported_size(&self, size_bytes: Option<u64>) {
        lock(&self.0).reported_size_bytes = size_bytes;
    }

    /// Returns the total size of all writes so far.
    pub fn get_written_bytes(&self) -> u64 {
        lock(&self.0).written_bytes
    }

    /// With a `duration`, every read reports that it needs the disk and has taken that long. No read waits.
    pub fn set_read_duration(&self, duration: Option<Duration>) {
        lock(&self.0).read_duration = duration;
    }

    /// Makes syncs fail. The writes that a failed sync covered stay readable until the next power loss.
    pub fn set_sync_failing(&self, is_sync_failing: bool) {
        lock(&self.0).is_sync_failing = is_sync_failing;
    }

    /// Lets `operation_count` more mutations succeed and fails the rest, until the next power loss or restore.
    /// This stops a job in the middle, as a crash does.
    pub fn fail_after(&self, operation_count: Option<u64>) {
        lock(&self.0).remaining_operations = operation_count;
    }

    /// Returns the total length of all files.
    pub fn get_used_bytes(&self) -> u64 {
        lock(&self.0).get_used_bytes()
    }

    /// Returns the names of the files that have an open handle.
    pub fn list_open_files(&self) -> BTreeSet<String> {
        let disk = lock(&self.0);
        let open_files = disk.names.iter().filter(|(_, inode)| Arc::strong_count(&lock(inode).handle_token) > 1);
        open_files.map(|(name, _)| name.clone()).collect()
    }

    fn create_handle(&self, disk: &Disk, inode: SharedInode) -> Arc<dyn File> {
        let _handle_token = lock(&inode).handle_token.clone();
        Arc::new(MemoryFile { disk: self.0.clone(), generation: disk.generation, inode, _handle_token })
    }
}

impl FileSystem for MemoryFileSystem {
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut disk = lock(&self.0);
        let inode = SharedInode::default();
        disk.change_names(NameChange { removed: None, added: Some((name.to_owned(), inode.clone())) })?;
        Ok(self.create_handle(&disk, inode))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let disk = lock(&self.0);
        Ok(self.create_handle(&disk, disk.find_inode(name)?))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(lock(&self.0).names.keys().cloned().collect())
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        let mut disk = lock(&self.0);
        let inode = disk.find_inode(from)?;
        disk.change_names(NameChange { removed: Some(from.to_owned()), added: Some((to.to_owned(), inode)) })
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut disk = lock(&self.0);
        disk.find_inode(name)?;
        disk.change_names(NameChange { removed: Some(name.to_owned()), added: None })
    }

    fn sync_directory(&self) -> io::Result<()> {
        let disk = &mut *lock(&self.0);
        disk.begin_mutation()?;
        if disk.is_sync_failing {
            return Err(io::Error::other("injected sync failure"));
        }
        for change in disk.unsynced_changes.drain(..) {
            change.apply_to(&mut disk.durable_names);
        }
        Ok(())
    }

    fn measure_available_bytes(&self) -> Option<u64> {
        Some(self.measure_space(0).ok()??.available_bytes)
    }

    fn measure_space(&self, _: u64) -> io::Result<Option<DiskSpace>> {
        let disk = lock(&self.0);
        let (used_bytes, file_count) = (disk.get_used_bytes(), disk.names.len() as u64);
        let available_bytes = disk.reported_size_bytes.map(|size_bytes| size_bytes.saturating_sub(used_bytes));
        Ok(available_bytes.map(|available_bytes| DiskSpace {
            used_bytes,
            file_count,
            available_bytes,
            other_claims: Vec::new(),
        }))
    }
}

struct MemoryFile {
    disk: Arc<Mutex<Disk>>,
    generation: u64,
    inode: SharedInode,
    _handle_token: Arc<()>,
}

impl MemoryFile {
    fn lock_disk(&self) -> io::Result<MutexGuard<'_, Disk>> {
        let disk = lock(&self.disk);
        if disk.generation != self.generation {
            return Err(io::Error::other("the handle was opened before a power loss"));
        }
        Ok(disk)
    }
}

impl File for MemoryFile {
    fn get_length(&self) -> io::Result<u64> {
        let _disk = self.lock_disk()?;
        Ok(lock(&self.inode).data.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let disk = self.lock_disk()?;
        let is_own_segment = |(name, inode): (&String, _)| name.starts_with("log-") && Arc::ptr_eq(inode, &self.inode);
        if disk.are_state_reads_failing && !disk.names.iter().any(is_own_segment) {
            return Err(io::Error::from_raw_os_error(EIO));
        }
        let inode = lock(&self.inode);
        let data = inode.data.get(offset as usize..).and_then(|data| data.get(..buffer.len()));
        buffer.copy_from_slice(data.ok_or(ErrorKind::UnexpectedEof)?);
        let sectors = offset as usize / SECTOR_BYTES..(offset as usize + buffer.len()).div_ceil(SECTOR_BYTES);
        inode.unreadable_sectors.range(sectors).next().map_or(Ok(()), |_| Err(io::Error::from_raw_os_error(EIO)))
    }

    fn try_read_at(&self, _: u64, _: &mut [u8]) -> Option<bool> {
        self.lock_disk().ok()?.read_duration.map(|_| false)
    }

    fn measure_read(&self, read: &mut dyn FnMut()) -> Duration {
        read();
        self.lock_disk().ok().and_then(|disk| disk.read_duration).unwrap_or_default()
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let mut disk = self.lock_disk()?;
        disk.begin_mutation()?;
        let growth = (offset + data.len() as u64).saturating_sub(lock(&self.inode).data.len() as u64);
        if growth > 0 && disk.capacity_bytes.is_some_and(|capacity| disk.get_used_bytes() + growth > capacity) {
            return Err(ErrorKind::StorageFull.into());
        }
        disk.written_bytes += data.len() as u64;
        lock(&self.inode).write(offset as usize, data);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut disk = self.lock_disk()?;
        disk.begin_mutation()?;
        let mut inode = lock(&self.inode);
        if disk.is_sync_failing {
            inode.abandon_writes();
            return Err(io::Error::other("injected sync failure"));
        }
        inode.finish_sync();
        Ok(())
    }
}
