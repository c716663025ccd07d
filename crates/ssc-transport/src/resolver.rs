//! Host name resolution that never blocks the endpoint's thread.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use mio::Waker;

/// How long a result, a failure included, answers further dials.
const CACHE_DURATION: Duration = Duration::from_secs(2);

/// The socket addresses of a name, or the text of the error.
pub(crate) type Resolution = Result<Vec<SocketAddr>, String>;

/// Runs each lookup on a thread of its own, so that a slow name delays no other. The registry bounds their number.
pub(crate) struct Resolver {
    /// `None` while the lookup runs.
    cache: HashMap<String, Option<(Resolution, Instant)>>,
    sender: mpsc::Sender<(String, Resolution)>,
    receiver: mpsc::Receiver<(String, Resolution)>,
    waker: Arc<Waker>,
}

impl Resolver {
    pub(crate) fn new(waker: Arc<Waker>) -> Self {
        let (sender, receiver) = mpsc::channel();
        Self { cache: HashMap::default(), sender, receiver, waker }
    }

    /// Returns the resolution of `address`, or `None` after making sure that a lookup runs.
    pub(crate) fn resolve_address(&mut self, address: &str) -> Option<Resolution> {
        if let Ok(address) = address.parse() {
            return Some(Ok(vec![address]));
        }
        match self.cache.get(address) {
            Some(None) => return None,
            Some(Some((resolution, time))) if time.elapsed() < CACHE_DURATION => return Some(resolution.clone()),
            _ => {}
        }
        let (name, sender, waker) = (address.to_owned(), self.sender.clone(), self.waker.clone());
        let thread = std::thread::Builder::new().name("ssc-resolver".into()).spawn(move || {
            let resolution = name.to_socket_addrs().map(Iterator::collect).map_err(|error| error.to_string());
            // Both fail only if the endpoint is gone.
            let _ = sender.send((name, resolution));
            let _ = waker.wake();
        });
        match thread {
            Ok(_) => {
                self.cache.insert(address.to_owned(), None);
                None
            }
            Err(error) => Some(Err(format!("cannot start a resolver thread: {error}"))),
        }
    }

    /// Stores the results of finished lookups, and returns whether there were any.
    pub(crate) fn collect_results(&mut self) -> bool {
        let mut has_results = false;
        for (address, resolution) in self.receiver.try_iter() {
            self.cache.insert(address, Some((resolution, Instant::now())));
            has_results = true;
        }
        has_results
    }
}
