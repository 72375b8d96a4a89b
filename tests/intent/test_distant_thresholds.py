"""A count before a distant value of a counter and another behind it break a flow, in each form.

The labels are model-labelled.
"""

import pytest
import yaml

from tests.support.models import load_document
from tests.support.runs import run_model

KEY = "key: input.driver_id"
READ = f"{{read: drivers, {KEY}, for_update: true, as: driver}}"
COLUMNS = "key: driver_id, columns: {rides: int, other: int}"
TABLE = f"{{{COLUMNS}, initial: {{rides: 0, other: 10}}}}"


def create_update(assignments):
    return f"{{update: drivers, {KEY}, set: {{{assignments}}}}}"


def create_transition(value):
    return f"{{update: drivers, {KEY}, where: row.rides == {value}, set: {{rides: {value + 1}}}}}"


INCREMENT = f"{create_update('rides: row.rides + 1')}, {READ}"
# The table, the steps, and the tests for the first ride and for a distant one.
FORMS = {
    "increment": (TABLE, INCREMENT, "driver.rides == 1", "driver.rides == 10"),
    "inequality": (TABLE, INCREMENT, "driver.rides == 1", "driver.rides > 1000"),
    "read_then_write": (
        TABLE,
        f"{READ}, {create_update('rides: driver.rides + 1')}",
        "driver.rides == 0",
        "driver.rides == 9",
    ),
    "larger_step": (
        TABLE,
        f"{create_update('rides: row.rides + 5')}, {READ}",
        "driver.rides == 5",
        "driver.rides == 50",
    ),
    "limited_amount": (
        TABLE,
        f"{READ}, {create_update('rides: row.rides + input.stop_count')}",
        "driver.rides == 0",
        "driver.rides == 90",
    ),
    "decrement": (
        TABLE,
        f"{create_update('other: row.other - 1')}, {READ}",
        "driver.other == 9",
        "driver.other == 0",
    ),
    "threshold_in_column": (TABLE, INCREMENT, "driver.rides == 1", "driver.rides == driver.other"),
    "threshold_in_field": (TABLE, INCREMENT, "driver.rides == 1", "driver.rides == input.target"),
    "two_counters": (
        TABLE,
        f"{create_update('rides: row.rides + 1, other: row.other - 1')}, {READ}",
        "driver.rides == 1",
        "driver.rides == driver.other",
    ),
    "any_initial_value": (
        f"{{{COLUMNS}, initial: present}}",
        INCREMENT,
        "driver.rides == 1",
        "driver.rides == 10",
    ),
    "upsert": (
        f"{{{COLUMNS}, initial: absent}}",
        f"{{insert: drivers, {KEY}, values: {{rides: 1, other: 0}}, on_conflict: update, "
        f"set: {{rides: row.rides + 1}}}}, {READ}",
        "driver.rides == 1",
        "driver.rides == 10",
    ),
    "copied_column": (
        TABLE,
        f"{create_update('rides: row.rides + 1, other: row.rides')}, {READ}",
        "driver.other == 0",
        "driver.other == 20",
    ),
    "prefix_count": (
        "{key: [driver_id, ride_id], initial: absent}",
        "{insert: drivers, key: [input.driver_id, input.ride_id]}, "
        "{read: drivers, prefix: input.driver_id, as: driver}",
        "driver.count == 1",
        "driver.count == 10",
    ),
    "copy_in_another_column": (
        f"{{{COLUMNS}, initial: {{rides: 0, other: 0}}}}",
        f"{create_update('rides: row.other + 1')}, {create_update('other: row.rides')}, {READ}",
        "driver.rides == 1",
        "driver.rides == 10",
    ),
    **{
        f"status_of_{count}_values": (
            TABLE,
            ", ".join((READ, *map(create_transition, reversed(range(count))))),
            "driver.rides == 0",
            f"driver.rides == {count - 1}",
        )
        for count in (5, 9)
    },
    "tested_by_receiver": (TABLE, INCREMENT, "input.rides == 1", "input.rides == 10"),
}
CONDITIONS = {
    "upper_limit": "invariant: row.paid <= 1",
    "relation": "invariant: row.paid <= row.joined",
    "final_state": "final_state: row.paid <= row.joined",
    "equation": "final_state: row.paid == row.due",
    "before": "before: {paid: row.paid < row.joined}",
}
MODEL = """
topics:
  rides:
    fields:
      ride_id: string
      driver_id: string
      target: {int: {min: 10}}
      stop_count: {int: {min: 1, max: 3}}
    identity: ride_id
  bonuses: {fields: {ride_id: string, driver_id: string, rides: int}, identity: ride_id}
externals:
  bank: {idempotency: by_key, once_per: step}
flows:
  bonus: {key: driver_id, counters: [joined, due, paid], $CONDITION}
services:
  drivers:
    tables:
      drivers: $TABLE
      members: {key: driver_id, initial: absent}
      firsts: {key: driver_id, initial: absent}
      seen: {key: ride_id, bookkeeping: true, initial: absent}
    operations:
      count:
        subscribe: rides
        steps:
          - lock: driver
            lifetime: session
            key: input.driver_id
            steps:
              - transaction: [
                  {insert: seen, key: input.ride_id, on_conflict: ignore, as: is_new},
                  {if: not is_new, then: {return: ok}},
                  $STEPS,
                  {insert: members, key: input.driver_id, on_conflict: ignore,
                    counts: {bonus.joined: input.driver_id}},
                  {if: $FIRST, then: {insert: firsts, key: input.driver_id, on_conflict: ignore,
                    counts: {bonus.due: input.driver_id}}},
                  {if: $SENDER_TEST, then: {publish: bonuses, outbox: events, values: {
                    ride_id: input.ride_id, driver_id: input.driver_id, rides: $RIDES}}}]
  payouts:
    operations:
      pay:
        subscribe: bonuses
        steps:
          if: $RECEIVER_TEST
          then: {call: bank, key: input.ride_id, counts: {bonus.paid: input.driver_id}}
runtime:
  operations:
    drivers.count: {delivery: at_least_once, after_failure: requeue}
    payouts.pay: {delivery: at_least_once, after_failure: requeue}
"""


def decide_bonus(form, condition, is_faulty, **options):
    table, steps, first, distant = form
    test, is_sent = f"{first} or {distant}" if is_faulty else first, first.startswith("input.")
    text = MODEL
    for name, value in {
        "CONDITION": CONDITIONS[condition],
        "TABLE": table,
        "STEPS": steps,
        "FIRST": "driver.rides == 1" if is_sent else first,
        "SENDER_TEST": "true" if is_sent else test,
        "RECEIVER_TEST": test if is_sent else "true",
        "RIDES": "driver.rides" if is_sent else "0",
    }.items():
        text = text.replace(f"${name}", value)
    loaded = load_document(yaml.safe_load(text))
    return run_model(loaded, select=("bonus/*",), **options).obligations[0]


CASES = [
    *((form, "final_state") for form in FORMS),
    *(("increment", condition) for condition in CONDITIONS if condition != "final_state"),
    ("read_then_write", "upper_limit"),
    ("tested_by_receiver", "relation"),
]


@pytest.mark.parametrize(("form", "condition"), CASES)
def test_second_count_at_a_distant_value_is_not_proven(form, condition):
    obligation = decide_bonus(FORMS[form], condition, is_faulty=True)
    assert obligation.findings or obligation.cause == "low_bounds", obligation.reason


@pytest.mark.parametrize(("form", "condition"), CASES)
def test_single_count_is_proven(form, condition):
    # Each of its first six rides performs a new write.
    bounds = {"inputs": 2} if form == "status_of_9_values" else {}
    obligation = decide_bonus(FORMS[form], condition, is_faulty=False, bounds=bounds)
    assert obligation.verdict == "proven", obligation.reason


@pytest.mark.xfail(strict=True, reason="No further root performs a new write.")
def test_second_count_behind_shifted_flags_is_not_proven():
    columns, initial = (", ".join(f"{n}: {value}" for n in "abcde") for value in ("bool", "false"))
    table = f"{{key: driver_id, columns: {{{columns}}}, initial: {{{initial}}}}}"
    shift = create_update("a: true, b: row.a, c: row.b, d: row.c, e: row.d")
    form = table, f"{READ}, {shift}", "not driver.a", "driver.e"
    assert decide_bonus(form, "upper_limit", is_faulty=True).verdict != "proven"
