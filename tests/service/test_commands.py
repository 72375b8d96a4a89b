"""`submit`, `report`, `cancel` and `admin`, as processes against a real cluster."""

import json
import os
import signal
import subprocess
import time

import pytest

from benchmarks.company import generate_company, iter_edits, write_files
from retrycheck.client.errors import RefusalError
from retrycheck.service.http.authentication import REVOCATION_DELAY_SECONDS
from tests.support.cluster import COMMAND, LocalCluster, get_metric, run_command, wait_until
from tests.support.models import CORPUS_PATHS, load_path, read_expected_verdicts
from tests.support.nodes import CORPUS, PROVEN_MODEL, create_unique_files

DISPROVEN_MODEL = CORPUS / "increment_at_least_once.yaml"


def get_verdicts(report_json):
    return {item["id"]: item["verdict"] for item in json.loads(report_json)["obligations"]}


def test_corpus_verdicts_hold_through_the_service(cluster):
    with cluster.create_client() as client:
        runs = {path: client.submit_run({path.name: path.read_bytes()}) for path in CORPUS_PATHS}
        for path, run in runs.items():
            verdicts = get_verdicts(client.wait_for_report(run.id))
            assert read_expected_verdicts(path).items() <= verdicts.items(), path.name


@pytest.mark.parametrize(
    ("path", "exit_code"),
    [(PROVEN_MODEL, 0), (DISPROVEN_MODEL, 1), (CORPUS / "increment_no_facts.yaml", 3)],
)
def test_submit_and_report_print_the_same_bytes(cluster, path, exit_code):
    submitted = cluster.run_command("submit", path, "--format=json")
    run_id = cluster.run_command("submit", path, "--no-wait").stdout.decode().strip()
    reread = cluster.run_command("report", run_id, "--format=json")
    assert (submitted.returncode, reread.returncode) == (exit_code, exit_code)
    assert submitted.stdout == reread.stdout
    assert json.loads(reread.stdout)["model_hash"] == load_path(path).model.content_hash


def test_base_can_be_a_model_a_run_or_a_report(cluster, tmp_path):
    report_path = tmp_path / "base.json"
    cluster.run_command("submit", DISPROVEN_MODEL, "--format=json", "--output", report_path)
    run_id = cluster.run_command("submit", DISPROVEN_MODEL, "--no-wait").stdout.decode().strip()
    for base in (DISPROVEN_MODEL, run_id, report_path):
        assert cluster.run_command("submit", DISPROVEN_MODEL, "--base", base).returncode == 0
    assert cluster.run_command("submit", DISPROVEN_MODEL, "--base", PROVEN_MODEL).returncode == 1


def test_submit_imports_no_slow_module(cluster):
    arguments = ("submit", PROVEN_MODEL, "--base", DISPROVEN_MODEL)
    result = cluster.run_command(*arguments, environment={"PYTHONPROFILEIMPORTTIME": "1"})
    modules = {line.rpartition("|")[2].strip() for line in result.stderr.decode().splitlines()}
    assert "retrycheck.client.runs" in modules
    assert not modules & {"numba", "numpy", "yaml", "aiohttp", "asyncio", "jinja2", "psycopg"}


def test_interrupted_submit_says_that_the_run_continues(sqlite_deployment):
    server = sqlite_deployment.start_server()
    with subprocess.Popen(
        [*COMMAND, "submit", PROVEN_MODEL, "--server", server.url],
        env=os.environ | {"RETRYCHECK_TOKEN": sqlite_deployment.token},
        stderr=subprocess.PIPE,
        text=True,
        # A background job inherits an ignored SIGINT.
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    ) as process:
        line = next(line for line in process.stderr if line.startswith("submitted "))
        run_id = line.split()[1].removesuffix(":")
        # Python can lose an interrupt that arrives during an import, which precedes the wait.
        wait_until(
            lambda: get_metric(server.url, "retrycheck_http_requests_total", route="get_comparison")
        )
        process.send_signal(signal.SIGINT)
        message = process.stderr.read()
    assert process.returncode == 130
    assert f"{run_id} continues" in message
    assert f"retrycheck report {run_id}" in message
    assert f"retrycheck cancel {run_id}" in message
    assert not sqlite_deployment.create_client(server).get_status(run_id).is_cancelled


def test_edited_company_gets_the_verdicts_of_a_local_check(cluster, tmp_path):
    company = generate_company(seed=3, scale=0.02, wide_share=0)
    edited_files = company.files | next(iter_edits(company, seed=3)).changed_files
    with cluster.create_client() as client:
        client.wait_for_report(client.submit_run(company.files).id)
        served = client.wait_for_report(client.submit_run(edited_files).id)
    write_files(edited_files, tmp_path)
    local = run_command("check", tmp_path, "--no-cache", "--format=json", "--jobs=2")
    assert get_verdicts(served) == get_verdicts(local.stdout)


def test_reports_assembled_from_shared_chunks_equal_those_of_a_local_check(tmp_path):
    def create_service(name):
        return create_unique_files(name)["model.yaml"].replace(b"payments", f"{name}_in".encode())

    base = {f"s{index}.yaml": create_service(f"s{index}") for index in range(300)}
    edits = [{}, {"s7.yaml": b"# moved\n" + base["s7.yaml"]}, {"t.yaml": create_service("t")}]
    with (
        LocalCluster(tmp_path / "cluster", planners=2) as cluster,
        cluster.create_client() as client,
    ):
        client.wait_for_report(client.submit_run(base).id)
        runs = [client.submit_run(base | edit) for edit in edits]
        for run, edit in zip(runs, edits, strict=True):
            write_files(base | edit, tmp_path / run.id)
            local = run_command("check", tmp_path / run.id, "--format=json", "--jobs=2")
            assert client.wait_for_report(run.id) == local.stdout


def test_large_model_is_uploaded_once(cluster):
    padding = {f"padding/{index}.yaml": f"# {index}\n".encode() * 9000 for index in range(100)}
    upload_counts = []
    with cluster.create_client() as client:
        for _ in range(2):
            report = client.wait_for_report(client.submit_run(padding | create_unique_files()).id)
            assert set(get_verdicts(report).values()) == {"proven"}
            metric = "retrycheck_http_requests_total"
            upload_counts.append(get_metric(cluster.url, metric, route="upload_blobs"))
    assert 0 < upload_counts[0] == upload_counts[1]


@pytest.mark.parametrize(
    "text",
    [
        PROVEN_MODEL.read_text().replace("identity:", "identiy:").replace("inbox,", "inbx,"),
        "a0: &a0 [x]\n" + "".join(f"a{i + 1}: &a{i + 1} [*a{i}, *a{i}]\n" for i in range(60)),
        "services: " + "[" * 100_000 + "]" * 100_000,
    ],
    ids=["two errors", "alias bomb", "deep nesting"],
)
def test_invalid_model_gets_the_diagnostics_of_check(cluster, tmp_path, text):
    path = tmp_path / "invalid.yaml"
    path.write_text(text)
    expected = run_command("check", path).stderr
    assert b"invalid.yaml:" in expected
    result = cluster.run_command("submit", path)
    assert (result.returncode, result.stdout) == (2, b"")
    assert result.stderr.endswith(expected)
    # The model has an opt-out, which may be new.
    for options, expected_code in (([], 3), (["--allow-weakened"], 0)):
        result = cluster.run_command("submit", PROVEN_MODEL, "--base", path, *options)
        assert (result.returncode, b"is invalid" in result.stderr) == (expected_code, True)
        assert expected in result.stderr


@pytest.mark.parametrize(
    ("arguments", "environment", "exit_code", "message"),
    [
        (["submit", PROVEN_MODEL], {"RETRYCHECK_TOKEN": ""}, 4, "needs a token"),
        (["submit", PROVEN_MODEL], {"RETRYCHECK_TOKEN": "wrong"}, 4, "unknown or revoked"),
        (["submit", PROVEN_MODEL, "--server=ftp:"], {}, 2, "invalid server URL"),
        (["submit", PROVEN_MODEL, "--deadline=nan"], {}, 2, "expected a number"),
        (["submit", "absent.yaml"], {}, 2, "cannot read absent.yaml"),
        (["report", "run-" + "0" * 24], {}, 2, "there is no run"),
        (["cancel", "é/../x?"], {}, 2, "there is no run"),
        (["pull", "absent", "--run="], {}, 2, "identifier is empty"),
        (["report", ""], {}, 2, "identifier is empty"),
        (["cancel", ""], {}, 2, "identifier is empty"),
        (["admin", "status", "--store=mysql:"], {}, 2, "the store URL must be"),
        (["admin", "status", "--store=sqlite:absent.db"], {}, 2, "there is no store"),
    ],
)
def test_mistakes_get_a_clear_message(cluster, arguments, environment, exit_code, message):
    result = cluster.run_command(*arguments, environment=environment)
    assert (result.returncode, b"Traceback" in result.stderr) == (exit_code, False)
    assert message in result.stderr.decode()


def test_token_works_from_creation_until_revocation(cluster):
    options = ("--data-dir", cluster.data_directory)
    with cluster.create_client(token=cluster.create_token("zoë")) as client:
        run = client.submit_run(create_unique_files())
        assert run.submitter == "zoë"
        listing = run_command("admin", "list-tokens", *options).stdout.decode().splitlines()
        (token_id,) = (line.split()[0] for line in listing if line.endswith("zoë"))
        assert run_command("admin", "revoke-token", token_id, *options).returncode == 0
        time.sleep(REVOCATION_DELAY_SECONDS)
        with pytest.raises(RefusalError, match="revoked"):
            client.get_status(run.id)


def test_backup_of_a_running_cluster_restores_its_reports(cluster, tmp_path):
    with cluster.create_client() as client:
        run = client.submit_run(create_unique_files())
        report = client.wait_for_report(run.id)
    # The original still runs, so the copy must not wait for its log.
    for action, options in (
        ("backup", ["--data-dir", cluster.data_directory]),
        ("restore", ["--data-dir", tmp_path / "copy", "--discard-later-writes"]),
    ):
        result = run_command("admin", action, tmp_path / "backup", *options)
        assert result.returncode == 0, result.stderr
    eviction = run_command(
        "admin", "evict-cache", "--unused-days=0", "--data-dir", tmp_path / "copy"
    )
    assert eviction.returncode == 0
    with (
        LocalCluster(tmp_path / "copy", workers=0) as copy,
        copy.create_client(token=cluster.token) as client,
    ):
        assert client.wait_for_report(run.id) == report
