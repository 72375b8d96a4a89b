"""What the token of one component may declare, given the head and the other components."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest import mock

import pytest

from retrycheck.model.errors import InvalidModelError
from retrycheck.model.syntax.parsing import parse_file
from retrycheck.schema.policy import Owners
from retrycheck.service.planner.ownership import list_foreign_edits, list_imposed_edits
from retrycheck.service.planner.session import PlannerMemory, PlannerSession
from retrycheck.service.storage.runs import Ownership
from retrycheck.service.storage.transactions import DamagedDataError
from tests.service.test_projects import (
    DUPLICATING_SUBSCRIBER,
    PUBLISHER,
    SUBSCRIBER,
    TOPIC,
    Project,
)
from tests.support.api import Api
from tests.support.nodes import BELIEVE_STORE
from tests.support.stores import Store

ORDERS = "topics: {orders: {fields: {id: string}, identity: id}}"
BILLING = """
externals: {psp: {idempotency: by_key}}
services: {billing: {operations: {charge: {subscribe: orders, steps: {call: psp}}}}}
runtime: {operations: {billing.charge: {pool: workers}}}
"""
REQUEST = "request: {fields: {id: string}, identity: id}"
MAIL = f"services: {{mail: {{operations: {{send: {{{REQUEST}, steps: {{return: ok}}}}}}}}}}"
PUBLISHING_MAIL = MAIL.replace("return: ok", "publish: orders, values: {id: input.id}")
SUBSCRIBING_MAIL = MAIL.replace(REQUEST, "subscribe: orders")
POOL_USE = "runtime: {operations: {mail.send: {pool: workers}}}"
SERIAL_POOL = "runtime: {pools: {workers: {concurrency: 1}}}"
WIDE_POOL = SERIAL_POOL.replace("1", "8")
ORDERED_TOPIC = "runtime: {topics: {orders: {ordering: total}}}"
UNORDERED_TOPIC = ORDERED_TOPIC.replace("total", "none")
FIFO_TOPIC = ORDERED_TOPIC.replace("ordering: total", "preset: {broker: sqs_fifo, key: id}")
SERVICE_FACT = "runtime: {services: {billing: {lock_wait: bounded}}}"
OPT_OUT = "services: {billing: {operations: {charge: {requires: {idempotency: false}}}}}"


def parse_parts(component, texts):
    files = (parse_file(f"{component}/{i}.yaml", text.encode()) for i, text in enumerate(texts))
    return [part for file in files for part in file.parts]


def is_refused(head_texts, texts, other_texts):
    parts = parse_parts("own", texts) + parse_parts("other", other_texts)
    return bool(list_foreign_edits("own/", parts, parse_parts("own", head_texts)))


@pytest.mark.parametrize(
    ("old_facts", "facts", "other_texts"),
    [
        ([SERIAL_POOL], [WIDE_POOL], [MAIL, POOL_USE]),
        ([], [SERVICE_FACT], [MAIL, "services: {billing: {}}"]),
        ([ORDERED_TOPIC], [UNORDERED_TOPIC], [ORDERS, SUBSCRIBING_MAIL]),
        ([ORDERED_TOPIC], [ORDERED_TOPIC], [ORDERS, PUBLISHING_MAIL]),
        ([], [ORDERED_TOPIC], [SUBSCRIBING_MAIL]),
        ([], ["topics: {orders: {fields: {note: string}}}"], [SUBSCRIBING_MAIL]),
        (["bounds: {retries: 0}"], [], [MAIL]),
        (["bounds: {retries: 3}"], ["bounds: {retries: 3}"], [MAIL]),
    ],
)
def test_newcomer_does_not_freeze_the_declarations_of_an_owner(old_facts, facts, other_texts):
    assert not is_refused([ORDERS, BILLING, *old_facts], [ORDERS, BILLING, *facts], other_texts)


@pytest.mark.parametrize(
    ("head_texts", "texts"),
    [
        ([MAIL, "bounds: {retries: 3}"], [MAIL]),
        (["bounds: {items: 3}"], []),
        ([MAIL], [MAIL, "bounds: {inputs: 64}"]),
        ([MAIL], [MAIL, "bounds: {inputs: 2}"]),
        ([MAIL], [MAIL, "services: {billing: {description: Taken.}}"]),
        ([MAIL], [MAIL, POOL_USE, SERIAL_POOL]),
        ([MAIL, SERIAL_POOL], [MAIL, SERIAL_POOL]),
        ([MAIL], [ORDERS, SUBSCRIBING_MAIL, ORDERED_TOPIC]),
        ([PUBLISHING_MAIL, ORDERED_TOPIC], [MAIL, ORDERED_TOPIC]),
        ([PUBLISHING_MAIL, ORDERED_TOPIC], [ORDERS, SUBSCRIBING_MAIL, ORDERED_TOPIC]),
        ([MAIL], [MAIL, "services: {billing: {}}", SERVICE_FACT]),
        ([MAIL, OPT_OUT], [MAIL, OPT_OUT]),
        ([MAIL, OPT_OUT.replace("idempotency: false", "ordering: {key: id}")], [MAIL]),
    ],
)
def test_component_changes_nothing_that_the_checks_of_another_read(head_texts, texts):
    assert is_refused(head_texts, texts, [ORDERS, BILLING])


@pytest.mark.parametrize("texts", [[SERIAL_POOL], ["services: {billing: {}}", SERVICE_FACT]])
def test_component_declares_no_facts_for_a_later_one(texts):
    assert is_refused([], [MAIL, *texts], [])


@pytest.mark.parametrize("member", ["retention: 24h", "outcomes: [ok, declined]"])
@pytest.mark.parametrize("copies", [[], ["externals: {psp: {idempotency: by_key}}"]])
def test_component_deletes_no_member_that_it_holds_for_another(member, copies):
    head_texts = [MAIL, f"externals: {{psp: {{{member}}}}}"]
    for head_copies in ([], copies):
        assert is_refused(head_texts + head_copies, [MAIL, *copies], [ORDERS, BILLING])
    assert not is_refused([MAIL, *copies], [MAIL], [ORDERS, BILLING])


def test_component_may_delete_an_opt_out_that_it_holds_for_another():
    assert not is_refused([MAIL, OPT_OUT], [MAIL], [ORDERS, BILLING])


@pytest.mark.parametrize(
    ("text", "is_imposed"),
    [
        (OPT_OUT, True),
        (SERVICE_FACT, True),
        ("runtime: {operations: {billing.charge: {delivery: at_most_once}}}", True),
        ("externals: {psp: {on_duplicate: known}}", True),
        ("bounds: {retries: 0}", True),
        (ORDERS, False),
        (POOL_USE, False),
        ("bounds: {retries: 2}", False),
    ],
)
def test_foreign_edit_in_the_head_is_reported_unless_it_has_the_project_scope(text, is_imposed):
    parts = parse_parts("billing", [ORDERS, BILLING]) + parse_parts("mail", [MAIL, text])
    assert bool(list_imposed_edits("billing/", parts, {"mail/"})) == is_imposed
    assert list_imposed_edits("billing/", parts, set()) == []


def test_opt_out_that_an_earlier_release_admitted_passes_no_double_charge(sqlite_deployment):
    server = sqlite_deployment.start_server(prelude=BELIEVE_STORE)
    sqlite_deployment.start_workers(server)
    admin, mail = (
        Project(Api(server.url, sqlite_deployment.create_token(name, f"--scope={scope}")), "shop")
        for name, scope in (("admin", "publish:shop/*"), ("mail", "publish:shop/mail"))
    )
    admin.publish("dispatch", TOPIC + SUBSCRIBER)
    admin.publish("mail", OPT_OUT.replace("billing", "dispatch").replace("charge", "book"))
    with contextlib.closing(Store(sqlite_deployment.store_url)) as store:
        store.query("UPDATE components SET project_scope_at = NULL")
        assert admin.wait_for_error(admin.submit("dispatch", f"{TOPIC}{SUBSCRIBER}#")["id"]) is None
        store.query("UPDATE components SET publisher = 'former' WHERE name = 'mail'")
        sqlite_deployment.create_token("former", "--scope=publish:shop/*")
        store.query(
            "UPDATE tokens SET revoked_at = created_at, created_at = 0 WHERE submitter = 'former'"
        )
        assert (
            admin.wait_for_error(admin.submit("dispatch", f"{TOPIC}{SUBSCRIBER}##")["id"]) is None
        )
        store.query("UPDATE components SET publisher = 'mail' WHERE name = 'mail'")
    error = admin.wait_for_error(admin.submit("dispatch", TOPIC + DUPLICATING_SUBSCRIBER)["id"])
    assert ("mail/model.yaml:1:" in error, "must be published again" in error) == (True, True)
    assert "error" not in mail.publish("mail", MAIL)
    run = admin.submit("dispatch", TOPIC + DUPLICATING_SUBSCRIBER)
    assert admin.get_verdict(run["id"], "dispatch.book/idempotency") != "proven"


def test_component_cannot_lower_the_bounds_of_others_by_its_removal(cluster):
    project = Project(Api(cluster.url, cluster.token))
    project.publish("dispatch", TOPIC + SUBSCRIBER)
    project.publish("mail", "bounds: {retries: 2}")
    token = cluster.create_token("mail", f"--scope=publish:{project.name}/mail")
    error = Project(Api(cluster.url, token), project.name).publish("mail", None)["error"]
    assert "deleting this from the head lowers `bounds.retries`" in error
    assert sorted(project.get_head()) == ["dispatch", "mail"]


def test_pending_publication_of_a_restricted_token_blocks_no_submission(cluster):
    project = Project(Api(cluster.url, cluster.token))
    project.publish("dispatch", TOPIC + SUBSCRIBER)
    project.publish("mail", "services: {dispatch: {operations: {book: {bounds: {retries: 2}}}}}")
    token = cluster.create_token("mail", f"--scope=publish:{project.name}/mail")
    assert "error" in Project(Api(cluster.url, token), project.name).publish("mail", MAIL)
    run = project.submit("dispatch", f"{TOPIC}{SUBSCRIBER}#")
    assert project.wait_for_error(run["id"]) is None


def create_restricted_project(cluster, project, component):
    token = cluster.create_token(component, f"--scope=publish:{project.name}/{component}")
    return Project(Api(cluster.url, token), project.name)


def test_finished_run_of_the_same_files_excuses_no_foreign_edit(cluster):
    project = Project(Api(cluster.url, cluster.token))
    mail = create_restricted_project(cluster, project, "mail")
    project.publish("dispatch", TOPIC + SUBSCRIBER)
    mail.publish("mail", MAIL)
    opt_out = OPT_OUT.replace("billing", "dispatch").replace("charge", "book")
    assert project.wait_for_error(project.submit("mail", opt_out)["id"]) is None
    assert "this token may not" in (mail.wait_for_error(mail.submit("mail", opt_out)["id"]) or "")


@pytest.mark.parametrize(
    ("head_texts", "texts"),
    [
        ([MAIL], [PUBLISHING_MAIL, ORDERED_TOPIC]),
        ([MAIL], [PUBLISHING_MAIL, UNORDERED_TOPIC]),
        ([MAIL], [ORDERS, PUBLISHING_MAIL, ORDERED_TOPIC]),
        ([ORDERS, PUBLISHING_MAIL], [ORDERS, PUBLISHING_MAIL, ORDERED_TOPIC]),
        ([ORDERS, PUBLISHING_MAIL, UNORDERED_TOPIC], [ORDERS, PUBLISHING_MAIL, ORDERED_TOPIC]),
        ([ORDERS, PUBLISHING_MAIL, UNORDERED_TOPIC], [ORDERS, PUBLISHING_MAIL, FIFO_TOPIC]),
        ([ORDERS, SUBSCRIBING_MAIL, UNORDERED_TOPIC], [ORDERS, SUBSCRIBING_MAIL, ORDERED_TOPIC]),
    ],
)
def test_new_publisher_does_not_take_over_the_facts_of_a_topic(head_texts, texts):
    assert is_refused(head_texts, texts, [ORDERS, BILLING])


@pytest.mark.parametrize(
    ("head_facts", "facts", "other_texts"),
    [
        ([], ORDERED_TOPIC, [BILLING]),
        ([], UNORDERED_TOPIC, [ORDERS, BILLING]),
        ([ORDERED_TOPIC], FIFO_TOPIC, [ORDERS, BILLING]),
        ([FIFO_TOPIC], ORDERED_TOPIC.replace("total", "{key: id}"), [ORDERS, BILLING]),
    ],
)
def test_publisher_declares_the_facts_of_its_own_topic_or_none_stronger(
    head_facts, facts, other_texts
):
    texts = [ORDERS, PUBLISHING_MAIL]
    assert not is_refused(texts + head_facts, [*texts, facts], other_texts)


def test_new_outbox_does_not_order_the_topic_of_another_component():
    mail = PUBLISHING_MAIL.replace("publish: orders", "publish: orders, outbox: relay")
    texts = [mail, "runtime: {outboxes: {mail.relay: {ordering: preserved}}}"]
    others = [ORDERS, BILLING, ORDERED_TOPIC]
    for head_texts in ([MAIL], [PUBLISHING_MAIL], [mail]):
        assert is_refused(head_texts, texts, others)
    assert not is_refused(texts, texts, others)
    assert not is_refused([MAIL], texts, [ORDERS, BILLING])
    assert not is_refused([MAIL], [*texts, ORDERS, ORDERED_TOPIC], [BILLING])
    declared_order = ORDERED_TOPIC.replace("ordering: total", "publish_order: preserved")
    assert not is_refused([MAIL], texts, [*others, declared_order])


def test_component_supplies_no_facts_to_a_later_user_of_its_pool():
    texts = [MAIL, POOL_USE, WIDE_POOL]
    assert is_refused(texts, [MAIL, POOL_USE, SERIAL_POOL], [ORDERS, BILLING])
    exclusive_pool = SERIAL_POOL.replace("concurrency: 1", "handoff: exclusive")
    assert is_refused(texts, [*texts, exclusive_pool], [ORDERS, BILLING])


def test_component_does_not_strengthen_the_facts_of_a_shared_external():
    external = "externals: {psp: {idempotency: by_key}}"
    old, new = (
        [MAIL, external, f"runtime: {{externals: {{psp: {{late_calls: {value}}}}}}}"]
        for value in ("possible", "excluded")
    )
    assert is_refused(old, new, [ORDERS, BILLING])
    assert not is_refused(new, old, [ORDERS, BILLING])


def test_stronger_fact_of_a_shared_topic_needs_the_project_scope_once(cluster):
    project = Project(Api(cluster.url, cluster.token))
    orders = create_restricted_project(cluster, project, "orders")
    # Equal files in the same cluster would give the runs of other tests another base.
    project.publish("dispatch", f"{TOPIC}{SUBSCRIBER}# {project.name}")
    assert "error" not in orders.publish("orders", TOPIC + PUBLISHER)
    text = TOPIC + PUBLISHER + ORDERED_TOPIC.replace("orders", "shipments")
    error = orders.publish("orders", text)["error"]
    assert "may not strengthen it" in error
    assert orders.wait_for_error(orders.submit("orders", text)["id"]) == error
    assert "error" not in project.publish("orders", text)
    assert "error" not in orders.publish("orders", f"{text}\n#")


def test_damaged_head_excuses_no_foreign_edit():
    class Files:
        async def read_files(self, channel, manifest, frames):
            if manifest == b"head":
                raise DamagedDataError("a stored file is damaged")
            return {"billing/a.yaml": (ORDERS + BILLING).encode(), "mail/a.yaml": OPT_OUT.encode()}

    run = SimpleNamespace(
        manifest=b"run", head_manifest=b"head", frames={}, ownership=Ownership("mail", ["mail"])
    )
    run.owners = Owners()
    with pytest.raises(InvalidModelError, match="this token may not"):
        asyncio.run(PlannerSession(mock.Mock(), PlannerMemory(files=Files()))._check_ownership(run))


@pytest.mark.parametrize("column", ["revoked_at", "expires_at"])
def test_invalid_token_of_the_publisher_excuses_no_foreign_edit(sqlite_deployment, column):
    sqlite_deployment.create_token("mail", "--scope=publish:shop/*")
    with contextlib.closing(Store(sqlite_deployment.store_url)) as store:
        store.query(f"UPDATE tokens SET {column} = 1 WHERE submitter = 'mail'")
    server = sqlite_deployment.start_server(prelude=BELIEVE_STORE)
    sqlite_deployment.start_workers(server)
    dispatch, mail = (
        Project(
            Api(server.url, sqlite_deployment.create_token(name, f"--scope=publish:shop/{name}")),
            "shop",
        )
        for name in ("dispatch", "mail")
    )
    dispatch.publish("dispatch", TOPIC + SUBSCRIBER)
    mail.publish("mail", MAIL)
    run = mail.submit("mail", OPT_OUT.replace("billing", "dispatch").replace("charge", "book"))
    assert "publish:PROJECT/*" in (mail.wait_for_error(run["id"]) or "")


def add_fields(text, count, prefix="note"):
    fields = "".join(f"{prefix}{index}: {{optional: int}}, " for index in range(count))
    return text.replace("fields: {", "fields: {" + fields, 1)


@pytest.mark.parametrize(
    ("head_count", "count", "text", "other_text", "is_expected"),
    [
        (0, 1, SUBSCRIBING_MAIL, PUBLISHING_MAIL, True),
        (0, 1, MAIL, PUBLISHING_MAIL, True),
        (1, 1, SUBSCRIBING_MAIL, PUBLISHING_MAIL, False),
        (0, 1, SUBSCRIBING_MAIL, SUBSCRIBING_MAIL, False),
        (0, 499, PUBLISHING_MAIL, PUBLISHING_MAIL, False),
        (0, 997, PUBLISHING_MAIL, PUBLISHING_MAIL, True),
        (0, 997, MAIL, SUBSCRIBING_MAIL, True),
        (499, 500, MAIL, SUBSCRIBING_MAIL, True),
    ],
)
def test_copy_of_a_topic_leaves_names_and_room_to_its_publisher(
    head_count, count, text, other_text, is_expected
):
    head_texts, texts = ([add_fields(ORDERS, each), text] for each in (head_count, count))
    other_texts = [ORDERS, other_text.replace("mail", "shop")]
    assert is_refused(head_texts, texts, other_texts) == is_expected


def test_subscriber_does_not_lengthen_the_lists_of_other_components():
    topic = ORDERS.replace("fields: {", "fields: {lines: {list_of: string}, ")
    texts = [SUBSCRIBING_MAIL.replace("steps:", "bounds: {items: 16}, steps:")]
    assert is_refused([MAIL], texts, [topic, BILLING])
    lines = "topics: {orders: {fields: {lines: {list_of: string}}}}"
    assert is_refused([MAIL], texts, [ORDERS, lines, BILLING])
    assert not is_refused(texts, texts, [topic, BILLING])
    assert not is_refused([MAIL], texts, [ORDERS, BILLING])
    assert not is_refused([MAIL], [*texts, topic], [BILLING])


def test_copy_does_not_freeze_a_declaration_that_spans_two_files():
    texts = [ORDERS, BILLING, "topics: {orders: {fields: {note: {optional: int}}}}"]
    assert not is_refused(texts, [f"# moved\n{text}" for text in texts], [ORDERS])
    assert is_refused(texts, [text.replace("int", "string") for text in texts], [ORDERS])
    assert is_refused(texts[:2], texts, [ORDERS])


def test_new_copy_of_an_external_gains_no_member_of_another_component():
    copy, part = (
        "externals: {psp: {idempotency: by_key}}",
        "externals: {psp: {on_mismatch: replay}}",
    )
    assert is_refused([], [ORDERS, BILLING], [copy, part])
    assert not is_refused([], [ORDERS, BILLING], [copy])


def test_copy_with_many_fields_blocks_no_other_component(cluster):
    project = Project(Api(cluster.url, cluster.token))
    orders, mail = (create_restricted_project(cluster, project, n) for n in ("orders", "mail"))
    assert "error" not in orders.publish("orders", f"{TOPIC}{PUBLISHER}# {project.name}")
    assert "this token may not add" in mail.publish("mail", add_fields(TOPIC, 997))["error"]
    text = add_fields(TOPIC, 3, "extra") + PUBLISHER
    assert orders.wait_for_error(orders.submit("orders", text)["id"]) is None
    assert "error" not in orders.publish("orders", text)


def test_component_does_not_use_up_the_manifest_of_its_project(cluster):
    project = Project(Api(cluster.url, cluster.token))
    orders, mail = (create_restricted_project(cluster, project, n) for n in ("orders", "mail"))

    def create_files(count):
        # JSON doubles each quotation mark, so a file takes over 2,000 bytes of the manifest.
        return {'"' * 1000 + f"{index:05}.yaml": "" for index in range(count)}

    text = f"{TOPIC}{PUBLISHER}# {project.name}"
    assert "error" not in orders.publish("orders", text)
    assert "may use only half" in mail.publish("mail", "", files=create_files(15_900))["error"]
    assert "error" not in orders.publish("orders", "", files=create_files(400) | {"a.yaml": text})
    assert project.list_pending_components() == ["mail"]


def test_copy_of_an_external_does_not_block_its_first_declarer(cluster):
    project = Project(Api(cluster.url, cluster.token))
    dispatch, mail = (create_restricted_project(cluster, project, n) for n in ("dispatch", "mail"))
    text = f"{TOPIC}{SUBSCRIBER}# {project.name}"
    dispatch.publish("dispatch", text)
    mail.publish("mail", "externals: {carrier: {idempotency: by_key}}")
    assert "error" not in dispatch.publish("dispatch", text.replace("by_key", "none"))


SALE = "flows: {sale: {key: id, counters: paid, invariant: row.paid <= 1}}"
PSP_COPY = "externals: {psp: {idempotency: by_key, %s}}"


@pytest.mark.parametrize(
    ("text", "is_expected"),
    [
        ("flows: {sale: {assume: {invariant: row.paid == 0}}}", True),
        ("flows: {sale: {accept: {reason: r}}}", True),
        (PSP_COPY % "accept: {reason: r}", True),
        (PSP_COPY % "bounds: {faults: 0}", True),
        ("bounds: {faults: 1}", True),
        (PSP_COPY % "once_per: id", False),
        (SALE.replace("sale", "own"), False),
        (MAIL.replace("steps:", "counts: {sale.paid: input.id}, steps:"), False),
    ],
)
def test_component_can_count_but_not_change_the_intent_of_another(text, is_expected):
    others = [ORDERS, BILLING, SALE, PSP_COPY % "once_per: id"]
    assert is_refused([], [text], others) == is_expected
