//! A service whose bindings are `clients/typescript/test/bindings/described-types.ts`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub mod feed {
    #[ssc_sdk::describe]
    #[derive(serde::Serialize, serde::Deserialize)]
    pub struct Profile {
        pub name: String,
    }

    #[ssc_sdk::describe]
    pub type Tags = Vec<(String, Profile)>;
}

/// Undescribed types with the names of described ones, and of one of the SDK.
pub mod account {
    #[derive(serde::Serialize, serde::Deserialize)]
    pub struct Profile {
        pub name: String,
        pub email: Option<String>,
    }

    pub type Tags = Vec<(String, Profile)>;
    pub type Failure = Profile;

    #[ssc_sdk::describe]
    #[derive(serde::Serialize, serde::Deserialize)]
    pub struct Account(Profile, Tags, Failure, ssc_sdk::Failure, Option<Box<Self>>);
}

/// Types with the names of those of the SDK and of the standard library.
pub mod device {
    #[derive(serde::Serialize, serde::Deserialize)]
    pub struct ServiceName(u8);

    #[derive(serde::Serialize, serde::Deserialize)]
    pub struct Box<T>(T, T);

    pub type Bytes = u64;
    pub type Result<E, T> = std::result::Result<T, E>;

    #[ssc_sdk::describe]
    pub type PublicKey = (ServiceName, String);

    #[ssc_sdk::describe]
    #[derive(serde::Serialize, serde::Deserialize)]
    pub struct Device {
        own: (PublicKey, Vec<Bytes>, Option<ServiceName>, Box<u8>, Result<u8, bool>),
        builtin: (ssc_sdk::PublicKey, ssc_sdk::Bytes, ssc_sdk::ServiceName, std::boxed::Box<[u8]>),
    }
}

const LENGTH: usize = 2;

#[derive(Serialize, Deserialize)]
pub struct Fixed<const N: usize>;

#[ssc_sdk::describe]
#[derive(Default, Serialize, Deserialize)]
pub enum State {
    #[default]
    #[serde(alias = "Created")]
    Open,
    #[serde(alias = "Nothing")]
    Empty(),
    Pair(u8, #[serde(skip)] u8),
    Skipped(#[serde(skip)] u8),
}

#[ssc_sdk::describe]
#[derive(Default, Serialize, Deserialize)]
pub struct Score(u8, #[serde(skip)] pub u8);

#[ssc_sdk::describe]
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Settings {
    state: State,
    scores: [Score; 2],
    counts: BTreeMap<String, u64>,
    children: Vec<Settings>,
}

#[ssc_sdk::describe]
#[derive(Serialize, Deserialize)]
pub struct Message {
    #[serde(alias = "to")]
    recipient: Option<String>,
    #[cfg_attr(target_arch = "wasm32", serde(rename = "emailAddress"))]
    email: Option<String>,
    #[cfg(not(target_arch = "wasm32"))]
    native_only: u8,
    #[serde(default)]
    is_pinned: bool,
    #[serde(default)]
    settings: Settings,
    #[serde(default = "get_default_limit")]
    limit: Option<u8>,
}

fn get_default_limit() -> Option<u8> {
    Some(10)
}

#[ssc_sdk::service]
pub struct Probe {}

#[ssc_sdk::service]
impl Probe {
    #[query]
    fn check_names(&self, _value: (feed::Profile, feed::Tags, account::Profile, account::Account, Fixed<LENGTH>)) {}

    #[query]
    fn check_builtin_names(&self, _value: device::Device) {}

    #[query]
    fn check_options(&self, _value: Message) {}
}
