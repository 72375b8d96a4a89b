"""Checks the verdicts in the reports of benchmarked runs."""

import functools
import random
import subprocess
from collections.abc import Mapping
from pathlib import Path

import msgspec

from benchmarks.company import Edit
from benchmarks.local_cluster import RETRYCHECK_COMMAND
from retrycheck.schema.verdicts import TRANSIENT_CAUSES

# The exit codes with which `check` and `submit` deliver a report.
VERDICT_EXIT_CODES = (0, 1, 3)
MISS_CAUSES = {*TRANSIENT_CAUSES, "limit"}
MAX_AFFECTED_SAMPLE_SIZE = 30
UNAFFECTED_SAMPLE_SIZE = 10


class Blocker(msgspec.Struct):
    goal: str
    cause: str | None = None
    members: tuple[str, ...] = ()


class Finding(msgspec.Struct):
    """Only its presence matters."""


class Obligation(msgspec.Struct):
    id: str
    verdict: str
    cause: str | None = None
    check_cause: str | None = None
    findings: list[Finding] = []
    blockers: list[Blocker] = []

    def list_misses(self) -> list[str]:
        """Return each check, its own or a blocker's, that ended early, with the cause."""
        causes = [(self.id, self.cause), (self.id, self.check_cause)]
        causes += ((blocker.goal, blocker.cause) for blocker in self.blockers)
        return [f"{goal} ({cause})" for goal, cause in causes if cause in MISS_CAUSES]

    @property
    def is_miss(self) -> bool:
        return not MISS_CAUSES.isdisjoint((self.cause, self.check_cause))

    @property
    def is_only_blocked(self) -> bool:
        """Whether its own check has found nothing, so that it would be proven but for others."""
        return self.cause == "dependency" and not (self.findings or self.check_cause)


class Report(msgspec.Struct):
    obligations: list[Obligation]
    shared_blockers: dict[str, Blocker] = {}
    blocker_sets: dict[str, tuple[str, ...]] = {}
    blocker_set_ids: dict[str, tuple[str]] = {}


def read_obligations(path: Path) -> dict[str, Obligation]:
    report = msgspec.json.decode(path.read_bytes(), type=Report)
    # Only these count, and a tangled company has a thousand others for each obligation.
    missed = {key: b for key, b in report.shared_blockers.items() if b.cause in MISS_CAUSES}

    @functools.cache
    def collect_missed_keys(keys: tuple[str, ...]) -> frozenset[str]:
        nested = (collect_missed_keys(report.shared_blockers[key].members) for key in keys)
        return frozenset(missed.keys() & keys).union(*nested)

    sets = {
        set_id: [missed[key] for key in sorted(collect_missed_keys(keys))]
        for set_id, keys in report.blocker_sets.items()
    }
    for obligation in report.obligations:
        for set_id in report.blocker_set_ids.get(obligation.id, ()):
            obligation.blockers = sets[set_id]
    return {obligation.id: obligation for obligation in report.obligations}


def check_seeded_bugs(
    report_path: Path, seeded_bugs: Mapping[str, str]
) -> tuple[list[str], list[str]]:
    """Return the misses, and an error for each seeded bug that is not caught."""
    obligations = read_obligations(report_path)
    return sorted({miss for o in obligations.values() for miss in o.list_misses()}), [
        f"{obligation_id} has the bug {bug}, but is absent, proven or only blocked"
        for obligation_id, bug in seeded_bugs.items()
        if (obligation := obligations.get(obligation_id)) is None
        or obligation.verdict == "proven"
        or obligation.is_only_blocked
    ]


def compare_with_local_check(
    edit: Edit, model_directory: Path, report_path: Path, base: Mapping[str, Obligation]
) -> tuple[int, list[str]]:
    """Check a sample of a report's obligations again without a cache. Return its size and errors.

    The sample comes from the edited services, the verdicts that differ from `base`, and the rest.
    """
    served, rng = read_obligations(report_path), random.Random(report_path.name)
    affected_ids = [
        o.id for o in served.values() if o.id.split(".")[0] in edit.services or base.get(o.id) != o
    ]
    sample = {
        *rng.sample(affected_ids, min(len(affected_ids), MAX_AFFECTED_SAMPLE_SIZE)),
        *rng.sample(list(served), min(len(served), UNAFFECTED_SAMPLE_SIZE)),
    }
    output_path = report_path.with_suffix(".local.json")
    command = [*RETRYCHECK_COMMAND, "check", str(model_directory), "--no-cache"]
    command += ["--format", "json", "--output", str(output_path)]
    command += [f"--select={obligation_id}" for obligation_id in sorted(sample)]
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    if process.returncode not in VERDICT_EXIT_CODES or not output_path.exists():
        return 0, [f"check exited with {process.returncode}: {process.stderr[-500:]}"]
    local = read_obligations(output_path)
    comparable_ids = [i for i in sorted(sample) if not (served[i].is_miss or local[i].is_miss)]
    return len(comparable_ids), [
        f"{i} is {served[i].verdict} from submit, but {local[i].verdict} from check"
        for i in comparable_ids
        if served[i].verdict != local[i].verdict
    ]
