//! The bounded cache of compiled modules, and the replicated model of it by which loads are charged.
//!
//! The cache survives rollbacks, and affects neither results nor fuel. [`ResidentModules`] orders modules by their last use.
//! The newest [`MAX_RESIDENT_BYTES`] are *resident*: every replica keeps their code, and they run without a charge. Older
//! ones are *stored*, as far as the [`CodeCache`] holds them at the disk space and the code size that the members have reported, and their use costs a
//! read of their code. Any other one costs a compilation. So a load exceeds its charge only after a restart, a rollback or a loss
//! of files. A replica with more memory keeps more modules, saves those reads, and reports that.
//!
//! **Invariant:** after a block, the code, the instances and the [forks](super::forks) together fit the memory of the cache.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use ssc_runtime::{CodeCache, LoadCost, Module, Runtime};
use ssc_types::{Bytes, Digest, StateRead};

use crate::ExecutionError;
use crate::guest::forks::{Forks, SharedForks};
use crate::guest::preload::{PreloadJob, Preloads};
use crate::guest::schema_query::{SchemaQueryResult, query_schema};
use crate::state::keys::{Table, decode_record, read_required};

/// The total [`ssc_runtime::LoadCost::memory_bytes`] of the resident modules. It is part of the protocol.
pub const MAX_RESIDENT_BYTES: u64 = 512 << 20;
/// The same total for the stored modules. It bounds their list, which every block rewrites.
const MAX_STORED_BYTES: u64 = 16 << 30;
/// A stored module that the members have in memory costs the fuel of a read divided by this. That pays for an instance, and
/// bounds the blocks between a restart and its reports.
const LOADED_FUEL_DIVISOR: u64 = 4;
/// The highest memory of the cache. It bounds the address space and the memory mappings of the instances.
const MAX_CACHE_BYTES: u64 = 4 << 30;

/// The forks get the unused memory of the cache up to the first value, and at least its memory divided by the second.
const MAX_FORK_BYTES: u64 = 512 << 20;
const MIN_FORK_SHARE_DIVISOR: u64 = 4;
/// A module loses its forks once other modules have been used this many times since its last use.
const MAX_FORK_IDLE_USE_COUNT: u64 = 1 << 20;
/// The code of a module counts as at least one part in this many of the cache. That bounds the number of memory mappings.
const MAX_MODULE_COUNT: u64 = 4096;

/// What a replica spends on compiled modules. It affects no result.
#[derive(Clone, Debug, Default)]
pub struct ModuleSettings {
    /// The memory for code and instances, also those of workers. It counts as 512 MiB to 4 GiB.
    pub memory_bytes: u64,
    /// Without it, a module that has left the memory is compiled again.
    pub code_cache: Option<Arc<CodeCache>>,
}

/// The ID and the memory bytes of each resident or stored module, least recently used first.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ResidentModules(Vec<(u64, u64)>);

impl ResidentModules {
    /// Makes module `id` the most recently used one, or returns `false` if it is not resident.
    pub fn mark_used(&mut self, id: u64) -> bool {
        let age = self.iter_newest_ids(MAX_RESIDENT_BYTES).position(|other| other == id);
        if let Some(age @ 1..) = age {
            let index = self.0.len() - 1 - age;
            self.0[index..].rotate_left(1);
        }
        age.is_some()
    }

    pub fn is_resident(&self, id: u64) -> bool {
        self.iter_newest_ids(MAX_RESIDENT_BYTES).any(|other| other == id)
    }

    /// Returns whether module `id` was resident or stored.
    pub fn remove_module(&mut self, id: u64) -> bool {
        self.0.iter().position(|entry| entry.0 == id).map(|index| self.0.remove(index)).is_some()
    }

    /// Iterates over the resident and the stored modules, most recently used first.
    pub fn iter_ids(&self) -> impl Iterator<Item = u64> {
        self.iter_newest_ids(u64::MAX)
    }

    /// Iterates over the most recently used modules that fit into `max_bytes`.
    fn iter_newest_ids(&self, max_bytes: u64) -> impl Iterator<Item = u64> {
        self.0.iter().rev().scan(max_bytes, |free_bytes, (id, bytes)| {
            *free_bytes = free_bytes.checked_sub(*bytes)?;
            Some(*id)
        })
    }

    /// Makes module `id` resident, keeps at most `max_stored_bytes`, and returns the fuel of the load. The members have
    /// the newest `loaded_bytes` in memory.
    pub fn insert_module(&mut self, id: u64, cost: LoadCost, max_stored_bytes: u64, loaded_bytes: u64) -> u64 {
        let stored_count = self.iter_newest_ids(max_stored_bytes.clamp(MAX_RESIDENT_BYTES, MAX_STORED_BYTES)).count();
        self.0.drain(..self.0.len() - stored_count);
        let is_loaded = self.iter_newest_ids(loaded_bytes).any(|other| other == id);
        let is_stored = self.remove_module(id);
        self.0.push((id, cost.memory_bytes));
        match (is_loaded, is_stored) {
            (true, _) => cost.reload_fuel / LOADED_FUEL_DIVISOR,
            (false, true) => cost.reload_fuel,
            (false, false) => cost.fuel,
        }
    }
}

/// Sorts `items` stably by their `keys`, each of which is a module ID and an index. Modules are ordered by their first
/// item, so none is favoured.
pub fn sort_by_module<T>(items: &mut [T], keys: impl IntoIterator<Item = (Option<u64>, usize)>) {
    let mut module_ids = Vec::new();
    let mut order = Vec::from_iter(keys.into_iter().enumerate().map(|(position, (module_id, index))| {
        let rank = module_ids.iter().position(|id| *id == module_id).unwrap_or_else(|| {
            module_ids.push(module_id);
            module_ids.len() - 1
        });
        (rank, index, position)
    }));
    order.sort_unstable();
    for start in 0..items.len() {
        // Each cycle of the permutation is applied once, and leaves its positions fixed.
        let mut position = start;
        loop {
            let source = std::mem::replace(&mut order[position].2, position);
            if source == start {
                break;
            }
            items.swap(position, source);
            position = source;
        }
    }
}

/// The load of an uploaded module. It may run on any thread, at any time or never.
pub struct CompileJob(PreloadJob);

/// Shows that a [`CompileJob`] has ended.
pub struct CompileResult(());

impl CompileJob {
    /// Compiles the module, and runs its schema query.
    pub fn run(self) -> CompileResult {
        self.0.run();
        CompileResult(())
    }
}

#[derive(Clone, Copy)]
struct ModuleSizes {
    estimated_bytes: u64,
    code_bytes: u64,
    instance_bytes: u64,
}

impl ModuleSizes {
    fn measure(module: &Module) -> Self {
        Self {
            estimated_bytes: module.get_load_cost().memory_bytes,
            code_bytes: module.measure_code_bytes() + module.estimate_heap_bytes(),
            instance_bytes: module.measure_instance_bytes(),
        }
    }
}

struct CachedModule {
    /// `None` after a rollback, which can give the ID to another module.
    id: Option<u64>,
    digest: Digest,
    last_use: u64,
    /// As of the last block that has used the module. Measuring hundreds of idle ones would miss the CPU cache for each.
    sizes: ModuleSizes,
    module: Box<Module>,
    forks: Option<Box<Forks>>,
    /// What its preload has found, until its first deployment.
    schema: Option<SchemaQueryResult>,
}

/// The runtime and its loaded modules.
pub struct ModuleCache {
    runtime: Runtime,
    modules: Vec<CachedModule>,
    /// Modules without an instance, most recently evicted first.
    evicted_modules: VecDeque<(Digest, Box<Module>, ModuleSizes)>,
    memory_bytes: u64,
    /// The part of it that the modules take without their forks, and the part of the forks.
    module_bytes: u64,
    fork_bytes: u64,
    use_count: u64,
    /// Its value at the end of the last block.
    block_use_count: u64,
    code_size_percent: u64,
    loaded_bytes: u64,
    preloads: Preloads,
    blocking_schema_fuel: u64,
}

impl ModuleCache {
    /// Creates an empty cache.
    pub fn new() -> Result<Self, ExecutionError> {
        Ok(Self {
            runtime: Runtime::new()?,
            modules: Vec::new(),
            evicted_modules: VecDeque::new(),
            memory_bytes: MAX_RESIDENT_BYTES,
            module_bytes: 0,
            fork_bytes: 0,
            use_count: 0,
            block_use_count: 0,
            code_size_percent: 100,
            loaded_bytes: 0,
            preloads: Preloads::default(),
            blocking_schema_fuel: 0,
        })
    }

    pub(crate) fn apply_settings(&mut self, settings: &ModuleSettings) {
        self.memory_bytes = settings.memory_bytes.clamp(MAX_RESIDENT_BYTES, MAX_CACHE_BYTES);
        self.runtime.set_code_cache(settings.code_cache.clone());
    }

    /// Accounts for grown instances.
    pub(crate) fn finish_block(&mut self) {
        let start_use_count = std::mem::replace(&mut self.block_use_count, self.use_count);
        for cached in self.modules.iter_mut().filter(|cached| cached.last_use > start_use_count) {
            cached.sizes = ModuleSizes::measure(&cached.module);
        }
        self.evict_modules();
    }

    /// Returns the estimated memory of the modules whose code is in memory, or 0 while all are resident.
    pub(crate) fn get_loaded_bytes(&self) -> u64 {
        self.loaded_bytes
    }

    /// Returns the size of the loaded code relative to the estimate of its modules, or 100 while all are resident.
    pub(crate) fn get_code_size_percent(&self) -> u64 {
        self.code_size_percent
    }

    pub(crate) fn load_module(
        &mut self,
        state: &impl StateRead,
        id: u64,
    ) -> Result<(&Runtime, &mut Module), ExecutionError> {
        let index = match self.modules.iter().position(|cached| cached.id == Some(id)) {
            Some(index) => index,
            None => self.read_module(state, id)?,
        };
        let cached = &mut self.modules[index];
        self.use_count += 1;
        cached.last_use = self.use_count;
        Ok((&self.runtime, &mut cached.module))
    }

    /// Returns the result of the schema query of module `id`, and runs that unless its preload has. With `is_checked`, it compares both.
    pub(crate) fn take_schema(
        &mut self,
        state: &impl StateRead,
        id: u64,
        is_checked: bool,
    ) -> Result<SchemaQueryResult, ExecutionError> {
        self.load_module(state, id)?;
        let cached = self.modules.iter_mut().find(|cached| cached.id == Some(id)).expect("the module was just loaded");
        let Some(preloaded) = cached.schema.take() else {
            let result = query_schema(&self.runtime, &mut cached.module)?;
            self.blocking_schema_fuel += result.fuel;
            return Ok(result);
        };
        if is_checked {
            assert_eq!(preloaded, query_schema(&self.runtime, &mut cached.module)?, "module {id}");
        }
        Ok(preloaded)
    }

    pub(crate) fn get_blocking_schema_fuel(&self) -> u64 {
        self.blocking_schema_fuel
    }

    /// Takes the forks of the recently used modules, until [`Self::return_forks`] in the same block.
    pub(crate) fn take_forks(&mut self) -> SharedForks {
        let modules = self.modules.iter_mut().filter_map(|CachedModule { id, last_use, module, forks, .. }| {
            if self.use_count - *last_use > MAX_FORK_IDLE_USE_COUNT {
                *forks = None;
                return None;
            }
            Some(((*id)?, forks.take().unwrap_or_else(|| Forks::new(module))))
        });
        let unused_bytes = self.memory_bytes.saturating_sub(self.module_bytes).min(MAX_FORK_BYTES);
        let min_bytes = (self.memory_bytes / MIN_FORK_SHARE_DIVISOR).min(MAX_FORK_BYTES);
        SharedForks::new(self.runtime.clone(), modules, unused_bytes.max(min_bytes))
    }

    pub(crate) fn return_forks(&mut self, forks: SharedForks) {
        let mut forks = forks.into_forks();
        for cached in &mut self.modules {
            cached.forks = cached.id.and_then(|id| forks.remove(&id)).or(cached.forks.take());
        }
        self.fork_bytes = self.modules.iter().flat_map(|cached| &cached.forks).map(|forks| forks.measure_bytes()).sum();
    }

    pub(crate) fn drop_forks(&mut self) {
        self.modules.iter_mut().for_each(|cached| cached.forks = None);
        self.fork_bytes = 0;
    }

    pub(crate) fn clear_ids(&mut self) {
        self.modules.iter_mut().for_each(|cached| cached.id = None);
    }

    pub(crate) fn preload_module(&mut self, digest: Digest, wasm: Bytes) {
        if self.modules.iter().all(|cached| cached.digest != digest) && self.find_evicted_index(digest).is_none() {
            self.preloads.add_module(&self.runtime, digest, wasm);
        }
    }

    pub(crate) fn is_preloading(&self) -> bool {
        self.preloads.is_busy()
    }

    pub(crate) fn poll_compile_job(&mut self) -> Option<CompileJob> {
        self.preloads.poll_job().map(CompileJob)
    }

    pub(crate) fn handle_compile_result(&mut self, _: CompileResult) {
        self.preloads.handle_job_finished();
    }

    fn find_evicted_index(&self, digest: Digest) -> Option<usize> {
        self.evicted_modules.iter().position(|entry| entry.0 == digest)
    }

    fn read_module(&mut self, state: &impl StateRead, id: u64) -> Result<usize, ExecutionError> {
        let digest_key = Table::ModuleDigest.build_key(&[id]);
        let digest: Digest = decode_record(&digest_key, &read_required(state, &digest_key)?)?;
        if let Some(index) = self.modules.iter().position(|cached| cached.digest == digest) {
            self.modules[index].id = Some(id);
            return Ok(index);
        }
        let (module, schema) =
            match self.find_evicted_index(digest).and_then(|index| self.evicted_modules.remove(index)) {
                Some((_, module, _)) => (module, None),
                None => {
                    let (module, schema) = match self.preloads.take_module(digest) {
                        Some(result) => result?,
                        None => (
                            self.runtime.load_module(&read_required(state, &Table::ModuleCode.build_key(&[id]))?)?,
                            None,
                        ),
                    };
                    (Box::new(module), schema)
                }
            };
        self.modules.push(CachedModule {
            id: Some(id),
            digest,
            last_use: u64::MAX,
            sizes: ModuleSizes::measure(&module),
            module,
            forks: None,
            schema,
        });
        self.evict_modules();
        Ok(0)
    }

    /// Spends the memory on the forks, the code of the resident modules, their instances, the code of others, and their instances.
    /// Afterwards `modules` starts with the most recently used one.
    fn evict_modules(&mut self) {
        self.modules.sort_by_key(|cached| std::cmp::Reverse(cached.last_use));
        let count_code = |sizes: &ModuleSizes| sizes.code_bytes.max(self.memory_bytes / MAX_MODULE_COUNT);
        let (mut estimated_bytes, mut code_bytes, mut total_bytes, mut resident_count) = (0, 0, 0, 0);
        for CachedModule { sizes, last_use, module, .. } in &mut self.modules {
            // A block that loads many modules must count the instances of the earlier ones.
            if *last_use > self.block_use_count {
                *sizes = ModuleSizes::measure(module);
            }
            estimated_bytes += sizes.estimated_bytes;
            code_bytes += sizes.code_bytes;
            resident_count += usize::from(estimated_bytes <= MAX_RESIDENT_BYTES);
            total_bytes += count_code(sizes) + sizes.instance_bytes;
        }
        for (.., sizes) in &self.evicted_modules {
            estimated_bytes += sizes.estimated_bytes;
            code_bytes += sizes.code_bytes;
            total_bytes += count_code(sizes);
        }
        self.code_size_percent =
            if estimated_bytes > MAX_RESIDENT_BYTES { (100 * code_bytes).div_ceil(estimated_bytes) } else { 100 };
        let max_bytes = self.memory_bytes.saturating_sub(self.fork_bytes);
        while total_bytes > max_bytes && self.modules.len() > resident_count {
            let CachedModule { digest, mut module, sizes, .. } = self.modules.pop().expect("a module is not resident");
            total_bytes -= sizes.instance_bytes;
            module.drop_instance();
            self.evicted_modules.push_front((digest, module, sizes));
        }
        while total_bytes > max_bytes
            && let Some((.., sizes)) = self.evicted_modules.pop_back()
        {
            total_bytes -= count_code(&sizes);
            estimated_bytes -= sizes.estimated_bytes;
        }
        for CachedModule { module, sizes, .. } in self.modules.iter_mut().skip(1).rev() {
            if total_bytes <= max_bytes {
                break;
            }
            total_bytes -= std::mem::take(&mut sizes.instance_bytes);
            module.drop_instance();
        }
        self.module_bytes = total_bytes;
        self.loaded_bytes = if estimated_bytes > MAX_RESIDENT_BYTES { estimated_bytes } else { 0 };
    }
}

#[cfg(test)]
mod tests {
    use ssc_types::{MemoryState, StateWrite, codec};

    use super::*;

    /// Loads `module_count` copies of `wasm` with distinct digests in turn, and runs none. Returns how many of them then
    /// load without their code in the state.
    fn count_cached_modules(module_count: u64, wasm: &[u8]) -> usize {
        let (mut cache, mut state) = (ModuleCache::new().unwrap(), MemoryState::default());
        let directory = tempfile::tempdir().unwrap();
        let code_cache = Some(CodeCache::open(&directory.path().join("code")).unwrap().into());
        cache.apply_settings(&ModuleSettings { memory_bytes: 0, code_cache });
        for id in 0..module_count {
            let digest = Digest(std::array::from_fn(|index| id.to_le_bytes()[index % 8]));
            state.put(&Table::ModuleDigest.build_key(&[id]), codec::encode(&digest));
            state.put(&Table::ModuleCode.build_key(&[id]), Bytes::copy_from_slice(wasm));
            cache.load_module(&state, id).unwrap();
            state.delete(&Table::ModuleCode.build_key(&[id]));
        }
        (0..module_count).filter(|id| cache.load_module(&state, *id).is_ok()).count()
    }

    #[test]
    fn evicted_modules_keep_their_code_within_the_memory_of_the_cache() {
        let build_module = |image_bytes: u64| {
            let text = format!(r#"(module (memory (export "memory") 256) (data (i32.const {image_bytes}) "a"))"#);
            wat::parse_str(text).unwrap()
        };
        assert_eq!(count_cached_modules(MAX_MODULE_COUNT + 4, &build_module(0)) as u64, MAX_MODULE_COUNT);
        assert_eq!(count_cached_modules(40, &build_module(16_000_000)), 33);
    }

    #[test]
    fn instances_of_workers_count_against_the_memory_of_the_cache() {
        let text = r#"(module (memory (export "memory") 18)
            (func (export "ssc_query___schema") (drop (memory.grow (i32.const 32))) unreachable))"#;
        let (mut cache, mut state) = (ModuleCache::new().unwrap(), MemoryState::default());
        for id in 0..200u8 {
            state.put(&Table::ModuleDigest.build_key(&[id.into()]), codec::encode(&Digest([id; 32])));
            state.put(&Table::ModuleCode.build_key(&[id.into()]), wat::parse_str(text).unwrap().into());
        }
        for block_index in 0..3 {
            (0..200).for_each(|id| _ = cache.take_schema(&state, id, false).unwrap());
            let forks = cache.take_forks();
            let mut worker = crate::guest::forks::WorkerModules::new(&forks, 0);
            let mut run_fork = |id| worker.find_module(id).map(|(runtime, fork)| query_schema(runtime, fork).unwrap());
            let fork_count = (0..200).filter_map(&mut run_fork).count();
            drop(worker);
            cache.return_forks(forks);
            cache.finish_block();
            let measure_module = |cached: &CachedModule| {
                cached.module.measure_instance_bytes() + cached.forks.as_ref().map_or(0, |forks| forks.measure_bytes())
            };
            let bytes: u64 = cache.modules.iter().map(measure_module).sum();
            assert!(
                bytes <= MAX_RESIDENT_BYTES && fork_count >= 32,
                "block {block_index}: {bytes} bytes, {fork_count} forks"
            );
        }
    }

    #[test]
    fn smallest_cache_keeps_700_small_modules() {
        let wasm = include_bytes!("../../../../examples/modules/counter.wasm");
        assert_eq!(count_cached_modules(700, wasm), 700, "small modules have left the cache");
    }

    #[test]
    fn module_costs_a_compilation_once_the_disks_cannot_store_its_code() {
        let cost = LoadCost { fuel: 100, reload_fuel: 1, memory_bytes: MAX_RESIDENT_BYTES / 2 };
        let mut modules = ResidentModules::default();
        for (stored_count, expected_fuel) in [(5, 100), (5, 1), (4, 100), (0, 100)] {
            for id in 0..5 {
                assert!(!modules.mark_used(id));
                assert_eq!(modules.insert_module(id, cost, stored_count * cost.memory_bytes, 0), expected_fuel);
            }
            assert_eq!([2, 3, 4].map(|id| modules.is_resident(id)), [false, true, true]);
        }
    }

    #[test]
    fn stored_module_costs_less_while_the_members_have_it_in_memory() {
        let cost = LoadCost { fuel: 100, reload_fuel: 8, memory_bytes: MAX_RESIDENT_BYTES / 2 };
        let mut modules = ResidentModules::default();
        for (stored_count, loaded_count, expected_fuel) in [(5, 5, 100), (5, 5, 2), (5, 4, 8), (4, 5, 100)] {
            let [stored_bytes, loaded_bytes] = [stored_count, loaded_count].map(|count| count * cost.memory_bytes);
            (0..5)
                .for_each(|id| assert_eq!(modules.insert_module(id, cost, stored_bytes, loaded_bytes), expected_fuel));
        }
    }

    #[test]
    fn modules_are_ordered_by_their_first_item() {
        let mut items = *b"abcdefg";
        let keys = [(9, 0), (2, 1), (9, 2), (5, 3), (9, 0), (2, 1), (5, 3)];
        sort_by_module(&mut items, keys.map(|(module_id, index)| (Some(module_id), index)));
        assert_eq!(&items, b"aecbfdg");
    }
}
