"""The rules know that two types of one channel never have one identity, and assume no more."""

import pytest

from retrycheck.lints.constructs.message_types import iter_typed_forms
from retrycheck.premises.slicing import build_requirement_slice
from retrycheck.rules.prove import prove_by_rule
from retrycheck.rules.separate_types import separate_type_keys
from retrycheck.semantics.bounds.relaxation import admit_later_rows
from retrycheck.slices.normalization import normalize_slice
from tests.support.models import load_text
from tests.support.rule_oracle import find_proof_error

MODEL = """
topics:
  events:
    fields: {event_id: string, order_id: string}
    identity: IDENTITY
    messages: {paid: {}, shipped: {}}
externals:
  ledger: {idempotency: by_key}
services:
  shop:
    tables:
      inbox: {key: id, bookkeeping: true, initial: absent}
      totals: {key: order_id, columns: {paid: int, shipped: int}, initial: present}
    operations:
      record:
        subscribe: events
        steps:
          - {call: ledger, key: input.KEY, as: entry}
          - transaction:
              - {insert: inbox, key: input.KEY, on_conflict: ignore, as: is_new}
              - if: is_new and input.message == paid
                then: {update: totals, key: input.order_id, set: {paid: row.paid + 1}}
              - if: is_new and input.message == shipped
                then: {update: totals, key: input.order_id, set: {shipped: row.shipped + 1}}
runtime: {operations: {shop.record: {delivery: at_least_once}}}
"""


def list_forms(requirement, identity="event_id", key="event_id"):
    model = load_text(MODEL.replace("IDENTITY", identity).replace("KEY", key)).model
    slice_ = normalize_slice(build_requirement_slice(model, f"shop.record/{requirement}"))
    forms = [normalize_slice(form.slice) for form in iter_typed_forms(slice_, ())]
    assert [len(form.peers) for form in forms] == [1, 1]
    return forms


@pytest.mark.parametrize("requirement", ["idempotency", "recoverability", "race_freedom"])
def test_search_confirms_the_rule_for_each_type(requirement):
    for form in list_forms(requirement):
        assert (proof := prove_by_rule(form)) is not None
        assert find_proof_error(form, proof) == (None, True)
        assert admit_later_rows(form).tables["inbox"].initial == "absent"


@pytest.mark.parametrize(
    "options", [{"key": "order_id"}, {"identity": "[event_id, message]"}], ids=["key", "identity"]
)
def test_keys_that_two_types_can_share_stay_as_they_are(options):
    for form in list_forms("recoverability", **options):
        assert separate_type_keys(form) == form
        assert prove_by_rule(form) is None
        assert admit_later_rows(form).tables["inbox"].initial == "any"
