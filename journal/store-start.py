"""Times a restart of all nodes and a failover, alternately on an empty store and on a large one.

usage: PYTHONPATH=. python journal/store-start.py GIGABYTES ROUND_COUNT
"""

import contextlib
import os
import sys
import time

from retrycheck.service.storage.migrations import migrate_schema
from retrycheck.service.storage.transactions import StoreError
from tests.support.cluster import wait_until
from tests.support.replicated_store import INDEXES, ReplicatedStore, connect_to_node, query_node
from tests.support.stores import Store, create_run

RUNS_PER_BATCH = 500
# Each run has three blobs of 10 kB, and a label.
INSERT_RUNS = """
    WITH new_runs AS (
        INSERT INTO runs (id, submitter, idempotency_key, content_digest, deadline_seconds,
            checker_version, submitted_at, options, state, queue_rank, finished_at, manifest)
        SELECT id, 'history', id, sha256(id::bytea), 100, '', 1, '{}', 'finished', 0, 2,
            %(manifest)s
        FROM (SELECT gen_random_uuid()::text FROM generate_series(1, %(count)s)) AS ids (id)
        RETURNING id
    ), labels AS (INSERT INTO run_labels SELECT 'commit', id, id FROM new_runs)
    INSERT INTO blobs (digest, size, is_pinned, created_at, frame)
    SELECT sha256((id || number)::bytea), 10000, 1, 1, %(frame)s
    FROM new_runs, generate_series(1, 3) AS number
"""
OLDER_SNAPSHOTS = """
    SELECT FROM (SELECT xmin FROM pg_replication_slots UNION ALL
        SELECT backend_xmin FROM pg_stat_activity) AS snapshots (id)
    WHERE age(id) > age(%s::text::xid)
"""


def fill_store(nodes, byte_count):
    with contextlib.closing(Store(nodes.url)) as store:
        store.write(migrate_schema)
    leader = nodes.wait_until_caught_up()
    time.sleep(12)
    size_query = "SELECT pg_database_size(current_database())"
    with connect_to_node(nodes, leader) as connection:
        while (size := connection.execute(size_query).fetchone()[0]) < byte_count:
            values = {"manifest": os.urandom(800), "frame": os.urandom(10_000)}
            connection.execute(INSERT_RUNS, values | {"count": RUNS_PER_BATCH})
        # The runs are history: no snapshot of a verification is older, and a vacuum has followed.
        (next_id,) = connection.execute("SELECT pg_current_xact_id()::xid::text").fetchone()
        wait_until(lambda: not connection.execute(OLDER_SNAPSHOTS, [next_id]).rowcount, 600)
        connection.execute("VACUUM ANALYZE")
        connection.execute("CHECKPOINT")
        (position,) = connection.execute("SELECT pg_current_wal_lsn()::text").fetchone()
        (run_count,) = connection.execute("SELECT count(*) FROM runs").fetchone()
    has_replayed = f"SELECT pg_last_wal_replay_lsn() >= '{position}'"
    for index in set(INDEXES) - {leader}:
        wait_until(lambda index=index: query_node(nodes, index, has_replayed), 600)
        query_node(nodes, index, "CHECKPOINT")
    print(f"{run_count} runs, {size / 1e9:.2f} GB", flush=True)
    nodes.kill(*INDEXES)


def measure_outage(nodes, inject_fault):
    """Return the seconds from `inject_fault()` to the next confirmed run."""
    start_time = time.monotonic()
    inject_fault()
    with contextlib.closing(Store(nodes.url)) as store:
        while True:
            with contextlib.suppress(StoreError):
                store.admit_run(create_run())
                return time.monotonic() - start_time
            time.sleep(0.1)


def measure_store(name, nodes):
    restart_seconds = measure_outage(nodes, lambda: nodes.start(*INDEXES))
    leader = nodes.wait_until_caught_up()
    failover_seconds = measure_outage(nodes, lambda: nodes.kill(leader))
    start_time = time.monotonic()
    nodes.start(leader)
    nodes.wait_until_caught_up()
    print(
        f"{name}: restart {restart_seconds:.1f} s, failover {failover_seconds:.1f} s, return of "
        f"the old leader {time.monotonic() - start_time:.1f} s, load {os.getloadavg()[0]:.0f}",
        flush=True,
    )
    nodes.kill(*INDEXES)


with ReplicatedStore() as empty_nodes:
    fill_store(empty_nodes, 0)
    with ReplicatedStore() as large_nodes:
        fill_store(large_nodes, float(sys.argv[1]) * 1e9)
        for _ in range(int(sys.argv[2])):
            measure_store("empty", empty_nodes)
            measure_store("large", large_nodes)
