"""The relay passes all WAL of an intact leader. `test_replicated_damage` has its refusals."""

import asyncio
import contextlib
import os
import re
import subprocess
from unittest.mock import Mock

import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict

from retrycheck.service.replicated import removals
from retrycheck.service.replicated.directory import NodeDirectory
from retrycheck.service.replicated.settings import NodeSettings
from retrycheck.service.replicated.wal_records import (
    PAGE_BYTES,
    RelationFile,
    Removal,
    RemovalFinder,
)
from tests.support.cluster import wait_until
from tests.support.replicated_store import INDEXES, ReplicatedStore, connect_to_node, query_node

SEGMENT_BYTES = 2**24
# Each round reuses the pages of the previous one, and leaves dead entries in catalog indexes.
STATEMENTS = (
    "INSERT INTO notes SELECT n, repeat(md5(n::text), n % 90) FROM generate_series(1, 1000) AS n",
    "UPDATE notes SET content = content || 'x'",
    "BEGIN; CREATE TABLE scratch AS TABLE notes; TRUNCATE scratch; "
    "INSERT INTO scratch TABLE notes; COMMIT",
    "DROP TABLE scratch",
    "DELETE FROM notes WHERE id > 0",
    "CHECKPOINT",
    "SELECT to_regclass('scratch')",
    "VACUUM (ANALYZE) notes",
)


@pytest.fixture(scope="module")
def store():
    with ReplicatedStore() as store:
        yield store


def run_rounds(store, leader, round_count):
    horizon = "SELECT min(xmin::text::bigint) > {} FROM pg_replication_slots"
    with connect_to_node(store, leader) as connection:
        connection.execute(
            "CREATE TABLE IF NOT EXISTS notes (id bigint UNIQUE, content text) "
            "WITH (vacuum_truncate = false)"
        )
        for statement in STATEMENTS * round_count:
            if statement == "CHECKPOINT":
                # The standbys report their oldest snapshot after a reload.
                (last_id,) = connection.execute("SELECT pg_current_xact_id()").fetchone()

                def has_new_horizon(query=horizon.format(last_id)):  # noqa: B008
                    for index in INDEXES:
                        query_node(store, index, "SELECT pg_reload_conf()")
                    return connection.execute(query).fetchone()[0]

                wait_until(has_new_horizon)
            connection.execute(statement)


def test_reused_pages_and_dead_catalog_entries_reach_the_standbys(store):
    leader = store.wait_until_caught_up()
    run_rounds(store, leader, 4)
    query_node(store, leader, "INSERT INTO notes VALUES (0)")
    wait_until(lambda: all(query_node(store, i, "SELECT min(id) = 0 FROM notes") for i in INDEXES))
    assert not any(re.search("refusing|Traceback", store.read_log(index)) for index in INDEXES)


def test_records_and_initialized_pages_equal_those_of_pg_waldump(store):
    leader = store.wait_until_caught_up()
    query_node(store, leader, "SELECT pg_switch_wal()")
    run_rounds(store, leader, 2)
    name = query_node(store, leader, "SELECT pg_walfile_name(pg_switch_wal())")
    directory = NodeDirectory(store.get_path(leader))
    content = (path := directory.data_path / "pg_wal" / name).read_bytes()
    dump = subprocess.check_output([directory.programs.postgres_directory / "pg_waldump", path])
    finder, record_finder, start_lsn = RemovalFinder(), RemovalFinder(), int(name[16:], 16) << 24
    lsns, pages = [], []
    for offset in range(0, SEGMENT_BYTES, 3 * PAGE_BYTES):
        chunk = (start_lsn + offset, content[offset : offset + 3 * PAGE_BYTES])
        lsns += [lsn for lsn, _ in record_finder.split_records(*chunk)]
        pages += [
            (r.relation.file_number, r.block) for r in finder.find_removals(*chunk) if not r.tids
        ]
    assert lsns == [int(lsn, 16) for lsn in re.findall(rb"lsn: 0/(\w+)", dump)]
    expected_pages = re.findall(rb"\+INIT.*?blkref #0: rel \d+/\d+/(\d+) blk (\d+)", dump)
    assert pages == [(int(number), int(block)) for number, block in expected_pages] != []


def test_one_query_covers_many_reused_pages(store, monkeypatch):
    leader = store.wait_until_caught_up()
    standby = store.members[(leader + 1) % len(INDEXES)]
    query_node(
        store,
        leader,
        "CREATE TABLE sparse AS SELECT repeat('x', 1900) FROM generate_series(1, 1024)",
    )
    query_node(store, leader, "DELETE FROM sparse WHERE ctid <> '(200,1)'; CREATE TABLE last ()")
    wait_until(lambda: query_node(store, standby.index, "SELECT to_regclass('last')"))
    query = "SELECT ARRAY[dattablespace, oid, pg_relation_filenode('sparse')] FROM pg_database"
    relation = RelationFile(
        *query_node(store, leader, f"{query} WHERE datname = current_database()")
    )
    monkeypatch.setattr(removals, "_observe_rows", observe := Mock(wraps=removals._observe_rows))
    directory = NodeDirectory(store.get_path(standby.index))
    settings = NodeSettings(store.members, standby, standby.host, directory, "")

    async def list_used_blocks(checker):
        return [
            block
            for block in range(256)
            if await checker.find_affected_table(Removal(2**62, 0, relation, block), None)
        ]

    with contextlib.closing(removals.RemovalChecker(settings)) as checker:
        assert asyncio.run(list_used_blocks(checker)) == [200]
    assert observe.call_count == 3


def test_relay_admits_only_the_account_of_postgres(store):
    assert os.geteuid() == 0, "only root runs PostgreSQL as another user"
    standby = (store.wait_until_caught_up() + 1) % len(INDEXES)
    parameters = conninfo_to_dict(query_node(store, standby, "SHOW primary_conninfo"))
    with pytest.raises(psycopg.OperationalError, match="closed the connection"):
        psycopg.connect(**parameters)
