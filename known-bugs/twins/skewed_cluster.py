"""A cluster in which one process has its own wall clock offset, which is 0 with --control. The clock of the machine is not changed."""

from harness import *


class SkewedCluster(Cluster):
    def __init__(self, *arguments, skewed_replica, offset_ms, **options):
        super().__init__(*arguments, **options)
        self.skewed_replica, self.offset_ms = skewed_replica, offset_ms

    def set_clock_offset(self, offset_ms):
        """Changes the offset of the running `skewed_replica`. The file is memory-mapped, so it must not be truncated."""
        self.offset_ms = offset_ms
        with open(self.directory / "clock-offset", "r+b") as offset_file:
            offset_file.write(struct.pack("q", offset_ms))

    def start_replica(self, replica):
        environment = {}
        if replica == self.skewed_replica:
            library, offset_file = self.directory / "clock_offset.so", self.directory / "clock-offset"
            subprocess.run(
                ["cc", "-O2", "-shared", "-fPIC", "-o", library, SOURCE_DIRECTORY / "clock_offset.c", "-ldl"],
                check=True,
            )
            offset_file.write_bytes(struct.pack("q", 0 if "--control" in sys.argv else self.offset_ms))
            environment = {"LD_PRELOAD": str(library), "CLOCK_OFFSET_FILE": str(offset_file)}
        self.replicas[replica] = self.start_process(
            f"{replica}.log",
            ["node", "run", "--replica", replica, "--cache-bytes", 32 << 20, "--threads", 1],
            environment,
        )
