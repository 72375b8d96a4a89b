import itertools
import json

import pytest

from retrycheck.model import grammar
from retrycheck.model.facts import (
    DELIVERIES,
    FACTS,
    format_fact_value,
    resolve_delivery,
    resolve_fact,
)
from retrycheck.model.loader import ModelLoader
from retrycheck.model.presets import BROKERS
from retrycheck.schema.facts import KeyFields
from tests.support.model_texts import (
    WHOLE_LANGUAGE,
    build_text,
    get_codes,
    get_diagnostics,
    load_files,
    load_or_diagnose,
)

BASE = build_text(
    "- {publish: shipments, outbox: events, values: {order_id: input.order_id, weight: 1}}"
)
NAMES = {
    "operations": "billing.charge",
    "pools": "workers",
    "topics": "orders",
    "outboxes": "billing.events",
    "services": "billing",
    "externals": "psp",
}
KEY = KeyFields(("order_id",))
GROUP_KEY = KeyFields(("order_id",), is_per_operation=True)
AT_LEAST_ONCE = {"delivery": "at_least_once"}
RETRY = {**AT_LEAST_ONCE, "message_expiry": "assumed_excluded"}
REDRIVE = {**AT_LEAST_ONCE, "after_failure": "requeue", "dead_letter_loss": "assumed_excluded"}
CONSUMER_GROUP = {"share_group": "assumed_excluded"}
LATE_REDELIVERY = {"redelivery_after_drop": "possible"}
COMPETING = {"after_failure": "requeue", "routing": "round_robin"}


def build_files(section, entry):
    return {"a.yaml": BASE, "b.yaml": f"runtime: {{{section}: {{{NAMES[section]}: {entry}}}}}"}


def load_entry(section, entry):
    facts = load_files(build_files(section, entry)).model.facts
    return {path[2]: value for path, value in facts.items()}


@pytest.mark.parametrize("definition", FACTS.values(), ids=lambda item: item.attribute)
def test_each_choice_can_be_declared_unless_fact_is_partial(definition):
    for choice in definition.choices:
        entry = f"{{{definition.attribute}: {choice}}}"
        if definition.is_partial:
            assert get_codes(build_files(definition.section, entry)) == ["unknown-key"]
        else:
            assert load_entry(definition.section, entry) == {definition.attribute: choice}
    assert definition.may_value in (None, *definition.choices)


@pytest.mark.parametrize(
    ("text", "seconds"), [("0s", 0), ("90m", 5400), ("2 h", 7200), ("14d", 1209600)]
)
def test_duration_is_in_seconds(text, seconds):
    assert load_entry("operations", f"{{retry_window: {text}}}") == {"retry_window": seconds}


@pytest.mark.parametrize(
    ("section", "preset", "expected"),
    [
        ("topics", "kafka", {}),
        ("topics", "{broker: kafka, key: order_id}", {}),
        ("topics", "{broker: kafka, key: order_id, idempotent_producer: true}", {"ordering": KEY}),
        ("topics", "{broker: sqs_fifo, key: order_id}", {"ordering": KEY}),
        ("topics", "sqs_standard", {"ordering": "none"}),
        ("topics", "rabbitmq", {}),
        ("pools", "redis_streams", {"handoff": "overlapping"}),
        ("operations", "pubsub", {"redelivery": "possible", "redelivery_after_drop": "possible"}),
        ("operations", "rabbitmq", LATE_REDELIVERY),
        ("operations", "nats_jetstream", LATE_REDELIVERY),
        (
            "operations",
            "{broker: nats_jetstream, acknowledge: after_handler, on_failure: retry}",
            RETRY,
        ),
        (
            "operations",
            "{broker: kafka_share, acknowledge: after_handler, on_failure: retry}",
            {"delivery": "best_effort", **COMPETING, **LATE_REDELIVERY},
        ),
        (
            "operations",
            "{broker: kafka_share, acknowledge: after_handler, on_failure: redrive}",
            REDRIVE | COMPETING,
        ),
        ("operations", "redis_pubsub", {"drop": "possible"}),
        ("operations", "{broker: redis_streams, acknowledge: automatic}", {"drop": "possible"}),
        (
            "operations",
            "{broker: redis_streams, acknowledge: after_handler, on_failure: retry}",
            RETRY,
        ),
        (
            "operations",
            "{broker: rabbitmq, acknowledge: automatic}",
            {"drop": "possible", **LATE_REDELIVERY},
        ),
        (
            "operations",
            "{broker: kafka, key: order_id, acknowledge: after_handler, on_failure: retry}",
            {**RETRY, **CONSUMER_GROUP, "after_failure": "block", "routing": GROUP_KEY},
        ),
        (
            "operations",
            "{broker: kafka, acknowledge: after_handler, on_failure: redrive}",
            REDRIVE | CONSUMER_GROUP,
        ),
        (
            "operations",
            "{broker: kafka, on_failure: skip}",
            {"delivery": "best_effort", **LATE_REDELIVERY, **CONSUMER_GROUP},
        ),
        (
            "operations",
            "{broker: sqs_fifo, on_failure: dead_letter}",
            {"delivery": "best_effort"},
        ),
        (
            "operations",
            "{broker: sqs_standard, acknowledge: after_handler, on_failure: retry}",
            {**RETRY, "after_failure": "requeue", "routing": "round_robin"},
        ),
    ],
)
def test_preset_supplies_its_facts(section, preset, expected):
    assert load_entry(section, f"{{preset: {preset}}}") == expected


def admits_all(wider, narrower):
    return all(left >= right for left, right in zip(wider, narrower, strict=True))


@pytest.mark.parametrize("broker", BROKERS)
def test_deleting_a_setting_or_a_fact_only_loses_knowledge(broker):
    choices = [
        grammar.ACKNOWLEDGE.values,
        grammar.ON_FAILURE.values,
        DELIVERIES,
        ("block", "requeue"),
    ]
    loader, facts_by_entry = ModelLoader(), {}
    for values in itertools.product(*((None, *choice) for choice in choices)):
        preset = {"broker": broker, "acknowledge": values[0], "on_failure": values[1]}
        entry = {"delivery": values[2], "after_failure": values[3]}
        entry["preset"] = {key: value for key, value in preset.items() if value}
        files = build_files(
            "operations", json.dumps({key: value for key, value in entry.items() if value})
        )
        result = load_or_diagnose(loader, {name: text.encode() for name, text in files.items()})
        if not isinstance(result, tuple):
            facts_by_entry[values] = result.model.facts
    assert len(facts_by_entry) > 10
    for (values, facts), index in itertools.product(facts_by_entry.items(), range(4)):
        fewer = facts_by_entry[*values[:index], None, *values[index + 1 :]]
        for mode, wider, narrower in [("may", fewer, facts), ("must", facts, fewer)]:
            assert admits_all(
                *(resolve_delivery(item, "billing.charge", mode) for item in (wider, narrower))
            )
        path = ("operations", "billing.charge", "after_failure")
        assert fewer.get(path, facts.get(path)) == facts.get(path)


@pytest.mark.parametrize(
    ("section", "preset", "fact", "expected_reason"),
    [
        ("operations", "sqs_standard", "delivery: at_most_once", "can redeliver"),
        ("operations", "kafka", "delivery: until_acknowledged", "can redeliver"),
        (
            "operations",
            "{broker: rabbitmq, on_failure: skip}",
            "delivery: at_least_once",
            "can drop",
        ),
        (
            "operations",
            "{broker: kafka, acknowledge: automatic}",
            "delivery: at_least_once",
            "`delivery: best_effort`",
        ),
        (
            "operations",
            "{broker: kafka, key: order_id}",
            "routing: round_robin",
            "{key: [order_id]}",
        ),
        ("topics", "sqs_standard", "ordering: total", "`ordering: none`"),
        ("pools", "kafka", "handoff: exclusive", "`handoff: overlapping`"),
    ],
)
def test_fact_that_contradicts_preset_of_another_file_is_an_error(
    section, preset, fact, expected_reason
):
    files = build_files(section, f"{{preset: {preset}}}")
    files["c.yaml"] = build_files(section, f"{{{fact}}}")["b.yaml"]
    (diagnostic,) = get_diagnostics(files)
    assert (diagnostic.code, diagnostic.location.file) == ("contradictory-facts", "c.yaml")
    assert "b.yaml:1:" in diagnostic.message
    assert expected_reason in diagnostic.message


def test_explicit_fact_fills_in_what_preset_leaves_open():
    entry = "{preset: {broker: kafka, key: order_id}, delivery: at_least_once}"
    assert load_entry("operations", entry) == {
        **AT_LEAST_ONCE,
        **CONSUMER_GROUP,
        "routing": GROUP_KEY,
    }


def test_unknown_broker_gets_every_product_and_no_spelling_suggestion():
    (diagnostic,) = get_diagnostics(build_files("operations", "{preset: gcp_pubsub}"))
    assert "did you mean" not in diagnostic.hint
    assert all(broker.product in diagnostic.hint for broker in BROKERS.values())


@pytest.mark.parametrize(
    ("publish_order", "outbox_ordering", "has_second_source", "is_valid"),
    [
        ("none", "preserved", False, False),
        ("none", "preserved", True, True),
        ("preserved", "none", False, False),
        ("preserved", "none", True, False),
        ("preserved", "preserved", True, True),
    ],
)
def test_publish_order_must_agree_with_outboxes(
    publish_order, outbox_ordering, has_second_source, is_valid
):
    files = build_files("outboxes", f"{{ordering: {outbox_ordering}}}")
    files["c.yaml"] = f"runtime: {{topics: {{shipments: {{publish_order: {publish_order}}}}}}}"
    if has_second_source:
        step = "{publish: shipments, values: {order_id: input.order_id, weight: 1}}"
        files["d.yaml"] = (
            f"services: {{s: {{operations: {{o: {{subscribe: orders, steps: {step}}}}}}}}}"
        )
    if is_valid:
        assert (
            load_files(files).model.facts["topics", "shipments", "publish_order"] == publish_order
        )
    else:
        assert get_codes(files) == ["contradictory-facts"]


@pytest.mark.parametrize(
    "fact",
    ["delivery: best_effort", "after_failure: block", "preset: kafka", "early_inputs: possible"],
)
def test_fact_of_a_broker_is_an_error_on_a_poller(fact):
    assert get_codes(WHOLE_LANGUAGE.replace("retry_window: unlimited", fact)) == [
        "inapplicable-fact"
    ]


def test_request_has_early_inputs_only_while_an_operation_calls_it():
    steps = """\
        - {call: psp, as: payment}
        - {call: rates.quote, values: {quote_id: input.from}, compensates: payment}"""
    files = {
        "a.yaml": build_text(steps),
        "b.yaml": "runtime: {operations: {rates.quote: {early_inputs: possible}}}",
    }
    loader = ModelLoader()
    facts = load_files(files, loader).model.facts
    assert resolve_fact(facts, ("operations", "rates.quote", "early_inputs"), "must") == "possible"
    files["a.yaml"] = build_text(steps.splitlines()[0])
    assert [item.code for item in get_diagnostics(files, loader)] == ["inapplicable-fact"]


@pytest.mark.parametrize(
    ("name", "old", "new"),
    [
        ("b.yaml", "ordering: none", "ordering: preserved"),
        ("a.yaml", "outbox: audit", "outbox: events"),
    ],
)
def test_publish_order_is_checked_again_after_an_edit_of_its_sources(name, old, new):
    steps = """\
        - {publish: shipments, outbox: events, values: {order_id: input.order_id, weight: 1}}
        - {publish: shipments, outbox: audit, values: {order_id: input.order_id, weight: 1}}"""
    files = build_files("outboxes", "{ordering: none}")
    if name == "a.yaml":
        files = {**build_files("outboxes", "{ordering: preserved}"), "a.yaml": build_text(steps)}
    files["c.yaml"] = "runtime: {topics: {shipments: {publish_order: none}}}"
    loader = ModelLoader()
    load_files(files, loader)
    files[name] = files[name].replace(old, new)
    assert [item.code for item in get_diagnostics(files, loader)] == ["contradictory-facts"]


@pytest.mark.parametrize("name", ["b.yaml", "c.yaml"])
def test_kafka_key_of_a_subscriber_must_include_that_of_its_topic(name):
    preset = "{preset: {broker: kafka, key: order_id}}"
    files = {
        "a.yaml": "topics: {orders: {fields: {order_id: string, user: string}, identity: user}}\n"
        "services: {shop: {operations: {bill: {subscribe: orders, steps: []}}}}",
        "b.yaml": f"runtime: {{topics: {{orders: {preset}}}}}",
        "c.yaml": f"runtime: {{operations: {{shop.bill: {preset}}}}}",
    }
    loader = ModelLoader()
    load_files(files | {"c.yaml": files["c.yaml"].replace("order_id", "[user, order_id]")}, loader)
    load_files(files, loader)
    files[name] = files[name].replace("order_id", "user")
    assert [item.code for item in get_diagnostics(files, loader)] == ["contradictory-facts"]
    assert get_codes(files) == ["contradictory-facts"]


def test_formatted_key_can_be_declared():
    assert load_entry("topics", f"{{ordering: {format_fact_value(KEY)}}}") == {"ordering": KEY}
