"""Deploys two projects whose crates have the same name, with one CARGO_TARGET_DIR.

The control gives each project its own target directory.
"""

from harness import run_check

SOURCE = """#[ssc_sdk::service]
pub struct Pricing {}

#[ssc_sdk::service]
impl Pricing {
    #[query]
    fn get_price(&self) -> u64 {
        PRICE
    }
}
"""
PRICES = {"staging": "1", "production": "100"}


def find_bug(cluster, is_control):
    cluster.create_cluster(member_count=1)
    for project, price in PRICES.items():
        cluster.run_command("new", cluster.directory / project / "pricing").require_success()
        (cluster.directory / project / "pricing/src/lib.rs").write_text(SOURCE.replace("PRICE", price))
    for project, expected_price in PRICES.items():
        cluster.environment["CARGO_TARGET_DIR"] = str(
            cluster.directory / (f"target-{project}" if is_control else "target")
        )
        print(
            cluster.run_command("deploy", f"dev/{project}", cluster.directory / project / "pricing", timeout_s=140)
            .require_success()
            .stdout
        )
        price = cluster.run_command("query", f"dev/{project}", "get_price").require_success().stdout
        if price != expected_price:
            return f"dev/{project} runs the module of the other project: expected price {expected_price}, got {price}"


run_check(find_bug)
