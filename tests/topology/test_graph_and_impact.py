"""`graph` and `impact`, on the booking saga."""

import json

import pytest

from retrycheck.cli.main import main
from tests.support.models import REPOSITORY_ROOT

SAGA_PATH = REPOSITORY_ROOT / "tests/intent/flows/booking_fix.yaml"
AMBIGUOUS_MODEL = """
topics: {'a "b"': {fields: {id: string}, identity: id}, mail: {fields: {id: string}, identity: id}}
externals: {mail: {idempotency: by_key}}
services:
  desk:
    owner: sales
    operations:
      send: {subscribe: mail, steps: [{call: mail, key: input.id}]}
runtime: {operations: {desk.send: {pool: workers}}, pools: {workers: {concurrency: 2}}}
"""


@pytest.fixture
def run_json(capsys):
    def run_json(*arguments, path=SAGA_PATH):
        assert main([*arguments, str(path), "--format=json"]) == 0
        return json.loads(capsys.readouterr().out)

    return run_json


@pytest.fixture
def ambiguous_path(tmp_path):
    (tmp_path / "model.yaml").write_text(AMBIGUOUS_MODEL)
    return tmp_path / "model.yaml"


def list_operations(graph):
    return [node["name"] for node in graph["nodes"] if node["kind"] == "operation"]


def list_users(impact):
    return [use["operation"] for use in impact["uses"]]


def test_whole_graph_has_services_in_place_of_operations(run_json):
    graph = run_json("graph")
    assert {node["kind"] for node in graph["nodes"]} == {"service", "topic", "external", "flow"}
    assert [
        (edge["relation"], edge["target"], edge["location"]["line"])
        for edge in graph["edges"]
        if edge["source"] == "service:carrier"
    ] == [
        ("calls", "external:shipping_line", 79),
        ("counts", "flow:booking_saga", 79),
        ("publishes", "topic:space_results", 81),
    ]


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        (["--from=carrier.reserve"], ["billing.refund", "booking.on_space", "carrier.reserve"]),
        (["--from=carrier", "--depth=1"], ["booking.on_space", "carrier.reserve"]),
        (["--from=space_results", "--depth=1"], ["booking.on_space"]),
        (["--from=psp", "--depth=0"], ["billing.charge"]),
    ],
)
def test_graph_follows_sends_from_a_name(run_json, options, expected):
    graph = run_json("graph", *options)
    assert list_operations(graph) == expected
    ends = {edge[end] for edge in graph["edges"] for end in ("source", "target")}
    assert ends == {node["id"] for node in graph["nodes"]}


@pytest.mark.parametrize(
    ("format_name", "expected"), [("mermaid", '[/"a #34;b#34;"/]'), ("dot", r'label="a \"b\""')]
)
def test_name_stays_text(capsys, ambiguous_path, format_name, expected):
    assert main(["graph", str(ambiguous_path), "--format", format_name]) == 0
    assert expected in capsys.readouterr().out


def test_impact_of_a_topic_has_both_directions(run_json):
    impact = run_json("impact", "space_requests")
    assert list_users(impact) == ["booking.on_charge", "carrier.reserve"]
    assert impact["upstream"] == ["billing.charge", "booking.create"]
    assert impact["downstream"] == ["booking.on_space", "billing.refund"]
    assert impact["flows"] == ["booking_saga"]


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("booking.bookings", ["booking.create", "booking.on_charge", "booking.on_space"]),
        ("runtime.externals.psp.late_calls", ["billing.charge"]),
        ("runtime.operations.billing.refund.delivery", ["billing.refund"]),
        ("runtime.services.billing.lock_wait", ["billing.charge", "billing.refund"]),
        (
            "runtime.outboxes.booking.events.ordering",
            ["booking.create", "booking.on_charge", "booking.on_space"],
        ),
    ],
)
def test_impact_lists_the_users_of_a_table_or_a_fact(run_json, name, expected):
    assert list_users(run_json("impact", name)) == expected


def test_impact_of_a_pool_lists_its_operations(run_json, ambiguous_path):
    impact = run_json("impact", "runtime.pools.workers.handoff", path=ambiguous_path)
    assert (list_users(impact), impact["owners"]) == (["desk.send"], {"sales": ["desk"]})


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("mail", "write `external:mail` or `topic:mail`"),
        ("desk.snd", "did you mean `desk.send`?"),
        ("runtime.topics.mail.order", "topics has `ordering`"),
        ("runtime.pools.other.handoff", "no operation uses `other`"),
    ],
)
def test_unusable_name_gets_a_hint(capsys, ambiguous_path, name, expected):
    assert main(["impact", name, str(ambiguous_path)]) == 2
    assert expected in capsys.readouterr().err
