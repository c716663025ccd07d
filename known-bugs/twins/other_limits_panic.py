"""One member of a new group has other [limits] in its cluster file. It must halt as `diverged` or exit with an error, but not panic (C20).

With --control, its cluster file is an exact copy.
"""

import re

from harness import *


class MisconfiguredCluster(Cluster):
    def start_replica(self, replica):
        if replica != "0.3":
            return super().start_replica(replica)
        text, path = Path(self.file).read_text(), self.directory / "cluster/other.toml"
        if "--control" not in sys.argv:
            text = re.sub(r"(?m)^max_call_depth = .*\n", "", text).replace("[limits]", "[limits]\nmax_call_depth = 16")
        path.write_text(text)
        self.replicas[replica] = self.start_process(
            "0.3.log", ["node", "run", "--replica", replica, "--cluster", path, "--cache-bytes", 32 << 20]
        )

    async def wait_until_serving(self, timeout_s=60):
        async with asyncio.timeout(timeout_s):
            while not (await self.get_status())["is_available"]:
                await asyncio.sleep(0.3)
        await asyncio.sleep(1)
        return True


async def find_violation(cluster, is_control):
    await cluster.run_checked("service", "list")
    await asyncio.sleep(3)
    if match := re.search("error: .*panicked.*", (cluster.directory / "logs/0.3.log").read_text()):
        return f"0.3 has exited with {cluster.replicas['0.3'].poll()}: {match[0]}"


run_case(
    find_violation, cluster_class=MisconfiguredCluster, attempt_count=6, group_count=1, member_count=4, gateway_count=0
)
