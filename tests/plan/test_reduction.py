"""A reduced slice has the verdict of the whole one, and its key survives what it leaves out."""

import copy
import itertools
import random

import pytest
import yaml
from msgspec.structs import replace

from benchmarks.company import generate_company, iter_edits
from retrycheck.model.loader import ModelLoader
from retrycheck.planner.planner import Planner
from retrycheck.premises.slicing import build_requirement_slice, iter_obligation_ids
from retrycheck.schema.options import RunOptions
from retrycheck.semantics.traces.replay import replay_trace
from retrycheck.slices.reduction import reduce_slice
from retrycheck.slices.results import CheckTask
from retrycheck.slices.trace_extension import extend_trace
from tests.differential.test_pipeline import generate_document
from tests.support.models import load_document
from tests.support.random_slices import list_seed_batches
from tests.support.runs import check_task

MODEL = """
topics:
  orders: {fields: {id: string, note: string, mode: [road, rail, sea]}, identity: id}
  events: {fields: {id: string, note: string, kind: [first, second]}, identity: id}
services:
  shop:
    tables:
      rows: {key: id, columns: {text: string, count: int, spare: int}}
    operations:
      handle: {subscribe: orders, steps: STEPS, requires: {idempotency: true}}
"""
READ = "{read: rows, key: input.id, as: r}"


def publish(identity, note="input.note", kind="first"):
    return f"{{publish: events, values: {{id: {identity}, note: {note}, kind: {kind}}}}}"


def reduce_steps(*steps):
    document = yaml.safe_load(MODEL.replace("STEPS", f"[{', '.join(steps)}]"))
    model = load_document(document).model
    return reduce_slice(build_requirement_slice(model, "shop.handle/idempotency"))


@pytest.mark.parametrize(
    ("expected", "steps"),
    [
        ("id", [publish("fresh()")]),
        ("id", [publish("input.id")]),
        ("id", [publish("input.id"), publish("input.id")]),
        ("id note", [publish("input.mode")]),
        ("id note", [publish("input.id", note="fresh()")]),
        ("id note", [READ, publish("fresh()", note="r.text")]),
        ("id note", [publish("input.id"), publish("input.id", note="input.id")]),
        ("id kind", [publish("fresh()"), publish("fresh()", kind="second")]),
        ("id note", [publish("fresh()"), publish("fresh()", note="urgent")]),
    ],
)
def test_a_sent_value_stays_if_it_can_decide_a_repeat_a_race_or_a_label(expected, steps):
    assert " ".join(reduce_steps(*steps).topics["events"].fields) == expected


@pytest.mark.parametrize(
    ("expected", "step"),
    [
        (("road", "rail"), "{if: input.mode == road, then: {return: ok}}"),
        (("road", "sea"), "{if: sea != input.mode, then: {return: ok}}"),
        (("road", "rail", "sea"), "{if: 'input.mode in (rail, sea)', then: {return: ok}}"),
        (("road", "rail", "sea"), "{if: input.mode == input.note, then: {return: ok}}"),
        (("road", "rail", "sea"), "{delete: rows, key: input.mode}"),
    ],
)
def test_members_merge_only_if_no_step_tells_them_apart(expected, step):
    assert reduce_steps(step).operation.input.fields["mode"].literals == expected


@pytest.mark.parametrize(
    ("expected", "step"),
    [
        ("text", "{update: rows, key: input.id, set: {text: input.note}}"),
        ("count", "{update: rows, key: input.id, where: row.count > 0}"),
        ("count spare text", "{delete: rows, key: input.id}, {insert: rows, key: input.id}"),
        ("count spare text", "{read: rows, key: input.id, lagging: true}"),
    ],
)
def test_a_column_stays_if_a_step_can_observe_it(expected, step):
    assert " ".join(reduce_steps(step).tables["rows"].columns) == expected


def iter_mappings(value):
    if isinstance(value, dict):
        yield value
    if isinstance(value, dict | list):
        for child in list(value.values() if isinstance(value, dict) else value):
            yield from iter_mappings(child)


def add_unread_parts(document, rng):
    """Give each message two more fields, which sends fill at random, and each table a column."""
    document = yaml.safe_load(yaml.safe_dump(copy.deepcopy(document)))
    for message in list(document.get("topics", {}).values()):
        message["fields"].update(extra="string", flavor=["sweet", "sour", "salty"])
    for service in document["services"].values():
        for table in service.get("tables", {}).values():
            table.setdefault("columns", {})["spare"] = rng.choice(["int", "string", "bool"])
        for operation in service["operations"].values():
            if "request" in operation:
                operation["request"]["fields"].update(
                    extra="string", flavor=["sweet", "sour", "salty"]
                )
            extras = ["hasty", "normal", *["input.extra"] * 4 * ("poll" not in operation)]
            for step in iter_mappings(operation["steps"]):
                if "publish" in step or "." in str(step.get("call", "")):
                    step["values"] |= {
                        "extra": rng.choice(extras),
                        "flavor": rng.choice(["sweet", "sweet", "sour"]),
                    }
    return document


def summarize_result(result):
    findings = [(finding.key, finding.semantics) for finding in result.findings]
    return result.verdict, findings, result.repeats


# The may finding of each had an action that only other facts or relaxed initial rows enable.
REGRESSION_SEEDS = [[5001709], [5001865], [5002887], [5003208]]


@pytest.mark.parametrize("seeds", [*list_seed_batches(48), *REGRESSION_SEEDS], ids=str)
def test_a_reduced_slice_has_the_findings_of_the_whole_one_and_they_replay_there(seeds):
    for seed in seeds:
        model = load_document(add_unread_parts(generate_document(seed), random.Random(seed))).model
        for name in iter_obligation_ids(model):
            whole = build_requirement_slice(model, name)
            expected, actual = (
                check_task(CheckTask(each, False, True)) for each in (whole, reduce_slice(whole))
            )
            assert summarize_result(actual) == summarize_result(expected), (seed, name)
            for finding in actual.findings:
                slice_, trace = replace(whole, goal=finding.segment.goal), finding.segment.trace
                replayed = replay_trace(slice_, finding.semantics, extend_trace(slice_, trace))
                assert replayed.violation.finding_key == finding.key, (seed, name)


@pytest.mark.parametrize(
    ("kind", "max_new_share"), [("table", 0), ("ordinary_topic", 0.02), ("busiest_topic", 0.1)]
)
def test_an_edit_that_few_steps_observe_keeps_the_other_keys(kind, max_new_share):
    company, loader, planner = generate_company(1, 0.1), ModelLoader(), Planner("test")

    def collect_keys(files):
        services = planner.plan_run(loader.load(files).model, RunOptions()).services.values()
        return {m.check.task_key for service in services for m in service.obligations.members}

    keys = collect_keys(company.files)
    for edit in itertools.islice(iter_edits(company, 1, {kind: 1}), 5):
        new_keys = collect_keys(company.files | edit.changed_files) - keys
        assert len(new_keys) <= max_new_share * len(keys)
