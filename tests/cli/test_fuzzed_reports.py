"""`replay`, `audit` and `--base` end with an exit code on any report, and never raise."""

import argparse
import contextlib
import json

import pytest

from retrycheck.cli import audit
from retrycheck.cli.destinations import add_output_arguments
from retrycheck.cli.exits import CommandError, ExitCode
from retrycheck.cli.main import main
from retrycheck.cli.output import ReportWriter
from tests.support.fuzzing import (
    JSON_ATOMS,
    create_generator,
    list_containers,
    list_members,
    mutate_json,
)
from tests.support.reports import CORPUS_DIRECTORY, render_corpus_model
from tests.support.runs import InlineExecutor

MUTATION_COUNT = 300
FORMATS = ("text", "json", "sarif", "junit", "github", "markdown", "html")
ODD_STRINGS = ["/", ".", "a.b/c", "a.b", "\x00", "\ud800", "proven", "disproven", "unknown"]

pytestmark = pytest.mark.parametrize(
    "name", ["cascade_over_three_operations", "keyed_routing_exclusive_handoff", "inbox_after_work"]
)


def iter_mutated_reports(name):
    """Most new values come from the report itself, so that they pass the check of types."""
    content = render_corpus_model(name)
    members = [m for each in list_containers(json.loads(content)) for m in list_members(each)]
    atoms = [*JSON_ATOMS, *ODD_STRINGS, *sorted({m for m in members if isinstance(m, str)})]
    rng = create_generator(name)
    for _ in range(MUTATION_COUNT):
        document = json.loads(content)
        for _ in range(rng.randint(1, 2)):
            mutate_json(document, rng, rng.choice([atoms, JSON_ATOMS]))
        yield json.dumps(document).encode()


@pytest.mark.parametrize("command", ["replay", "audit"])
def test_mutated_evidence_is_refused_or_verified(name, command, tmp_path, monkeypatch):
    executor = contextlib.nullcontext(InlineExecutor())
    monkeypatch.setattr(audit, "open_local_executor", lambda _job_count: executor)
    report_path = tmp_path / "report.json"
    exit_codes = set()
    for content in iter_mutated_reports(name):
        report_path.write_bytes(content)
        exit_codes.add(main([command, str(report_path), str(CORPUS_DIRECTORY / f"{name}.yaml")]))
    assert {0, ExitCode.INVALID} <= exit_codes <= {0, 1, ExitCode.INVALID}


def test_a_mutated_base_is_refused_or_compared(name, tmp_path):
    parser = argparse.ArgumentParser()
    add_output_arguments(parser)
    refusal_count = 0
    for index, content in enumerate(iter_mutated_reports(name)):
        options = ["--format", FORMATS[index % len(FORMATS)], "--output", str(tmp_path / "output")]
        try:
            ReportWriter(parser.parse_args(options)).write_report(
                render_corpus_model(name), content
            )
        except CommandError as error:
            assert "cannot compare with the base" in str(error)
            refusal_count += 1
    assert 0 < refusal_count < MUTATION_COUNT
