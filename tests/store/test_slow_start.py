from retrycheck.service.replicated.membership import FIRST_STALL_TIMEOUT_SECONDS
from tests.support.replicated_store import INDEXES, ReplicatedStore

# Patroni stays runnable without progress, as it does while it waits for a core.
DELAY_PATRONI = f"""
import os, sys, time

if "retrycheck.service.replicated.patroni_launcher" in sys.orig_argv:
    end_time = time.monotonic() + {FIRST_STALL_TIMEOUT_SECONDS + 5}
    while time.monotonic() < end_time:
        os.sched_yield()
"""


def test_standby_keeps_its_data_while_patroni_waits_for_a_core():
    with ReplicatedStore() as store:
        index = (store.wait_until_caught_up() + 1) % len(INDEXES)
        store.kill(index)
        (store.path / "sitecustomize.py").write_text(DELAY_PATRONI)
        (marker := store.get_path(index) / "state/postgres/not-cloned").touch()
        store.command_prefixes[index] = ("env", f"PYTHONPATH={store.path}")
        store.start(index)
        store.wait_for_statuses(
            lambda nodes: not marker.exists() or (index in nodes and nodes[index].is_caught_up), 300
        )
        assert marker.exists()
