"""Work is sized by the cores that the workers really have."""

import pytest

from retrycheck import cores, forks
from retrycheck.cluster.interfaces import CoreGroup, WorkerInfo
from retrycheck.cluster.scheduling.leases import LeaseTable
from retrycheck.cluster.scheduling.slots import SlotTable

PERIOD = {"cpu/a/cpu.cfs_period_us": "100000\n"}


@pytest.mark.parametrize(
    ("membership", "files", "expected_count"),
    [
        ("0::/", {"cpu.max": "150000 100000\n"}, 2),
        ("0::/", {"cpu.max": "max 100000\n"}, 8),
        ("0::/", {"cpu.max": "6400000 100000\n"}, 8),
        ("0::/a/b", {"a/cpu.max": "50000 100000\n", "a/b/cpu.max": "400000 100000\n"}, 1),
        ("2:cpu,cpuacct:/a\n1:cpuset:/", {"cpu/a/cpu.cfs_quota_us": "300000\n", **PERIOD}, 3),
        ("2:cpu:/a", {"cpu/a/cpu.cfs_quota_us": "-1\n", **PERIOD}, 8),
    ],
)
def test_quota_of_a_container_limits_the_cores(
    tmp_path, monkeypatch, membership, files, expected_count
):
    for name, text in (files | {"membership": membership}).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    monkeypatch.setattr(cores, "_CGROUP_ROOT", tmp_path)
    monkeypatch.setattr(cores, "_MEMBERSHIP_PATH", tmp_path / "membership")
    monkeypatch.setattr(forks, "list_allowed_cores", lambda: list(range(8)))
    assert forks.count_usable_cores() == expected_count


@pytest.fixture
def slots():
    """Two machines of three cores, each with two nodes of eight workers."""
    slots = SlotTable(0.125, [])
    for index in range(32):
        group = CoreGroup(f"group {index // 16}", 3)
        slots.add_worker(WorkerInfo(f"{index:02}", f"node {index // 8}", "", 2**30, group))
        slots.record_offer(slots.workers[f"{index:02}"])
    return slots


def list_active_ids(slots):
    assert slots.count_active_workers() == slots.count_free_short_slots()
    return [int(key) for key, worker in slots.workers.items() if not worker.is_standby]


def test_standby_worker_replaces_a_lost_one_of_its_cores(slots):
    assert list_active_ids(slots) == [0, 1, 8, 9, 16, 17, 24, 25]
    slots.remove_worker(slots.workers["08"])
    assert list_active_ids(slots) == [0, 1, 9, 10, 16, 17, 24, 25]


def test_search_gets_standby_workers_only_for_their_memory(slots):
    lease = (leases := LeaseTable(slots, [])).open_lease()
    lease.requested_count, grant_counts = 32, []
    while True:
        leases.grant_free_slots()
        grant_counts.append(len(lease.grants))
        if not leases.raise_worker_limit(lease):
            break
    assert grant_counts == [7, 14, 28]
    leases.close_lease(lease)
    assert len(list_active_ids(slots)) == 8
