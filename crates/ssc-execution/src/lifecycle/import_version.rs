//! Which protocol versions can import an export without losing its checks of arguments.

use ssc_types::{FieldFormat, GroupId, Registry};

use super::schema::InterfaceHistory;

/// Earlier versions store the history of an interface, and never apply it, also not after their upgrade.
const FIRST_CHECKING_VERSION: u32 = 5;

/// Returns a group that would run the truncated arguments which a service with `formats` must reject. Any group may host its name.
pub fn find_unchecking_group(registry: &Registry, formats: &[FieldFormat]) -> Option<GroupId> {
    InterfaceHistory::decode(formats).ok().filter(InterfaceHistory::restricts_arguments)?;
    let mut groups = registry.iter_active_groups().map(|(group, _)| group);
    groups.find(|group| registry.get_group_version(*group) < FIRST_CHECKING_VERSION)
}

#[cfg(test)]
mod tests {
    use super::super::schema::StorageFormats;
    use super::*;

    #[test]
    fn only_an_export_with_restricted_arguments_needs_version_5_in_all_groups() {
        let mut registry = ssc_crypto::deal_cluster(&[1, 1], |_| "127.0.0.1:1".into(), [1; 32]).0;
        let mut formats = StorageFormats::default();
        let unrestricted = formats.clone().encode().unwrap();
        formats.interface.last_reinterpretation = Some(Default::default());
        let restricted = formats.encode().unwrap();
        assert_eq!(find_unchecking_group(&registry, &restricted), None);
        registry.groups[1].protocol_version = Some(4);
        assert_eq!(find_unchecking_group(&registry, &restricted), Some(GroupId(1)));
        assert_eq!(find_unchecking_group(&registry, &unrestricted), None);
    }
}
