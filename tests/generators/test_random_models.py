import copy
import json
import random

import pytest

from benchmarks.company.designs import iter_steps
from retrycheck.model.facts import FACTS
from tests.support.random_extensions import EXTENSIONS, apply_extension
from tests.support.random_handlers import get_message, iter_operations
from tests.support.random_models import (
    EDITS,
    FACT_VALUES,
    apply_random_edit,
    generate_random_model,
    get_fact_paths,
    is_valid_document,
    remove_random_facts,
)

MODEL_COUNT = 1500
STEP_OPTIONS = {
    "read": "key for_update as bookkeeping",
    "insert": "key values on_conflict where set as bookkeeping required",
    "update": "key where set as bookkeeping required",
    "delete": "key where as required",
    "transaction": "isolation",
    "publish": "values outbox bookkeeping required",
    "call": "key values retry on_timeout reconciles as bookkeeping required",
    "lock": "key steps lifetime on_busy",
    "let": "let",
    "if": "then else",
    "return": "values rollback rejected",
    "fail": "fail",
}
OPTION_VALUES = {
    "isolation": "read_committed mysql_repeatable_read snapshot serializable",
    "lifetime": "session ttl unlimited",
    "on_conflict": "fail ignore update",
    "initial": "any absent present dict",
    "type": "string int bool list unique sequence",
    "table": "unique bookkeeping columns",
    "external": "outcomes transient_outcomes on_duplicate",
    "external idempotency": "none by_key read_only",
    "recoverability": "guaranteed resumable atomic",
    "idempotency": "True key with",
    "result_replay": "True key",
    "ordering": "key with order",
    "serialization": "key with",
}
EXPRESSION_FRAGMENTS = [
    *(f" {operator} " for operator in ("==", "!=", "<", "<=", ">", ">=", "+", "-", "and", "or")),
    *("not ", "null", "true", "false", "exists(", "fresh()", "expired()", "row.", '"-'),
]


@pytest.fixture(scope="module")
def documents():
    return [generate_random_model(seed) for seed in range(MODEL_COUNT)]


def get_label(value):
    return value if isinstance(value, str) else type(value).__name__


def iter_features(document):
    for external in document["externals"].values():
        yield from (("external", option) for option in external)
        yield "external idempotency", external["idempotency"]
    for service in document["services"].values():
        for table in service["tables"].values():
            yield from (("table", option) for option in table)
            yield "initial", get_label(table.get("initial"))
    for _, operation in iter_operations(document):
        fields = get_message(document, operation)["fields"]
        yield from (("type", get_label(field_type)) for field_type in fields.values())
        for name, requirement in operation.get("requires", {}).items():
            options = requirement if isinstance(requirement, dict) else [str(requirement)]
            yield from ((name, option) for option in options)
        for step in iter_steps(operation["steps"]):
            kind = next((kind for kind in STEP_OPTIONS if kind in step), None)
            yield from ((kind, option) for option in step)
            yield from ((option, get_label(value)) for option, value in step.items())


def has_cycle(document):
    successors = {}
    for name, operation in iter_operations(document):
        successors.setdefault(operation.get("subscribe"), set()).add(name)
        successors[name] = {
            s.get("publish", s.get("call", "")) for s in iter_steps(operation["steps"])
        }
    return any(
        name in successors.get(third, ())
        for name, _ in iter_operations(document)
        for first in successors[name]
        for second in successors.get(first, set()) - {name}
        for third in successors.get(second, ())
    )


def test_models_are_valid_and_reproducible(documents):
    assert all(map(is_valid_document, documents))
    assert [generate_random_model(seed) for seed in range(20)] == documents[:20]
    assert len({json.dumps(document) for document in documents}) > 0.95 * MODEL_COUNT


def test_every_feature_is_generated(documents):
    features = {feature for document in documents for feature in iter_features(document)}
    expected = {
        (subject, option)
        for subject, options in (*STEP_OPTIONS.items(), *OPTION_VALUES.items())
        for option in options.split()
    }
    assert expected - features == set()
    text = json.dumps(documents)
    assert [fragment for fragment in EXPRESSION_FRAGMENTS if fragment not in text] == []
    assert '"call": "billing.' in text
    assert any("bounds" in document for document in documents)
    assert any(len(document["services"]) > 2 for document in documents)
    assert any(map(has_cycle, documents))


def test_every_fact_value_is_generated(documents):
    generated = {
        (section, attribute, str(document["runtime"][section][name][attribute]))
        for document in documents
        for section, name, attribute in get_fact_paths(document)
    }
    expected = {
        (section, attribute, str(value))
        for (section, attribute), definition in FACTS.items()
        for value in (*definition.choices, *FACT_VALUES.get(section, {}).get(attribute, ()))
        if definition.operation_kinds and not definition.is_partial
    }
    assert expected - generated == set()
    assert any(not get_fact_paths(document) for document in documents)


@pytest.mark.parametrize("name", EXTENSIONS)
def test_extension_changes_some_model(documents, name):
    rng = random.Random(name)
    assert any(apply_extension(document, name, rng) != document for document in documents[:300])


@pytest.mark.parametrize("kind", EDITS)
def test_edit_returns_a_valid_changed_copy(documents, kind):
    rng = random.Random(kind)
    applied_count = 0
    for document in documents[:150]:
        original = copy.deepcopy(document)
        edited = apply_random_edit(document, rng, kind)
        assert document == original != edited
        assert is_valid_document(edited)
        EDITS[kind](original, rng)
        applied_count += original != document
    assert applied_count > 0


def test_remove_random_facts_removes_only_facts(documents):
    rng = random.Random(0)
    for document in filter(get_fact_paths, documents[:200]):
        edited = remove_random_facts(document, rng)
        assert set(get_fact_paths(edited)) < set(get_fact_paths(document))
        assert {**edited, "runtime": None} == {**document, "runtime": None}
        assert is_valid_document(edited)
