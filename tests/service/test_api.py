"""The HTTP API. Every reply is validated against the OpenAPI document that the server serves."""

import base64
import hashlib
import json
import re
import uuid
from urllib.parse import urlencode

import pytest

from retrycheck.client.limits import MAX_REQUEST_BYTES, MAX_REQUEST_STRING_COUNT
from tests.support.api import REPORT, Api
from tests.support.cluster import get_metric
from tests.support.fuzzing import JSON_ATOMS, create_generator, mutate_frame, mutate_json
from tests.support.nodes import CORPUS, create_unique_files


@pytest.fixture
def api(cluster):
    return Api(cluster.url, cluster.token)


def encode_blobs(*contents):
    return {hashlib.sha256(c).hexdigest(): base64.b64encode(c).decode() for c in contents}


def test_each_route_is_public_or_needs_a_token_as_documented(api):
    for path, operations in api.document["paths"].items():
        for method, operation in operations.items():
            status, _ = api.call(method.upper(), path, headers={"Authorization": ""})
            assert status == (401 if operation["security"] else 200), path


def test_equal_files_in_other_pages_reuse_the_report(api):
    files = {"a.yaml": b"format: 1"} | create_unique_files()
    api.get_report(api.submit(files)[1]["id"])
    pages = [json.dumps([[name, *encode_blobs(text)]]).encode() for name, text in files.items()]
    body = {"manifest": list(encode_blobs(*pages)), "blobs": encode_blobs(*pages)}
    headers = {"Idempotency-Key": uuid.uuid4().hex}
    run, retry = (api.call("POST", "/v1/runs", body, headers)[1] for _ in range(2))
    assert (run["state"], retry, api.get_files(run["id"])) == ("finished", run, files)


def test_report_is_the_same_with_and_without_compression(api):
    model = (CORPUS / "dual_write_loses_shipment.yaml").read_bytes()
    status, run = api.submit({"modèle.yaml": model})
    assert (status, api.response.headers["Location"]) == (202, f"/v1/runs/{run['id']}")
    _, ended = api.call("GET", "/v1/runs/{run_id}", run_id=run["id"], query="?wait=60")
    status, report = api.call("GET", REPORT, run_id=run["id"])
    assert (status, report["model_hash"]) == (200, ended["model_hash"])
    assert report["summary"]["disproven"] > 0
    plain = api.content
    api.call("GET", REPORT, run_id=run["id"], headers={"Accept-Encoding": "gzip, zstd"})
    assert (api.response.headers["Content-Encoding"], api.content) == ("zstd", plain)
    assert api.call("POST", "/v1/runs/{run_id}/cancel", run_id=run["id"]) == (200, ended)


def test_excerpt_has_the_services_that_differ_from_the_base(api):
    excerpt = "/v1/runs/{run_id}/excerpt"
    runs = [api.submit(files)[1] for files in (None, None, {"invalid.yaml": b"invalid: 1"})]
    run_id, base_id, invalid_id = (run["id"] for run in runs)
    report, base, _ = (api.call("GET", REPORT, run_id=r["id"], query="?wait=60")[1] for r in runs)
    services = sorted([*report["services"], *base["services"]])
    for encoding in ("identity", "zstd"):
        headers = {"Accept-Encoding": encoding}
        reply = api.call("POST", excerpt, {"base": base_id}, headers, run_id=run_id)
        assert reply == (
            200,
            {"services": services, "report": report, "base": base, "base_id": base_id},
        )
    for requested_id, body, expected in [
        (invalid_id, {}, (422, "invalid_model")),
        (run_id, {"base": invalid_id}, (422, "invalid_base")),
        (run_id, {"base": "\0"}, (404, "not_found")),
        (run_id, {"services": ["a" * 2**22]}, (413, "limit_exceeded")),
        (run_id, {"services": "a"}, (400, "invalid_request")),
    ]:
        status, reply = api.call("POST", excerpt, body, run_id=requested_id)
        assert (status, reply["code"]) == expected


def test_mutated_excerpt_request_is_answered_or_refused(api):
    run_id, base_id = (api.submit()[1]["id"] for _ in range(2))
    services = [
        api.call("GET", REPORT, run_id=i, query="?wait=60")[1]["services"]
        for i in (run_id, base_id)
    ]
    atoms = [*JSON_ATOMS, run_id, *services[0], "\0", "\ud800", '"', "a" * 100_000]
    rng, statuses = create_generator("excerpt"), set()
    for _ in range(200):
        request = {"services": [*services[1], "absent"], "base": base_id, "include_unproven": True}
        mutate_json(request, rng, atoms)
        body = json.dumps(request).encode()
        body = rng.choice(
            [body, body, mutate_frame(body, rng), b'{"services":' + b"[" * 10**5, b""]
        )
        statuses.add(api.call("POST", "/v1/runs/{run_id}/excerpt", body, run_id=run_id)[0])
    assert {200, 400} <= statuses <= {200, 400, 404}


def test_page_shows_a_report_a_comparison_or_the_diagnostics(api):
    page = "/v1/runs/{run_id}/page"
    runs = [api.submit(files)[1] for files in (None, None, {"<b>.yaml": b"<i>: 1"})]
    run_id, base_id, invalid_id = (run["id"] for run in runs)
    base_report, _, report = (
        api.call("GET", REPORT, run_id=i, query="?wait=60")[1]
        for i in (base_id, invalid_id, run_id)
    )
    status, text = api.call("GET", page, run_id=run_id, query=f"?base={base_id}")
    assert (status, report["model_hash"] in text, base_report["model_hash"] in text) == (200, 1, 1)
    assert "Content-Security-Policy" in api.response.headers
    assert "&lt;b&gt;.yaml:1:1" in api.call("GET", page, run_id=invalid_id)[1]
    assert api.call("GET", page, run_id=run_id, query="?base=%00")[0] == 404


def test_manifest_submission_names_what_is_missing(api):
    ((name, content),) = create_unique_files().items()
    (file_digest,) = encode_blobs(content)
    page = json.dumps([[name, file_digest]]).encode()
    submission = {"manifest": list(encode_blobs(page))}
    for blob in (page, content):
        status, reply = api.call("POST", "/v1/runs", submission)
        assert (status, reply["missing"]) == (409, list(encode_blobs(blob)))
        assert api.call("POST", "/v1/blobs", {"blobs": encode_blobs(blob)})[0] == 204
    assert api.call("POST", "/v1/runs", submission)[0] == 202


def test_one_request_with_a_base_and_the_changed_files_equals_the_whole_model(api):
    padding = {f"padding{index}.yaml": f"# {index}\n".encode() for index in range(100)}
    base_id = api.submit(padding | create_unique_files())[1]["id"]
    edited = create_unique_files()
    body = {"base": base_id, "is_partial": True, "removed": ["padding7.yaml"]}
    _, run = api.call(
        "POST", "/v1/runs", body | {"files": {"model.yaml": edited["model.yaml"].decode()}}
    )
    del padding["padding7.yaml"]
    assert (run["base"], api.get_files(run["id"])) == (base_id, padding | edited)
    assert api.get_report(run["id"])[0] == 200
    assert api.submit(padding | edited)[1]["state"] == "finished"
    assert api.call("POST", "/v1/runs", body | {"removed": ["absent.yaml"]})[0] == 400
    assert api.call("POST", "/v1/runs", body | {"base": "run-\0"})[0] == 404


def test_runs_are_listed_by_label_in_pages(api):
    value = f"'%_ ü={uuid.uuid4()}"
    labels = [{"branch": value, "index": str(index % 2)} for index in range(5)]
    run_ids = [
        api.call("POST", "/v1/runs", {"files": {"a.yaml": ""}, "labels": item})[1]["id"]
        for item in labels
    ]

    def list_runs(*parameters):
        query = "?" + urlencode([("label", f"branch={value}"), *parameters])
        _, reply = api.call("GET", "/v1/runs", query=query)
        return [run_ids.index(run["id"]) for run in reply["runs"]], reply["has_more"]

    assert list_runs(("limit", 3)) == ([4, 3, 2], True)
    assert list_runs(("limit", 2), ("before", run_ids[2])) == ([1, 0], False)
    assert list_runs(("label", "index=1")) == ([3, 1], False)
    assert list_runs(("project", "absent")) == ([], False)
    for query in ("?label=branch", "?label=a=%00", "?limit=0", "?limit=1001", "?project=%00"):
        assert api.call("GET", "/v1/runs", query=query)[0] == 400
    assert api.call("GET", "/v1/runs", query="?before=%00")[0] == 404


def test_token_permits_only_its_scopes_until_it_expires(api, cluster):
    def list_statuses(*options):
        other = Api(cluster.url, cluster.create_token("scoped", *options))
        path, body = "/v1/projects/{project}/components/{component}", {"files": {"a.yaml": "{}"}}
        return [
            other.call("GET", "/v1/runs")[0],
            other.call("POST", "/v1/blobs", {"blobs": {}})[0],
            other.submit()[0],
            *(
                other.call("POST", path, body, project="scoped", component=c)[0]
                for c in ("a", "ab")
            ),
        ]

    assert list_statuses("--scope=read") == [200, 403, 403, 403, 403]
    assert list_statuses("--expires-days=1") == [200, 204, 202, 403, 403]
    assert list_statuses("--scope=publish:scoped/a") == [200, 204, 202, 200, 403]
    assert list_statuses("--scope=publish:other/*", "--scope=publish:*/ab")[3:] == [403, 200]
    assert list_statuses("--scope=publish:*/*", "--expires-days=0") == [401] * 5
    listing = cluster.run_command("admin", "list-tokens", "--data-dir", cluster.data_directory)
    assert re.search(rb"expired  expires=20\S+Z  publish:\*/\*  scoped\n", listing.stdout)
    for scope in ("write", "publish:scoped", "publish:a/b c", "publish:[a]/b"):
        assert cluster.run_command("admin", "create-token", "a", "--scope", scope).returncode == 2


def test_idempotency_key_identifies_one_submission(api):
    files, headers = create_unique_files(), {"Idempotency-Key": "pull request 17"}
    assert (
        api.submit(files, headers=headers)[1]["id"] == api.submit(files, headers=headers)[1]["id"]
    )
    assert api.submit(headers=headers)[0] == 422


def test_invalid_model_has_an_error_instead_of_a_report(api):
    _, run = api.submit({"model.yaml": b"servces: {}"})
    status, reply = api.call("GET", REPORT, run_id=run["id"], query="?wait=60")
    assert (status, reply["code"]) == (422, "invalid_model")
    assert "model.yaml:1:1" in reply["message"]


@pytest.mark.parametrize(
    "body",
    [
        b"",
        b"\xff",
        b'{"files": {"a.yaml": "\\ud800"}}',
        b'{"options": ' + b"[" * 100_000,
        {},
        {"files": {}},
        {"files": {"../a.yaml": ""}},
        {"files": {"a.yaml": ""}, "manifest": ["0" * 64]},
        {"files": {"a.yaml": ""}, "option": {}},
        {"files": {"a.yaml": ""}, "options": {"bounds": {"input": 2}}},
        {"files": {"a.yaml": ""}, "options": {"bounds": {"inputs": 10**30}}},
        {"files": {"a.yaml": ""}, "deadline_seconds": 0},
        {"manifest": ["0" * 64 + "\n"]},
        {"files": {"a.yaml": ""}, "project": "p"},
        {"files": {"a.yaml": ""}, "project": "p", "component": "../c"},
        {"files": {"a.yaml": ""}, "project": "p", "component": "c", "base": "run-0"},
        {"files": {"a.yaml": ""}, "is_partial": True},
        {"files": {"a.yaml": ""}, "base": "run-0", "removed": ["b.yaml"]},
        {"files": {"a.yaml": ""}, "labels": {"a=b": ""}},
        {"files": {"a.yaml": ""}, "labels": {"a": "\0"}},
        {"manifest": ["0" * 64], "blobs": {"0" * 64: "eA=="}},
    ],
    ids=lambda body: ascii(body)[:60],
)
def test_malformed_submission_is_refused(api, body):
    status, reply = api.call("POST", "/v1/runs", body)
    assert (status, reply["code"]) == (400, "invalid_request")


def test_oversized_body_is_refused_before_it_is_sent(api):
    headers = {"Content-Length": str(MAX_REQUEST_BYTES + 1)}
    status, reply = api.call("POST", "/v1/blobs", headers=headers)
    assert (status, f"{MAX_REQUEST_BYTES:,}" in reply["message"]) == (413, True)
    assert api.call("POST", "/v1/blobs", iter([b"{}"]))[0] == 411
    assert api.call("POST", "/v1/blobs", b"{}", {"Content-Encoding": "gzip"})[0] == 400


@pytest.mark.parametrize("suffix", ["", '"', "\\"])
def test_body_with_too_many_strings_is_refused_before_it_is_decoded(api, suffix):
    files = {f"{index}{suffix}": suffix for index in range(MAX_REQUEST_STRING_COUNT // 2)}
    status, reply = api.call("POST", "/v1/runs", {"files": files})
    assert (status, f"{MAX_REQUEST_STRING_COUNT + 1:,}" in reply["message"]) == (413, True)


def test_quotes_in_a_file_do_not_count_as_strings(api):
    files = {"a.yaml": "# " + '\\"' * 3 * MAX_REQUEST_STRING_COUNT}
    assert "id" in api.call("POST", "/v1/runs", {"files": files})[1]


@pytest.mark.parametrize("wait", ["nan", "-1", "61", "soon"])
def test_invalid_wait_is_refused(api, wait):
    assert api.call("GET", REPORT, query=f"?wait={wait}")[0] == 400


def test_only_the_submitter_cancels_and_never_with_browser_credentials(api, cluster):
    _, run = api.submit()
    other = {"Authorization": f"Bearer {cluster.create_token('mallory')}"}
    basic = {"Authorization": "Basic " + base64.b64encode(f":{cluster.token}".encode()).decode()}
    for headers, cancel_status in ((other, 403), (basic, 401)):
        keywords = {"headers": headers, "run_id": run["id"]}
        assert api.call("GET", "/v1/runs/{run_id}", **keywords)[0] == 200
        assert api.call("POST", "/v1/runs/{run_id}/cancel", **keywords)[0] == cancel_status


def test_metrics_count_runs_and_workers(api, cluster):
    count = get_metric(cluster.url, "retrycheck_run_seconds_count", state="finished")
    api.call("GET", REPORT, run_id=api.submit()[1]["id"], query="?wait=60")
    assert get_metric(cluster.url, "retrycheck_run_seconds_count", state="finished") > count
    assert get_metric(cluster.url, "retrycheck_pool_workers") == 2
    for phase in ("queue", "planner_queue", "load", "plan", "evaluate", "report", "store"):
        assert get_metric(cluster.url, "retrycheck_run_phase_seconds_sum", phase=phase) > 0
    total_seconds = get_metric(cluster.url, "retrycheck_run_seconds_sum")
    phase_seconds = get_metric(cluster.url, "retrycheck_run_phase_seconds_sum")
    assert phase_seconds == pytest.approx(total_seconds, rel=0.1)


def test_server_without_workers_is_not_ready_and_shows_progress(sqlite_deployment):
    api = Api(sqlite_deployment.start_server().url, sqlite_deployment.token)
    assert api.call("GET", "/readyz")[0] == 503
    _, run = api.submit()
    while (reply := api.call("GET", REPORT, run_id=run["id"], query="?wait=0.1"))[0] == 202:
        if reply[1].get("progress", {}).get("check_count"):
            api.call("POST", "/v1/runs/{run_id}/cancel", run_id=run["id"])
    assert [item["cause"] for item in reply[1]["obligations"]] == ["cancelled"] * 2


def test_browser_gets_errors_as_pages_and_programs_get_them_as_json(api):
    page, browser = "/v1/runs/{run_id}/page", {"Accept": "text/html,*/*;q=0.8"}
    run_id = api.submit()[1]["id"]
    for status, keywords in (
        (401, {"headers": browser | {"Authorization": "Bearer wrong"}}),
        (404, {"headers": browser}),
        (404, {"headers": browser, "run_id": run_id, "query": "?base=<script>"}),
    ):
        actual_status, text = api.call("GET", page, **keywords)
        assert (actual_status, "<h1>" in text, "<script>'" in text) == (status, True, False)
        assert "Content-Security-Policy" in api.response.headers
        assert ("WWW-Authenticate" in api.response.headers) == (status == 401)
    assert api.call("GET", page)[1]["code"] == "not_found"
