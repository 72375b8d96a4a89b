"""Checks a recorded history against the promises of the user documents.

usage: python oracle.py HISTORY
"""

import collections
import json
import math
import sys
from pathlib import Path

from clients import RETRIED_STATUSES

REVOCATION_SECONDS = 1.0
FAULTY_VERDICTS = ["disproven", "proven", "proven"]


def group_events(events, get_key):
    groups = collections.defaultdict(list)
    for event in events:
        groups[get_key(event)].append(event)
    return groups


def get_run_id(write):
    return write["reply"].get("run", write["reply"]).get("id")


def is_accepted(event):
    return event["status"] in (200, 202)


def check_writes(writes):
    for attempts in group_events(writes, lambda event: event["key"]).values():
        first = next(filter(is_accepted, attempts), None)
        for event in attempts:
            if is_accepted(event):
                if get_run_id(event) != get_run_id(first):
                    yield "a retry got another run", event
                if event["reply"].get("version") != first["reply"].get("version"):
                    yield "a retry got another version", event
            elif first or event["kind"] == "submit":
                yield "a write was refused", event
            elif event["reply"]["code"] != "stale_publication" and event["digest"]:
                yield "a publication was refused", event


def check_runs(reads, accepted):
    expected_files = {
        get_run_id(e): {"model.yaml": e["digest"]} for e in accepted if e["kind"] == "submit"
    }
    for run_id, events in group_events(reads, lambda event: event["run"]).items():
        report, finish_time = None, math.inf
        for event in events:
            kind, reply = event["kind"], event["reply"]
            if not is_accepted(event):
                yield f"a confirmed run got {event['status']}", event
            elif kind == "files":
                if reply != expected_files.setdefault(run_id, reply):
                    yield "the files changed", event
            elif kind == "report" and event["status"] == 200:
                finish_time, report = min(finish_time, event["end"]), report or reply
                if reply != report:
                    yield "the report changed", event
            elif reply["state"] == "finished":
                finish_time = min(finish_time, event["end"])
            elif reply["state"] not in ("queued", "running"):
                yield "the run of a valid model did not finish", event
            elif event["start"] > finish_time:
                yield "a finished run is unfinished again", event


def check_verdicts(reports, accepted, cancellations):
    """A fault may cost time, or give an unknown. No run here lasts until its deadline."""
    submissions = {get_run_id(event): event for event in accepted if event["kind"] == "submit"}
    cancelled_ids = {event["run"] for event in cancellations}
    for event in reports:
        if event["status"] == 200 and (submission := submissions.get(event["run"])):
            expected = FAULTY_VERDICTS if submission["is_faulty"] else ["proven", "proven"]
            causes = ["fault"] + ["cancelled"] * (event["run"] in cancelled_ids)
            pairs = zip(event["causes"], expected, strict=False)
            if len(event["causes"]) != len(expected) or any(
                a not in (b, *causes) for a, b in pairs
            ):
                yield "a report has a wrong verdict", event


def check_cancellations(reads):
    for events in group_events(filter(is_accepted, reads), lambda event: event["run"]).values():
        times = [event["end"] for event in events if event["reply"]["is_cancelled"]]
        for event in events:
            if not event["reply"]["is_cancelled"] and event["start"] > min(times, default=math.inf):
                yield "a cancellation was undone", event


def check_refusals(history):
    """No fault but the control destroys every copy of a run."""
    for event in history:
        if event.get("status") == 500:
            yield "an internal error", event
        elif event.get("status") == 503 and "has lost the run" in event["reply"]["message"]:
            yield "a run was declared lost", event


def check_listings(listings, accepted):
    run_ids = {event["key"]: get_run_id(event) for event in reversed(accepted)}
    for event in listings:
        if event["reply"] != [run_ids[event["label"]]]:
            yield "a listing lacks a run or has a second one", event


def check_project(publications, project_reads, file_reads):
    """The head of each version must be the result of the accepted publications up to it."""
    by_version = group_events(publications, lambda event: event["reply"]["version"])
    heads, head, commits = {}, {}, {}
    for version, (event, *others) in sorted(by_version.items()):
        if any(other["key"] != event["key"] for other in others):
            yield "two publications have one version", event
        if version > 1 and version - 1 not in by_version:
            yield "no client made the previous version", event
        if event["commit"] < commits.get(event["component"], 0):
            yield "an older commit replaced a later one", event
        commits[event["component"]] = event["commit"]
        head = head | {f"{event['component']}/model.yaml": event["digest"]}
        heads[version] = head = {name: digest for name, digest in head.items() if digest}
    observations = [*publications, *filter(is_accepted, project_reads)]
    first_attempts = [events[0] for events in by_version.values()]
    for event in project_reads:
        earlier = [e["reply"]["version"] for e in observations if e["end"] < event["start"]]
        if event["reply"].get("version", 0) < max(earlier, default=0):
            yield "the head went back", event
        elif is_accepted(event):
            names = {f"{item['name']}/model.yaml" for item in event["reply"]["components"]}
            if names != heads.get(event["reply"]["version"], {}).keys():
                yield "the head has other components", event
    versions = {get_run_id(event): event["reply"]["version"] for event in first_attempts}
    versions |= {e["reply"]["run"]: e["reply"]["version"] for e in project_reads if is_accepted(e)}
    for event in filter(is_accepted, file_reads):
        if event["run"] in versions and event["reply"] != heads.get(versions[event["run"]]):
            yield "the head has other files", event


def check_tokens(uses, revocations):
    revocation_by_name = {event["name"]: event for event in revocations}
    for event in uses:
        revocation = revocation_by_name.get(event["name"])
        if revocation is None or event["end"] < revocation["start"]:
            if event["status"] != 200:
                yield "a valid token was refused", event
            continue
        is_due = event["start"] > revocation["end"] + REVOCATION_SECONDS
        if revocation["code"] == 0 and is_due and event["status"] != 401:
            yield "a revoked token was accepted", event


def list_violations(history):
    history = sorted(history, key=lambda event: event["end"])
    answered = [event for event in history if event.get("status", 0) not in RETRIED_STATUSES]

    def select_events(*kinds):
        return [event for event in answered if event["kind"] in kinds]

    accepted = list(filter(is_accepted, select_events("submit", "publish")))
    publications = [event for event in accepted if event["kind"] == "publish"]
    return [
        *check_writes(select_events("submit", "publish")),
        *check_runs(select_events("run", "report", "files", "cancel"), accepted),
        *check_verdicts(
            select_events("report"), accepted, [e for e in history if e["kind"] == "cancel"]
        ),
        *check_listings(select_events("listing"), accepted),
        *check_project(publications, select_events("project"), select_events("files")),
        *check_tokens(select_events("token"), select_events("revoke-token")),
        *check_cancellations(select_events("run", "cancel")),
        *check_refusals(history),
        *(("no recovery", event) for event in select_events("timeout")),
    ]


def print_summary(history):
    faults = [event for event in history if event["kind"] == "fault"]
    requests = [event for event in history if "status" in event]
    accepted = group_events(filter(is_accepted, requests), lambda event: event["kind"])
    counts = {kind: len({e["key"] for e in accepted[kind]}) for kind in ("submit", "publish")}
    counts["removals"] = len({e["key"] for e in accepted["publish"] if not e["digest"]})
    counts["reports"] = len({e["run"] for e in accepted["report"] if e["status"] == 200})
    counts["with a fault"] = len({e["run"] for e in requests if "fault" in e.get("causes", ())})
    for kind in ("create-token", "revoke-token"):
        counts[kind] = sum(event["kind"] == kind and event["code"] == 0 for event in history)
    print("acknowledged", counts)
    print("faults", dict(collections.Counter(event["name"] for event in faults)))
    codes = (
        e["status"] and (e["status"] if is_accepted(e) else e["reply"]["code"]) for e in requests
    )
    print(len(requests), "requests", dict(collections.Counter(codes)))
    violations = list_violations(history)
    print(len(violations), "violations")

    def describe_violation(violation):
        earlier = [fault["name"] for fault in faults if fault["start"] < violation[1]["end"]]
        return violation[0], len(earlier), *earlier[-1:]

    for description, group in group_events(violations, describe_violation).items():
        print(" ", len(group), description, json.dumps(group[0][1])[:400])


if __name__ == "__main__":
    print_summary(json.loads(Path(sys.argv[1]).read_text()))
