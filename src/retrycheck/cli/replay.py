"""`retrycheck replay`: runs the execution of every finding of a report in the interpreter."""

import argparse
import sys
from collections.abc import Iterator
from pathlib import Path

from retrycheck.cli.evidence import add_evidence_arguments, load_evidence, load_model
from retrycheck.cli.exits import CommandError, ExitCode
from retrycheck.model.escaping import escape_controls
from retrycheck.model.loader import LoadedModel
from retrycheck.relations.index import ModelIndex
from retrycheck.report.verification import check_verdict, list_executed_findings, replay_finding
from retrycheck.rollout.replay import iter_replays
from retrycheck.schema.findings import FindingReport
from retrycheck.schema.report import ObligationReport, Report
from retrycheck.semantics.traces.replay import ReplayError

_Replay = tuple[ObligationReport, FindingReport, ReplayError | None]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_evidence_arguments(parser)
    parser.add_argument(
        "--base",
        action="append",
        default=[],
        type=Path,
        metavar="MODEL",
        help="the model of the base, which the findings of `rollout` need; can be repeated",
    )


def run_command(arguments: argparse.Namespace) -> int:
    report, loaded = load_evidence(arguments)
    index = ModelIndex(loaded.model)
    replays: list[bool] = []
    for obligation in report.obligations:
        findings = list_executed_findings(obligation)
        try:
            check_verdict(obligation)
        except ReplayError as error:
            replays += [False] * max(len(findings), 1)
            print(escape_controls(f"refused   {obligation.id}: {error}"))
            continue
        for finding in findings:
            try:
                replay_finding(index, report, obligation, finding)
            except ReplayError as error:
                replays.append(_print_replay(obligation, finding, error))
            else:
                replays.append(_print_replay(obligation, finding, None))
    replays += (_print_replay(*item) for item in _iter_rollout_replays(arguments, report, loaded))
    print(f"{sum(replays)} of {len(replays)} counterexamples replayed")
    return 0 if all(replays) else ExitCode.VERIFICATION_FAILED


def _iter_rollout_replays(
    arguments: argparse.Namespace, report: Report, loaded: LoadedModel
) -> Iterator[_Replay]:
    rollout = report.rollout
    if rollout is None or not any(obligation.findings for obligation in rollout.obligations):
        return
    if not arguments.base:
        print("the findings of `rollout` are not replayed without --base", file=sys.stderr)
        return
    base = load_model(arguments.base)
    if base.model.content_hash != rollout.base_model_hash:
        message = f"the base of {arguments.report} is {rollout.base_model_hash}, but --base is "
        raise CommandError(message + base.model.content_hash, ExitCode.INVALID)
    yield from iter_replays(report, rollout, base, loaded)


def _print_replay(
    obligation: ObligationReport, finding: FindingReport, error: ReplayError | None
) -> bool:
    """Return whether the finding replayed."""
    subject = f"{finding.kind} on {finding.target}" if finding.target else finding.kind
    refusal = error and f"refused   {obligation.id} ({subject}): {error}"
    print(escape_controls(refusal or f"replayed  {obligation.id}: {finding.reason}"))
    return error is None
