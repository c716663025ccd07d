#!/usr/bin/env bash
# Runs Beryl's mix on groups that have one core each, of which the last shares its core with busy loops. See README.md.
set -euo pipefail

ssc=$(realpath "${SSC:?must name the ssc binary}")
balancer=$(realpath "${BALANCER:-$ssc}")
read -ra cores <<<"${CORES:-0 1 2 3}"
workload=$(realpath "$(dirname "$0")/../../workloads/beryl_peak.toml")
directory=$(mktemp -d)
process_ids=()
trap 'kill "${process_ids[@]}"; wait; rm -rf "$directory"' EXIT
cd "$directory"

printf 'groups = %d\nreplicas_per_group = 1\n' "${#cores[@]}" >inventory.toml
for index in "${!cores[@]}"; do
    printf '[[host]]\nname = "h%d"\naddress = "127.0.0.1"\nbase_port = %d\n' "$index" $((${BASE_PORT:-7000} + 10 * index)) >>inventory.toml
done
"$ssc" cluster deal inventory.toml --output-dir cluster >/dev/null
for index in "${!cores[@]}"; do
    "$ssc" node init --cluster "cluster/hosts/h$index/cluster.toml" >/dev/null
    taskset --cpu-list "${cores[index]}" "$ssc" node run --cluster "cluster/hosts/h$index/cluster.toml" --memory-bytes 1000000000 &>"h$index.log" &
    process_ids+=($!)
done
for ((count = 0; count < ${BUSY_LOOP_COUNT:-2}; count++)); do
    taskset --cpu-list "${cores[-1]}" sha256sum /dev/zero &
    process_ids+=($!)
done

run_workload() {
    "$ssc" bench "$workload" --cluster cluster/cluster.toml --rate-scale "${RATE_SCALE:-5}" --seed "$1" --duration-scale "$2"
}

"$balancer" cluster rebalance --watch --cluster cluster/cluster.toml &
process_ids+=($!)
run_workload 1 0.5 >/dev/null
run_workload 2 0.2
