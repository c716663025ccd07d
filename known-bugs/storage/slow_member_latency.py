"""C17: f slow disks only make their own replicas lag.

Clients overwrite 100 MB of rows at 10 MB/s, and another client sends 20 small updates per second to another service. The disk of
the leader then slows down to 20 MB/s (with --follower, that of a follower). --control leaves all disks fast. Every sync takes 2 ms.
"""

import sys
import time

from harness import IS_CONTROL, Load, run_case

DISK_BYTES_PER_S, SETTLING_S, DURATION_S = 20_000_000, 10, 50
SLOW_LATENCY_S, MAX_SLOW_FRACTION = 0.3, 0.1


def find_fault(cluster):
    cluster.create_files()
    for replica in cluster.replicas:
        replica.set_model(sync_latency_us=2000)
    cluster.start_processes()
    bulk_load = Load(cluster, cluster.deploy_service(), 1000, 100_000, 100).start_threads(100)
    small_load = Load(cluster, cluster.deploy_service("small"), 10, 10, 20).start_threads(60)
    member = cluster.replicas[(cluster.get_leader() + 3 * ("--follower" in sys.argv)) % 4]
    if not IS_CONTROL:
        member.set_model(disk_bytes_per_s=DISK_BYTES_PER_S)
    start_time = time.monotonic()
    for elapsed_s in range(5, SETTLING_S + DURATION_S + 1, 5):
        bulk_count, small_count = len(bulk_load.writes), len(small_load.writes)
        time.sleep(5)
        latencies = sorted(write[0] - write[1] for write in small_load.writes[small_count:]) or [float("nan")]
        status = cluster.list_statuses()[member.member]
        print(
            f"{elapsed_s} s: member={member.name} phase={status.get('phase')} leader={status.get('leader')} "
            f"bulk_writes_per_s={(len(bulk_load.writes) - bulk_count) / 5} small_median_s={latencies[len(latencies) // 2]:.3f} "
            f"small_max_s={latencies[-1]:.3f}",
            flush=True,
        )
    latencies = [write[0] - write[1] for write in small_load.writes if write[1] > start_time + SETTLING_S]
    slow_count = sum(latency > SLOW_LATENCY_S for latency in latencies)
    summary = f"{slow_count} of {len(latencies)} small updates took more than {SLOW_LATENCY_S} s, the slowest {max(latencies, default=0):.1f} s"
    print(summary)
    if not latencies or slow_count > MAX_SLOW_FRACTION * len(latencies):
        return f"with one slow disk of four, {summary}"


run_case(find_fault)
