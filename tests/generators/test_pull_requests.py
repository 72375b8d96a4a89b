import asyncio
import json
import random
from argparse import Namespace

from benchmarks.checkouts import CheckoutPool
from benchmarks.company import EDIT_KINDS, generate_company
from benchmarks.edit_sources import add_costly_designs, create_generated_source
from benchmarks.pull_request_load import generate_schedule, plan_phases
from benchmarks.pull_request_results import Phase, Run, merge_phases, report_results, summarize_runs
from benchmarks.pull_request_verdicts import check_seeded_bugs
from retrycheck.files import read_model_files
from retrycheck.model.loader import ModelLoader


def test_schedule_has_both_rates():
    arguments = Namespace(rate=2, burst_rate=10, burst_duration=10, burst_period=60, duration=6000)
    offsets = generate_schedule(arguments, random.Random(1))
    burst_count = sum(25 < offset % 60 < 35 for offset in offsets)
    assert 9500 < burst_count < 10500
    assert 9500 < len(offsets) - burst_count < 10500


def test_shards_partition_the_runs_and_only_reverts_repeat_content():
    company = generate_company(seed=1, scale=0.02)
    options = {"rate": 2, "burst_rate": 10, "burst_duration": 1, "burst_period": 8, "duration": 8}
    options |= {"seed": 1, "kinds": EDIT_KINDS, "topic_edits": 2, "merged_share": 0}
    options |= {"phases": ["load", "busiest_topic", "load"]}

    def plan_runs(shard_index, shard_count):
        arguments = Namespace(shard_index=shard_index, shard_count=shard_count, **options)
        source = create_generated_source(company, 1, EDIT_KINDS)
        return [run for phase in plan_phases(source, arguments) for run in phase.runs]

    runs, sharded_runs = plan_runs(0, 1), [run for i in range(3) for run in plan_runs(i, 3)]
    assert sorted(sharded_runs, key=lambda run: run.name) == sorted(runs, key=lambda run: run.name)
    assert {run.name.split("-")[0] for run in runs} == {"load1", "busiest_topic", "load2"}
    contents = [repr(run.edit.changed_files) for run in runs if run.edit.kind != "revert"]
    assert len(set(contents)) == len(contents)


def test_run_differs_from_its_merged_base_only_by_its_own_valid_edit():
    source = create_generated_source(generate_company(seed=1, scale=0.05), 1, EDIT_KINDS)
    source = add_costly_designs(source, seed=1, scale=0.05)
    options = {"rate": 2, "burst_rate": 2, "burst_duration": 1, "burst_period": 8, "duration": 20}
    options |= {"seed": 1, "merged_share": 0.5, "shard_index": 0, "shard_count": 1}
    (phase,) = plan_phases(source, Namespace(phases=["load"], **options))
    loader = ModelLoader()
    rebased_runs = [run for run in phase.runs if run.merge_count]
    assert len({run.merge_count for run in rebased_runs}) > 3
    assert any(run.edit.kind.startswith("costly") for run in rebased_runs)
    for run in rebased_runs:
        merge = phase.merges[run.merge_count - 1]
        assert merge.offset_seconds <= run.start_offset_seconds
        assert merge.edit.changed_files.items() < run.edit.changed_files.items()
        assert loader.load(source.files | run.edit.changed_files).model.services


def test_checkouts_have_only_their_own_edit_and_leave_the_base_unchanged(tmp_path):
    files = {"a/one.yaml": b"1", "b/two.yaml": b"2"}
    first_edit, second_edit = {"a/one.yaml": b"3", "c/new.yaml": b"4"}, {"b/two.yaml": b"5"}
    pool = CheckoutPool(files, tmp_path, initial_count=1)

    async def check_checkouts():
        async with (
            pool.open_checkout(first_edit) as first,
            pool.open_checkout(second_edit) as second,
        ):
            assert read_model_files(first) == files | first_edit
            assert read_model_files(second) == files | second_edit
        async with pool.open_checkout(second_edit) as reused:
            assert reused == first
            assert read_model_files(reused) == files | second_edit

    asyncio.run(check_checkouts())
    assert read_model_files(pool.base_directory) == files


def test_proven_bugs_are_errors_and_limits_are_misses(tmp_path):
    bugs = dict.fromkeys(["a.proven/ordering", "a.absent/ordering", "a.late/ordering"], "bug")
    bugs |= dict.fromkeys(["a.blocked/ordering", "a.found/ordering"], "bug")
    obligations = [
        {"id": "a.proven/ordering", "verdict": "proven", "cause": None},
        {"id": "a.late/ordering", "verdict": "unknown", "cause": "deadline"},
        {"id": "a.other/ordering", "verdict": "unknown", "cause": "absent_facts"},
        {
            "id": "a.blocked/ordering",
            "verdict": "unknown",
            "cause": "dependency",
            "blockers": [{"goal": "b.c/is_analyzed", "cause": "limit"}],
        },
        {"id": "a.found/ordering", "verdict": "unknown", "cause": "dependency", "findings": [{}]},
    ]
    (tmp_path / "report.json").write_text(json.dumps({"obligations": obligations}))
    misses, errors = check_seeded_bugs(tmp_path / "report.json", bugs)
    assert misses == ["a.late/ordering (deadline)", "b.c/is_analyzed (limit)"]
    assert [error.split()[0] for error in errors] == [
        "a.proven/ordering",
        "a.absent/ordering",
        "a.blocked/ordering",
    ]


def test_merged_shards_give_one_summary_and_the_worst_exit_code():
    correct, missed = (
        Run("0", "table", seconds=1),
        Run("1", "table", seconds=9, misses=["a.b/ordering (limit)"]),
    )
    failed = Run("2", "table", seconds=2, errors=["wrong verdict"])
    shards = [Phase("load", [run], client_cpu_seconds=2) for run in (correct, missed, failed)]
    (phase,) = merge_phases(shards)
    assert phase.client_cpu_seconds == 6
    expected = {"runs": 3, "p50_s": 2, "p99_s": 9, "max_s": 9, "late": 0, "missed": 1, "failed": 1}
    assert summarize_runs(phase.runs) == expected
    assert [report_results(merge_phases(shards[:count])) for count in (1, 2, 3)] == [0, 3, 1]
    assert report_results([Phase("load", [Run("3", "table", seconds=121)])]) == 3
