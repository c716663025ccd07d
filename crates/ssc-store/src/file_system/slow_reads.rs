//! A model of a slow disk without a page cache, for benchmarks. Every way of reading a file passes through it.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::{DiskSpace, File, FileSystem};

/// The number of reads that the disk serves at once. Further ones queue.
const QUEUE_DEPTH: usize = 32;
/// After this many reads of an open file that each continue the previous one, a read fetches [`READAHEAD_BYTES`] more.
const MIN_SEQUENTIAL_READ_COUNT: u32 = 2;
const READAHEAD_BYTES: u64 = 128 << 10;

/// A prefetched byte serves one read, at most this long after it has arrived, so that prefetches form no page cache.
const PREFETCH_RETENTION: Duration = Duration::from_millis(50);

struct Disk {
    latency: Duration,
    /// When each position of the queue is free.
    free_times: Mutex<[Instant; QUEUE_DEPTH]>,
}

impl Disk {
    /// Queues a read at `now`, and returns when it completes.
    fn queue_read(&self, now: Instant) -> Instant {
        let mut free_times = self.free_times.lock();
        let free_time = free_times.iter_mut().min().expect("QUEUE_DEPTH is not 0");
        *free_time = now.max(*free_time) + self.latency;
        *free_time
    }
}

#[derive(Default)]
struct Readahead {
    next_offset: u64,
    sequential_count: u32,
    fetched: Range<u64>,
}

impl Readahead {
    fn contains_range(&self, range: &Range<u64>) -> bool {
        self.fetched.start <= range.start && range.end <= self.fetched.end
    }

    /// Records a read of `range`, and returns whether it needs the disk.
    fn observe_read(&mut self, range: Range<u64>) -> bool {
        self.sequential_count = if range.start == self.next_offset { self.sequential_count + 1 } else { 0 };
        self.next_offset = range.end;
        let needs_disk = !self.contains_range(&range);
        if needs_disk && self.sequential_count >= MIN_SEQUENTIAL_READ_COUNT {
            self.fetched = range.end..range.end + READAHEAD_BYTES;
        }
        needs_disk
    }
}

/// The prefetched ranges of a file that have not been read, each with the time of its arrival.
#[derive(Default)]
struct Prefetches(Vec<(Range<u64>, Instant)>);

impl Prefetches {
    fn find_index(&mut self, range: &Range<u64>, now: Instant) -> Option<usize> {
        self.0.retain(|(_, time)| now < *time + PREFETCH_RETENTION);
        self.0.iter().position(|(other, _)| other.start <= range.start && range.end <= other.end)
    }

    /// Removes `range` if it has been prefetched, and returns the time of its arrival.
    fn take_range(&mut self, range: &Range<u64>, now: Instant) -> Option<Instant> {
        let index = self.find_index(range, now)?;
        let (other, time) = self.0.swap_remove(index);
        let remainders = [other.start..range.start, range.end..other.end].into_iter();
        self.0.extend(remainders.filter(|range| !range.is_empty()).map(|range| (range, time)));
        Some(time)
    }
}

/// Delays the reads of another file system.
pub struct SlowReadFileSystem {
    inner: Arc<dyn FileSystem>,
    disk: Arc<Disk>,
}

impl SlowReadFileSystem {
    /// Each read of `inner` that no readahead covers takes at least `latency`, and 32 such reads overlap.
    pub fn new(inner: Arc<dyn FileSystem>, latency: Duration) -> Self {
        Self { inner, disk: Arc::new(Disk { latency, free_times: Mutex::new([Instant::now(); QUEUE_DEPTH]) }) }
    }

    fn wrap_file(&self, inner: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(SlowReadFile {
            inner,
            disk: self.disk.clone(),
            readahead: Mutex::default(),
            prefetches: Mutex::default(),
        })
    }
}

impl FileSystem for SlowReadFileSystem {
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap_file(self.inner.create_file(name)?))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap_file(self.inner.open_file(name)?))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.inner.list_files()
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename_file(from, to)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.inner.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.inner.sync_directory()
    }

    fn measure_space(&self, required_bytes: u64) -> io::Result<Option<DiskSpace>> {
        self.inner.measure_space(required_bytes)
    }

    fn measure_available_bytes(&self) -> Option<u64> {
        self.inner.measure_available_bytes()
    }
}

struct SlowReadFile {
    inner: Arc<dyn File>,
    disk: Arc<Disk>,
    readahead: Mutex<Readahead>,
    prefetches: Mutex<Prefetches>,
}

impl File for SlowReadFile {
    fn get_length(&self) -> io::Result<u64> {
        self.inner.get_length()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (range, now) = (offset..offset + buffer.len() as u64, Instant::now());
        let prefetched_time = self.prefetches.lock().take_range(&range, now);
        let queue_read = || self.readahead.lock().observe_read(range).then(|| self.disk.queue_read(now));
        if let Some(time) = prefetched_time.or_else(queue_read).filter(|time| *time > now) {
            std::thread::sleep(time - now);
        }
        self.inner.read_at(offset, buffer)
    }

    fn try_read_at(&self, offset: u64, buffer: &mut [u8]) -> Option<bool> {
        let (range, now, mut prefetches) =
            (offset..offset + buffer.len() as u64, Instant::now(), self.prefetches.lock());
        let is_fetched = match prefetches.find_index(&range, now) {
            Some(index) => prefetches.0[index].1 <= now,
            None => self.readahead.lock().contains_range(&range),
        };
        drop(prefetches);
        Some(is_fetched && self.read_at(offset, buffer).is_ok())
    }

    fn prefetch_range(&self, range: Range<u64>) {
        let (now, mut prefetches) = (Instant::now(), self.prefetches.lock());
        if prefetches.find_index(&range, now).is_none() {
            prefetches.0.push((range, self.disk.queue_read(now)));
        }
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.inner.write_at(offset, data)
    }

    fn sync(&self) -> io::Result<()> {
        self.inner.sync()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefetched_byte_serves_one_read_until_it_expires() {
        let now = Instant::now();
        let mut prefetches = Prefetches(vec![(0..30, now)]);
        assert_eq!(
            [10..20, 10..20, 5..15, 0..10].map(|range| prefetches.take_range(&range, now).is_some()),
            [true, false, false, true]
        );
        assert_eq!(prefetches.take_range(&(20..30), now + PREFETCH_RETENTION), None);
    }

    #[test]
    fn reads_beyond_the_queue_depth_wait_for_earlier_ones() {
        let (now, latency) = (Instant::now(), Duration::from_millis(1));
        let disk = Disk { latency, free_times: Mutex::new([now; QUEUE_DEPTH]) };
        for index in 0..3 * QUEUE_DEPTH {
            assert_eq!(disk.queue_read(now) - now, latency * (1 + index / QUEUE_DEPTH) as u32);
        }
    }

    #[test]
    fn only_sequential_reads_are_fetched_ahead() {
        for (stride_bytes, expected_count) in [(4096, 4), (8192, 100)] {
            let mut readahead = Readahead::default();
            let offsets = (0..100).map(|index| index * stride_bytes);
            assert_eq!(offsets.filter(|&offset| readahead.observe_read(offset..offset + 4096)).count(), expected_count);
        }
    }
}
