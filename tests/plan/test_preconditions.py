"""The hazard on deferred writes handles conditions at the limits of the language."""

import pytest

from retrycheck.plan.hazards.collection import iter_hazards
from retrycheck.plan.index import ModelIndex
from tests.support.models import load_document

MESSAGE = {"fields": {"id": "string", "account": "string"}, "identity": "id"}
PUBLISH = {"publish": "debits", "values": {"id": "input.id", "account": "input.account"}}
LONG_MATCH = [
    {"match": "seen.balance", "cases": {str(number): [{"return": "no"}] for number in range(150)}},
    PUBLISH,
]
NESTED_BINDINGS = [
    {"let": {"test0": "seen.balance > 0"}},
    *({"let": {f"test{n + 1}": " and ".join([f"test{n}"] * 30)}} for n in range(100)),
    {"if": "test100", "then": [PUBLISH]},
]


@pytest.mark.parametrize("steps", [LONG_MATCH, NESTED_BINDINGS], ids=["match", "bindings"])
def test_large_condition_gives_the_hazard(steps):
    read = {"read": "accounts", "key": "input.account", "as": "seen"}
    debit = {"update": "accounts", "key": "input.account", "set": {"balance": "row.balance - 1"}}
    service = {
        "tables": {"accounts": {"key": "account", "columns": {"balance": "int"}}},
        "operations": {
            "withdraw": {"request": MESSAGE, "steps": [read, *steps]},
            "debit": {"subscribe": "debits", "steps": [debit]},
        },
    }
    document = {"topics": {"debits": MESSAGE}, "services": {"bank": service}}
    index = ModelIndex(load_document(document).model)
    hazards = iter_hazards(index.relations, index.profiles["bank"])
    assert {(each.operation, each.kind) for each in hazards} == {("bank.withdraw", "repeats_test")}
