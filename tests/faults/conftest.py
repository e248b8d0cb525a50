import random

import pytest

from harness.cluster import MIB

# Every read reaches a disk, and logs wrap and are reclaimed several times during a test.
SETTINGS = {
    "node.cache_size": 0,
    "disk.log_capacity": "16M",
    "manager.lazy_reclaim_age_seconds": 40,
}


class ColdVolume:
    """A volume without load, in which no later write can hide a lost one."""

    NAME = "cold"
    SIZE = 4 * MIB

    def __init__(self, cluster):
        self.cluster = cluster
        self.generator = random.Random(1)
        cluster.create_volume(self.NAME, self.SIZE)
        self.overwrite_contents()

    def get_status(self):
        return self.cluster.get_volume(self.NAME)

    def overwrite_contents(self):
        self.expected_contents = self.generator.randbytes(self.SIZE)
        self.cluster.connect(self.NAME).pwrite(self.expected_contents, 0)

    def wait_for_reclaim(self):
        self.cluster.wait_for_volume(self.NAME, offloaded_bytes=0)

    def truncate_logs(self):
        """Leave the contents only in the homes. A gateway's takeover commits the watermarks."""
        self.wait_for_reclaim()
        self.cluster.connect(self.NAME, gateway_index=1).pwrite(self.expected_contents[:512], 0)

    def verify_contents(self):
        is_intact = self.cluster.connect(self.NAME).pread(self.SIZE, 0) == self.expected_contents
        assert is_intact


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=5, gateways=2, policy="always-on", settings=SETTINGS)


@pytest.fixture
def uris(cluster):
    """The volumes v0, v1 and v2, for checked load."""
    return [cluster.create_volume(f"v{index}") for index in range(3)]


@pytest.fixture
def cold_volume(cluster):
    return ColdVolume(cluster)
