"""seen-4: `prune --keep 14` must not delete the files of a store whose `backups/` directory is absent.

The directory is absent only during the prune, as in a store that is still being copied. `--control` leaves it there.
"""

from harness import *


def find_bug(cluster, is_control):
    cluster.create_cluster(1, 1, {"flush_log_bytes": 262144})
    service, store = cluster.deploy_recorder("a", 0), cluster.directory / "store"
    for backup_index in range(2):
        for index in range(10):
            cluster.run_operation(service, f"{backup_index}-{index}", padding=os.urandom(100_000))
        cluster.run_command("backup", "create", "--store", store).require_success()
    index_directory = next(store.glob("*/backups"))
    file_count = len(list(store.glob("*/files/*")))
    if not is_control:
        index_directory.rename(cluster.directory / "indices")
    result = cluster.run_command("backup", "prune", "--keep", 14, "--store", store)
    print("prune:", result)
    if not is_control:
        (cluster.directory / "indices").rename(index_directory)
    verification = cluster.run_command("backup", "verify", "--store", store, "--work-dir", cluster.directory)
    print("verify:", verification)
    if deleted_count := file_count - len(list(store.glob("*/files/*"))):
        return f"prune --keep 14 exited with {result.exit_code} and deleted {deleted_count} of {file_count} files of 2 backups"
    verification.require_success()


run_check(find_bug)
