"""Families of small slices for the features whose effect random handlers seldom make visible."""

from itertools import product

from tests.support import fault_slices
from tests.support.dense_slices import ISOLATION_LEVELS
from tests.support.tiny_models import build_slice


def iter_waiting_slices():
    """An urgent input fails until another has run, which the order of the topic can prevent."""
    steps = """[{read: empty, key: all, as: r},
                {if: input.urgent and not exists(r), then: [{fail: early}]},
                {insert: empty, key: all, on_conflict: ignore}]"""
    orderings = ("", *(f"topics: {{events: {{ordering: {o}}}}}" for o in ("total", "none")))
    for after_failure, ordering in product(("", "block", "requeue"), orderings):
        yield build_slice(
            steps,
            "recoverability: resumable",
            fields="id: string, urgent: bool",
            is_request=False,
            facts=after_failure and f"after_failure: {after_failure}",
            runtime=ordering,
            inputs=2,
            concurrency=1,
            redeliveries=0,
        )


def iter_rejection_slices():
    """A request is rejected on a busy lock or on a conflict, before or after its work."""
    rejection = "[{return: conflict, rejected: true}]"
    work = "{call: keyed, key: input.id, required: true}"
    lock = f"lock: l, key: input.order, lifetime: session, on_busy: {rejection}"
    claim = "{insert: empty, key: input.order, on_conflict: ignore, as: won}"
    handlers = (
        f"{{{lock}, steps: [{work}]}}",
        f"{work}, {{{lock}, steps: []}}",
        f"{claim}, {{if: not won, then: {rejection}}}, {work}",
    )
    for steps, level in product(handlers, ("resumable", "atomic")):
        yield build_slice(
            f"[{steps}]",
            f"recoverability: {level}",
            fields="id: string, order: string",
            inputs=2,
            retries=0,
            redeliveries=0,
        )


def iter_upsert_slices():
    """An upsert meets an existing row, with and without `set` and `where`."""
    options = ("", ", where: row.n < 1", ", set: {n: row.n + 1}")
    for value, option in product(("1", "r.n + 1", "null"), options):
        upsert = f"{{insert: counters, key: input.id, on_conflict: update, values: {{n: {value}}}"
        yield build_slice(f"[{{read: counters, key: input.id, as: r}}, {upsert}{option}}}]")


def iter_write_skew_slices():
    """A transaction writes another row than the one that it checks, as does its peer."""
    for isolation in ("snapshot", "serializable"):
        steps, peer_steps = (
            f"""[{{isolation: {isolation}, transaction: [
                   {{read: {checked}, key: all, as: r}},
                   {{if: r.n == 0, then: [{{update: {written}, key: all, set: {{n: 1}}}}]}}]}}]"""
            for checked, written in (("counters", "others"), ("others", "counters"))
        )
        yield build_slice(steps, peer=peer_steps, inputs=2, retries=0, redeliveries=0)


def iter_row_lock_slices():
    """A peer meets a row that a transaction has locked or written, at each isolation level.

    The peer runs only while the named lock is busy. Otherwise it could reach the same states by
    running first. After its commit, the holder locks the row again.
    """
    lock = "lock: l, key: all, lifetime: session, steps: []"
    holders = (
        "{read: t, key: all, for_update: true}",
        "{insert: t, key: all, on_conflict: update}",
    )
    contenders = ("{insert: t, key: all, on_conflict: ignore}", "{delete: t, key: all}")
    for isolation, holder, contender in product(ISOLATION_LEVELS, holders, contenders):
        holding = f"{holder}, {{{lock}}}, {{read: others, key: all}}"
        steps, peer_steps = (
            f"{{isolation: {isolation}, transaction: [{each}]}}" for each in (holding, contender)
        )
        yield build_slice(
            f"[{steps}, {{delete: t, key: all}}]",
            "result_replay: true",
            fields="id: unique",
            tables="t: {key: id}",
            peer=f"[{{{lock}, on_busy: [{peer_steps}]}}]",
            inputs=2,
            retries=0,
            redeliveries=0,
        )


FOCUSED_SLICES = {
    "waiting": iter_waiting_slices,
    "rejections": iter_rejection_slices,
    "upserts": iter_upsert_slices,
    "write_skew": iter_write_skew_slices,
    "row_locks": iter_row_lock_slices,
    "faults": fault_slices.iter_fault_slices,
    "deadlocks": fault_slices.iter_deadlock_slices,
    "races": fault_slices.iter_race_slices,
    "prefix_reads": fault_slices.iter_prefix_slices,
    "continuations": fault_slices.iter_continuation_slices,
    "expiry": fault_slices.iter_expiry_slices,
    "consumer_values": fault_slices.iter_consumer_value_slices,
}
