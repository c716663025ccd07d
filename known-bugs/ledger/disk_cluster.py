"""A cluster whose replicas each have their own tmpfs. The caller must have run `enter_namespaces`."""

from harness import *


class DiskCluster(Cluster):
    disk_mib, replica_options = 1024, ["--threads", 1]

    def get_data_directory(self, replica):
        return self.directory / "cluster/data" / replica

    def create_files(self):
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        super().create_files()
        for path in map(self.get_data_directory, self.list_replicas()):
            path.rename(self.directory / "initial")
            path.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={self.disk_mib}M", "tmpfs", path], check=True)
            shutil.copytree(self.directory / "initial", path, dirs_exist_ok=True)
            shutil.rmtree(self.directory / "initial")

    def start_replica(self, replica):
        self.replicas[replica] = self.start_process(
            f"{replica}.log", ["node", "run", "--replica", replica, *self.replica_options]
        )

    def stop_processes(self):
        super().stop_processes()
        for replica in self.list_replicas():
            subprocess.run(["umount", self.get_data_directory(replica)], capture_output=True)

    def get_used_mib(self, replica):
        return shutil.disk_usage(self.get_data_directory(replica)).used >> 20

    async def list_phases(self, group=0):
        return [
            (replica["status"] or {}).get("phase") for replica in (await self.get_status())["groups"][group]["replicas"]
        ]

    async def create_service(self, name, source_name="row_store.rs"):
        await self.run_checked("service", "create", name, build_module(self.directory, source_name))

    async def run_update(self, service, method, *arguments, **options):
        return await self.submit_action(
            self.developer, service, encode_call(False, service, method, list(arguments)), **options
        )

    async def require_reply(self, *arguments, **options):
        if (result := await self.run_update(*arguments, **options)).get("outcome") != "replied":
            raise SetupError(f"{arguments} ended with {result}")
        return result
