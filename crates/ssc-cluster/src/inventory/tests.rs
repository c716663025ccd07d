use proptest::prelude::*;

use super::*;

/// Each element of `hosts` is a failure domain and a `max_replicas`.
fn build_inventory(groups: usize, replicas_per_group: usize, hosts: &[(usize, usize)]) -> Inventory {
    let hosts = hosts.iter().enumerate().map(|(index, (domain, max_replicas))| Host {
        name: format!("host-{index}"),
        address: None,
        failure_domain: Some(format!("rack-{domain}")),
        max_replicas: *max_replicas,
        base_port: None,
    });
    Inventory { groups, replicas_per_group, hosts: hosts.collect(), ..toml::from_str("groups = 1").unwrap() }
}

proptest! {
    #[test]
    fn placement_is_valid_and_is_found_whenever_one_exists(
        groups in 1..6usize,
        group_size in prop::sample::select(&GROUP_SIZES[..]),
        hosts in prop::collection::vec((0..8usize, 0..12usize), 0..20),
    ) {
        let member_limit = ((group_size - 1) / 3).max(1);
        let compute_domain_capacity = |domain| {
            let capacity: usize = hosts.iter().filter(|host| host.0 == domain).map(|host| host.1).sum();
            capacity.min(member_limit * groups)
        };
        let is_feasible = (0..8).map(compute_domain_capacity).sum::<usize>() >= groups * group_size;
        let result = build_inventory(groups, group_size, &hosts).place_replicas();
        prop_assert_eq!(result.is_ok(), is_feasible, "{:?}", result);
        let Ok(placements) = result else { return Ok(()) };

        prop_assert_eq!(placements.len(), groups * group_size);
        let (mut member_counts, mut host_counts) = (BTreeMap::new(), vec![0; hosts.len()]);
        for (replica, Placement { host_index, .. }) in placements {
            prop_assert!(replica.group.to_index() < groups && usize::from(replica.member) < group_size);
            *member_counts.entry((replica.group, hosts[host_index].0)).or_insert(0) += 1;
            host_counts[host_index] += 1;
        }
        prop_assert!(member_counts.values().all(|count| *count <= member_limit), "{:?}", member_counts);
        prop_assert!(host_counts.iter().zip(&hosts).all(|(count, host)| *count <= host.1), "{:?}", host_counts);
    }
}

#[test]
fn hosts_fill_evenly_with_replicas_of_different_groups() {
    let hosts = Vec::from_iter((0..14).map(|domain| (domain, 100)));
    let placements = build_inventory(10, 7, &hosts).place_replicas().unwrap();
    for host_index in 0..hosts.len() {
        let replicas = placements.iter().filter(|(_, placement)| placement.host_index == host_index);
        assert_eq!(BTreeSet::from_iter(replicas.map(|(replica, _)| replica.group)).len(), 5);
    }
}

#[test]
fn addresses_have_consecutive_ports_and_bracket_ipv6() {
    let mut inventory = build_inventory(3, 1, &[(0, 2), (1, 1)]);
    (inventory.hosts[1].address, inventory.hosts[1].base_port) = (Some("2001:db8::1".into()), Some(9000));
    let addresses = Vec::from_iter(inventory.place_replicas().unwrap().into_values().map(|entry| entry.address));
    assert_eq!(addresses, ["host-0:7400", "host-0:7401", "[2001:db8::1]:9000"]);
}

#[test]
fn errors_name_the_cause() {
    let assert_error = |change: fn(&mut Inventory), expected_text: &str| {
        let mut inventory = build_inventory(2, 4, &[(0, 2), (1, 2), (2, 2), (3, 2)]);
        change(&mut inventory);
        let message = inventory.place_replicas().unwrap_err().to_string();
        assert!(message.contains(expected_text), "expected {expected_text:?} in {message:?}");
    };
    assert_error(|inventory| inventory.groups = 0, "groups is 0");
    assert_error(|inventory| inventory.replicas_per_group = 5, "replicas_per_group is 5");
    assert_error(|inventory| inventory.hosts[0].name = "../a".into(), "invalid host name \"../a\"");
    assert_error(|inventory| inventory.hosts[0].name = "HOST-1".into(), "two hosts have the name host-1");
    assert_error(|inventory| inventory.hosts[0].address = Some("a:80".into()), "without a port");
    assert_error(|inventory| inventory.hosts[0].address = Some("host-1".into()), "both use host-1:7400");
    assert_error(|inventory| inventory.base_port = 65535, "needs 2 ports from base_port 65535");
    assert_error(|inventory| inventory.base_port = 0, "from base_port 0");
    assert_error(|inventory| inventory.hosts[0].max_replicas = 1, "room for 7 of the 8 replicas");
    assert_error(|inventory| inventory.hosts[0].failure_domain = Some("rack-1".into()), "\"rack-1\" is at that limit");
    assert_error(|inventory| inventory.hosts[0].failure_domain = Some(" ".into()), "no letter or digit");
    assert_error(|inventory| inventory.monitor_keys = vec![PublicKey([0; 32])], "has small order");
    assert_error(
        |inventory| (inventory.hosts[0].address, inventory.hosts[0].base_port) = (Some("HOST-1.".into()), Some(9000)),
        "have the address host-1, but different failure domains",
    );
}

#[test]
fn spellings_of_a_failure_domain_are_one_domain() {
    for names in
        [["rack-a", "Rack-A"], ["rack-a", " rack_a "], ["Rack A", "rack\u{2013}a"], ["ZÜRICH", "zu\u{308}rich"]]
    {
        let mut inventory = build_inventory(1, 4, &[(0, 1), (1, 1), (2, 1), (3, 1)]);
        inventory.hosts.iter_mut().zip(names).for_each(|(host, name)| host.failure_domain = Some(name.into()));
        assert!(
            matches!(inventory.place_replicas(), Err(InventoryError::FailureDomains { domain_count: 3, .. })),
            "{names:?}"
        );
    }
}

#[test]
fn added_groups_fill_new_hosts_first_within_the_limit_of_each_domain() {
    let old_placements = build_inventory(2, 4, &[(0, 4), (1, 4), (2, 4), (3, 4)]).place_replicas().unwrap();
    let (registry, _) = ssc_crypto::deal_cluster(&[4, 4], |id| old_placements[&id].address.clone(), [0; 32]);
    let mut inventory = build_inventory(4, 4, &[(0, 4), (1, 4), (2, 4), (3, 4), (0, 4), (4, 4)]);
    assert_eq!(inventory.locate_replicas(&registry), Ok(old_placements));
    let placements = inventory.place_added_replicas(&registry).unwrap();
    let placements = Vec::from_iter(placements.iter().map(|(id, placement)| format!("{id} {}", placement.address)));
    assert_eq!(placements[..4], ["2.0 host-4:7400", "2.1 host-1:7402", "2.2 host-2:7402", "2.3 host-5:7400"]);
    assert_eq!(placements[4..], ["3.0 host-4:7401", "3.1 host-1:7403", "3.2 host-3:7402", "3.3 host-5:7401"]);

    inventory.groups = 7;
    assert_eq!(
        inventory.place_added_replicas(&registry),
        Err(InventoryError::Capacity { capacity: 16, replica_count: 20 })
    );
    inventory.groups = 6;
    assert!(matches!(inventory.place_added_replicas(&registry), Err(InventoryError::FailureDomains { .. })));
    inventory.hosts.remove(0);
    assert!(matches!(inventory.place_added_replicas(&registry), Err(InventoryError::UnlistedHost(..))));
}

#[test]
fn a_numeric_address_must_have_four_decimal_numbers() {
    let refused = ["192.0.2.001", "192.0.513", "0xC0.0.2.1", "0300.0.2.1", "3221225985"].map(|address| (address, true));
    let accepted = ["192.0.2.1", "2001:db8::1", "1.rack", "node.1", "cafe"].map(|address| (address, false));
    for (address, is_refused) in refused.into_iter().chain(accepted) {
        let mut inventory = build_inventory(1, 1, &[(0, 1)]);
        inventory.hosts[0].address = Some(address.into());
        let result = inventory.place_replicas();
        assert_eq!(matches!(result, Err(InventoryError::AmbiguousAddress { .. })), is_refused, "{address}");
    }
}
