"""C16: a data directory must stay below 1.6 times the live data plus 512 MiB while a rate-limited backup runs.

With --control, the same overwrites run without a backup.
"""

from harness import *

VALUE_BYTES, LIVE_VALUE_COUNT, WRITE_COUNT, WRITER_COUNT = 1_000_000, 150, 1400, 4
MAX_DIRECTORY_BYTES = int(1.6 * VALUE_BYTES * LIVE_VALUE_COUNT) + (512 << 20)


def find_fault(directory):
    module_path = build_module(SSC)
    cluster = Cluster(directory / "cluster", BASE_PORT, group_count=1, member_count=1).create_cluster().start_cluster()
    cluster.run_command("service", "create", "dev/notes", module_path).require_success()

    def write_values(count):
        for _ in range(count):
            cluster.post_request(
                *cluster.sign_update("dev/notes", "run_operation", ["write", [], 0, os.urandom(VALUE_BYTES)])
            )

    def measure_directory():
        return int(run_program("du", "-s", "--block-size=1", cluster.get_data_directory("0.0")).stdout.split()[0])

    write_values(40)
    if not IS_CONTROL:
        cluster.start_command(
            "backup", "backup", "create", "--store", directory / "store", "--max-bytes-per-s", "100KB"
        )
    threads = [
        threading.Thread(target=write_values, args=(WRITE_COUNT // WRITER_COUNT,), daemon=True)
        for _ in range(WRITER_COUNT)
    ]
    for thread in threads:
        thread.start()
    peak_bytes, deadline = 0, time.monotonic() + 150
    while any(thread.is_alive() for thread in threads) and time.monotonic() < deadline:
        peak_bytes = max(peak_bytes, measure_directory())
        time.sleep(0.5)
    print(f"the data directory has reached {peak_bytes >> 20} MiB; the bound is {MAX_DIRECTORY_BYTES >> 20} MiB")
    if peak_bytes > MAX_DIRECTORY_BYTES:
        return f"the data directory has reached {peak_bytes >> 20} MiB with {VALUE_BYTES * LIVE_VALUE_COUNT >> 20} MiB of live data"


run_check(find_fault)
