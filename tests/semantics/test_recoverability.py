"""Rejections, failed outcomes, fallbacks, provider keys, and failing and early inputs."""

import pytest

from retrycheck.semantics.properties.provider_keys import relate_calls
from retrycheck.semantics.traces.replay import replay_trace
from retrycheck.solver.first_attempts import find_first_attempt_violation
from tests.support.tiny_models import build_slice, list_findings, list_violations

RESUMABLE = "recoverability: resumable"
CALL = "{call: keyed, key: input.id}"
REJECT = "{return: refused, rejected: true}"
SAVE = "{insert: empty, key: input.id, on_conflict: ignore}"
EXTERNALS = """
    bank: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: [declined]},
    replaying: {idempotency: by_key, on_mismatch: replay}
"""


def list_resumable_findings(steps, **options):
    return list_findings(build_slice(f"[{steps}]", RESUMABLE, externals=EXTERNALS, **options))


@pytest.mark.parametrize(
    ("steps", "expected_findings"),
    [
        (f"{{if: input.is_bad, then: [{REJECT}]}}, {CALL}", []),
        (f"{CALL}, {{if: input.is_bad, then: [{REJECT}]}}", ["rejected-after-work keyed"]),
        (f"{{if: input.is_bad, then: [{SAVE}, {REJECT}]}}, {CALL}", []),
        (
            f"""{{call: keyed, key: input.id, as: hold}}, {{if: input.is_bad, then: [
                {{call: strict, key: input.id, compensates: hold}}, {REJECT}]}}""",
            [],
        ),
    ],
    ids=["before work", "after work", "stored refusal", "compensated"],
)
def test_rejection_denies_earlier_work(steps, expected_findings):
    assert list_resumable_findings(steps, fields="id: string, is_bad: bool") == expected_findings


@pytest.mark.parametrize(
    ("target", "expected_findings"), [("bank", []), ("card", ["rejected-after-work card"])]
)
def test_failed_outcome_is_no_work(target, expected_findings):
    steps = f"""{{call: {target}, key: input.id, as: charge}},
        {{if: charge.outcome == declined, then: [{REJECT}]}},
        {{if: charge.outcome != ok, then: [{{fail: retry}}]}}"""
    assert list_resumable_findings(steps) == expected_findings


def test_rejection_after_work_names_the_marks_that_could_apply():
    steps = f"""[{{call: card, key: input.id, as: charge}},
        {{if: charge.outcome == declined, then: [{REJECT}]}},
        {{if: charge.outcome != ok, then: [{{fail: retry}}]}}]"""
    (violation,) = list_violations(build_slice(steps, RESUMABLE))
    assert "`failed_outcomes" in " ".join(violation.hints)


@pytest.mark.parametrize(
    ("handler", "is_lost"), [("{let: {is_default: true}}", False), ("{return: ok}", True)]
)
def test_fallback_of_a_read_only_call_must_do_the_work(handler, is_lost):
    steps = f"{{call: rates, as: rate, on_timeout: [{handler}]}}, {CALL}"
    assert bool(list_resumable_findings(steps)) == is_lost


@pytest.mark.parametrize(
    ("second_key", "expected_findings"),
    [("input.id", ["key-collision replaying"]), ("[refund, input.id]", [])],
)
def test_two_steps_must_not_share_a_provider_key(second_key, expected_findings):
    steps = f"""{{call: replaying, key: input.id, values: {{amount: 1}}}},
        {{call: replaying, key: {second_key}, values: {{amount: 2}}}}"""
    assert list_resumable_findings(steps) == expected_findings


@pytest.mark.parametrize(
    ("key", "expected_findings"),
    [("input.id", ["key-collision replaying"]), ("[input.id, parcel]", [])],
)
def test_each_iteration_needs_its_own_provider_key(key, expected_findings):
    steps = f"""{{for_each: input.parcels, as: parcel, steps: [
        {{call: replaying, key: {key}, values: {{parcel: parcel}}}}]}}"""
    fields = "id: string, parcels: {list_of: unique}"
    assert list_resumable_findings(steps, fields=fields) == expected_findings


def test_two_elements_of_a_list_can_have_one_provider_key():
    steps = """[{for_each: input.lines, as: line, steps: [
        {call: replaying, key: [input.id, line.sku], values: {count: line.count}}]}]"""
    fields = "id: string, lines: {list_of: {sku: string, count: int}}"
    slice_ = build_slice(steps, RESUMABLE, fields=fields, externals=EXTERNALS)
    assert not any(relation.is_unrelated for relation in relate_calls(slice_).values())


@pytest.mark.parametrize(("abandoned", "is_lost"), [(False, True), (True, False)])
def test_abandoned_input_loses_no_work(abandoned, is_lost):
    handler = f"{{return: skipped, abandoned: {abandoned}}}"
    steps = f"{{call: keyed, key: input.id, on_timeout: [{handler}]}}, {SAVE}"
    assert bool(list_resumable_findings(steps)) == is_lost


@pytest.mark.parametrize(
    ("late_calls", "expected_findings"),
    [("possible", ["abandoned-but-applied keyed"]), ("excluded", [])],
)
def test_late_call_follows_an_abandoning_lookup(late_calls, expected_findings):
    steps = """{insert: inbox, key: input.id, on_conflict: ignore, as: is_new},
        {if: is_new, then: [{call: keyed, key: input.id}, {return: ok}]},
        {lookup: keyed, key: input.id, as: found},
        {if: not exists(found), then: [{return: expired, abandoned: true}]}"""
    runtime = f"externals: {{keyed: {{late_calls: {late_calls}}}}}"
    assert list_resumable_findings(steps, runtime=runtime, concurrency=1) == expected_findings


def find_first_attempt_code(slice_, semantics):
    result = find_first_attempt_violation(slice_, semantics)
    assert result.limit is None
    return result.violation and replay_trace(slice_, semantics, result.violation).violation.code


@pytest.mark.parametrize(
    ("guard", "expected_code"),
    [("input.amount > 100", "always-fails"), ("not exists(found)", None)],
)
def test_input_that_fails_whatever_the_tables_hold(guard, expected_code):
    steps = f"""[{{read: others, key: input.id, as: found}},
        {{if: {guard}, then: [{{fail: invalid}}]}}, {CALL}]"""
    slice_ = build_slice(steps, RESUMABLE, fields="id: string, amount: int")
    assert find_first_attempt_code(slice_, "must") == expected_code


@pytest.mark.parametrize(
    ("facts", "semantics", "expected_code"),
    [("", "may", "early-input"), ("", "must", None), ("early_inputs: excluded", "may", None)],
)
def test_delete_that_overtakes_its_insert_is_early(facts, semantics, expected_code):
    slice_ = build_slice(
        "[{delete: empty, key: input.id}]",
        RESUMABLE,
        is_request=False,
        peer=f"[{SAVE}]",
        facts=facts,
        inputs=2,
    )
    assert find_first_attempt_code(slice_, semantics) == expected_code


def build_flag_slice(flag_count, condition):
    """Each flag doubles the paths. The attempt fails if `condition` holds for their bindings."""
    steps = [
        f"{{if: input.f{i}, then: {{let: {{b{i}: 1}}}}, else: {{let: {{b{i}: 0}}}}}}"
        for i in range(flag_count)
    ]
    steps += [f"{{if: {condition}, then: {{fail: invalid}}}}", CALL]
    fields = ", ".join(("id: string", *(f"f{i}: bool" for i in range(flag_count))))
    return build_slice(f"[{', '.join(steps)}]", RESUMABLE, fields=fields)


@pytest.mark.parametrize(
    ("flag_count", "condition", "expected_code"),
    [
        (6, "b0 + b1 + b2 + b3 + b4 + b5 == 0", "always-fails"),
        (6, "b0 + b1 + b2 + b3 + b4 + b5 == 7", None),
        (20, "b0 + b19 == 0", "always-fails"),
    ],
)
def test_failure_behind_many_paths(flag_count, condition, expected_code):
    assert find_first_attempt_code(build_flag_slice(flag_count, condition), "must") == expected_code


def test_failure_that_depends_on_too_many_bindings_is_a_limit():
    slice_ = build_flag_slice(14, " + ".join(f"b{i}" for i in range(14)) + " == 0")
    assert "combinations of bindings" in find_first_attempt_violation(slice_, "must").limit
