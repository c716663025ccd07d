//! The building blocks of generated clients.

use crate::{Bytes, BytesRef, Call, Encode, Refusal, ServiceName, host};

/// A value that encodes like the parameter type `T`. It lets a client borrow its arguments.
pub trait Argument<T>: Encode {}

impl<T: Encode> Argument<T> for T {}
impl<T: Encode> Argument<T> for &T {}
impl<T: Encode> Argument<Vec<T>> for &[T] {}
impl Argument<String> for &str {}
impl Argument<ServiceName> for &str {}
impl Argument<&str> for &String {}
impl Argument<Bytes> for BytesRef<'_> {}
impl Argument<BytesRef<'_>> for &Bytes {}

/// How a generated client delivers its calls. It determines what the methods of the client return.
pub trait Delivery {
    /// The result of starting a method whose reply has type `T`.
    type Output<T>;

    /// Starts `method` with the CBOR `argument`.
    fn deliver<T>(&self, method: &str, argument: &[u8]) -> Self::Output<T>;

    /// Like [`Self::deliver`], for a query method. Between services, a query is an ordinary call.
    fn deliver_query<T>(&self, method: &str, argument: &[u8]) -> Self::Output<T> {
        self.deliver(method, argument)
    }
}

/// Calls whose responses can be awaited.
#[derive(Clone, Debug)]
pub struct Awaited {
    pub(crate) service: ServiceName,
    /// 0 if there is none.
    pub(crate) start_deadline_ms: u64,
}

impl Awaited {
    /// Addresses `service`, without a start deadline.
    pub fn new(service: ServiceName) -> Self {
        Self { service, start_deadline_ms: 0 }
    }

    /// Sets the [time](crate::get_time_ms) after which the callee's group rejects a call that has not started.
    pub fn with_start_deadline_ms(self, time_ms: u64) -> Self {
        Self { start_deadline_ms: time_ms.max(1), ..self }
    }
}

impl Delivery for Awaited {
    type Output<T> = Call<T>;

    fn deliver<T>(&self, method: &str, argument: &[u8]) -> Call<T> {
        Call::start(self.service.as_str(), method, argument, self.start_deadline_ms)
    }
}

/// The same call to each service of an iterator, in its order. The arguments are encoded once.
#[derive(Clone, Debug)]
pub struct Multicast<I>(pub I);

impl<I: IntoIterator<Item: AsRef<str>> + Clone> Delivery for Multicast<I> {
    type Output<T> = Vec<Call<T>>;

    fn deliver<T>(&self, method: &str, argument: &[u8]) -> Vec<Call<T>> {
        self.0.clone().into_iter().map(|service| Call::start(service.as_ref(), method, argument, 0)).collect()
    }
}

/// One-way calls, as with [`send`](crate::send).
#[derive(Clone, Debug)]
pub struct OneWay(pub Awaited);

impl Delivery for OneWay {
    type Output<T> = Result<(), Refusal>;

    fn deliver<T>(&self, method: &str, argument: &[u8]) -> Result<(), Refusal> {
        let Awaited { service, start_deadline_ms } = &self.0;
        Refusal::check_status(host::call(service.as_str(), method, argument, true, *start_deadline_ms)).map(drop)
    }
}

/// Durable timers of the current service, as with [`set_timer`](crate::set_timer).
#[derive(Clone, Copy, Debug)]
pub struct Delayed {
    /// The minimum time until the method runs.
    pub delay_ms: u64,
}

impl Delivery for Delayed {
    type Output<T> = Result<(), Refusal>;

    fn deliver<T>(&self, method: &str, argument: &[u8]) -> Result<(), Refusal> {
        Refusal::check_status(host::set_timer(method, argument, self.delay_ms)).map(drop)
    }
}

/// Timers with the given name, as with [`set_named_timer`](crate::set_named_timer).
#[derive(Clone, Debug)]
pub struct NamedTimer(pub Delayed, pub String);

impl Delivery for NamedTimer {
    type Output<T> = Result<(), Refusal>;

    fn deliver<T>(&self, method: &str, argument: &[u8]) -> Result<(), Refusal> {
        Refusal::check_status(host::set_named_timer(&self.1, method, argument, self.0.delay_ms)).map(drop)
    }
}
