"""The command line, and one falsified history for each promise that no seeded bug breaks."""

import contextlib
import json
import subprocess
import sys

import pytest
from msgspec.structs import replace

from tests.promises.checker import check_answers
from tests.promises.excerpt_checks import check_excerpts
from tests.promises.exchange_checks import check_exchanges, collect_runs
from tests.promises.history import History
from tests.promises.project_checks import check_project
from tests.promises.report_checks import check_reports
from tests.promises.violations import Promise
from tests.support.cluster import LocalCluster
from tests.support.models import REPOSITORY_ROOT

OTHER_RUN_ID = f"run-{'0' * 24}"


def run_tool(*arguments):
    command = [sys.executable, "-m", "tests.promises", *map(str, arguments)]
    return subprocess.run(command, cwd=REPOSITORY_ROOT, capture_output=True, text=True, check=False)


def edit_body(exchange, **members):
    return replace(exchange, body=json.dumps(json.loads(exchange.body) | members))


def list_falsified_exchanges(run):
    """Return exchanges that each break one promise when appended to a correct history."""
    report_read = next(e for e in run.exchanges if e.report)
    status_read = [e for e in run.exchanges if e.kind == "status" and e.status == 200][-1]
    refusal = replace(status_read, status=503, body='{"retry_after_seconds": 1}', retry_after="1")
    return [
        (Promise.RUN_IS_SAVED, replace(status_read, status=404)),
        (Promise.RETRY_MAKES_NO_SECOND_RUN, edit_body(run.acknowledgement, id=OTHER_RUN_ID)),
        (Promise.RETRY_MAKES_NO_SECOND_RUN, replace(run.acknowledgement, key="another")),
        (Promise.FINISHED_RUN_NEVER_CHANGES, replace(report_read, report="another")),
        (Promise.FINISHED_RUN_NEVER_CHANGES, edit_body(status_read, state="queued")),
        (Promise.CANCELLATION_IS_SAVED, edit_body(status_read, is_cancelled=True)),
        (
            Promise.CANCELLATION_IS_SAVED,
            replace(edit_body(status_read, state="queued"), kind="cancel"),
        ),
        (Promise.LABELS_FIND_THE_RUN, edit_body(status_read, labels={})),
        (Promise.LABELS_FIND_THE_RUN, replace(status_read, kind="list", body='{"runs": []}')),
        (Promise.REFUSAL_HAS_A_HINT, replace(refusal, retry_after=None)),
        (Promise.REFUSAL_HAS_A_HINT, replace(refusal, body="Service Unavailable")),
        (Promise.STATUS_IS_AS_DOCUMENTED, replace(status_read, expected_status=401)),
        (Promise.RUN_ENDS_IN_A_REPORT, replace(refusal, server="a server without the report")),
        (Promise.RUN_ENDS_IN_A_REPORT, replace(run.acknowledgement, key="another", status=None)),
    ]


def find_obligation(report, verdict):
    return next(item for item in report["obligations"] if item["verdict"] == verdict)


def change_verdict(report, old_verdict, **members):
    find_obligation(report, old_verdict).update(members)
    report["summary"][old_verdict] -= 1
    report["summary"][members["verdict"]] += 1


def truncate_trace(report):
    obligation = find_obligation(report, "disproven")
    for item in (obligation["counterexample"], *obligation["findings"]):
        item["segments"][-1]["events"].pop()


def truncate_possible_execution(report):
    findings = (item for o in report["obligations"] for item in o.get("findings", ()))
    finding = next(item for item in findings if item["semantics"] == "may")
    finding["segments"][-1]["trace"]["actions"].pop()


def drop_list(report):
    find_obligation(report, "proven")["coverage"]["scenario_count"] -= 1


def drop_finding(report):
    find_obligation(report, "disproven")["findings"].pop()


def drop_state(report):
    find_obligation(report, "proven")["coverage"]["state_count"] -= 1


def move_requirement(report):
    find_obligation(report, "proven")["location"]["line"] += 1


# The kind of submission, the verdict that its report must have, and the falsification.
REPORT_FALSIFICATIONS = [
    (Promise.REPORT_MATCHES_ITS_MODEL, "base", "proven", lambda r: r.update(model_hash="sha256:0")),
    (Promise.REPORT_MATCHES_ITS_MODEL, "base", "proven", move_requirement),
    (Promise.REPORT_MATCHES_ITS_MODEL, "base", "proven", lambda r: r["digests"].popitem()),
    (Promise.REPORT_HAS_EVERY_OBLIGATION, "base", "proven", lambda r: r["obligations"].pop()),
    (Promise.TRACE_REPLAYS, "bug", "disproven", truncate_trace),
    (Promise.TRACE_REPLAYS, "fact_removal", "unknown", truncate_possible_execution),
    (Promise.PROOF_COVERS_EVERY_STATE, "solver", "proven", drop_list),
    (
        Promise.FAULT_IS_NO_REGRESSION,
        "base",
        "proven",
        lambda r: change_verdict(r, "proven", verdict="unknown", cause="limit"),
    ),
    (Promise.FINDINGS_EQUAL_THE_REFERENCE, "bug", "disproven", drop_finding),
    (Promise.PROOF_COVERS_EVERY_STATE, "large_search", "proven", drop_state),
    (
        Promise.VERDICT_EQUALS_THE_REFERENCE,
        "base",
        "proven",
        lambda r: change_verdict(r, "proven", verdict="unknown", cause="cancelled"),
    ),
    (
        Promise.FACT_REMOVAL_NEVER_DISPROVES,
        "fact_removal",
        "unknown",
        lambda r: change_verdict(r, "unknown", verdict="disproven", cause=None),
    ),
    (
        Promise.INTERRUPTION_IS_NOT_CACHED,
        "base",
        "proven",
        lambda r: change_verdict(r, "proven", verdict="unknown", cause="fault"),
    ),
]


def check_falsified_report(history, path, runs, kind, verdict, falsify):
    for run in runs:
        digest = run.acknowledgement.submission
        report = json.loads(history.read_blob(run.list_report_digests()[0]))
        if history.read_submission(digest).kind == kind and report["summary"][verdict]:
            falsify(report)
            acknowledgement = replace(run.acknowledgement, is_after_faults=True)
            name = history.add_blob(json.dumps(report).encode())
            read = replace(acknowledgement, kind="report", run_id=run.id, status=200, report=name)
            return check_reports(path, digest, collect_runs([acknowledgement, read]))[0]
    return pytest.fail(f"the history has no report of kind {kind} with the verdict {verdict}")


def check_falsified_excerpts(history, runs):
    """An excerpt must not change a verdict, omit a change or omit an unproven obligation."""
    reports = {run.id: json.loads(history.read_blob(run.list_report_digests()[0])) for run in runs}
    run = next(run for run in runs if reports[run.id]["summary"]["disproven"])
    base_id = next(id_ for id_, report in reports.items() if not report["summary"]["disproven"])
    read = next(exchange for exchange in run.exchanges if exchange.excerpt)
    empty, empty_base = (
        reports[i] | {"obligations": [], "services": {}} for i in (run.id, base_id)
    )

    def count_violations(selection, services=(), **members):
        name = history.add_blob(json.dumps({"services": services, **members}).encode())
        run.exchanges.append(replace(read, selection=selection, excerpt=name))
        violations = list(check_excerpts(history, runs))
        run.exchanges.pop()
        return len(violations)

    assert count_violations({}, report=empty) == 0
    assert count_violations({"include_unproven": True}, report=empty) > 0
    assert count_violations({"base": base_id}, report=empty, base=empty_base) > 0
    report, services = reports[run.id], list(reports[run.id]["services"])
    assert count_violations({}, services, report=report) == 0
    find_obligation(report, "disproven")["verdict"] = "proven"
    assert count_violations({}, services, report=report) > 0


def check_falsified_project(history, exchanges):
    """Each falsification replaces the last exchange of a kind that has what it changes."""

    def list_promises(is_selected, falsify):
        original = [e for e in exchanges if e.status in (200, 202) and is_selected(e)][-1]
        falsified = [falsify(e) if e is original else e for e in exchanges]
        return {violation.promise for violation in check_project(history, falsified, True)}

    def drop_other_file(exchange):
        files = history.read_files(history.read_submission(exchange.submission))
        del files[min(files)]
        return replace(exchange, submission=history.add_submission("project", files))

    kinds = {e.key: e.kind for e in exchanges if e.kind in ("publish", "propose")}
    for kind, promise in (
        ("publish", Promise.PUBLICATION_IS_SAVED),
        ("propose", Promise.SUBMISSION_USES_THE_HEAD),
    ):
        assert list_promises(
            lambda e, kind=kind: e.kind == "files" and kinds[e.key] == kind, drop_other_file
        ) == {promise}
        assert list_promises(
            lambda e, kind=kind: e.kind == "base" and kinds[e.key] == kind, drop_other_file
        ) == {Promise.BASE_IS_THE_EARLIER_HEAD}
    assert list_promises(lambda e: e.kind == "publish", lambda e: edit_body(e, version=0))
    assert list_promises(lambda e: e.kind == "project", lambda e: edit_body(e, version=0))


def test_recorded_history_passes_and_each_falsification_is_detected(tmp_path):
    path = tmp_path / "history.sqlite3"
    with LocalCluster(tmp_path / "cluster") as cluster:
        options = ["--server", cluster.url, "--token", cluster.token, "--duration=3"]
        options += ["--series-rate=3", "--project-rate=4", "--company-scale=0.01"]
        options += ["--solver-rate=1"]
        options += ["--search-bounds=inputs=2,concurrency=2,retries=1,redeliveries=1"]
        assert run_tool("load", path, *options).returncode == 0
    result = run_tool("check", path, "--jobs=2")
    assert (result.returncode, result.stderr) == (0, "")

    with contextlib.closing(History(path)) as history:
        exchanges = history.read_exchanges()
        runs = [run for run in collect_runs(exchanges) if run.acknowledgement.kind == "submit"]
        runs = [run for run in runs if not run.has_cancellation_request()]
        for promise, exchange in list_falsified_exchanges(runs[0]):
            falsified = [*exchanges, exchange]
            violations = check_exchanges(falsified, collect_runs(falsified), is_complete=True)
            assert promise in {violation.promise for violation in violations}, exchange
        for promise, *falsification in REPORT_FALSIFICATIONS:
            violations = check_falsified_report(history, path, runs, *falsification)
            assert promise in {violation.promise for violation in violations}
        check_falsified_excerpts(history, runs)
        check_falsified_project(history, exchanges)
        late_exchanges = [replace(e, end_time=e.end_time + 120) for e in exchanges]
        assert list(check_answers(history, late_exchanges, collect_runs(late_exchanges)))
        history.add_exchange(list_falsified_exchanges(runs[0])[0][1])
    result = run_tool("check", path, "--jobs=1")
    assert (result.returncode, result.stderr.split()[:2]) == (1, ["VIOLATED", "run_is_saved:"])
