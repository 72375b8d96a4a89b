"""Builds the slice of a small service from the steps of its operations."""

import yaml

from retrycheck.premises.slicing import build_goal_slice, build_requirement_slice
from retrycheck.relations.index import ModelIndex
from retrycheck.schema.goals import Goal
from tests.support.composed_models import EXTERNALS, MESSAGE, TABLES
from tests.support.models import load_document

SERIAL = {"pool": "workers", "routing": {"key": "key"}, "after_failure": "block"}
MORE_EXTERNALS = {
    "strict": {"idempotency": "by_key", "on_duplicate": "conflict"},
    "store": {"idempotency": "overwrite"},
}
INSERT_INBOX = "{insert: inbox, key: [own, input.id], on_conflict: ignore, as: is_new}"
INCREMENT = "{update: totals, key: input.key, set: {total: row.total + 1}}"
CHARGE = "{call: psp, key: input.id}"
DECLINABLE = (
    "{call: bank, key: input.id, as: r}, {if: r.outcome == declined, then: [{return: declined}]}"
)
ANNOUNCE = "{publish: events, outbox: out, values: {id: fresh(), key: input.key}}"
PAY = "{update: orders, key: input.key, where: row.status == new, set: {status: paid}, as: paid}"
ADVANCE = (
    "{update: positions, key: input.key, where: row.version < input.version,"
    " set: {version: input.version}, as: advanced}"
)
CLAIM = """
    {insert: claims, key: [own, input.id], values: {stage: started}, on_conflict: ignore, as: won},
    {if: not won, then: [
        {read: claims, key: [own, input.id], as: claim},
        {if: claim.stage == done, then: [{return: ok}]},
        {if: not expired(), then: [{fail: in_progress}]}]}"""
CHECK_THEN_INSERT = f"""
    {{read: inbox, key: [own, input.id], as: seen}},
    {{if: not exists(seen), then: [{INCREMENT}, {INSERT_INBOX}]}}"""
FINISH_CLAIM = "{update: claims, key: [own, input.id], set: {stage: done}}"


def wrap_in_transaction(steps, isolation="read_committed"):
    return f"{{transaction: [{steps}], isolation: {isolation}}}"


def wrap_in_inbox(steps):
    return wrap_in_transaction(f"{INSERT_INBOX}, {{if: is_new, then: [{steps}]}}")


def wrap_in_lock(steps, lifetime="session", key="input.key", on_busy=None):
    handler = "" if on_busy is None else f", on_busy: [{on_busy}]"
    return f"{{lock: order, key: {key}, lifetime: {lifetime}, steps: [{steps}]{handler}}}"


def build_case_slice(
    requirement,
    steps,
    peer=None,
    *,
    facts=None,
    service_facts=None,
    external_facts=None,
    tables=None,
    is_request=False,
    others=None,
    pollers=None,
    bounds=None,
):
    """Return the slice of `shop.own`. `steps`, `peer` and `others` are YAML lists without brackets.

    `requirement` is an entry of `requires` or a `Goal`. `facts` apply to every operation, and
    `external_facts` to `psp`. `tables` holds options that replace those of the standard tables.
    `pollers` maps a table to the `where` and the steps of a poller.
    """
    handlers = {"own": steps, **({"peer": peer} if peer else {}), **(others or {})}
    text = " ".join(handlers.values())
    optional_fields = {"version": "sequence", "urgent": "bool", "items": {"list_of": "unique"}}
    fields = MESSAGE["fields"] | {n: t for n, t in optional_fields.items() if f"input.{n}" in text}
    message = {"fields": fields, "identity": "id"}
    trigger = {"request": message} if is_request else {"subscribe": "inputs"}
    operations = {n: {**trigger, "steps": yaml.safe_load(f"[{s}]")} for n, s in handlers.items()}
    for table, (where, body) in (pollers or {}).items():
        poll = {"table": table, "where": where}
        operations[f"poll_{table}"] = {"poll": poll, "steps": yaml.safe_load(f"[{body}]")}
    if not isinstance(requirement, Goal):
        operations["own"]["requires"] = requirement
    declared_tables = {n: t | (tables or {}).get(n, {}) for n, t in TABLES.items() if n in text}
    remote = {"operations": {"accept": {"request": MESSAGE, "steps": [{"return": "ok"}]}}}
    document = {
        "topics": {"inputs": message, "events": MESSAGE},
        "externals": EXTERNALS | MORE_EXTERNALS,
        "services": {
            "shop": {"tables": declared_tables, "operations": operations},
            "remote": remote,
        },
        "runtime": {
            "operations": {f"shop.{name}": facts or {} for name in handlers},
            "services": {"shop": service_facts or {}},
            "externals": {"psp": external_facts or {}},
            "pools": {"workers": {"concurrency": 1, "handoff": "exclusive"}},
            "topics": {
                "inputs": {
                    "ordering": {"key": "key"} if "pool" in (facts or {}) else "none",
                    "publish_order": "preserved",
                }
            },
        },
    }
    model = load_document(document).model
    if isinstance(requirement, Goal):
        return build_goal_slice(ModelIndex(model), requirement, bounds or {})
    return build_requirement_slice(model, f"shop.own/{next(iter(requirement))}", bounds)
