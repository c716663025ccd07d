//! Tests of the `ssc` binary, with one real process per replica.

mod backup;
mod bad_input;
mod calls;
mod clock;
mod commands;
mod diagnostics;
mod drain;
mod events;
mod gateway;
mod growth;
mod harness;
mod hosts;
mod identity;
mod key_generation;
mod lifecycle;
mod lost_work;
#[path = "../support/markdown.rs"]
mod markdown;
mod migration;
mod monitoring;
mod moves;
mod projects;
mod recover;
mod registry;
mod replacement;
mod replay;
mod resource_limits;
mod restart;
mod rollback;
mod shell_blocks;
mod small_disk;
mod storage;
mod stored_cluster;
mod systemd;
mod tutorial;
mod values;
