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

from retrycheck.service.local_cluster.ports import reserve_port
from retrycheck.service.replicated import removals
from retrycheck.service.replicated.directory import NodeDirectory
from retrycheck.service.replicated.members import Member
from retrycheck.service.replicated.settings import NodeSettings
from retrycheck.service.replicated.table_locks import TableLocks
from retrycheck.service.replicated.wal_records import (
    PAGE_BYTES,
    RelationFile,
    Removal,
    RemovalFinder,
    TableLock,
    TransactionEnd,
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
    "BEGIN; SAVEPOINT first; LOCK notes; ROLLBACK TO first; DROP TABLE scratch; COMMIT",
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


def test_rewrites_of_intact_tables_reach_the_standbys(store):
    leader = store.wait_until_caught_up()
    # Only the leader's buffers have the new pages.
    insert = "INSERT INTO pages SELECT n, repeat(md5(n::text), n) FROM generate_series(1, 500) AS n"
    for statement in (
        "CREATE TABLE pages (id int UNIQUE, content text)",
        "ALTER TABLE pages ALTER content SET STORAGE EXTERNAL",
        *(insert, "VACUUM FULL pages", "ALTER TABLE pages ALTER id TYPE bigint"),
        *(f"TRUNCATE pages; {insert}", "REINDEX TABLE pages", "VACUUM FULL pg_class"),
        "DROP TABLE pages; CREATE TABLE rewritten ()",
    ):
        query_node(store, leader, statement)
    wait_until(
        lambda: all(query_node(store, i, "SELECT to_regclass('rewritten')") for i in INDEXES)
    )
    assert not any(re.search("refusing|restarting: ", store.read_log(i)) for i in INDEXES)


def test_check_of_the_first_record_of_a_segment_does_not_stop_the_standby(store):
    leader = store.wait_until_caught_up()
    standby = (leader + 1) % len(INDEXES)
    with connect_to_node(store, leader) as connection, connect_to_node(store, standby) as reader:
        connection.execute("CREATE TABLE barrier (); CREATE TABLE reused (id int)")
        connection.execute("ALTER TABLE reused SET (vacuum_truncate = false)")
        connection.execute("BEGIN; INSERT INTO reused VALUES (0); ROLLBACK")
        connection.execute("VACUUM reused")
        wait_until(lambda: query_node(store, standby, "SELECT to_regclass('reused')"))
        # The replay waits for this lock, so the relay sends the earlier WAL before its check.
        reader.execute("BEGIN; TABLE barrier")
        connection.execute("BEGIN; LOCK barrier; COMMIT")
        query = "SELECT pg_switch_wal() - '0/0'; INSERT INTO reused VALUES (1)"
        segment_number = connection.execute(query).fetchone()[0] // SEGMENT_BYTES + 1
        has_received = (
            f"SELECT pg_last_wal_receive_lsn() - '0/0' >= {segment_number * SEGMENT_BYTES}"
        )
        wait_until(lambda: query_node(store, standby, has_received))
    nonce = store.wait_for_statuses(lambda nodes: standby in nodes)[standby].nonce
    wait_until(lambda: query_node(store, standby, "SELECT count(*) FROM reused"))
    assert store.wait_for_statuses(lambda nodes: standby in nodes)[standby].nonce == nonce


def test_locked_index_delays_only_the_first_reused_page(store):
    leader = store.wait_until_caught_up()
    insert = "INSERT INTO indexed SELECT n, repeat('x', 1900) FROM generate_series(1, 40) AS n"
    for statement in (
        "CREATE TABLE indexed (id int UNIQUE, content text) WITH (vacuum_truncate = false)",
        *(f"BEGIN; {insert}; ROLLBACK", "VACUUM indexed"),
    ):
        query_node(store, leader, statement)
    standby = (leader + 1) % len(INDEXES)
    with connect_to_node(store, leader) as connection, connection.transaction():
        connection.execute("REINDEX TABLE indexed")
        query_node(store, leader, "CREATE TABLE reindexed ()")
        wait_until(lambda: query_node(store, standby, "SELECT to_regclass('reindexed')"))
        connection.execute(insert)
    wait_until(lambda: query_node(store, standby, "SELECT count(*) FROM indexed"))
    # PostgreSQL logs each query that times out. The 40 rows take 10 pages.
    assert wait_until(lambda: store.read_log(standby).count("FROM ONLY public.indexed WHERE")) < 5


def test_unanswered_check_passes_no_record(store):
    leader = store.wait_until_caught_up()
    standby = store.members[(leader + 1) % len(INDEXES)]
    directory = NodeDirectory(store.get_path(standby.index))
    removal = Removal(2**62, 0, RelationFile(1664, 0, 1262), 0, ((0, 1),))
    with contextlib.ExitStack() as resources:
        # Nothing listens on a reserved port.
        member = Member(standby.index, standby.host, reserve_port(resources, 0, False))
        settings = NodeSettings(store.members, member, member.host, directory, "")
        checker = removals.RemovalChecker(settings, store.members[leader], TableLocks())
        resources.callback(checker.close)
        with pytest.raises(ConnectionError):
            asyncio.run(checker.find_affected_table(removal, None))


def test_records_and_initialized_pages_equal_those_of_pg_waldump(store):
    leader = store.wait_until_caught_up()
    query_node(store, leader, "SELECT pg_switch_wal()")
    run_rounds(store, leader, 2)
    name = query_node(store, leader, "SELECT pg_walfile_name(pg_switch_wal())")
    directory = NodeDirectory(store.get_path(leader))
    content = (path := directory.data_path / "pg_wal" / name).read_bytes()
    dump = subprocess.check_output([directory.programs.postgres_directory / "pg_waldump", path])
    finder, record_finder, start_lsn = RemovalFinder(), RemovalFinder(), int(name[16:], 16) << 24
    lsns, pages, locks, ends = [], [], [], []
    for offset in range(0, SEGMENT_BYTES, 3 * PAGE_BYTES):
        chunk = (start_lsn + offset, content[offset : offset + 3 * PAGE_BYTES])
        lsns += [lsn for lsn, _ in record_finder.split_records(*chunk)]
        events = list(finder.find_events(*chunk))
        locks += [(e.xid, e.relation_oid) for e in events if isinstance(e, TableLock)]
        ends += [e.xids for e in events if isinstance(e, TransactionEnd)]
        pages += [
            (r.relation.file_number, r.block)
            for r in events
            if isinstance(r, Removal) and not r.tids
        ]
    assert lsns == [int(lsn, 16) for lsn in re.findall(rb"lsn: 0/(\w+)", dump)]
    expected_pages = re.findall(rb"\+INIT.*?blkref #0: rel \d+/\d+/(\d+) blk (\d+)", dump)
    assert pages == [(int(number), int(block)) for number, block in expected_pages] != []
    expected_locks = re.findall(rb"tx: +(\d+),.*desc: LOCK xid \1 db \d+ rel (\d+)", dump)
    assert locks == [(int(xid), int(oid)) for xid, oid in expected_locks] != []
    expected_ends = re.findall(
        rb"tx: +(\d+),.*desc: (?:COMMIT|ABORT) (?:.*subxacts:([ \d]+))?", dump
    )
    assert ends == [tuple(map(int, b" ".join(xids).split())) for xids in expected_ends]
    assert max(map(len, ends)) > 1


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

    checker = removals.RemovalChecker(settings, store.members[leader], TableLocks())
    with contextlib.closing(checker):
        assert asyncio.run(list_used_blocks(checker)) == [200]
    assert observe.call_count == 3


def test_relay_admits_only_the_account_of_postgres(store):
    assert os.geteuid() == 0, "only root runs PostgreSQL as another user"
    standby = (store.wait_until_caught_up() + 1) % len(INDEXES)
    parameters = conninfo_to_dict(query_node(store, standby, "SHOW primary_conninfo"))
    with pytest.raises(psycopg.OperationalError, match="closed the connection"):
        psycopg.connect(**parameters)
