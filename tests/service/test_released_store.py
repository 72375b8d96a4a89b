"""A store that release 0.1.0 wrote opens whole, in place and through a backup.

`released_store/store.sqlite3` was written by that release's server and workers. `expected.json` has
its token, and each run's idempotency key, status, and digests of its files and its report.
"""

import asyncio
import contextlib
import hashlib
import io
import json
import shutil
from pathlib import Path

import pytest
import zstandard

from retrycheck.report.reading import decode_report
from retrycheck.service.storage import migrations
from retrycheck.service.storage.backup import restore_backup, write_backup
from retrycheck.service.storage.transactions import Mode
from tests.service.test_damaged_data import drop_other_copies
from tests.service.test_lost_commits import empty_store
from tests.service.test_projects import Project
from tests.support.acknowledged_writes import wait_for_loss
from tests.support.api import Api
from tests.support.cluster import get_metric, kill_process_tree, run_command, wait_until
from tests.support.nodes import Deployment, get_causes
from tests.support.stores import Store

FIXTURE = Path(__file__).with_name("released_store")
EXPECTED = json.loads((FIXTURE / "expected.json").read_bytes())


@pytest.fixture
def released_url(store_url, tmp_path, monkeypatch):
    """The URL of a store of each dialect, with the schema and the rows of the release."""
    shutil.copy(FIXTURE / "store.sqlite3", tmp_path / "released")
    if store_url.startswith("sqlite:"):
        return f"sqlite:{tmp_path / 'released'}"
    with (
        contextlib.closing(Store(f"sqlite:{tmp_path / 'released'}")) as source,
        contextlib.closing(Store(store_url)) as target,
        monkeypatch.context() as patch,
    ):
        asyncio.run(source.database.run(Mode.SNAPSHOT, write_backup, file := io.BytesIO()))
        patch.setattr(migrations, "MIGRATIONS", migrations.MIGRATIONS[:1])
        target.write(restore_backup, file)
    return store_url


def compute_digest(content):
    return hashlib.sha256(content).hexdigest()


def test_runs_of_the_release_open_whole_resume_and_serve_as_a_base(released_url, tmp_path):
    with Deployment(released_url, tmp_path) as deployment:
        server = deployment.start_server()
        deployment.start_workers(server)
        client = deployment.create_client(server, token=EXPECTED["token"])
        api = Api(server.url, EXPECTED["token"])
        for key, run in EXPECTED["runs"].items():
            files = api.get_files(run["id"])
            assert {name: compute_digest(text) for name, text in files.items()} == run["files"]
            if "status" in run:
                assert api.call("GET", "/v1/runs/{run_id}", run_id=run["id"])[1] == run["status"]
                assert api.call("GET", "/v1/runs/{run_id}/page", run_id=run["id"])[0] == 200
            if "report" in run:
                content = client.wait_for_report(run["id"])
                assert compute_digest(content) == run["report"]
                assert decode_report(content).model_hash == run["status"]["model_hash"]
            if key in ("cancelled", "invalid", "unfinished"):
                assert client.submit_run(files, idempotency_key=key).id == run["id"]
        resumed_id, base_id = (EXPECTED["runs"][key]["id"] for key in ("unfinished", "company"))
        assert set(get_causes(client.wait_for_report(resumed_id))) == {"proven"}
        assert len(api.call("GET", "/v1/runs")[1]["runs"]) == len(EXPECTED["runs"])

        _, run = api.call("POST", "/v1/runs", {"base": base_id, "is_partial": True})
        assert api.get_report(run["id"])[1]["model_hash"] == client.get_status(base_id).model_hash
        page = "/v1/runs/{run_id}/page"
        assert api.call("GET", page, run_id=run["id"], query=f"?base={base_id}")[0] == 200


@pytest.mark.parametrize("schema_version", [2, 3])
@pytest.mark.parametrize("source", ["file", "backup", "backup into PostgreSQL"])
def test_later_schemas_open_whole_and_get_a_log(request, tmp_path, schema_version, source):
    """The servers of commits 34d13c1 and 771f902 wrote these stores and backups."""
    fixture, url = FIXTURE / f"schema_{schema_version}", f"sqlite:{tmp_path / 'store'}"
    expected = json.loads((fixture / "expected.json").read_bytes())
    if source == "file":
        content = zstandard.decompress((fixture / "store.sqlite3.zst").read_bytes())
        (tmp_path / "store").write_bytes(content)
    else:
        if source != "backup":
            postgres = request.getfixturevalue("postgres")
            url = postgres.get_url(postgres.create_database())
        assert run_command("admin", "restore", fixture / "backup", f"--store={url}").returncode == 0

    def verify_store(server):
        api = Api(server.url, expected["token"])
        for run_id, digest in expected["reports"].items():
            assert (api.get_report(run_id)[0], compute_digest(api.content)) == (200, digest)
        assert Project(api, "freight").get_head() == expected["head"]
        assert Api(server.url, expected["revoked_token"]).call("GET", "/v1/runs")[0] == 401

    with Deployment(url, tmp_path) as deployment:
        verify_store(server := deployment.start_server())
        wait_until(lambda: get_metric(server.url, "retrycheck_log_complete"))
        kill_process_tree(server.process.pid)
        empty_store(deployment)
        verify_store(deployment.start_server(predecessor=server))

        # Such an identifier has no checksum.
        run_id = next(iter(expected["reports"]))
        drop_other_copies(deployment, tmp_path)
        kill_process_tree(server.process.pid)
        with contextlib.closing(Store(url)) as store:
            store.query("DELETE FROM runs WHERE id = ?", run_id)
        deployment.start_server(predecessor=server)
        assert run_id in wait_for_loss(server, expected["token"], run_id)


@pytest.mark.parametrize("schema_version", [1, 2, 3])
def test_admin_keeps_the_schema_of_an_earlier_release(released_url, schema_version, monkeypatch):
    def run_action(*arguments):
        result = run_command("admin", *arguments, f"--store={released_url}", text=True)
        assert result.returncode == 0, result.stderr
        return result.stdout

    with contextlib.closing(Store(released_url)) as store:
        monkeypatch.setattr(migrations, "MIGRATIONS", migrations.MIGRATIONS[:schema_version])
        store.write(migrations.migrate_schema)
        insertion = "INSERT INTO servers (id, name, checker_version, heartbeat_count) VALUES "
        store.write(lambda transaction: transaction.query(insertion + "('a', 'old', 'v1', 0)"))
        status_lines = run_action("status").splitlines()
        assert status_lines[0] == f"schema version {schema_version}"
        assert "server old, checker version v1" in status_lines
        run_action("create-token", "bob")
        assert run_action("revoke-token", "bob") == "revoked tokens: 1\n"
        assert run_action("list-tokens").split()[-4:] == [
            "revoked",
            "expires=never",
            "submit",
            "bob",
        ]
        run_action("evict-cache", "--unused-days=0")
        assert store.write(migrations.get_schema_version) == schema_version

        run_action("create-token", "eve", "--scope=read")
        assert run_action("list-tokens").split()[-2:] == ["read", "eve"]
        is_migrated = store.write(migrations.get_schema_version) > schema_version
        assert is_migrated == (schema_version == 1)
