//! Numbers the services and users of a population.
//!
//! Services are numbered consecutively: profiles, feeds, rooms, payments. Within a type, the index is the rank of the
//! skew. User `u` has the home profile `u % profiles` and the home feed `u % feeds`.

use std::ops::Range;

use crate::workload::Population;

/// The number of groups at which a workload states its counts and rates.
pub const REFERENCE_GROUP_COUNT: f64 = 60.0;

/// The index of a service among all services of a population.
pub type ServiceIndex = u32;
/// The index of a user.
pub type UserIndex = u32;

/// The four Beryl modules.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ServiceType {
    /// Holds the profile pages and balances of its users.
    Profile,
    /// Holds posts.
    Feed,
    /// Holds chat messages.
    Room,
    /// Records and forwards transfers.
    Payments,
}

impl ServiceType {
    /// All types, in the order of their service indices.
    pub const ALL: [Self; 4] = [Self::Profile, Self::Feed, Self::Room, Self::Payments];

    /// Returns the name of the service of this type with the index `rank`, such as `beryl/room/7`.
    pub fn format_name(self, prefix: &str, rank: u32) -> String {
        let segment = ["profile", "feed", "room", "payments"][self as usize];
        format!("{prefix}/{segment}/{rank}")
    }
}

impl Population {
    /// Returns the population for `group_count` groups. It has at least two feeds, one service of every other type,
    /// and one user per profile and feed.
    pub fn scale_to_groups(&self, group_count: usize) -> Self {
        let scale = |count: u32| (f64::from(count) * group_count as f64 / REFERENCE_GROUP_COUNT).round() as u32;
        let (profiles, feeds) = (scale(self.profiles).max(1), scale(self.feeds).max(2));
        Self {
            users: scale(self.users).max(profiles).max(feeds),
            profiles,
            feeds,
            rooms: scale(self.rooms).max(1),
            payments: scale(self.payments).max(1),
            preload_bytes_per_service: self.preload_bytes_per_service,
        }
    }

    /// Returns the number of services of all types.
    pub fn get_service_count(&self) -> u32 {
        self.get_services(ServiceType::Payments).end
    }

    /// Returns the indices of the services of `service_type`.
    pub fn get_services(&self, service_type: ServiceType) -> Range<ServiceIndex> {
        let counts = [self.profiles, self.feeds, self.rooms, self.payments];
        let start = counts[..service_type as usize].iter().fold(0u32, |sum, count| sum.saturating_add(*count));
        start..start.saturating_add(counts[service_type as usize])
    }

    /// Returns the type of `service` and its index within that type.
    pub fn locate_service(&self, service: ServiceIndex) -> (ServiceType, u32) {
        let service_type = ServiceType::ALL
            .into_iter()
            .find(|service_type| service < self.get_services(*service_type).end)
            .unwrap_or(ServiceType::Payments);
        (service_type, service - self.get_services(service_type).start)
    }

    /// Returns the name of `service` in the deployment whose names start with `prefix`.
    pub fn format_service_name(&self, prefix: &str, service: ServiceIndex) -> String {
        let (service_type, rank) = self.locate_service(service);
        service_type.format_name(prefix, rank)
    }

    /// Returns the number of users whose home is the service `rank` out of `service_count`.
    pub fn count_home_users(&self, rank: u32, service_count: u32) -> u32 {
        (self.users - rank).div_ceil(service_count)
    }

    /// Returns the number of pages per user of a profile, and the size with which each page is preloaded.
    pub fn get_page_layout(&self) -> (u32, u32) {
        let bytes_per_user = self.preload_bytes_per_service.div_ceil((self.users / self.profiles).into());
        let page_count = bytes_per_user.div_ceil(PRELOAD_RECORD_BYTES.into()).max(1);
        (page_count as u32, bytes_per_user.div_ceil(page_count) as u32)
    }

    /// Returns the number of entries with which a feed, room or payments service is preloaded, and their size.
    pub fn get_timeline_layout(&self) -> (u32, u32) {
        let entry_count = self.preload_bytes_per_service.div_ceil(PRELOAD_RECORD_BYTES.into());
        (entry_count as u32, self.preload_bytes_per_service.div_ceil(entry_count.max(1)) as u32)
    }
}

/// The largest preloaded record.
const PRELOAD_RECORD_BYTES: u32 = 512;

#[cfg(test)]
mod tests {
    use super::*;

    const BERYL: Population = Population {
        users: 2_000_000,
        profiles: 16_000,
        feeds: 16_000,
        rooms: 7999,
        payments: 1,
        preload_bytes_per_service: 16_384,
    };

    #[test]
    fn counts_scale_by_groups_over_60_with_minimums() {
        assert_eq!(BERYL.scale_to_groups(60), BERYL);
        assert_eq!(BERYL.get_service_count(), 40_000);
        let population = BERYL.scale_to_groups(6);
        assert_eq!((population.users, population.rooms, population.payments), (200_000, 800, 1));
        let population = Population { users: 1, ..Population::default() }.scale_to_groups(1);
        assert_eq!((population.users, population.profiles, population.feeds, population.rooms), (2, 1, 2, 1));
    }

    #[test]
    fn indices_map_to_names() {
        let names = [0, 16_000, 39_998, 39_999].map(|service| BERYL.format_service_name("beryl", service));
        assert_eq!(names, ["beryl/profile/0", "beryl/feed/0", "beryl/room/7998", "beryl/payments/0"]);
    }

    #[test]
    fn preload_layouts_cover_the_requested_size() {
        assert_eq!((BERYL.get_page_layout(), BERYL.get_timeline_layout()), ((1, 132), (32, 512)));
        assert_eq!(Population { preload_bytes_per_service: 1 << 20, ..BERYL }.get_page_layout(), (17, 494));
        let empty = Population { preload_bytes_per_service: 0, ..BERYL };
        assert_eq!((empty.get_page_layout(), empty.get_timeline_layout()), ((1, 0), (0, 0)));
    }
}
