//! Names and authorization.
//!
//! A service is named `PREFIX/ROLE/INDEX`, such as `beryl/room/7`. Only the owners of the namespace can deploy under
//! that prefix, so a caller's name proves its role.

use ssc_sdk::{Caller, Cell, PublicKey, ServiceName, get_caller, get_service_name};

use crate::Error;

const MAX_SUFFIX_BYTES: usize = "payments/4294967295".len();

/// The kinds of service.
#[derive(Clone, Copy)]
pub enum Role {
    Profile,
    Feed,
    Room,
    Payments,
    TopUp,
}

impl Role {
    fn get_segment(self) -> &'static str {
        ["profile/", "feed/", "room/", "payments/", "top-up/"][self as usize]
    }
}

/// The services that have the same prefix as the current one.
pub struct Directory {
    own_name: ServiceName,
    prefix_length: usize,
}

impl Directory {
    /// Derives the prefix from the name of the current service.
    pub fn open() -> Self {
        let own_name = get_service_name();
        let name = own_name.as_str().as_bytes();
        let mut slashes = (0..name.len()).rev().filter(|index| name[*index] == b'/');
        let prefix_length = slashes.nth(1).expect("the service name has the form PREFIX/ROLE/INDEX") + 1;
        Self { own_name, prefix_length }
    }

    fn get_prefix(&self) -> &str {
        &self.own_name.as_str()[..self.prefix_length]
    }

    /// Returns the name of the service `index` of `role`.
    pub fn build_name(&self, role: Role, index: u32) -> ServiceName {
        let mut name = String::with_capacity(self.prefix_length + MAX_SUFFIX_BYTES);
        name.push_str(self.get_prefix());
        name.push_str(role.get_segment());
        name.push_str(itoa::Buffer::new().format(index));
        name.into()
    }

    fn parse_index(&self, role: Role, name: &ServiceName) -> Option<u32> {
        let index = name.as_str().strip_prefix(self.get_prefix())?.strip_prefix(role.get_segment())?;
        // "07" is another service than "7".
        index.parse().ok().filter(|_| index == "0" || !index.starts_with('0'))
    }
}

/// Returns the user who signed the request.
pub fn authorize_user() -> Result<PublicKey, Error> {
    if let Caller::User(user) = get_caller() { Ok(user) } else { Err(Error::NotAuthorized) }
}

/// Returns the caller if it is the user in `administrator`.
pub fn authorize_administrator(administrator: &Cell<PublicKey>) -> Result<PublicKey, Error> {
    authorize_user().ok().filter(|user| administrator.get() == Some(*user)).ok_or(Error::NotAuthorized)
}

/// Returns the index of the caller if it is a service of `role` with the same prefix.
pub fn authorize_service(role: Role) -> Result<u32, Error> {
    let Caller::Service(name) = get_caller() else { return Err(Error::NotAuthorized) };
    Directory::open().parse_index(role, &name).ok_or(Error::NotAuthorized)
}

/// Makes the user who deploys the service its administrator.
pub fn set_administrator(administrator: &mut Cell<PublicKey>) {
    administrator.set(&authorize_user().expect("a user deploys the service"));
}
