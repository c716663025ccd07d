"""A cluster in which one group has disks of the documented minimum size, and a paused callee whose calls that group declines."""

import asyncio
import os
import shutil
import subprocess

from harness import Cluster, SetupError, enter_namespaces, run_case

FULL, OTHER, CALLER = 0, 1, 2
DISK_MIB, ARGUMENT_BYTES = 512, 900_000


class SmallDiskCluster(Cluster):
    def create_files(self):
        super().create_files()
        for replica in self.list_members(FULL):
            (mount_point := self.directory / f"disk-{replica}").mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_MIB}M", "tmpfs", mount_point], check=True)
            data_directory = self.directory / f"cluster/data/{replica}"
            data_directory.symlink_to(shutil.move(data_directory, mount_point / "data"))

    def stop_processes(self):
        super().stop_processes()
        for mount_point in self.directory.glob("disk-*"):
            subprocess.run(["umount", mount_point])

    async def fill_group(self, module):
        """Queues calls for further paused services of the group FULL until their share of its disks is used up."""
        caller = self.find_name("sender", CALLER)
        await self.run_checked("service", "create", caller, module, "[0]")
        for index in range(10):
            await self.run_checked("service", "create", name := self.find_name(f"paused{index}-", FULL), module, "[0]")
            await self.run_checked("service", "pause", name)
            await self.send_calls(caller, name, [f"call{index}.{number}" for number in range(24)])
            await asyncio.sleep(0.5)
            if (await self.get_queue(FULL, "declined_callees"))["count"]:
                return print(index + 1, "other services are paused")
        raise SetupError("no call is declined")

    async def has_declined_calls(self):
        """Returns whether calls are declined beside those of `fill_group`."""
        return (await self.get_queue(FULL, "declined_callees"))["count"] > 1

    async def get_queue(self, group, name):
        return next(
            queue
            for queue in (await self.get_status())["groups"][group]["replicas"][0]["details"]["queues"]
            if queue["name"] == name
        )

    async def send_calls(self, caller, callee, ids, argument_bytes=ARGUMENT_BYTES):
        for id in ids:
            if (
                result := await self.run_plan(
                    caller, f"send_{id}", [{"Calls": [[id, callee, "required", 0, argument_bytes, []]]}]
                )
            ).get("outcome") != "replied":
                raise SetupError(f"call {id} got {result}")

    async def list_started_ids(self, service):
        return [entry[1] for entry in await self.read_journal(service) if entry[0] == "start"]


def run_small_disk_case(find_violation, group_count=3):
    enter_namespaces()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    run_case(
        find_violation,
        cluster_class=SmallDiskCluster,
        group_count=group_count,
        member_count=int(os.environ.get("MEMBER_COUNT", "1")),
    )
