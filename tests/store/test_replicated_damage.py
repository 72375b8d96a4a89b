"""The leader keeps writing to damaged files, so its WAL carries the damage to the standbys."""

import asyncio
import contextlib
import io
import random
import signal
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from retrycheck.service.replicated.database import TableRepairer
from retrycheck.service.replicated.directory import NodeDirectory
from retrycheck.service.storage import blobs, projects, tokens
from retrycheck.service.storage.acknowledgements.directory import get_default_path
from retrycheck.service.storage.backup import write_backup
from retrycheck.service.storage.migrations import MIGRATIONS, migrate_schema
from retrycheck.service.storage.transactions import Mode, StoreError, StoreUnavailableError
from retrycheck.service.storage.urls import open_database
from tests.support.acknowledged_writes import AcknowledgedWrites
from tests.support.cluster import kill_process_tree, wait_until
from tests.support.nodes import Deployment
from tests.support.replicated_store import (
    INDEXES,
    ReplicatedStore,
    connect_to_node,
    find_file,
    query_node,
    run_query_until_available,
)
from tests.support.stores import Store, count_backup_rows, publish_project

BLOCK_BYTES = 8192
TABLES = (
    *("runs", "run_labels", "blobs", "report_pages", "tokens"),
    *("projects", "components", "publications"),
)
ORIGINALS = "relkind = 'r' AND relnamespace = 'public'::regnamespace"
COPIES = "relkind = 'r' AND relnamespace = to_regnamespace('row_copies')"
INSERT_TOKEN = "INSERT INTO tokens (secret_digest, submitter, created_at) VALUES ('', 'new', 1)"
COUNT_OLD_TOKENS = "SELECT count(*) FROM row_copies.tokens WHERE submitter = 'old'"
TOAST_TABLES = f"oid IN (SELECT reltoastrelid FROM pg_class WHERE {ORIGINALS})"


@pytest.fixture
def nodes():
    """The buffers are smaller than the catalogs, as they are smaller than a large store."""
    with ReplicatedStore(is_started=False) as nodes:
        assert nodes.run_action("init", f"--data-dir={nodes.get_path(0)}").returncode == 0
        path = nodes.get_path(0) / "state/postgres/postgresql.auto.conf"
        path.write_text("shared_buffers = 2MB\n")
        nodes.start(*INDEXES)
        nodes.wait_until_caught_up()
        run_query_until_available(nodes.url, "SELECT")
        yield nodes
        print(*(nodes.read_log(index)[-20_000:] for index in INDEXES), sep="\n---\n")


@pytest.fixture
def store(nodes):
    with contextlib.closing(Store(nodes.url)) as store:
        yield store


def wait_for_copies(store):
    count = "SELECT sum(relnatts + {}) FROM pg_class WHERE {}"
    query = f"SELECT ({count.format(1, ORIGINALS)}) = ({count.format(0, COPIES)})"
    wait_until(lambda: store.query(query) == [(True,)])


def finish_runs(store):
    for lease in store.claim_runs():
        long_chunk = random.Random(lease.fence.run_id).randbytes(3000)
        store.end_run(lease, store.build_outcome([long_chunk]))


def write_rows(store, name):
    """Add rows to each of `TABLES`."""
    store.write(tokens.insert_token, tokens.generate_token(), name)
    publish_project(store, name)
    finish_runs(store)


def read_rows(nodes, index):
    """Return the rows of `TABLES` that a scan and the primary key both find, or none on damage."""
    rows = set()
    with contextlib.suppress(psycopg.Error), connect_to_node(nodes, index) as connection:
        connection.execute("SET enable_sort = off; SET enable_indexonlyscan = off")
        for table in TABLES:
            scanned, indexed = (
                sorted(connection.execute(f"SELECT * FROM {table} {order}"), key=repr)
                for order in ("", "ORDER BY 1")
            )
            rows.update(scanned if scanned == indexed else ())
        return rows
    return set()


@contextlib.contextmanager
def delay_verification(nodes, leader):
    """Hold the verification at a locked table, and evict the servers' tables from the buffers."""
    with contextlib.closing(connect_to_node(nodes, leader, "postgres")) as connection:
        connection.execute("CREATE TABLE barrier ()")
        connection.execute("BEGIN; LOCK barrier")
        waiters = "SELECT FROM pg_locks WHERE relation = 'barrier'::regclass AND NOT granted"
        wait_until(lambda: connection.execute(waiters).rowcount)
        evict_buffers(connection)
        yield connection


def evict_buffers(connection):
    connection.execute("CHECKPOINT")
    for _ in range(10):
        connection.execute(
            "SELECT count(get_raw_page(oid::regclass::text, number)) "
            "FROM pg_class, generate_series(0, relpages - 1) AS number"
        )


def damage_files(nodes, index, condition, damage):
    query = f"SELECT array_agg(pg_relation_filepath(oid)) FROM pg_class WHERE {condition}"
    for name in query_node(nodes, index, query):
        path = nodes.get_path(index) / "state/postgres" / name
        path.write_bytes(damage(path.read_bytes()))


def zero_file(content):
    return bytes(len(content))


def empty_file(content):
    return b""


def keep_two_blocks(content):
    return content[: 2 * BLOCK_BYTES]


def wait_for_standby(nodes, leader):
    """Return a node other than `leader`, once it has a commit that follows all earlier WAL."""
    query = "SELECT pg_current_xact_id()::text"
    ((transaction_id,),) = run_query_until_available(nodes.url, query)
    is_visible = f"SELECT pg_visible_in_snapshot('{transaction_id}', pg_current_snapshot())"
    standby = (leader + 1) % len(INDEXES)
    wait_until(lambda: query_node(nodes, standby, is_visible))
    return standby


def wait_for_rows(nodes, expected_rows):
    assert expected_rows
    wait_until(lambda: all(read_rows(nodes, index) >= expected_rows for index in INDEXES), 240)
    nodes.wait_for_statuses(
        lambda found: not any(s.is_damaged or s.repairable_tables for s in found.values())
    )
    nodes.wait_until_caught_up()


@pytest.mark.parametrize(
    ("condition", "damage"),
    [
        pytest.param(ORIGINALS, zero_file, id="zeros in tables"),
        pytest.param(ORIGINALS, empty_file, id="truncated tables"),
        pytest.param(TOAST_TABLES, zero_file, id="zeros in long values"),
        pytest.param(COPIES, zero_file, id="zeros in copies"),
        pytest.param(ORIGINALS.replace("'r'", "'i'"), keep_two_blocks, id="truncated indexes"),
    ],
)
def test_writes_to_damaged_files_of_the_leader_lose_no_row(nodes, store, condition, damage):
    store.write(migrate_schema)
    wait_for_copies(store)
    for number in range(60):
        write_rows(store, f"old{number}")
    leader = nodes.wait_until_caught_up()
    expected_rows = read_rows(nodes, leader)
    with delay_verification(nodes, leader):
        damage_files(nodes, leader, condition, damage)
        # A read marks the index entries of lost rows as dead, and that reaches the standbys too.
        assert read_rows(nodes, leader) != expected_rows or condition == COPIES
        for number in range(3):
            for function, *arguments in (
                (Store.write, tokens.insert_token, tokens.generate_token(), "new"),
                (publish_project, f"new{number}"),
                (finish_runs,),
            ):
                with contextlib.suppress(StoreError):
                    function(store, *arguments)
        # The leader may have resigned, because the standbys refuse its WAL.
        with contextlib.suppress(psycopg.InternalError, psycopg.OperationalError):
            query_node(nodes, leader, f"VACUUM {', '.join(TABLES)}")
    wait_for_rows(nodes, expected_rows)


def empty_projects_on_every_node(nodes, leader):
    """With a catalog locked first, a standby accepts this WAL, as an earlier release does."""
    damage_files(nodes, leader, "oid = 'projects'::regclass", zero_file)
    statement = "LOCK pg_largeobject, projects; INSERT INTO projects VALUES ('new', 1, '')"
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        query_node(nodes, leader, statement)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_page_that_is_empty_on_every_node_is_restored(nodes, store, is_restarted):
    store.write(migrate_schema)
    write_rows(store, "old")
    wait_for_copies(store)
    leader = nodes.wait_until_caught_up()
    expected_rows = read_rows(nodes, leader)
    with contextlib.suppress(psycopg.OperationalError), delay_verification(nodes, leader):
        empty_projects_on_every_node(nodes, leader)
        # The first would take the lost row's index entry, and the second would replace its head.
        for name in ("new", "old"):
            with pytest.raises(StoreUnavailableError, match="projects is damaged"):
                publish_project(store, name)
        count = "SELECT count(ctid) FROM projects"
        wait_until(lambda: not any(query_node(nodes, index, count) for index in INDEXES))
        if is_restarted:
            nodes.kill(*INDEXES)
            nodes.start(*INDEXES)
    if is_restarted:
        # Of several readers, one locks the table before the repair, and then waits for a standby.
        with ThreadPoolExecutor(8) as pool:
            queries = ["SELECT name FROM projects"] * 8
            results = pool.map(run_query_until_available, [nodes.url] * 8, queries)
            assert list(results) == [[("old",)]] * 8
    wait_for_rows(nodes, expected_rows)
    write_rows(store, "new")


def test_lost_rows_are_read_and_backed_up_before_the_repair(nodes, store):
    store.write(migrate_schema)
    write_rows(store, "old")
    wait_for_copies(store)

    def read_project():
        head = store.read(projects.get_heads, ["old"])["old"]
        assert store.read(projects.get_project, "old").version == head.version
        return head.manifest, store.read_report(head.run_id), count_backup_rows(store)

    leader, expected = nodes.wait_until_caught_up(), read_project()
    with delay_verification(nodes, leader):
        damage_files(nodes, leader, f"{ORIGINALS} AND relname <> 'schema_migrations'", zero_file)
        assert query_node(nodes, leader, "SELECT count(ctid) FROM runs") == 0
        assert read_project() == expected
        with pytest.raises(StoreUnavailableError, match="tokens is damaged"):
            store.write(tokens.revoke_tokens, "old")


def test_backup_whose_snapshot_precedes_a_repair_has_the_lost_rows(nodes, store):
    store.write(migrate_schema)
    write_rows(store, "old")
    wait_for_copies(store)
    leader, row_count = nodes.wait_until_caught_up(), count_backup_rows(store)
    with contextlib.ExitStack() as delay:
        delay.enter_context(delay_verification(nodes, leader))
        empty_projects_on_every_node(nodes, leader)
        with pytest.raises(StoreUnavailableError):
            publish_project(store, "new")

        def back_up_after_repair(transaction):
            delay.close()
            wait_until(lambda: query_node(nodes, leader, "SELECT count(ctid) FROM projects"), 300)
            return write_backup(transaction, io.BytesIO())

        with contextlib.closing(open_database(nodes.url, timeout_seconds=None)) as database:
            assert asyncio.run(database.run(Mode.SNAPSHOT, back_up_after_repair)) == row_count


@pytest.mark.parametrize("version", [1, 2])
def test_rows_of_a_released_schema_get_copies_that_follow_a_migration(
    nodes, store, monkeypatch, version
):
    with monkeypatch.context() as patch:
        patch.setattr("retrycheck.service.storage.migrations.MIGRATIONS", MIGRATIONS[:version])
        store.write(migrate_schema)
    store.query("INSERT INTO tokens (secret_digest, submitter, created_at) VALUES ('', 'old', 1)")
    wait_for_copies(store)
    store.write(migrate_schema)
    store.write(tokens.insert_token, tokens.generate_token(), "new", ["read"], 2.0)
    wait_for_copies(store)
    leader = nodes.wait_until_caught_up()
    expected_rows = read_rows(nodes, leader)
    with delay_verification(nodes, leader), pytest.raises(StoreUnavailableError):
        damage_files(nodes, leader, "oid = 'tokens'::regclass", zero_file)
        store.write(tokens.insert_token, tokens.generate_token(), "refused")
    wait_for_rows(nodes, expected_rows)


def write_old_token(nodes, store):
    """Return the leader and its rows."""
    store.write(migrate_schema)
    store.write(tokens.insert_token, tokens.generate_token(), "old")
    wait_for_copies(store)
    leader = nodes.wait_until_caught_up()
    return leader, read_rows(nodes, leader)


def wait_for_successor(nodes, leader):
    nodes.wait_for_statuses(lambda found: any(found[i].is_primary for i in found.keys() - {leader}))


@pytest.mark.parametrize("damage", [zero_file, empty_file])
def test_zeros_in_a_row_and_in_its_copy_do_not_reach_the_standbys(nodes, store, damage):
    leader, expected_rows = write_old_token(nodes, store)
    with delay_verification(nodes, leader):
        damage_files(nodes, leader, "relname = 'tokens'", damage)
        with contextlib.suppress(StoreError):
            store.write(tokens.insert_token, tokens.generate_token(), "new")
        assert query_node(nodes, wait_for_standby(nodes, leader), COUNT_OLD_TOKENS)
        wait_for_successor(nodes, leader)
    wait_for_rows(nodes, expected_rows)


def test_emptied_pages_on_the_newest_disk_do_not_survive_a_cold_start(nodes, store):
    leader, expected_rows = write_old_token(nodes, store)
    with delay_verification(nodes, leader):
        nodes.kill(*set(INDEXES) - {leader})
        damage_files(nodes, leader, "relname = 'tokens'", zero_file)
        with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState):
            query_node(nodes, leader, f"SET synchronous_commit = local; {INSERT_TOKEN}")
        query_node(nodes, leader, "CHECKPOINT")
        nodes.kill(leader)
    nodes.start(*INDEXES)
    wait_for_rows(nodes, expected_rows)


@pytest.mark.parametrize("statement", ["SELECT count(*) FROM tokens", "VACUUM pg_trigger"])
def test_zeros_in_a_catalog_do_not_reach_the_standbys(nodes, store, statement):
    store.write(migrate_schema)
    write_rows(store, "old")
    wait_for_copies(store)
    leader = nodes.wait_until_caught_up()
    expected_rows = read_rows(nodes, leader)
    with delay_verification(nodes, leader):
        damage_files(nodes, leader, "relname = 'pg_trigger'", zero_file)
        with contextlib.suppress(psycopg.Error):
            query_node(nodes, leader, statement)
        check = "SELECT bt_index_check('pg_trigger_tgrelid_tgname_index', true)"
        query_node(nodes, standby := wait_for_standby(nodes, leader), check)
        assert query_node(nodes, standby, "SELECT count(ctid) FROM pg_trigger")
    wait_for_rows(nodes, expected_rows)


def make_only_standby_refuse_wal(nodes, store):
    """Return the leader, the standby that refuses, the node that is down, and the intact rows."""
    leader, expected_rows = write_old_token(nodes, store)
    standby, other = sorted(set(INDEXES) - {leader})
    with delay_verification(nodes, leader):
        nodes.kill(other)
        damage_files(nodes, leader, "relname = 'tokens'", zero_file)
        with contextlib.suppress(StoreError):
            store.write(tokens.insert_token, tokens.generate_token(), "new")
        with pytest.raises(StoreUnavailableError):
            store.query("SELECT")
    nodes.wait_for_statuses(lambda found: standby in found and found[standby].refused_nonce)
    return leader, standby, other, expected_rows


def test_standby_that_refuses_wal_keeps_its_rows_while_the_other_is_down(nodes, store):
    _, _, other, expected_rows = make_only_standby_refuse_wal(nodes, store)
    nodes.start(other)
    wait_for_rows(nodes, expected_rows)


def test_empty_node_does_not_clone_a_leader_whose_wal_is_refused(nodes, store):
    leader, standby, other, expected_rows = make_only_standby_refuse_wal(nodes, store)
    nodes.empty_disk(other)
    nodes.start(other)
    directory = NodeDirectory(nodes.get_path(other))
    wait_until(lambda: directory.has_data() or "standby refuses" in nodes.read_log(other))
    assert not directory.has_data()

    nodes.kill(*INDEXES)
    nodes.empty_disk(leader)
    assert nodes.run_action("recover", f"--data-dir={nodes.get_path(standby)}").returncode == 0
    nodes.start(*INDEXES)
    wait_for_rows(nodes, expected_rows)


@pytest.mark.parametrize("fault", ["kill", "block replay"])
def test_lagging_standby_refuses_the_removal_of_a_row_that_it_has_not_replayed(nodes, store, fault):
    store.write(migrate_schema)
    wait_for_copies(store)
    leader = nodes.wait_until_caught_up()
    with delay_verification(nodes, leader) as connection, contextlib.ExitStack() as resources:
        standby = wait_for_standby(nodes, leader)
        if fault == "kill":
            nodes.kill(standby)
        else:
            reader = resources.enter_context(contextlib.closing(connect_to_node(nodes, standby)))
            reader.execute("BEGIN; TABLE servers")
            query_node(nodes, leader, "BEGIN; LOCK servers; COMMIT")
        # The first chunk of the new segment has both inserts.
        connection.execute("SELECT pg_switch_wal()")
        store.write(tokens.insert_token, tokens.generate_token(), "old")
        expected_rows = read_rows(nodes, leader)
        evict_buffers(connection)
        damage_files(nodes, leader, "relname = 'tokens'", zero_file)
        with contextlib.suppress(StoreError):
            store.write(tokens.insert_token, tokens.generate_token(), "new")
        resources.close()
        if fault == "kill":
            nodes.start(standby)
        assert query_node(nodes, wait_for_standby(nodes, leader), COUNT_OLD_TOKENS)
    wait_for_rows(nodes, expected_rows)


def lose_write(nodes, store, index, statement):
    """Run `statement` on a token, and return the file of `tokens` on `index` with its old bytes."""
    leader, path = nodes.wait_until_caught_up(), find_file(nodes, index, "tokens")

    def flush_files():
        query_node(nodes, leader, "CHECKPOINT")
        wait_for_standby(nodes, index - 1)
        query_node(nodes, index, "CHECKPOINT")

    flush_files()
    content = path.read_bytes()
    store.query(statement)
    # A later first read would set hint bits, and send an image of the intact page.
    store.query("TABLE tokens")
    flush_files()
    return path, content


def wait_for_tokens(nodes, expected_rows):
    """Wait until all nodes have caught up with consistent tables, and compare their tokens."""
    nodes.wait_for_statuses(
        lambda found: (
            sum(
                s.is_caught_up and not s.repairable_tables and bool(s.database)
                for s in found.values()
            )
            == len(INDEXES)
        ),
        240,
    )
    for index in INDEXES:
        with connect_to_node(nodes, index) as connection:
            assert connection.execute("SELECT created_at FROM tokens").fetchall() == expected_rows


@pytest.mark.parametrize("is_newest_disk", [False, True])
def test_lost_write_on_a_stopped_node_is_not_believed(nodes, store, is_newest_disk):
    leader, _ = write_old_token(nodes, store)
    index = leader if is_newest_disk else (leader + 1) % len(INDEXES)
    path, content = lose_write(nodes, store, index, "DELETE FROM tokens")
    if is_newest_disk:
        nodes.kill(*set(INDEXES) - {leader})
        query_node(nodes, leader, "CHECKPOINT")
    nodes.kill(index)
    path.write_bytes(content)
    nodes.start(*set(INDEXES) - nodes.processes.keys())
    wait_for_tokens(nodes, [])


def repair_after_lost_write(nodes, store, statement):
    """Return the leader's tokens."""
    leader, _ = write_old_token(nodes, store)
    with delay_verification(nodes, leader) as connection:
        path, content = lose_write(nodes, store, leader, statement)
        evict_buffers(connection)
        path.write_bytes(content)
        assert query_node(nodes, leader, "SELECT count(ctid) FROM tokens WHERE created_at > 1")
        repair_tokens(nodes, leader)
        return store.query("SELECT created_at FROM tokens")


def test_repair_keeps_the_later_of_two_versions_of_a_row(nodes, store):
    assert repair_after_lost_write(nodes, store, "UPDATE tokens SET created_at = 1") == [(1,)]


@pytest.mark.parametrize("schema", ["public", "row_copies"])
def test_lost_write_that_duplicates_a_row_is_repaired(nodes, store, schema):
    """The later version is on another page. It shares one long value, and replaces the other."""
    store.query("CREATE TABLE notes (id bigint PRIMARY KEY, short text, kept bytea, changed bytea)")
    old_value, new_value = (random.Random(seed).randbytes(9000) for seed in (1, 2))
    store.query("INSERT INTO notes VALUES (0, '', ?, ?)", old_value, old_value)
    store.query("INSERT INTO notes SELECT generate_series(1, 50), repeat('x', 400)")
    wait_for_copies(store)
    leader = nodes.wait_until_caught_up()
    with delay_verification(nodes, leader) as connection:
        query = f"SELECT pg_relation_filepath('{schema}.notes')"
        path = find_file(nodes, leader, query_node(nodes, leader, query))
        old_block = path.read_bytes()[:BLOCK_BYTES]
        store.query(
            "UPDATE notes SET short = repeat('y', 900), changed = ? WHERE id = 0", new_value
        )
        evict_buffers(connection)
        with path.open("r+b") as file:
            file.write(old_block)
        assert query_node(nodes, leader, f"SELECT count(ctid) FROM {schema}.notes") == 52

    def is_repaired(index):
        tables = "(SELECT id FROM notes UNION ALL SELECT id FROM row_copies.notes) AS both_tables"
        with contextlib.suppress(psycopg.OperationalError):
            return query_node(nodes, index, f"SELECT count(id + 0) FROM {tables}") == 2 * 51
        return False

    wait_until(lambda: all(map(is_repaired, INDEXES)), 240)
    query = "SELECT reltoastrelid::regclass::text FROM pg_class WHERE oid = 'notes'::regclass"
    count_values = f"SELECT count(DISTINCT chunk_id) FROM {query_node(nodes, leader, query)}"

    def has_long_values():
        query_node(nodes, leader, "VACUUM notes")
        return query_node(nodes, leader, count_values) == 2

    wait_until(has_long_values, 240)
    assert not any("data is damaged" in nodes.read_log(index) for index in INDEXES)
    rows = store.query("SELECT length(short), kept, changed FROM notes WHERE id = 0")
    assert rows == [(900, old_value, new_value)]


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_write_does_not_build_on_a_lost_write(nodes, store, is_upgraded):
    leader, _ = write_old_token(nodes, store)
    if is_upgraded:
        definition = "SELECT pg_get_functiondef('row_copies.tokens'::regproc)"
        current = query_node(nodes, leader, definition)
        query_node(nodes, leader, current.replace("copy.xmin = OLD.xmin", "true"))
        wait_until(lambda: query_node(nodes, leader, definition) == current)
    with delay_verification(nodes, leader) as connection:
        path, content = lose_write(nodes, store, leader, "UPDATE tokens SET created_at = 1")
        evict_buffers(connection)
        path.write_bytes(content)
        for statement in ("UPDATE tokens SET submitter = 'new'", "DELETE FROM tokens"):
            with pytest.raises(StoreUnavailableError, match="tokens is damaged"):
                store.query(statement)
        repair_tokens(nodes, leader)
        assert store.query("UPDATE tokens SET submitter = 'new' RETURNING created_at") == [(1,)]


@pytest.fixture
def deployment(nodes, tmp_path):
    with Deployment(nodes.url, tmp_path) as deployment:
        yield deployment


def move_log_to_backup(deployment, path):
    segments = list(get_default_path(deployment.store_url).glob("*.segment"))
    assert deployment.run_admin("backup", path).returncode == 0
    wait_until(lambda: not any(segment.exists() for segment in segments))


@pytest.mark.parametrize(
    ("condition", "is_backed_up"),
    [(ORIGINALS, False), ("relkind = 'r'", False), ("relkind = 'r'", True)],
    ids=["table", "both copies", "both copies, after a backup"],
)
def test_lost_write_on_the_running_leader_undoes_no_deletion(
    nodes, store, deployment, tmp_path, condition, is_backed_up
):
    writes = AcknowledgedWrites(deployment, server := deployment.start_server())
    wait_for_copies(store)
    leader = nodes.wait_until_caught_up()
    condition += " AND relname IN ('tokens', 'projects', 'components')"
    query = f"SELECT array_agg(pg_relation_filepath(oid)) FROM pg_class WHERE {condition}"
    with delay_verification(nodes, leader) as connection:
        paths = [
            nodes.get_path(leader) / "state/postgres" / n for n in query_node(nodes, leader, query)
        ]
        contents = {path: path.read_bytes() for path in paths}
        writes.write_later_rows(server)
        if is_backed_up:
            move_log_to_backup(deployment, tmp_path / "backup")
        with pause_server(server):
            evict_buffers(connection)
            for path, content in contents.items():
                path.write_bytes(content)
            assert query_node(nodes, leader, "SELECT count(ctid) FROM components") == 2
    writes.verify_writes(server)
    query = "SELECT (SELECT count(ctid) FROM components) + count(revoked_at) * 10 FROM tokens"
    wait_until(lambda: all(query_until_readable(nodes, i, query) == 11 for i in INDEXES), 240)


@contextlib.contextmanager
def pause_server(server):
    """Its reads would keep the pages in the buffers."""
    server.process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        server.process.send_signal(signal.SIGCONT)


def query_until_readable(nodes, index, query):
    with contextlib.suppress(psycopg.OperationalError):
        return query_node(nodes, index, query)


def test_row_with_zeros_in_both_copies_is_not_reported_as_absent(nodes, store, deployment):
    writes = AcknowledgedWrites(deployment, server := deployment.start_server())
    wait_for_copies(store)
    kill_process_tree(server.process.pid)
    leader = nodes.wait_until_caught_up()
    with delay_verification(nodes, leader):
        damage_files(nodes, leader, "relname IN ('projects', 'runs')", zero_file)
        assert query_node(nodes, leader, "SELECT count(ctid) FROM runs") == 0
        writes.verify_writes(deployment.start_server(predecessor=server))


def test_components_and_blobs_on_a_page_of_zeros_are_read_from_the_copy(nodes, store):
    store.write(migrate_schema)
    write_rows(store, "old")
    store.query("UPDATE components SET error = 'invalid', pending_manifest = ''")
    digests = [digest for (digest,) in store.query("SELECT digest FROM blobs")]
    wait_for_copies(store)

    def read_project():
        return (
            store.read(projects.get_heads, ["old"]),
            store.read(projects.get_project_scopes, ["old"]),
            store.read(projects.get_project, "old"),
            store.read(blobs.get_blob_states, digests),
        )

    leader, expected = nodes.wait_until_caught_up(), read_project()
    assert expected[0]["old"].pending_manifests
    query_node(nodes, leader, "VACUUM components")
    with delay_verification(nodes, leader):
        condition = f"{ORIGINALS} AND relname IN ('components', 'blobs')"
        damage_files(nodes, leader, condition, zero_file)
        assert query_node(nodes, leader, "SELECT count(ctid) FROM components") == 0
        assert read_project() == expected


def repair_tokens(nodes, leader):
    with contextlib.closing(TableRepairer(nodes.members[leader], nodes.secret)) as repairer:
        asyncio.run(repairer.repair_tables({"tokens"}, (), is_bootstrap=False))


@pytest.mark.parametrize(
    "statements",
    [
        pytest.param([f"LOCK tokens, row_copies.tokens; {INSERT_TOKEN}"], id="insert"),
        pytest.param(["VACUUM FULL tokens", "VACUUM FULL row_copies.tokens"], id="rewrite"),
        pytest.param([], id="repair"),
    ],
)
def test_zeros_in_both_copies_of_a_locked_table_do_not_reach_the_standbys(nodes, store, statements):
    leader, expected_rows = write_old_token(nodes, store)
    with delay_verification(nodes, leader):
        damage_files(nodes, leader, "relname = 'tokens'", zero_file)
        with contextlib.suppress(psycopg.Error):
            for statement in statements:
                query_node(nodes, leader, statement)
        if not statements:
            repair_tokens(nodes, leader)
        assert query_node(nodes, wait_for_standby(nodes, leader), COUNT_OLD_TOKENS)
    wait_for_rows(nodes, expected_rows)


@pytest.mark.parametrize("is_server_first", [False, True])
def test_zeros_in_both_copies_that_reach_every_node_are_restored(
    nodes, store, deployment, is_server_first
):
    """With a catalog locked, a standby lists no used pages, and so accepts the WAL."""
    writes = AcknowledgedWrites(deployment, server := deployment.start_server())
    writes.write_later_rows(server)
    wait_for_copies(store)
    kill_process_tree(server.process.pid)
    leader = nodes.wait_until_caught_up()
    statement = f"LOCK pg_largeobject, tokens, row_copies.tokens; {INSERT_TOKEN}"
    count_tokens = "SELECT count(ctid) FROM tokens WHERE submitter = 'publisher'"
    with delay_verification(nodes, leader):
        damage_files(nodes, leader, "relname = 'tokens'", zero_file)
        with contextlib.suppress(psycopg.Error):
            query_node(nodes, leader, statement)
        assert not query_node(nodes, wait_for_standby(nodes, leader), count_tokens)
        if is_server_first:
            # Its merge meets the index entries of the lost rows, until the leader's repair.
            deployment.start_server(predecessor=server, should_wait=False)
            failed_merge = "INSERT INTO tokens (secret_digest, submitter, created_at, revoked_at"
            wait_until(lambda: failed_merge in nodes.read_log(leader))
    if not is_server_first:
        deployment.start_server(predecessor=server)
    wait_until(server.has_started)
    writes.verify_writes(server)
    wait_until(lambda: all(query_until_readable(nodes, i, count_tokens) for i in INDEXES), 240)


def test_zeros_in_rows_that_only_a_backup_has_are_restored(nodes, store, deployment, tmp_path):
    """With a catalog locked, the zeros in both copies reach every node."""
    writes = AcknowledgedWrites(deployment, server := deployment.start_server())
    wait_for_copies(store)
    move_log_to_backup(deployment, tmp_path / "backup")
    kill_process_tree(server.process.pid)
    leader = nodes.wait_until_caught_up()
    count_pages = "SELECT count(ctid) FROM report_pages WHERE length(digest) > 1"
    statement = (
        "LOCK pg_largeobject, report_pages, row_copies.report_pages; "
        "INSERT INTO report_pages VALUES ('a', '')"
    )
    with delay_verification(nodes, leader):
        damage_files(nodes, leader, "relname = 'report_pages'", zero_file)
        with contextlib.suppress(psycopg.Error):
            query_node(nodes, leader, statement)
        assert not query_node(nodes, wait_for_standby(nodes, leader), count_pages)
    writes.verify_writes(deployment.start_server(predecessor=server))
    wait_until(lambda: all(query_until_readable(nodes, i, count_pages) for i in INDEXES), 240)
