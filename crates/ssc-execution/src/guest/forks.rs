//! The instances with which workers run the loaded modules. A *fork* is a module with its own instance.
//!
//! Workers share the idle forks, so their number follows the transactions that run at once, not the number of threads.

use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use ssc_runtime::{Module, Runtime};

/// The forks of one module.
pub struct Forks {
    /// It never gets an instance.
    template: Module,
    /// Each with the index of the last worker that used it.
    idle: Vec<(usize, Box<Module>)>,
}

impl Forks {
    pub fn new(module: &Module) -> Box<Self> {
        Box::new(Self { template: module.fork_module(), idle: Vec::new() })
    }

    fn estimate_bytes(&self) -> u64 {
        self.template.estimate_instance_bytes() * self.idle.len() as u64
    }

    pub fn measure_bytes(&self) -> u64 {
        self.idle.iter().map(|(_, fork)| fork.measure_instance_bytes()).sum()
    }
}

/// The forks of all loaded modules, while workers run.
pub struct SharedForks {
    runtime: Runtime,
    /// Sorted by module ID.
    modules: Vec<(u64, Mutex<Box<Forks>>)>,
    free_bytes: AtomicU64,
}

impl SharedForks {
    /// No worker runs a module beyond a total [`Module::estimate_instance_bytes`] of `max_bytes`. The idle forks keep at most
    /// three quarters of that, so that other modules can get some.
    pub fn new(runtime: Runtime, modules: impl Iterator<Item = (u64, Box<Forks>)>, max_bytes: u64) -> Self {
        let mut modules = Vec::from_iter(modules.map(|(id, forks)| (id, Mutex::new(forks))));
        modules.sort_unstable_by_key(|(id, _)| *id);
        loop {
            let idle_bytes: u64 = modules.iter_mut().map(|(_, forks)| forks.get_mut().estimate_bytes()).sum();
            if idle_bytes <= max_bytes / 4 * 3 {
                return Self { runtime, modules, free_bytes: AtomicU64::new(max_bytes - idle_bytes) };
            }
            for (_, forks) in &mut modules {
                let idle = &mut forks.get_mut().idle;
                idle.drain(..idle.len().div_ceil(2));
            }
        }
    }

    /// Returns the forks by module ID.
    pub fn into_forks(self) -> foldhash::HashMap<u64, Box<Forks>> {
        self.modules.into_iter().map(|(id, forks)| (id, forks.into_inner())).collect()
    }

    fn find_forks(&self, id: u64) -> Option<&Mutex<Box<Forks>>> {
        Some(&self.modules[self.modules.binary_search_by_key(&id, |(id, _)| *id).ok()?].1)
    }

    /// Prefers the fork that the worker has used last, which is in its CPU cache.
    fn take_fork(&self, id: u64, worker_index: usize) -> Option<Box<Module>> {
        let Forks { template, idle } = &mut **self.find_forks(id)?.lock();
        if let Some(index) = idle.iter().rposition(|fork| fork.0 == worker_index).or(idle.len().checked_sub(1)) {
            return Some(idle.remove(index).1);
        }
        let reserve_bytes = |free_bytes: u64| free_bytes.checked_sub(template.estimate_instance_bytes());
        self.free_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, reserve_bytes).ok()?;
        Some(Box::new(template.fork_module()))
    }
}

/// The forks that one worker holds.
pub struct WorkerModules<'a> {
    shared: &'a SharedForks,
    worker_index: usize,
    forks: Vec<(u64, Box<Module>)>,
}

impl<'a> WorkerModules<'a> {
    pub fn new(shared: &'a SharedForks, worker_index: usize) -> Self {
        Self { shared, worker_index, forks: Vec::new() }
    }

    pub fn find_module(&mut self, id: u64) -> Option<(&Runtime, &mut Module)> {
        let index = self.forks.iter().position(|fork| fork.0 == id).or_else(|| {
            self.forks.push((id, self.shared.take_fork(id, self.worker_index)?));
            Some(self.forks.len() - 1)
        })?;
        Some((&self.shared.runtime, &mut self.forks[index].1))
    }

    /// Lets other workers use the forks of this one.
    pub fn release_forks(&mut self) {
        for (id, fork) in self.forks.drain(..) {
            self.shared.find_forks(id).expect("the fork was taken from it").lock().idle.push((self.worker_index, fork));
        }
    }
}

impl Drop for WorkerModules<'_> {
    fn drop(&mut self) {
        self.release_forks();
    }
}
