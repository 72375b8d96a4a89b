"""The first declarer of a topic or an external owns it, whoever repeats the declaration."""

import json

import pytest
import yaml

from retrycheck.model.loader import ModelLoader
from retrycheck.model.syntax.parsing import parse_file
from retrycheck.service.planner.copies import list_copies, remove_copies
from tests.service.test_ownership import create_restricted_project
from tests.service.test_projects import PUBLISHER, SUBSCRIBER, TOPIC, Project
from tests.support.api import Api

MAIL = """
topics:
  shipments:  # The copy, with an ü.
    fields: {shipment_id: string}
    identity: shipment_id
  letters: {fields: {id: string}, identity: id}
externals: {carrier: {idempotency: by_key}, mailer: {idempotency: by_key}}
services:
  mail:
    operations:
      send: {subscribe: shipments, steps: [{call: mailer, key: input.shipment_id}]}
"""
HEAD = {"orders/a.yaml": TOPIC + PUBLISHER, "dispatch/a.yaml": SUBSCRIBER}


def remove_new_copies(head, name, text, owners=None):
    files = {key: value.encode() for key, value in (head | {name: text}).items()}
    parts = [part for source in files.items() for part in parse_file(*source).parts]
    copies = list_copies(parts, [], [name.partition("/")[0]], owners or {})
    return remove_copies(files, copies, lambda f: ModelLoader().load(f).model.content_hash)


@pytest.mark.parametrize(
    "text",
    [MAIL, MAIL.replace("\n", "\r\n"), f"\ufeff{MAIL}", json.dumps(yaml.safe_load(MAIL), indent=1)],
    ids=["yaml", "crlf", "byte order mark", "json"],
)
def test_copies_are_removed_and_the_other_lines_stay(text):
    (content,) = remove_new_copies(HEAD, "mail/a.yaml", text).values()
    document = yaml.safe_load(content)
    assert (list(document["topics"]), list(document["externals"])) == (["letters"], ["mailer"])
    assert content.decode().splitlines()[-4:] == text.splitlines()[-4:]
    assert content.count(b"\n") == text.count("\n")


@pytest.mark.parametrize(
    "text",
    [
        """topics:
  shipments: {fields: &fields {shipment_id: string}, identity: shipment_id}
  letters: {fields: *fields, identity: shipment_id}
""",
        """topics:
  shipments: &topic
    fields:
      shipment_id: "string"
    identity: shipment_id
  letters: *topic
""",
        """topics:
  letters: &topic {fields: {shipment_id: string}, identity: shipment_id}
  shipments: *topic
""",
    ],
    ids=["anchor in the copy", "anchor of the copy", "alias"],
)
def test_copy_with_an_anchor_or_an_alias_is_removed(text):
    (content,) = remove_new_copies(HEAD, "mail/a.yaml", text).values()
    assert yaml.safe_load(content) == {
        "topics": {"letters": yaml.safe_load(text)["topics"]["letters"]}
    }
    assert content.count(b"\n") == text.count("\n")


def test_copy_that_adds_a_field_stays():
    text = MAIL.replace("{shipment_id: string}", "{shipment_id: string, note: {optional: string}}")
    document = yaml.safe_load(remove_new_copies(HEAD, "mail/a.yaml", text)["mail/a.yaml"])
    assert ("shipments" in document["topics"], list(document["externals"])) == (True, ["mailer"])


def test_subscriber_that_came_first_owns_no_topic_of_a_publisher():
    head, text = {"mail/a.yaml": MAIL}, TOPIC + PUBLISHER
    assert remove_new_copies(head, "orders/a.yaml", text) == {}
    owners = {"topics": {"shipments": "orders"}}
    assert list(remove_new_copies(head, "orders/a.yaml", text, owners)) == ["mail/a.yaml"]


def test_owner_changes_a_field_that_a_copy_repeats_but_does_not_use(cluster):
    project = Project(Api(cluster.url, cluster.token))
    orders, mail = (create_restricted_project(cluster, project, n) for n in ("orders", "mail"))
    publisher = PUBLISHER.replace("input.order_id}", "input.order_id, note: null}")
    old, new = (f"shipment_id: string, note: {{optional: {kind}}}" for kind in ("string", "int"))
    assert "error" not in orders.publish(
        "orders", TOPIC.replace("shipment_id: string", old) + publisher
    )
    assert "error" not in mail.publish("mail", MAIL.replace("shipment_id: string", old))
    text = TOPIC.replace("shipment_id: string", new) + publisher
    assert orders.wait_for_error(orders.submit("orders", text)["id"]) is None
    assert "error" not in orders.publish("orders", text)
    assert "error" in mail.publish("mail", MAIL.replace("shipment_id: string", old))
    assert "error" not in mail.publish("mail", MAIL.replace("shipment_id: string", new))
    # A copy does not inherit the declaration.
    assert "error" in orders.publish("orders", None)
