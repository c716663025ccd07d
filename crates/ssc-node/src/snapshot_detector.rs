//! Notices that the virtual machine was resumed from a memory snapshot, even if its clocks show no gap.
//!
//! Linux has two signals. The hypervisor changes the page of the VMClock device before the machine runs again. It also
//! changes the VM generation ID, on whose interrupt the kernel reseeds its random generator.

use std::ffi::{c_uint, c_void};
use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::ptr;
use std::sync::{LazyLock, Mutex};

const VM_CLOCK_PATH: &str = "/dev/vmclock0";
/// The offsets of `disruption_marker` and `vm_generation_counter` in `struct vmclock_abi`.
const VM_CLOCK_FIELD_OFFSETS: [usize; 2] = [16, 104];
const PAGE_BYTES: usize = 4096;

static DETECTOR: LazyLock<Mutex<SnapshotDetector>> =
    LazyLock::new(|| Mutex::new(SnapshotDetector::open(Path::new(VM_CLOCK_PATH))));

/// Returns a number that changes when a snapshot is resumed, and at the kernel's regular reseed, once a minute.
pub(crate) fn get_memory_generation() -> u64 {
    DETECTOR.lock().expect("the detector does not panic").get_generation()
}

struct SnapshotDetector {
    vm_clock: Option<Page>,
    reseed_counter: Option<ReseedCounter>,
}

impl SnapshotDetector {
    fn open(vm_clock_path: &Path) -> Self {
        let map_device = |file: File| Page::map(libc::PROT_READ, libc::MAP_SHARED, file.as_raw_fd());
        let (vm_clock, reseed_counter) = (File::open(vm_clock_path).ok().and_then(map_device), ReseedCounter::start());
        let (has_vm_clock, has_reseed_counter) = (vm_clock.is_some(), reseed_counter.is_some());
        tracing::info!(has_vm_clock, has_reseed_counter, "watching for resumed memory snapshots");
        Self { vm_clock, reseed_counter }
    }

    fn get_generation(&mut self) -> u64 {
        // SAFETY: the offsets are aligned and within the page.
        let read_field = |page: &Page, offset| unsafe { page.0.byte_add(offset).cast::<u64>().read_volatile() };
        let fields =
            self.vm_clock.iter().flat_map(|page| VM_CLOCK_FIELD_OFFSETS.map(|offset| read_field(page, offset)));
        fields.fold(self.reseed_counter.as_mut().map_or(0, ReseedCounter::count_reseeds), u64::wrapping_add)
    }
}

struct Page(*mut c_void);

// SAFETY: a mapping belongs to no thread.
unsafe impl Send for Page {}

impl Page {
    fn map(protection: i32, flags: i32, descriptor: i32) -> Option<Self> {
        // SAFETY: the kernel chooses an unused address.
        let address = unsafe { libc::mmap(ptr::null_mut(), PAGE_BYTES, protection, flags, descriptor, 0) };
        (address != libc::MAP_FAILED).then(|| Self(address))
    }
}

impl Drop for Page {
    fn drop(&mut self) {
        // SAFETY: no pointer into the mapping outlives it.
        unsafe { libc::munmap(self.0, PAGE_BYTES) };
    }
}

/// `getrandom` in the vDSO of Linux 6.11. The parameters are the buffer, its size, the flags, the state and its size.
type GetRandom = unsafe extern "C" fn(*mut c_void, usize, c_uint, *mut c_void, usize) -> isize;

/// Two equal states of [`GetRandom`] return the same bytes until the kernel reseeds, after which each gets a key of its own.
struct ReseedCounter {
    get_random: GetRandom,
    states: Page,
    state_bytes: usize,
    count: u64,
}

impl ReseedCounter {
    fn start() -> Option<Self> {
        let get_random = find_get_random()?;
        // `struct vgetrandom_opaque_params`
        let mut parameters = [0i32; 16];
        // SAFETY: these arguments make the function fill `parameters`.
        let result = unsafe { get_random(ptr::null_mut(), 0, 0, parameters.as_mut_ptr().cast(), usize::MAX) };
        let [state_bytes, protection, flags, ..] = parameters;
        let state_bytes = usize::try_from(state_bytes).ok().filter(|size| result == 0 && *size <= PAGE_BYTES / 2)?;
        let mut counter = Self { get_random, states: Page::map(protection, flags, -1)?, state_bytes, count: 0 };
        // If the function falls back to the system call, the states never agree.
        (0..3).any(|_| counter.count_reseeds() == counter.count_reseeds()).then_some(counter)
    }

    fn count_reseeds(&mut self) -> u64 {
        let states = [self.states.0, self.states.0.wrapping_byte_add(PAGE_BYTES / 2)];
        let values = states.map(|state| {
            let mut value = [0u8; 8];
            // SAFETY: the state lies in a page that is mapped as the function has requested.
            unsafe { (self.get_random)(value.as_mut_ptr().cast(), value.len(), 0, state, self.state_bytes) };
            value
        });
        if values[0] != values[1] {
            // SAFETY: each state has its own half of the page.
            unsafe { ptr::copy_nonoverlapping::<u8>(states[0].cast(), states[1].cast(), self.state_bytes) };
            self.count += 1;
        }
        self.count
    }
}

fn find_get_random() -> Option<GetRandom> {
    // SAFETY: the vDSO is never unloaded, and both symbols have the type `GetRandom`.
    unsafe {
        let library = libc::dlopen(c"linux-vdso.so.1".as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD);
        let names = [c"__vdso_getrandom", c"__kernel_getrandom"].into_iter().filter(|_| !library.is_null());
        let symbol = names.map(|name| libc::dlsym(library, name.as_ptr())).find(|symbol| !symbol.is_null())?;
        Some(std::mem::transmute::<*mut c_void, GetRandom>(symbol))
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn generation_follows_the_snapshot_fields_of_the_vm_clock_but_not_its_time() {
        let device = tempfile::NamedTempFile::new().unwrap();
        device.as_file().set_len(PAGE_BYTES as u64).unwrap();
        let mut detector = SnapshotDetector { reseed_counter: None, ..SnapshotDetector::open(device.path()) };
        for (offset, has_changed) in [(104, true), (72, false), (16, true)] {
            let generation = detector.get_generation();
            device.as_file().write_all_at(&[1], offset).unwrap();
            assert_eq!(detector.get_generation() != generation, has_changed, "offset {offset}");
        }
    }

    #[test]
    fn generation_changes_when_the_random_states_get_new_keys() {
        let directory = tempfile::tempdir().unwrap();
        let mut detector = SnapshotDetector::open(&directory.path().join("absent"));
        assert_eq!(detector.reseed_counter.is_some(), find_get_random().is_some());
        let generation = detector.get_generation();
        let Some(counter) = &detector.reseed_counter else { return };
        // SAFETY: the kernel may zero this page at any time. A zeroed state is outdated, as after a reseed.
        unsafe { counter.states.0.cast::<u8>().write_bytes(0, PAGE_BYTES) };
        // A regular reseed may coincide with the test.
        assert!((0..100).all(|_| (1..=3).contains(&(detector.get_generation() - generation))));
    }
}
