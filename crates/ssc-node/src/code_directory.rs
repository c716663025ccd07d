//! Chooses the directory of the code cache, and makes the cache yield its space as the disk fills.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use ssc_execution::CodeCache;
use ssc_types::ReplicaId;

/// The name of the directory of the code cache, beside the data directories of a host or within one.
pub const CODE_CACHE_NAME: &str = "code-cache";
/// No replica fills the gibibyte that the cache leaves free within this time.
const TRIM_INTERVAL: Duration = Duration::from_secs(3);

/// Opens the cache of replica `id`, whose data directory at `data_path` exists.
///
/// Data directories that have the names of their replicas, such as `data/0.1`, share a cache in their parent, if that is on
/// the same disk.
pub(crate) fn open_code_cache(data_path: &Path, id: ReplicaId) -> Option<Arc<CodeCache>> {
    let get_device = |path: &Path| path.metadata().map(|metadata| metadata.dev()).ok();
    let shared_cache = (data_path.parent())
        .filter(|parent| data_path.ends_with(id.to_string()) && get_device(parent) == get_device(data_path))
        .and_then(|parent| CodeCache::open(&parent.join(CODE_CACHE_NAME)).ok());
    let own_path = data_path.join(CODE_CACHE_NAME);
    let cache = shared_cache.map_or_else(|| CodeCache::open(&own_path), Ok).and_then(start_trimming);
    cache.inspect_err(|error| tracing::warn!("cannot keep compiled code in {}: {error}", own_path.display())).ok()
}

/// The thread ends after the result is dropped.
fn start_trimming(cache: CodeCache) -> std::io::Result<Arc<CodeCache>> {
    // A replica that opens after a full disk needs the space at once.
    cache.trim_files();
    let cache = Arc::new(cache);
    let weak_cache = Arc::downgrade(&cache);
    std::thread::Builder::new().name("ssc-code-cache".into()).spawn(move || {
        while weak_cache.upgrade().map(|cache| cache.trim_files()).is_some() {
            std::thread::sleep(TRIM_INTERVAL);
        }
    })?;
    Ok(cache)
}
