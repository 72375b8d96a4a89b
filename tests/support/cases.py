"""Compares the verdicts of models with their `# expect` lines, which are model-labelled.

python -m tests.support.cases [--no-rules] [--no-solver] [--no-reductions] [--verbose] PATH...
"""

import argparse
import functools
import sys
import time
import traceback
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from retrycheck.model.errors import InvalidModelError
from retrycheck.relations.index import ModelIndex
from retrycheck.report.verification import replay_counterexample
from tests.support.models import load_path, read_expected_verdicts
from tests.support.runs import InlineExecutor, get_obligations, run_model

ADMITTED_VERDICTS = {
    "not_proven": ("unknown", "disproven"),
    "not_disproven": ("unknown", "proven"),
}
# A fault or a limit settles nothing, so such an unknown meets no expectation.
INCONCLUSIVE_CAUSES = ("limit", "fault", "deadline", "unsupported_feature")


def list_mismatches(path, seconds=600.0, **options):
    """Return a line for each expectation of the model at `path` that does not hold.

    Raises `ReplayError` if a finding does not replay.
    """
    is_invalid = "# expect invalid" in path.read_text()
    try:
        loaded = load_path(path)
    except InvalidModelError as error:
        return [] if is_invalid else [f"is invalid: {error}"]
    if is_invalid:
        return ["is valid"]
    expected = read_expected_verdicts(path)
    report = run_model(loaded, select=tuple(expected), executor=InlineExecutor(seconds), **options)
    obligations = get_obligations(report)
    for obligation in report.obligations:
        if obligation.findings:
            replay_counterexample(ModelIndex(loaded.model), report, obligation)
    mismatches = [] if expected else ["has no expectation"]
    for name, verdict in expected.items():
        actual = obligations.get(name)
        if actual is None:
            mismatches.append(f"{name}: expected {verdict}, but it is no obligation")
        elif (
            actual.verdict not in ADMITTED_VERDICTS.get(verdict, (verdict,))
            or actual.cause in INCONCLUSIVE_CAUSES
            or "A fault prevented" in actual.reason
        ):
            mismatches.append(
                f"{name}: expected {verdict}, got {actual.verdict} by {actual.method}: "
                f"{actual.reason}"
            )
    return mismatches


def _check_case(path, **options):
    start_time = time.process_time()
    try:
        mismatches = list_mismatches(path, **options)
    except Exception as error:
        frame = traceback.extract_tb(error.__traceback__)[-1]
        mismatches = [f"raises {error!r} at {frame.filename}:{frame.lineno}"]
    return mismatches, time.process_time() - start_time


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="+", type=Path)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--seconds", type=float, default=30, help="the budget of each check")
    parser.add_argument("--verbose", action="store_true", help="print whole reasons and all times")
    layers = ("rules", "solver", "reductions")
    for layer in layers:
        parser.add_argument(f"--no-{layer}", dest=f"use_{layer}", action="store_false")
    arguments = parser.parse_args()
    options = {f"use_{layer}": getattr(arguments, f"use_{layer}") for layer in layers}
    paths = [p for path in arguments.paths for p in sorted(path.glob("*.yaml")) or [path]]
    failed_count = 0
    with ProcessPoolExecutor(arguments.jobs) as pool:
        results = pool.map(
            functools.partial(_check_case, seconds=arguments.seconds, **options), paths
        )
        for path, (mismatches, seconds) in zip(paths, results, strict=True):
            failed_count += bool(mismatches)
            for line in mismatches or ["holds"] * arguments.verbose:
                text = f"{path.stem} ({seconds:.1f} s) {line}"
                print(text if arguments.verbose else text[:220], flush=True)
    print(f"{len(paths) - failed_count} of {len(paths)} cases hold")
    return int(failed_count > 0)


if __name__ == "__main__":
    sys.exit(main())
