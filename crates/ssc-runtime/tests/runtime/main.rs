//! Tests of the runtime through its public interface, with guests written in WAT.

mod abi;
mod compiler_bounds;
mod continuations;
mod differential;
mod metering;
mod oracle;
mod reset;
mod stored_code;
mod support;
mod validation;
