import json
import os
import subprocess
import sys
from typing import get_args

import msgspec
import pytest
from msgspec.structs import replace

from retrycheck.model.steps import If, iter_steps
from retrycheck.premises.slicing import build_requirement_slice
from retrycheck.schema.traces import Action, Segment, Symbol, Trace
from retrycheck.semantics.traces.phrases import format_expression
from retrycheck.semantics.traces.replay import ReplayError, replay_trace, shorten_trace
from retrycheck.slices.violations import VIOLATION_KINDS, ViolationCode
from tests.support.fuzzing import create_generator, mutate_json
from tests.support.models import REPOSITORY_ROOT, load_corpus_model
from tests.support.tiny_models import build_slice, explore_slice

DUAL_WRITE = ("dual_write_loses_shipment", "orders.mark_paid/recoverability")
EXAMPLES = [
    DUAL_WRITE,
    ("provider_key_fresh", "billing.charge/result_replay"),
    ("lock_with_expiry", "bank.withdraw/serialization"),
    ("retry_takes_other_branch", "stock.reserve/idempotency"),
    ("head_of_line_blocked", "orders.apply/recoverability"),
    ("peer_deletes_inbox_rows", "orders.mark_paid/idempotency"),
]


def find_counterexample(name, obligation_id):
    slice_ = build_requirement_slice(load_corpus_model(name).model, obligation_id)
    return slice_, shorten_trace(slice_, "must", explore_slice(slice_, "must").find_violation())


def replace_input(trace, **fields):
    (scenario_input,) = trace.scenario.inputs
    inputs = (replace(scenario_input, fields=scenario_input.fields | fields),)
    return replace(trace, scenario=replace(trace.scenario, inputs=inputs))


def replace_scenario(trace, **changes):
    return replace(trace, scenario=replace(trace.scenario, **changes))


def test_description_of_a_lost_shipment():
    slice_, trace = find_counterexample(*DUAL_WRITE)
    segment = replay_trace(slice_, "must", trace)
    assert segment.inputs == ("orders.mark_paid with event_id A, order_id B",)
    assert segment.initial_rows == ("orders has a row for each key with status new",)
    assert [(event.attempt, event.text, *event.changes) for event in segment.events] == [
        (1, "input 1 is delivered"),
        (
            1,
            "updates orders[order_id B]: status new -> paid; `updated` is true",
            "orders[order_id B]: status new -> paid",
        ),
        (1, "crashes before the publish to shipments"),
        (2, "input 1 is retried"),
        (
            2,
            "updates nothing: orders[order_id B] does not satisfy `where` (status paid); "
            "`updated` is false",
        ),
        (2, "returns ok"),
    ]
    assert [event.kind for event in segment.events if event.is_fault] == ["crash"]
    assert segment.violation.step.index == 2


@pytest.mark.parametrize(
    ("name", "obligation_id", "expected_text"),
    [
        (
            *DUAL_WRITE,
            "the input with event_id A was settled after the update of orders (status paid), "
            "but the publish to shipments never happened",
        ),
        (
            "provider_key_per_request_not_per_order",
            "billing.charge/idempotency",
            "psp was called twice for order_id B",
        ),
        (
            "result_not_stored",
            "orders.create/result_replay",
            "two attempts for request_id A returned different results: "
            "ok with order_id fresh#1, then ok with order_id fresh#2",
        ),
        (
            "timeout_falls_back_to_second_provider",
            "billing.charge/idempotency",
            "the call to backup_psp happened in addition to the call to psp, "
            "which is impossible without a second attempt or a lost reply",
        ),
    ],
)
def test_violation_is_told_in_the_terms_of_the_model(name, obligation_id, expected_text):
    slice_, trace = find_counterexample(name, obligation_id)
    assert replay_trace(slice_, "must", trace).violation.text == expected_text


def test_every_code_is_in_the_catalog():
    assert list(VIOLATION_KINDS) == list(get_args(ViolationCode))


@pytest.mark.parametrize(
    "condition",
    [
        "not (input.a or input.n < 1) and input.id != 'A b'",
        "input.n - (input.n - 1) >= -input.n or (input.n == 1) == input.a",
    ],
)
def test_condition_is_printed_as_it_was_written(condition):
    slice_ = build_slice(f'[{{if: "{condition}", then: []}}]', fields="id: string, a: bool, n: int")
    (step,) = (each for each in iter_steps(slice_.operation.steps) if isinstance(each, If))
    assert format_expression(step.condition) == condition.replace("'", '"')


@pytest.mark.parametrize(
    ("tamper", "message"),
    [
        (lambda t: replace(t, actions=()), "does not end in a violation"),
        (lambda t: replace(t, actions=t.actions[:-1]), "does not end in a violation"),
        (lambda t: replace(t, actions=t.actions[1:]), "action 1 of 5 is not enabled"),
        (lambda t: replace(t, actions=(Action("reject", 0),)), "not enabled"),
        (lambda t: replace(t, actions=(Action("drop", 0),)), "not enabled"),
        (lambda t: replace(t, actions=(Action("deliver", -1),)), "not enabled"),
        (lambda t: replace_input(t, order_id=5), "order_id of input 1 cannot be 5"),
        (lambda t: replace_input(t, extra=Symbol(9)), "exactly these fields"),
        (lambda t: replace_scenario(t, inputs=()), "it has 0 inputs"),
        (lambda t: replace_scenario(t, inputs=t.scenario.inputs * 2), "agree on event_id"),
        (lambda t: replace_scenario(t, initial_rows={}), "exactly these tables"),
        (lambda t: replace_scenario(t, initial_rows={"orders": None}), "must be present"),
        (lambda t: replace_scenario(t, initial_rows={"orders": {"status": "x"}}), "cannot start"),
        (
            lambda t: replace_scenario(t, initial_rows={"orders": {"status": "paid"}}),
            "does not end in a violation",
        ),
    ],
)
def test_tampered_trace_is_refused(tamper, message):
    slice_, trace = find_counterexample(*DUAL_WRITE)
    for function in (replay_trace, shorten_trace):
        with pytest.raises(ReplayError, match=message):
            function(slice_, "must", tamper(trace))


def test_trace_is_refused_by_a_fixed_model_and_by_stricter_facts():
    slice_, trace = find_counterexample(*DUAL_WRITE)
    fixed = build_requirement_slice(load_corpus_model("transactional_outbox").model, DUAL_WRITE[1])
    for other_slice in (fixed, replace(slice_, facts=())):
        with pytest.raises(ReplayError):
            replay_trace(other_slice, "must", trace)


def test_shortening_removes_attempts_faults_and_switches():
    slice_ = build_slice("[{read: counters, key: input.id}, {call: plain}]", retries=3)
    scenario = explore_slice(slice_).find_violation().scenario
    actions = (
        Action("deliver", 0),
        Action("step", slot=0),
        Action("lose", slot=0),
        Action("timeout", slot=0),
        Action("retry", 0),
        Action("redeliver", 0),
        Action("step", slot=0),
        Action("step", slot=1),
        Action("step", slot=0, choice="ok"),
        Action("step", slot=0),
        Action("step", slot=1, choice="ok"),
    )
    events = replay_trace(
        slice_, "may", shorten_trace(slice_, "may", Trace(scenario, actions))
    ).events
    assert [event.attempt for event in events] == [1, 1, 1, 2, 2, 2]


def test_segments_do_not_depend_on_the_hash_seed():
    script = (
        "from tests.semantics.test_replay import *\n"
        "for s, t in (find_counterexample(*e) for e in EXAMPLES): print(replay_trace(s, 'must', t))"
    )
    outputs = {
        subprocess.check_output(
            [sys.executable, "-c", script],
            cwd=REPOSITORY_ROOT,
            env=os.environ | {"PYTHONHASHSEED": seed},
        )
        for seed in ("1", "2", "3")
    }
    assert len(outputs) == 1


@pytest.mark.parametrize(("name", "obligation_id"), EXAMPLES)
def test_fuzzed_traces_are_refused_or_replayed(name, obligation_id):
    slice_, trace = find_counterexample(name, obligation_id)
    rng = create_generator(name)
    outcomes = set()
    for _ in range(600):
        document = json.loads(msgspec.json.encode(trace))
        for _ in range(rng.randint(1, 2)):
            mutate_json(document, rng)
        try:
            fuzzed = msgspec.json.decode(json.dumps(document), type=Trace)
            outcomes.add(type(replay_trace(slice_, "must", fuzzed)))
        except (msgspec.ValidationError, ReplayError) as error:
            outcomes.add(type(error))
    assert outcomes == {msgspec.ValidationError, ReplayError, Segment}
