//! The number of blocks for which a transfer of Beryl waits.

use super::*;

const PROFILE: &[u8] = include_bytes!("../../../../../examples/beryl/modules/profile.wasm");
const PAYMENTS: &[u8] = include_bytes!("../../../../../examples/beryl/modules/payments.wasm");

#[derive(Debug, PartialEq, serde::Deserialize)]
enum Delivery {
    Applied(u64),
    Rejected,
    Denied,
}

#[derive(serde::Deserialize)]
struct Receipt {
    payments: Delivery,
    recipient: Delivery,
}

#[test]
fn transfer_waits_for_four_blocks_and_has_the_receipts_of_five() {
    for (method, expected_block_count) in [("transfer", 4), ("transfer_without_tail_call", 5)] {
        let mut cluster = Cluster::new(3, build_limits());
        let find_index = |role: &str, group, rank| {
            let is_in_group = |index: &u32| cluster.route_name(&format!("beryl/{role}/{index}")) == GroupId(group);
            (0..).filter(is_in_group).nth(rank).unwrap()
        };
        let payments = find_index("payments", 1, 0);
        let [sender, recipient, missing] =
            [(0, 0), (2, 0), (2, 1)].map(|(group, rank)| find_index("profile", group, rank));
        let profiles = [sender, recipient].map(|index| format!("beryl/profile/{index}"));
        cluster.deploy_services(&profiles, PROFILE, ());
        cluster.deploy_services(&[format!("beryl/payments/{payments}")], PAYMENTS, (10,));
        let [user, stranger] = [USER, OWNER].map(|key| ssc_sdk::PublicKey(key.0));
        for profile in &profiles {
            let action = Action::Update(build_call(profile, "mint", ([user], 100)));
            let id = cluster.submit_action(cluster.route_name(profile), Some(OWNER), action);
            cluster.wait_for_reply::<Result<(), ()>>(id).unwrap();
        }
        let cases = [
            (recipient, user, Delivery::Applied(1)),
            (recipient, stranger, Delivery::Denied),
            (missing, user, Delivery::Rejected),
        ];
        for (sequence, (profile, key, expected)) in (1..).zip(cases) {
            let id = cluster.submit_update(&profiles[0], method, (7, payments, profile, key, 30, Bytes::from("memo")));
            assert_eq!(cluster.count_rounds(id), expected_block_count);
            let receipt = cluster.wait_for_reply::<Result<Receipt, ()>>(id).unwrap();
            assert_eq!((receipt.payments, receipt.recipient), (Delivery::Applied(sequence), expected));
        }
        assert_eq!(profiles.map(|profile| cluster.call_query::<u64>(&profile, "get_balance", (user,))), [70, 130]);
        cluster.finish_tail_call_test();
    }
}
