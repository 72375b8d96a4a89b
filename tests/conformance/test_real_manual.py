"""Runs docs/import.md on the example, and loads the bindings of docs/conformance.md."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
import yaml

from retrycheck.conformance.bindings import read_bindings
from tests.conformance.support import EXAMPLE_DIRECTORY, get_service_environment
from tests.conformance.test_example import DRIFTS, INVISIBLE_DRIFTS
from tests.docs.test_tutorial import run_transcript
from tests.support.markdown import DOCS_DIRECTORY, apply_diff, parse_page

*STEPS, JOB = (token for token in parse_page(DOCS_DIRECTORY / "import.md") if token.type == "fence")


@pytest.fixture
def directory(tmp_path, monkeypatch, database_server, redis_url):
    environment = get_service_environment() | {
        "DATABASE_URL": database_server.get_url(database_server.create_database()),
        "REDIS_URL": redis_url,
        "PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}",
    }
    for name in os.environ.keys() - environment.keys():
        monkeypatch.delenv(name)
    for name, value in environment.items():
        monkeypatch.setenv(name, value)
    return shutil.copytree(EXAMPLE_DIRECTORY, tmp_path / "example")


def test_commands_print_the_stated_outputs(directory):
    draft_path = directory / "draft" / "billing.yaml"
    for token in STEPS:
        if token.info == "yaml":
            (directory / "start.yml").write_text(token.content)
        elif token.info == "diff":
            draft_path.write_text(apply_diff(draft_path.read_text(), token.content))
        elif token.info == "console":
            run_transcript(token.content, directory)
    assert "TODO" not in draft_path.read_text().partition("\n")[2]


def test_job_is_valid_and_fails_at_a_drift(directory):
    (directory / "job.yml").write_text(JOB.content)
    validation = ["check-jsonschema", "--builtin-schema", "vendor.github-workflows", "job.yml"]
    subprocess.run(validation, cwd=directory, check=True)
    *_, record_step, conform_step = yaml.safe_load(JOB.content)["jobs"]["conform"]["steps"]
    transcript = f"$ {record_step['run']}\n$ {conform_step['run']}; echo $?\n"
    run_transcript(f"{transcript}::notice ...0 mismatches, 0 unverified\n0\n", directory)
    (directory / "migrations" / "V3__drop.sql").write_text("DROP TABLE redemptions")
    expected = "::error file=model/billing.yaml...\n1\n"
    run_transcript(f"$ {conform_step['run']}; echo $?\n{expected}", directory)


def test_reference_has_valid_bindings_and_the_counts_of_drifts(tmp_path):
    path = DOCS_DIRECTORY / "conformance.md"
    (text,) = (token.content for token in parse_page(path) if token.info == "yaml")
    (tmp_path / "bindings.yml").write_text(text)
    assert read_bindings(tmp_path / "bindings.yml").calls["psp"].outcomes["402"] == "declined"
    assert f"Mismatch ({len(DRIFTS)})" in path.read_text()
    assert f"Not seen ({len(INVISIBLE_DRIFTS)})" in path.read_text()
