//! The charge for running a module that is not resident.

use ssc_runtime::compute_code_cache_bytes;

use crate::ExecutionError;
use crate::block::context::BlockContext;

impl BlockContext<'_> {
    /// Makes module `id` resident, and returns the fuel of its load, or 0 if it was resident.
    pub fn make_module_resident(&mut self, id: u64) -> Result<u64, ExecutionError> {
        if self.state.counters.resident_modules.mark_used(id) {
            return Ok(0);
        }
        let cost = self.modules.load_module(self.tree, id)?.1.get_load_cost();
        // The files of the state take less than twice its size.
        let spare_bytes = self.get_disk_capacity_bytes().saturating_sub(2 * self.state.counters.storage_bytes);
        let stored_bytes =
            compute_code_cache_bytes(spare_bytes) * 100 / self.state.costs.get_group_costs().code_size_percent;
        let loaded_bytes = self.state.costs.get_group_costs().loaded_module_bytes;
        Ok(self.state.counters.resident_modules.insert_module(id, cost, stored_bytes, loaded_bytes))
    }
}
