import itertools
import json
import os
from dataclasses import replace
from pathlib import Path

import pytest

from retrycheck.local import reports as local_reports
from retrycheck.local.runs import ExecutionSettings, check_models
from retrycheck.paths import read_model_source
from retrycheck.pipeline.run import Pipeline
from retrycheck.schema.options import RunOptions
from tests.support.fuzzing import create_generator, mutate_frame
from tests.support.models import REPOSITORY_ROOT

# Only a large model has a snapshot and a cached report. Rules prove this one.
TEXT = (REPOSITORY_ROOT / "tests/corpus/inbox_same_transaction.yaml").read_text()
TEXT += "# padding\n" * 20_000


@pytest.fixture
def model_path(tmp_path):
    path = tmp_path / "model.yaml"
    path.write_text(TEXT)
    return path


@pytest.fixture
def pipeline_runs(monkeypatch):
    """The report of each call of `Pipeline.run`."""
    reports, run = [], Pipeline.run

    async def record_run(*arguments):
        reports.append(await run(*arguments))
        return reports[-1]

    monkeypatch.setattr(Pipeline, "run", record_run)
    return reports


def check_paths(paths, **options):
    sources = [read_model_source([path]) for path in paths]
    return check_models(sources, RunOptions(**options), ExecutionSettings(job_count=1))


def check_path(path, **options):
    return check_paths([path], **options)[0]


def list_cached_files(kind):
    return list(Path(os.environ["RETRYCHECK_CACHE_DIR"], kind).glob("*"))


def test_unchanged_files_reuse_the_report(model_path, pipeline_runs):
    assert check_path(model_path) == check_path(model_path)
    assert len(pipeline_runs) == 1
    check_path(model_path, use_cache=False)
    check_path(model_path, use_cache=False)
    assert len(pipeline_runs) == 3


def test_each_input_of_a_run_selects_another_report(model_path, pipeline_runs, monkeypatch):
    reports = [check_path(model_path), check_path(model_path, select=("*/idempotency",))]
    model_path.write_text("\n" + TEXT)
    reports.append(check_path(model_path))
    model_path = model_path.rename(model_path.with_name("renamed.yaml"))
    reports.append(check_path(model_path))
    assert len(set(reports)) == len(pipeline_runs) == 4
    monkeypatch.setattr(local_reports, "get_checker_version", lambda: "another version")
    check_path(model_path)
    assert len(pipeline_runs) == 5


def test_model_and_base_get_their_own_reports(model_path, tmp_path, pipeline_runs):
    base_path = tmp_path / "base.yaml"
    base_path.write_text(TEXT)
    base_report = check_path(base_path)
    reports = check_paths([model_path, base_path])
    assert reports[0] != reports[1] == base_report
    run_count = len(pipeline_runs)
    assert check_paths([model_path, base_path]) == reports
    assert len(pipeline_runs) == run_count
    assert check_paths([base_path, model_path]) == reports[::-1]


def test_report_with_a_transient_unknown_is_not_kept(model_path, monkeypatch):
    run = Pipeline.run

    async def run_incompletely(*arguments):
        return replace(await run(*arguments), is_complete=False)

    monkeypatch.setattr(Pipeline, "run", run_incompletely)
    check_path(model_path)
    assert list_cached_files("reports") == []


def test_corrupt_report_is_replaced(model_path, pipeline_runs):
    expected = check_path(model_path)
    (path,) = list_cached_files("reports")
    content = path.read_bytes()
    middle = len(content) // 2
    flipped = content[:middle] + bytes([content[middle] ^ 1]) + content[middle + 1 :]
    corruptions = [b"", content[:middle], content[:-1], flipped, json.dumps({}).encode()]
    for corrupt in corruptions:
        path.write_bytes(corrupt)
        assert check_path(model_path) == expected
        assert path.read_bytes() == content
    assert len(pipeline_runs) == 1 + len(corruptions)


def test_mutated_report_file_is_read_whole_or_not_at_all(model_path):
    expected = check_path(model_path)
    (path,) = list_cached_files("reports")
    content, rng = path.read_bytes(), create_generator("report")
    mutants = [content[:size] for size in range(len(content))]
    mutants += [mutate_frame(content, rng) for _ in range(1000)]
    for index, bit in itertools.product(range(20), range(8)):  # The headers of frame and block.
        mutants.append(content[:index] + bytes([content[index] ^ 1 << bit]) + content[index + 1 :])
    for mutant in mutants:
        path.write_bytes(mutant)
        assert local_reports.read_report(path) in (None, expected)


def test_small_edit_does_not_rewrite_the_snapshot(model_path):
    notes_path = model_path.with_name("notes.yaml")
    check_path(model_path.parent)
    (path,) = list_cached_files("models")
    snapshot = path.read_bytes()
    notes_path.write_text("bounds: {inputs: 3}")
    obligations = json.loads(check_path(model_path.parent))["obligations"]
    assert {obligation["bounds"]["inputs"] for obligation in obligations} == {3}
    assert path.read_bytes() == snapshot
    model_path.write_text("\n" + TEXT)
    check_path(model_path.parent)
    assert path.read_bytes() != snapshot


def test_damaged_result_database_is_created_again(tmp_path):
    (path := tmp_path / "small.yaml").write_text(TEXT.partition("# padding")[0])
    report = check_path(path)
    database_path = Path(os.environ["RETRYCHECK_CACHE_DIR"], "results.db")
    content = database_path.read_bytes()
    variants = [content[:size] for size in (10, 5000, len(content) // 2)]
    variants += [
        content[:i] + bytes(4096) + content[i + 4096 :] for i in range(0, len(content), 4096)
    ]
    schema_index = content.index(b"CREATE TABLE cached_results")
    for index, mask in itertools.product(
        [*range(16, 64), *range(schema_index, schema_index + 80)], (1, 128)
    ):
        variants.append(content[:index] + bytes([content[index] ^ mask]) + content[index + 1 :])
    for variant in variants:
        database_path.write_bytes(variant)
        assert check_path(path) == report
