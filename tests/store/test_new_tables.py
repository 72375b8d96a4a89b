"""A new table gets its copy without waiting for the pause between two verifications."""

import contextlib
import sys
import time

from tests.support.cluster import wait_until
from tests.support.replicated_store import ReplicatedStore, run_query_until_available
from tests.support.stores import Store

# The pause is a multiple of the duration of a pass, and so is long on a large or busy store.
LONG_PAUSE_PROGRAM = """
import runpy
from retrycheck.service.replicated import membership

membership._MIN_VERIFICATION_PAUSE_SECONDS = 0.5
membership._VERIFICATION_PAUSE_FACTOR = 1_000_000
runpy.run_module("retrycheck", run_name="__main__")
"""
# The first two passes follow each other at the minimum pause.
INITIAL_PASSES_SECONDS = 10


def test_new_table_gets_its_copy_during_a_long_pause():
    nodes = ReplicatedStore()
    nodes.command = (sys.executable, "-c", LONG_PAUSE_PROGRAM)
    with nodes:
        run_query_until_available(nodes.url, "SELECT")
        time.sleep(INITIAL_PASSES_SECONDS)
        with contextlib.closing(Store(nodes.url)) as store:
            store.query("CREATE TABLE added (id int PRIMARY KEY)")
            query = "SELECT to_regclass('row_copies.added') IS NOT NULL"
            assert wait_until(lambda: store.query(query) == [(True,)])
