"""After two clocks were 30 s behind for a while and are corrected, the group stays unavailable although all clocks agree.

--control uses an offset of 50 s.
"""

from harness import *

OFFSET_S = -50 if "--control" in sys.argv else int(os.environ.get("OFFSET_S", -30))
FAULT_S, MAX_RECOVERY_S = int(os.environ.get("FAULT_S", "170")), 10


class ClockCluster(Cluster):
    def set_clock_offset(self, replica, offset_s):
        descriptor = os.open(self.directory / f"clock-{replica}", os.O_RDWR | os.O_CREAT)
        os.pwrite(descriptor, struct.pack("q", offset_s), 0)
        os.close(descriptor)

    def start_replica(self, replica):
        library_path = self.directory / "clock_offset.so"
        if not library_path.exists():
            subprocess.run(
                ["cc", "-O2", "-shared", "-fPIC", "-o", library_path, SOURCE_DIRECTORY / "clock_offset.c", "-ldl"],
                check=True,
            )
        self.set_clock_offset(replica, 0)
        environment = {"LD_PRELOAD": str(library_path), "CLOCK_OFFSET_FILE": str(self.directory / f"clock-{replica}")}
        self.replicas[replica] = self.start_process(
            f"{replica}.log", ["node", "run", "--replica", replica, "--threads", 1], environment
        )


async def wait_for_long_view(cluster):
    """Returns when one view has lasted for 35 s, or after FAULT_S."""
    start_times, deadline = {}, time.monotonic() + FAULT_S
    while time.monotonic() < deadline:
        view = max(
            replica["status"]["view"]
            for replica in (await cluster.get_status())["groups"][0]["replicas"]
            if replica["status"]
        )
        if time.monotonic() > start_times.setdefault(view, time.monotonic()) + 35:
            break
        await asyncio.sleep(1)
    print(f"view {view} has lasted for {time.monotonic() - start_times[view]:.0f} s")


async def find_violation(cluster, is_control):
    await cluster.run_checked("service", "create", "dev/rows", build_module(cluster.directory, "row_store.rs"))
    reply_times = []

    async def send_updates():
        while True:
            action = encode_call(False, "dev/rows", "create_report", [1])
            if (
                await cluster.post_request(cluster.sign_request(cluster.developer, 0, action, lifetime_ms=100000)[0], 0)
            ).get("outcome") == "replied":
                reply_times.append(time.monotonic())
            await asyncio.sleep(0.2)

    client = asyncio.create_task(send_updates())
    await asyncio.sleep(2)
    for offset_s in (OFFSET_S, 0):
        for replica in ("0.2", "0.3"):
            cluster.set_clock_offset(replica, offset_s)
        print(f"offset_s = {offset_s} after {len(reply_times)} replies")
        if offset_s:
            await wait_for_long_view(cluster)
    correction_time = time.monotonic()
    while reply_times[-1] < correction_time and time.monotonic() < correction_time + 150:
        await asyncio.sleep(0.1)
    recovery_s = time.monotonic() - correction_time
    client.cancel()
    print(f"recovery_s = {recovery_s:.1f}")
    if recovery_s > MAX_RECOVERY_S:
        return (
            f"no update for {recovery_s:.0f} s after all clocks were correct again; expected at most {MAX_RECOVERY_S} s"
        )


run_case(find_violation, cluster_class=ClockCluster, group_count=1, member_count=4)
