"""The type `{namespace: NAME, type: TYPE}` of a field or a column."""

import json

import pytest

from retrycheck.model.declarations import FieldType
from retrycheck.model.errors import InvalidModelError
from retrycheck.model.loader import ModelLoader
from tests.support.models import load_document


def create_document(field_type, **other_fields):
    fields = {"event_id": "string", "order_id": field_type, **other_fields}
    return {"topics": {"orders": {"fields": fields, "identity": "event_id"}}}


def load_copies(*documents):
    files = {f"{index}.json": json.dumps(copy).encode() for index, copy in enumerate(documents)}
    return ModelLoader().load(files).model


@pytest.mark.parametrize(
    ("inner", "expected"),
    [
        ({}, FieldType("string", namespace="orders")),
        ({"type": "unique"}, FieldType("unique", namespace="orders")),
        ({"type": {"optional": "int"}}, FieldType("int", optional=True, namespace="orders")),
    ],
)
def test_namespace_wraps_a_type(inner, expected):
    model = load_document(create_document({"namespace": "orders", **inner})).model
    assert model.topics["orders"].fields["order_id"] == expected


def test_member_of_an_element_has_a_namespace_or_is_named_so():
    members = {"namespace": "string", "sku": {"namespace": "articles"}}
    fields = load_document(create_document({"list_of": members})).model.topics["orders"].fields
    assert fields["order_id[0].namespace"] == FieldType("string")
    assert fields["order_id[0].sku"] == FieldType("string", namespace="articles")


@pytest.mark.parametrize(
    ("field_type", "message"),
    [
        ({"namespace": "orders", "type": "bool"}, "needs a string or an integer"),
        ({"optional": {"namespace": "orders"}}, "only as the whole type"),
        ({"namespace": None}, "expected a name"),
    ],
)
def test_invalid_namespace_is_refused(field_type, message):
    with pytest.raises(InvalidModelError, match=message):
        load_document(create_document(field_type))


def create_table_document(column_type):
    return {"services": {"shop": {"tables": {"t": {"key": "id", "columns": {"c": column_type}}}}}}


def test_column_has_a_namespace():
    model = load_document(create_table_document({"namespace": "orders", "type": "int"})).model
    assert model.services["shop"].tables["t"].columns["c"] == FieldType("int", namespace="orders")


@pytest.mark.parametrize(
    ("column_type", "message"),
    [
        ({"namespace": "messages"}, "cannot have the namespace `messages`"),
        ({"namespace": "orders", "type": "unique"}, "unique"),
    ],
)
def test_column_with_the_type_of_a_message_is_refused(column_type, message):
    with pytest.raises(InvalidModelError, match=message):
        load_document(create_table_document(column_type))


@pytest.mark.parametrize("other_fields", [{}, {"note": {"optional": "string"}}])
def test_copy_of_a_topic_may_omit_a_namespace(other_fields):
    declared = create_document({"namespace": "orders"}, **other_fields)
    copies = [create_document("string"), declared, create_document("string", **other_fields)]
    expected = load_copies(declared)
    for model in (load_copies(*copies), load_copies(*copies[::-1])):
        assert (model.topics, model.content_hash) == (expected.topics, expected.content_hash)


def test_copies_of_a_topic_must_agree_on_a_namespace():
    copies = (create_document({"namespace": name}) for name in ("orders", "invoices"))
    with pytest.raises(InvalidModelError, match=r"fields\.order_id\.namespace"):
        load_copies(*copies)
