"""seen-3: a backup of about 10 MB over a link of 2 Mbit/s, which needs 40 s, must finish within 100 s.

A proxy limits the bytes from all members to `ssc backup create`. `--limited` adds `--max-bytes-per-s 200000`.
`--control` allows 80 Mbit/s.
"""

from disk_harness import SOURCE_DIRECTORY, map_control_file
from harness import *

TIMEOUT_S, CLIENT_INDEX = 100, 4


def list_file_sizes(store):
    return [path.stat().st_size for path in store.glob("*/files/*") if "#" not in path.name]


def find_bug(cluster, is_control):
    cluster.create_cluster(1, 4, {"flush_log_bytes": 8_000_000})
    service, directory = cluster.deploy_recorder("a", 0), cluster.directory
    for index in range(100):
        cluster.run_operation(service, f"row-{index}", padding=os.urandom(100_000))
    # Further blocks certify the checkpoint.
    for index in range(600):
        cluster.run_operation(service, f"block-{index}", padding=b"") if index < 190 else cluster.run_query(
            service, "get_length"
        )
    cluster.run_command("backup", "create", "--store", directory / "reference").require_success()
    print("file sizes:", sizes := list_file_sizes(directory / "reference"))
    require_condition(sum(sizes) < 16_000_000, f"{sum(sizes)} bytes are too many for the link")
    links = map_control_file(directory / "links")
    links[CLIENT_INDEX] = 10_000_000 if is_control else 250_000
    proxy_arguments = [
        sys.executable,
        SOURCE_DIRECTORY / "link_proxy.py",
        BASE_PORT,
        CLIENT_INDEX + 1,
        directory / "links",
    ]
    cluster.children.append(subprocess.Popen(list(map(str, proxy_arguments))))
    subprocess.run(
        [
            "cc",
            "-O2",
            "-w",
            "-shared",
            "-fPIC",
            "-o",
            directory / "model.so",
            SOURCE_DIRECTORY / "disk_model.c",
            "-ldl",
        ],
        check=True,
    )
    time.sleep(1)
    map_control_file(directory / "control")
    cluster.environment.update(
        LD_PRELOAD=str(directory / "model.so"),
        MODEL_CONTROL_FILE=str(directory / "control"),
        MODEL_DATA_DIRECTORY=str(directory / "unused"),
        MODEL_PORT_OFFSET=str(100 + 10 * CLIENT_INDEX),
    )
    options = ["--max-bytes-per-s", 200_000] if "--limited" in sys.argv else []
    backup = cluster.start_process("backup", "backup", "create", "--store", directory / "store", *options)
    wait_until(lambda: backup.poll() is not None, TIMEOUT_S)
    print(cluster.read_log("backup")[-600:], "received_bytes:", received_bytes := links[16 + CLIENT_INDEX])
    require_condition(received_bytes > 0, "the backup did not use the proxy")
    if backup.poll() != 0:
        outcome = f"has not finished in {TIMEOUT_S} s" if backup.poll() is None else f"exited with {backup.poll()}"
        return f"a backup of {sum(sizes)} bytes {outcome}; it received {received_bytes} bytes and stored {sum(list_file_sizes(directory / 'store'))}"


run_check(find_bug)
