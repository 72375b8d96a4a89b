"""Families of small slices for the faults, marks and consumers that each have a feature."""

from itertools import product

from tests.support.tiny_models import build_slice

RESUMABLE = "recoverability: resumable"
CALL = "{call: keyed, key: input.id}"
CLAIM = "{insert: inbox, key: input.id, on_conflict: ignore, as: is_new}"
INCREMENT = "update: counters, key: input.id, set: {n: row.n + 1}"
REJECT = "{return: refused, rejected: true}"
EXTERNALS = "forgetful: {idempotency: by_key, retention: 1h}, store: {idempotency: overwrite}"
TABLES = """
    jobs: {key: id, columns: {status: [new, running, done]}, initial: absent},
    stock: {key: id, columns: {free: int}, initial: {free: 1}, invariant: row.free >= 0}
"""
ENQUEUE = "{insert: jobs, key: input.id, values: {status: new}, on_conflict: ignore}"
FINISH = "{update: jobs, key: input.id, set: {status: done}}"
SINGLE_ATTEMPTS = {"inputs": 2, "retries": 0, "redeliveries": 0}


def iter_fault_slices():
    """Late calls, lost connections, errors, retention, overwrites, lag and compensation."""
    lock = "lock: l, key: input.id, lifetime: session"
    handlers = (
        f"""{{{lock}, steps: [{{lookup: plain, key: input.id, as: found}},
            {{if: not exists(found), then: [{{call: plain, key: input.id}}]}}]}}""",
        f"{CLAIM}, {{if: is_new, then: [{{{INCREMENT}, on_error: [{{{INCREMENT}}}]}}]}}",
        "{insert: empty, key: input.id, on_conflict: ignore, on_error: [{return: ok}]}",
        "{call: forgetful, key: input.id}",
        "{call: store, key: input.id, values: {content: fresh()}}",
        f"""{{{lock}, steps: [{{read: inbox, key: input.id, lagging: true, as: seen}},
            {{if: not exists(seen), then: [{{transaction: [{CLAIM}, {{{INCREMENT}}}]}}]}}]}}""",
        f"""{{call: keyed, key: input.id, as: hold}}, {{call: rates, as: rate}},
            {{if: rate.outcome == high, then: [
                {{call: strict, key: input.id, compensates: hold}}, {REJECT}]}}""",
    )
    for steps, requires in product(handlers, ("idempotency: true", RESUMABLE)):
        yield build_slice(f"[{steps}]", requires, externals=EXTERNALS, redeliveries=0)


def iter_deadlock_slices():
    """Two operations take two named locks, or two row locks, in opposite orders."""
    named = "[{lock: A, key: all, lifetime: session, steps: [{lock: B, key: all, STEPS}]}]"
    rows = """[{transaction: [{update: A, key: all, set: {n: 1}},
                              {update: B, key: all, set: {n: 1}}]}]"""
    for template in (named.replace("STEPS", "lifetime: session, steps: []"), rows):
        steps, peer_steps = (
            template.replace("A", first).replace("B", second)
            for first, second in (("counters", "others"), ("others", "counters"))
        )
        yield build_slice(steps, RESUMABLE, peer=peer_steps, **SINGLE_ATTEMPTS)


def iter_race_slices():
    """A check and a decrement of one row, with and without a lock or a guard."""
    options = product(("false", "true"), ("", "where: row.free > 0,"))
    for (for_update, guard), name in product(options, ("race_freedom", "invariants")):
        steps = f"""[{{transaction: [{{read: stock, key: all, for_update: {for_update}, as: r}},
            {{if: r.free > 0, then: [
                {{update: stock, key: all, {guard} set: {{free: row.free - 1}}}}]}}]}}]"""
        yield build_slice(steps, f"{name}: true", tables=TABLES, **SINGLE_ATTEMPTS)


def iter_continuation_slices():
    """A poller or a subscriber finishes a job, and reads a table that its parent does not."""
    publish = "{publish: sent, values: {id: input.id, note: x}}"
    consumers = (
        (ENQUEUE, "poll: {table: jobs, where: row.status == new}"),
        (f"{{transaction: [{ENQUEUE}, {publish}]}}", "subscribe: sent"),
    )
    handlers = (f"{CALL}, {FINISH}", f"{FINISH}, {{read: others, key: all}}, {{call: plain}}")
    for (steps, source), handler in product(consumers, handlers):
        for requires in ("idempotency: true", RESUMABLE):
            yield build_slice(
                f"[{steps}]",
                requires,
                tables=TABLES,
                operations=f"work: {{{source}, steps: [{handler}]}}",
                **SINGLE_ATTEMPTS | {"inputs": 1},
            )


def iter_prefix_slices():
    """An input adds a row while the rows under its prefix stay below a limit."""
    steps = """[{isolation: ISOLATION, transaction: [
        {read: loads, prefix: all, OPTIONS sum: row.weight, as: loaded},
        {if: loaded.sum < 2, then: [{insert: loads, key: [all, input.id], values: {weight: 1},
            on_conflict: update}]}]}]"""
    table = "loads: {key: [truck, id], columns: {weight: int}, initial: any}"
    requirements = ("race_freedom: true", "serialization: {key: group}")
    reads = (
        ("read_committed", ""),
        ("serializable", "where: row.id != input.id,"),
        ("serializable", "lagging: true,"),
    )
    for (isolation, options), requires in product(reads, requirements):
        yield build_slice(
            steps.replace("ISOLATION", isolation).replace("OPTIONS", options),
            requires,
            fields="id: string, group: [only]",
            tables=table,
            **SINGLE_ATTEMPTS,
        )


def iter_expiry_slices():
    """The initial rows of a table with `retention` vanish, also under a poller."""
    table = "kept: {key: id, columns: {is_done: bool}, initial: present, retention: 1h}"
    mark = "{update: kept, key: input.id, where: not row.is_done, set: {is_done: true}, as: is_new}"
    upsert = "{insert: kept, key: input.id, values: {is_done: true}, on_conflict: update}"
    poller = f"work: {{poll: {{table: kept, where: not row.is_done}}, steps: [{CALL}, {mark}]}}"
    handlers = (f"{mark}, {{if: is_new, then: [{CALL}]}}", f"{CALL}, {upsert}")
    for steps, requires, operations in product(
        handlers, ("idempotency: true", RESUMABLE), ("", poller)
    ):
        yield build_slice(
            f"[{steps}]", requires, tables=table, operations=operations, redeliveries=0
        )


def iter_consumer_value_slices():
    """A consumer inspects a call's result, and another operation publishes its messages."""
    publish = "{publish: sent, values: {id: input.id, note: x}}"
    compare = f"{{call: keyed, key: input.id, as: r}}, {{if: r.id != input.id, then: [{FINISH}]}}"
    claim = f"{{transaction: [{CLAIM}, {{if: is_new, then: [{FINISH}]}}]}}"
    poll = "poll: {table: jobs, where: row.status == new}"
    other = f"other: {{request: {{fields: {{id: string}}, identity: id}}, steps: [{publish}]}}"
    consumers = (
        (ENQUEUE, f"work: {{{poll}, steps: [{compare}]}}", 1),
        (f"{publish}, {ENQUEUE}", f"work: {{subscribe: sent, steps: [{claim}]}}, {other}", 2),
    )
    for steps, operations, input_count in consumers:
        yield build_slice(
            f"[{steps}]",
            RESUMABLE,
            tables=TABLES,
            operations=operations,
            concurrency=1,
            **SINGLE_ATTEMPTS | {"inputs": input_count},
        )
