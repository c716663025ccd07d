"""O1, O3: a serving group whose disks have 2.6 times the size of its state can be backed up while it takes small overwrites.

Each host is a tmpfs in a private mount namespace. With --control, the disks have 1,000 MiB, with the same data and load.
"""

import random
from concurrent.futures import ThreadPoolExecutor

from harness import *

ROW_BYTES, ROW_COUNT, OVERWRITES_PER_S, BACKUP_RATE = (
    4000,
    24_000,
    int(os.environ.get("OVERWRITES_PER_S", "200")),
    os.environ.get("BACKUP_RATE", "2MB"),
)


def find_fault(directory):
    module_path = os.environ["MODULE_PATH"]
    cluster = Cluster(directory / "cluster", BASE_PORT, group_count=1)
    for host in cluster.hosts:
        run_program(
            "mount",
            "-t",
            "tmpfs",
            "-o",
            f"size={os.environ.get('DISK_MIB', 1000 if IS_CONTROL else 250)}m",
            "tmpfs",
            host,
        ).require_success()
    try:
        cluster.create_cluster().start_cluster()
        cluster.run_command("service", "create", "dev/rows", module_path).require_success()

        def write_rows(start_index, count):
            return cluster.post_request(
                *cluster.sign_update(
                    "dev/rows", "write_rows", [start_index, [os.urandom(ROW_BYTES) for _ in range(count)]]
                )
            ).get("outcome")

        row_count = next(
            (index for index in range(0, ROW_COUNT, 100) if write_rows(index, 100) != "replied"), ROW_COUNT
        )
        # These overwrites bring the merges into their steady state.
        list(ThreadPoolExecutor(16).map(lambda _: write_rows(random.randrange(row_count), 1), range(9000)))
        outcomes, start_time, is_stopped = [], time.time(), threading.Event()

        def overwrite_rows():
            while not is_stopped.wait(max(0, start_time + len(outcomes) / OVERWRITES_PER_S - time.time())):
                outcomes.append(write_rows(random.randrange(row_count), 1))

        [threading.Thread(target=overwrite_rows, daemon=True).start() for _ in range(4)]
        result = cluster.run_command(
            "backup", "create", "--store", directory / "store", "--max-bytes-per-s", BACKUP_RATE, timeout_s=330
        )
        is_stopped.set()
        print(
            f"{row_count} rows; {outcomes.count('replied')} of {len(outcomes)} overwrites in {time.time() - start_time:.0f} s; "
            f"{result.stderr.count('taking a new cut')} retries; {shutil.disk_usage(cluster.hosts[0]).used >> 20} MiB used"
        )
        [print(line[:200]) for line in result.stderr.splitlines() if "new cut" in line]
        require_condition(cluster.is_serving(), "not all replicas serve")
        if result.exit_code != 0:
            return f"all replicas serve, and ssc backup create exits with {result.exit_code}: {result.stderr.splitlines()[-1][:260]}"
    finally:
        cluster.kill_cluster()
        [run_program("umount", host) for host in cluster.hosts]


if "MODULE_PATH" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "-rm", sys.executable, *sys.argv],
        dict(os.environ, MODULE_PATH=str(build_module(SSC, "rows.rs"))),
    )
run_check(find_fault)
