import hashlib
import itertools
import json
import subprocess
import sys

import pytest

from benchmarks.company import EDIT_KINDS, generate_company, iter_edits
from benchmarks.company.bugs import BUGS
from benchmarks.company.designs import PatternAggregate, Service
from benchmarks.company.edits import FLOW_EDIT_KINDS, TANGLED_EDIT_KINDS
from benchmarks.company.files import render_service_files, render_shared_files
from benchmarks.company.patterns import PATTERNS, get_pattern_bugs
from benchmarks.company.summary import compute_statistics
from benchmarks.company.wide.bugs import WIDE_BUGS
from retrycheck.model.loader import ModelLoader
from retrycheck.premises.contexts import build_service_context
from retrycheck.premises.slicing import build_slice, create_requirement_goal, iter_obligation_ids
from retrycheck.relations.index import ModelIndex
from retrycheck.schema.findings import CHAIN_KIND
from tests.support.models import REPOSITORY_ROOT
from tests.support.runs import get_obligations, run_model


@pytest.fixture(scope="module")
def company():
    return generate_company(seed=1)


@pytest.fixture(scope="module")
def small_company():
    return generate_company(seed=2, scale=0.1)


def build_slices(files):
    model = ModelLoader().load(files).model
    index = ModelIndex(model)
    slices = {}
    for profile in index.profiles.values():
        context = build_service_context(index.relations, profile, {})
        for operation in profile.service.operations.values():
            for name in operation.requirements:
                goal = create_requirement_goal(profile, context, operation, name)
                slices[f"{operation.name}/{name}"] = build_slice(profile, context, goal)
    return slices


def test_company_has_the_customers_size(company):
    model = ModelLoader().load(company.files).model
    obligation_ids = set(iter_obligation_ids(model))
    assert (len(model.services), len(model.topics)) == (420, 90)
    assert sum(len(service.operations) for service in model.services.values()) == 2600
    assert 8000 < len(obligation_ids) < 10000
    assert len({name.split("/")[1] for name in obligation_ids}) == 7
    assert company.seeded_bugs.keys() <= obligation_ids
    pattern_bugs = {pattern.bug for pattern in PATTERNS.values()}
    assert set(company.seeded_bugs.values()) <= BUGS.keys() | WIDE_BUGS.keys() | pattern_bugs
    statistics = compute_statistics(company)
    assert (statistics["min_step_count"], statistics["max_step_count"]) == (3, 20)
    assert statistics["distinct_shape_count"] > 1200


def test_one_handler_in_ten_is_wide_in_each_shape_and_design(company):
    statistics = compute_statistics(company)["wide_handlers"]
    assert [statistics[shape]["handler_count"] for shape in ("input", "rows")] == [130, 130]
    assert 52 <= statistics["input"]["median_step_count"] <= 70
    assert 68 <= statistics["rows"]["median_step_count"] <= 86
    aggregates = [each for service in company.services for each in service.wide_aggregates]
    assert len({(each.shape, each.design) for each in aggregates}) == 18
    assert {each.is_bug_rare for each in aggregates if each.bug} == {False, True}


def test_no_identity_reaches_a_receiver_on_two_routes(company):
    assert ModelIndex(ModelLoader().load(company.files).model).relations.identity_collisions == {}


def test_tangled_company_forwards_identities_in_cycles_through_its_busiest_topics():
    company = generate_company(seed=1, scale=0.25, is_tangled=True)
    forwards, busiest_topics = company.catalog.forwards, [t.name for t in company.topics[:3]]
    assert len(forwards) > 250
    assert set(itertools.permutations(busiest_topics, 2)) <= set(forwards)
    handlers = [handler for service in company.services for handler in service.handlers]
    assert {h.topic for h in handlers if h.bug == "inbox_key_is_generated"} >= set(busiest_topics)


def test_wide_edit_changes_one_operation(small_company):
    loader = ModelLoader()
    base = loader.load(small_company.files).model.services
    for edit in itertools.islice(iter_edits(small_company, 1, {"wide_handler": 1}), 30):
        (name,) = edit.services
        edited = loader.load(small_company.files | edit.changed_files).model.services[name]
        (changed,) = (n for n, op in edited.operations.items() if op != base[name].operations[n])
        assert changed.startswith(f"{name}.process_")


def test_busiest_topic_edit_changes_about_2000_slices(company):
    edit = next(iter_edits(company, 1, {"busiest_topic": 1}))
    before, after = build_slices(company.files), build_slices(company.files | edit.changed_files)
    assert 1700 < sum(before[name] != after[name] for name in before) < 2500


def test_legacy_company_and_its_edits_are_those_of_the_release():
    company = generate_company(seed=2, scale=0.1, is_legacy=True)
    edits = [
        (edit.kind, sorted(edit.changed_files.items()), sorted(edit.seeded_bugs.items()))
        for edit in itertools.islice(iter_edits(company, 1), 100)
    ]
    contents = [sorted(company.files.items()), edits]
    digests = [hashlib.sha256(repr(content).encode()).hexdigest()[:16] for content in contents]
    assert digests == ["71cb4a369ede2ea1", "ae2fdf8234a4356a"]


@pytest.mark.parametrize(
    ("options", "absent_kinds"),
    [
        ({}, {*TANGLED_EDIT_KINDS, *FLOW_EDIT_KINDS}),
        ({"is_tangled": True}, set(FLOW_EDIT_KINDS)),
        ({"has_flows": True}, set(TANGLED_EDIT_KINDS)),
    ],
    ids=["ordinary", "tangled", "flows"],
)
def test_edits_are_valid_and_new(options, absent_kinds):
    small_company = generate_company(seed=2, scale=0.1, **options)
    loader = ModelLoader()
    base_hash = loader.load(small_company.files).model.content_hash
    edits = list(itertools.islice(iter_edits(small_company, 1, dict.fromkeys(EDIT_KINDS, 1)), 150))
    assert {edit.kind for edit in edits} == EDIT_KINDS.keys() - absent_kinds
    contents = [{}]
    for edit in edits:
        model = loader.load(small_company.files | edit.changed_files).model
        flow_ids = {f"{name}/invariants" for name in model.intent.flows}
        assert edit.seeded_bugs.keys() <= {*iter_obligation_ids(model), *flow_ids}
        assert (edit.changed_files in contents) == (edit.kind == "revert")
        if edit.kind != "revert":
            assert (model.content_hash == base_hash) == (edit.kind == "comment_only")
        contents.append(edit.changed_files)


def test_command_writes_the_same_files_in_another_process(small_company, tmp_path):
    directory, bug_list = tmp_path / "model", tmp_path / "bugs.json"
    command = [sys.executable, "-m", "benchmarks.company", "--seed=2", "--scale=0.1", directory]
    subprocess.run([*command, "--bug-list", bug_list], cwd=REPOSITORY_ROOT, check=True)
    paths = directory.rglob("*.yaml")
    assert {str(p.relative_to(directory)): p.read_bytes() for p in paths} == small_company.files
    assert json.loads(bug_list.read_text()) == small_company.seeded_bugs
    repeat = subprocess.run(command, cwd=REPOSITORY_ROOT, capture_output=True, text=True)
    assert repeat.returncode == 2
    assert "is not an empty directory" in repeat.stderr


def test_an_expiring_lock_around_one_publish_is_not_a_seeded_bug():
    company = generate_company(seed=3, is_legacy=True)
    (service,) = (service for service in company.services if service.name == "bulk_registry")
    assert {h.name: h.bug for h in service.handlers}["forward_vehicle"] == "lock_can_expire"
    assert "bulk_registry.forward_vehicle/serialization" not in company.seeded_bugs
    assert company.seeded_bugs["payroll_store.forward_shipment/serialization"] == "lock_can_expire"


UNCONFIRMED_BUG = "rail_exchange.accrue_shipment_v2/ordering"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Its trace has two `ok` of a callee.")
def test_seeded_bug_behind_a_callee_that_succeeds_once_is_disproven():
    """The callee refuses the earlier input, but appends to its history after the later one."""
    company = generate_company(seed=4, scale=0.05, wide_share=0, has_all_facts=True)
    report = run_model(ModelLoader().load(company.files), select=(UNCONFIRMED_BUG,))
    assert get_obligations(report)[UNCONFIRMED_BUG].verdict == "disproven"


def test_with_all_facts_only_seeded_bugs_keep_obligations_from_being_proven():
    company = generate_company(seed=4, scale=0.05, wide_share=0, has_all_facts=True)
    obligations = get_obligations(run_model(ModelLoader().load(company.files)))
    causes = {n: obligations[n].cause for n in company.seeded_bugs}
    assert causes.pop(UNCONFIRMED_BUG) == "unconfirmed"
    assert {obligations[name].verdict for name in causes} == {"disproven"}
    # A true fault that was not seeded: its sender has already stored the version that it guards.
    skipped_work = obligations.pop("compliance_gateway.track_parcel/recoverability")
    assert skipped_work.cause == "unconfirmed" and "index_parcel" in skipped_work.reason
    faulty_services = {name.split(".")[0] for name in company.seeded_bugs}
    for name, obligation in obligations.items():
        if obligation.verdict != "proven" and name.split(".")[0] not in faulty_services:
            is_chain = {finding.kind for finding in obligation.findings} == {CHAIN_KIND}
            assert obligation.cause == "dependency" or is_chain, obligation.reason


@pytest.mark.parametrize("has_bug", [False, True])
@pytest.mark.parametrize("pattern", PATTERNS)
def test_pattern_is_proven_and_its_bug_is_disproven(pattern, has_bug):
    service = Service("depot", "depot", "service", 80, is_legacy=False)
    service.facts = {
        "connection_loss": "excluded" if PATTERNS[pattern].has_calls_in_lock else "possible"
    }
    service.patterns.append(PatternAggregate("handle", pattern, "trip_id", has_bug))
    files = render_service_files(service) | render_shared_files(is_legacy=False)
    obligations = get_obligations(run_model(ModelLoader().load(files)))
    verdicts = {obligations[name].verdict for name in get_pattern_bugs(service) or obligations}
    assert verdicts == {"disproven" if has_bug else "proven"}
