"""`retrycheck replay`: runs the execution of every finding of a report in the interpreter."""

import argparse

from retrycheck.cli.evidence import add_evidence_arguments, load_evidence
from retrycheck.cli.exits import ExitCode
from retrycheck.model.escaping import escape_controls
from retrycheck.relations.index import ModelIndex
from retrycheck.report.reading import list_findings
from retrycheck.report.verification import check_verdict, replay_finding
from retrycheck.semantics.traces.replay import ReplayError


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_evidence_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    report, loaded = load_evidence(arguments)
    index = ModelIndex(loaded.model)
    replayed_count = total_count = 0
    for obligation in report.obligations:
        findings = list_findings(obligation)
        total_count += len(findings)
        try:
            check_verdict(obligation)
        except ReplayError as error:
            total_count += not findings
            print(escape_controls(f"refused   {obligation.id}: {error}"))
            continue
        for finding in findings:
            try:
                replay_finding(index, report, obligation, finding)
            except ReplayError as error:
                subject = f"{finding.kind} on {finding.target}" if finding.target else finding.kind
                print(escape_controls(f"refused   {obligation.id} ({subject}): {error}"))
            else:
                replayed_count += 1
                print(escape_controls(f"replayed  {obligation.id}: {finding.reason}"))
    print(f"{replayed_count} of {total_count} counterexamples replayed")
    return 0 if replayed_count == total_count else ExitCode.VERIFICATION_FAILED
