"""Which edits the gate reports while a component of a project is pending."""

import json

import pytest

from retrycheck.report.settings import ViewSettings
from retrycheck.report.view import create_view
from retrycheck.schema.pending import PendingNames, may_contain_name, scan_names
from tests.support.reports import render_files, render_run_page

MESSAGE = {"fields": {"id": "string"}, "identity": "id"}
VALUES = {"id": "input.id"}
# `api` calls `orders`, whose topic `dispatch` and `mail` subscribe to.
OPERATIONS = {
    "api": {"request": MESSAGE, "steps": [{"call": "orders.run", "values": VALUES}]},
    "orders": {"request": MESSAGE, "steps": [{"publish": "placed", "values": VALUES}]},
    "dispatch": {"subscribe": "placed", "steps": []},
    "mail": {"subscribe": "placed", "steps": []},
}


def render_project(edited_component=None, omitted_component=None):
    files = {"topics/a.json": {"topics": {"placed": MESSAGE}}}
    for name, operation in OPERATIONS.items():
        steps = [{"let": {"id": "input.id"}}] * (name == edited_component) + operation["steps"]
        service = {"operations": {"run": operation | {"steps": steps}}}
        files[f"{name}/a.json"] = {"services": {name: service}}
    return render_files(
        {
            name: json.dumps(file).encode()
            for name, file in files.items()
            if name != f"{omitted_component}/a.json"
        }
    )


@pytest.mark.parametrize(
    ("edited", "pending", "expected_ids"),
    [
        ("api", "dispatch", ["api.run"]),
        ("dispatch", "api", ["dispatch.run"]),
        ("mail", "dispatch", []),
        ("api", "unpublished", []),
        (None, "dispatch", []),
    ],
)
def test_gate_reports_the_edits_on_a_path_with_a_pending_component(edited, pending, expected_ids):
    settings = ViewSettings(pending_components={pending: PendingNames()})
    comparison = create_view(render_project(edited), render_project(), settings).comparison
    assert [change.id for change in comparison.regressions] == expected_ids


def test_gate_reports_each_edited_user_of_a_declaration_of_a_pending_component():
    settings = ViewSettings(pending_components={"topics": PendingNames()})
    view = create_view(render_project("dispatch"), render_project(None, "mail"), settings)
    assert [change.id for change in view.comparison.regressions] == ["dispatch.run", "mail.run"]


@pytest.mark.parametrize(
    ("pending_text", "expected_components"),
    [
        ("subscribe: placed", ["api", "orders"]),
        ('{"subscribe":"placed", "steps": [', ["api", "orders"]),
        ("- publish: 'placed' # again", ["dispatch", "mail"]),
        ("- {call: orders.run}", ["orders", "dispatch", "mail"]),
        ("name: &topic placed\nsubscribe: *topic", ["api", "orders", "dispatch", "mail"]),
        ("runtime: {topics: {placed: {ordering: none}}}", ["orders", "dispatch", "mail"]),
        ("runtime: {}\ntopics: {placed: {}}\nservices: {subscribe: placed}", ["api", "orders"]),
        ("topics: {placed: {identity: other}}", ["orders", "dispatch", "mail"]),
        ("subscribe: placed.v2", []),
        (None, ["api", "orders", "dispatch", "mail"]),
    ],
)
def test_gate_follows_the_names_in_pending_files(pending_text, expected_components):
    settings = ViewSettings(pending_components={"new": pending_text and scan_names([pending_text])})
    views = {
        name: create_view(render_project(name), render_project(), settings) for name in OPERATIONS
    }
    assert [name for name in views if views[name].comparison.regressions] == expected_components


def test_scan_lists_each_copy_of_an_external_and_decodes_escapes():
    assert "psp" in scan_names(["externals: {psp: {idempotency: none}}"]).subjects
    assert scan_names([r'{"subscribe":"\u006frders\/v\x31"}']).inputs == {"orders/v1"}


def test_scan_lists_the_facts_that_pending_files_remove():
    assert "placed" in scan_names([], ["runtime:\n  topics:\n    placed: {}"]).subjects


@pytest.mark.parametrize("name", ["orders:placed/v-1.0", "orders placed", "größe", "a,b"])
def test_scan_misses_no_name(name):
    assert may_contain_name(scan_names([json.dumps({"subscribe": name})]).inputs, name)


def test_page_shows_the_regression_of_the_gate():
    page = render_run_page(
        render_project("api"), render_project(), pending_components={"mail": PendingNames()}
    )
    assert b"1 regression against the base" in page


def test_scan_follows_an_alias():
    text = "x-providers: &providers\n  psp: {idempotency: none}\nexternals: *providers\n"
    assert "psp" in scan_names([text]).subjects


def test_word_in_a_pending_declaration_is_not_the_name_of_a_service():
    names = scan_names(["externals:\n  smtp: {description: Sends mail}\nservices: {}"])
    settings = ViewSettings(pending_components={"new": names})
    view = create_view(render_project("mail"), render_project(), settings)
    assert not view.comparison.regressions


@pytest.mark.parametrize(("topic", "expected_ids"), [("placed", ["orders.run"]), ("other", [])])
def test_gate_reports_a_fact_that_only_a_pending_subscriber_reads(topic, expected_ids):
    def render_publisher(ordering):
        document = {
            "topics": {"placed": MESSAGE},
            "services": {"orders": {"operations": {"run": OPERATIONS["orders"]}}},
            "runtime": {"topics": {"placed": {"ordering": ordering}}},
        }
        return render_files({"orders/a.json": json.dumps(document).encode()})

    settings = ViewSettings(pending_components={"new": scan_names([f"subscribe: {topic}"])})
    view = create_view(render_publisher("none"), render_publisher("total"), settings)
    assert [change.id for change in view.comparison.regressions] == expected_ids


@pytest.mark.parametrize(
    ("section", "name", "edited_facts", "expected_id"),
    [
        ("outboxes", "orders.events", {"ordering": "none"}, "orders.run"),
        ("topics", "imported", {"ordering": "none"}, "topic imported"),
        ("pools", "serial", {"concurrency": 8}, "pool serial"),
    ],
)
def test_gate_reports_other_facts_of_a_pending_subscriber(section, name, edited_facts, expected_id):
    steps = {"transaction": [{"publish": "placed", "outbox": "events", "values": VALUES}]}
    document = {
        "topics": {"placed": MESSAGE, "imported": MESSAGE},
        "services": {"orders": {"operations": {"run": {"request": MESSAGE, "steps": steps}}}},
        "runtime": {
            "topics": {"placed": {"ordering": "total"}, "imported": {"ordering": "total"}},
            "outboxes": {"orders.events": {"ordering": "preserved"}},
            "pools": {"serial": {"concurrency": 1}},
        },
    }
    base = render_files({"orders/a.json": json.dumps(document).encode()})
    document["runtime"][section][name] = edited_facts
    report = render_files({"orders/a.json": json.dumps(document).encode()})
    reader = "subscribe: placed\nsubscribe: imported\nruntime: {operations: {a.b: {pool: serial}}}"
    for text, expected_ids in ((reader, [expected_id]), ("subscribe: other", [])):
        components = {"new": scan_names([text])}
        view = create_view(report, base, ViewSettings(pending_components=components))
        assert [change.id for change in view.comparison.regressions] == expected_ids
        page = render_run_page(report, base, pending_components=components)
        assert (b"1 regression against the base" in page) == bool(expected_ids)


@pytest.mark.parametrize(
    ("section", "name", "members", "expected_id"),
    [
        ("externals", "cards", {"idempotency": "none"}, "external cards"),
        ("externals", "cards", {"retention": "1h"}, "external cards"),
        ("topics", "placed", {"fields": {"id": "string", "amount": "int"}}, "topic placed"),
    ],
)
def test_gate_reports_a_declaration_that_only_a_pending_component_uses(
    section, name, members, expected_id
):
    document = {"topics": {"placed": MESSAGE}, "externals": {"cards": {"idempotency": "by_key"}}}
    base = render_files({"orders/a.json": json.dumps(document).encode()})
    document[section][name] = document[section][name] | members
    report = render_files({"orders/a.json": json.dumps(document).encode()})
    for text, expected_ids in (("subscribe: placed\ncall: cards", [expected_id]), ("call: a", [])):
        settings = ViewSettings(pending_components={"new": scan_names([text])})
        view = create_view(report, base, settings)
        assert [change.id for change in view.comparison.regressions] == expected_ids


@pytest.mark.parametrize(("once_per", "is_blocked"), [("id", True), ("step", False)])
def test_pending_call_of_an_external_with_an_entity_key_concerns_its_callers(once_per, is_blocked):
    def render_steps(*steps):
        externals = {"psp": {"idempotency": "by_key", "once_per": once_per}}
        operations = {"run": {"request": MESSAGE, "steps": list(steps)}}
        model = {"externals": externals, "services": {"billing": {"operations": operations}}}
        return render_files({"billing/a.json": json.dumps(model).encode()})

    reports = render_steps({"call": "psp", "key": "input.id"}), render_steps()
    settings = ViewSettings(pending_components={"new": scan_names(["- {call: psp, key: other"])})
    assert bool(create_view(*reports, settings).comparison.regressions) == is_blocked
