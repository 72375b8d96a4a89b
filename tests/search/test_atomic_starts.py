"""A search with atomic starts proves only what the exact one does, and steps aside otherwise.

RETRYCHECK_MODEL_COUNT and RETRYCHECK_SEED select a longer or another sample.
"""

import contextlib
import random

import pytest
from msgspec.structs import replace

from retrycheck.model.errors import InvalidModelError
from retrycheck.search.engine import Reduction, lower_search
from retrycheck.search.kernel.enums import Precision
from retrycheck.slices.searches import ScenarioSearch
from tests.search.test_relaxation import search_slice
from tests.support.kernel_searches import search_all
from tests.support.random_slices import list_random_slices
from tests.support.search_checks import compare_with_plain_search, is_supported, list_seeds
from tests.support.solver_slices import FAMILIES, generate_solver_slice
from tests.support.tiny_models import build_slice

MEMORY_BYTES = 16 << 20
EXACT_REDUCTIONS = tuple(set(Reduction) - {Reduction.RELAXATION})
UNPOOLED_REDUCTIONS = tuple(set(Reduction) - {Reduction.POOLS})
FIELDS = "id: string, group: [one]"
TABLES = "items: {key: id, columns: {n: int, version: int}, initial: {n: 0, version: 0}}"
READ = "{read: items, key: input.group, as: item}"
CLAIM = "{insert: empty, key: input.id, values: {n: item.n}, on_conflict: ignore, as: is_new}"
OVERWRITE = "{update: items, key: input.group, set: {n: item.n + 1}}"
SWAP = (
    "{update: items, key: input.group, where: row.version == item.version, as: is_swapped, "
    "set: {n: item.n + 1, version: item.version + 1}}, {if: not is_swapped, then: {fail: busy}}"
)
SEND = "{read: empty, key: input.id, as: own}, {call: keyed, key: input.id, values: {n: own.n}}"
PROPERTIES = [
    "idempotency: true",
    "race_freedom: true",
    "race_freedom: true",
    "recoverability: resumable",
    "result_replay: true",
    "serialization: {key: group}",
]


def build_counter_slice(steps, requires, **options):
    bounds = {"inputs": 3, "concurrency": 3, "retries": 1, "redeliveries": 1}
    return build_slice(steps, requires, fields=FIELDS, tables=TABLES, **bounds | options)


def guard_write(write):
    return f"{CLAIM}, {{if: is_new, then: [{write}]}}"


@pytest.mark.parametrize(
    ("steps", "requires", "expected_code", "expected_precision"),
    [
        (
            f"[{READ}, {{transaction: [{guard_write(SWAP)}]}}, {SEND}]",
            "race_freedom: true",
            None,
            Precision.ATOMIC,
        ),
        (
            f"[{{isolation: snapshot, transaction: [{READ}, {guard_write(OVERWRITE)}]}}, {SEND}]",
            "idempotency: true",
            None,
            Precision.ATOMIC,
        ),
        # A lost update is idempotent, but no new attempt would write the outdated value.
        (
            f"[{READ}, {{transaction: [{guard_write(OVERWRITE)}]}}, {SEND}]",
            "idempotency: true",
            None,
            Precision.RELAXED,
        ),
        # The third call needs two attempts that have both read before the first write.
        (
            f"[{READ}, {{if: item.n == 0, then: ["
            "{update: items, key: input.group, set: {n: row.n + 1}}]}]",
            "invariants: true",
            "broken-invariant",
            Precision.FUSED,
        ),
    ],
    ids=["compare-and-set", "snapshot", "lost update", "two outdated attempts"],
)
def test_leaf_stays_atomic_only_if_an_outdated_attempt_does_nothing_new(
    steps, requires, expected_code, expected_precision, monkeypatch
):
    tables = TABLES.replace("initial:", "invariant: [row.n <= 2], initial:")
    slice_ = build_slice(
        steps,
        requires,
        fields=FIELDS,
        tables=tables if expected_code else TABLES,
        inputs=3,
        concurrency=3,
        retries=0,
        redeliveries=0,
    )
    assert search_slice(slice_, monkeypatch) == (expected_code, expected_precision)


def test_atomic_starts_remove_states_from_the_relaxed_search():
    steps = f"[{READ}, {{transaction: [{guard_write(SWAP)}]}}, {SEND}]"
    search = ScenarioSearch(build_counter_slice(steps, "idempotency: true"), "may", True)
    atomic_count, relaxed_count = (
        sum(record.state_count for record in search_all(lower_search(search, reductions)).records)
        for reductions in (
            UNPOOLED_REDUCTIONS,
            set(UNPOOLED_REDUCTIONS) - {Reduction.ATOMIC_STARTS},
        )
    )
    assert 2 * atomic_count < relaxed_count


def generate_optimistic_steps(rng):
    """Reads come first, and may be outdated when the attempt has its first effect."""
    reads = [
        rng.choice([READ, READ, READ.replace("}", ", for_update: true}")]),
        *rng.sample(
            [
                "{read: empty, key: input.id, as: seen}, {if: exists(seen), then: {return: ok}}",
                "{if: item.n > 1, then: {return: full}}",
                "{read: others, key: input.group, as: last}, {if: last.n > 0, then: {return: ok}}",
            ],
            rng.randint(0, 2),
        ),
    ]
    writes = [
        SWAP,
        SWAP,
        OVERWRITE,
        "{update: items, key: input.group, where: row.n < 2, set: {n: row.n + 1}}",
        "{update: others, key: input.group, set: {n: item.n}}",
        "{insert: log, key: input.group, values: {n: item.n}}",
        "{publish: sent, outbox: events, values: {id: input.id, note: a}}",
        "{delete: empty, key: input.id}",
    ]
    write = ", ".join(rng.sample(writes, rng.randint(1, 2)))
    body = [guard_write(write) if rng.random() < 0.8 else write]
    inner_count = rng.randint(0, len(reads))
    isolation = rng.choice(["read_committed", "snapshot", "serializable", "mysql_repeatable_read"])
    steps = [
        *reads[: len(reads) - inner_count],
        f"{{isolation: {isolation}, transaction: "
        f"[{', '.join(reads[len(reads) - inner_count :] + body)}]}}",
    ]
    if rng.random() < 0.15:
        lifetime = rng.choice(["session", "ttl"])
        steps = [f"{{lock: item, key: input.group, lifetime: {lifetime}, steps: [{steps.pop()}]}}"]
    endings = [SEND, SEND + ", {return: ok, values: {n: own.n}}", "{call: plain}", "{return: ok}"]
    return f"[{', '.join([*steps, rng.choice(endings)])}]"


def generate_optimistic_slice(seed):
    rng = random.Random(seed)
    while True:
        with contextlib.suppress(InvalidModelError):
            return build_counter_slice(
                generate_optimistic_steps(rng),
                rng.choice(PROPERTIES),
                peer=generate_optimistic_steps(rng) if rng.random() < 0.3 else None,
                runtime="services: {shop: {connection_loss: excluded, lock_wait: bounded}}"
                * (rng.random() < 0.7),
                retries=rng.randint(0, 1),
                redeliveries=rng.randint(0, 1),
            )


def compare_slice(slice_, seed):
    semantics = random.Random(seed).choice(["may", "must"])
    scenario_search = ScenarioSearch(slice_, semantics, use_reductions=True)
    return compare_with_plain_search(
        scenario_search, [UNPOOLED_REDUCTIONS], 5, MEMORY_BYTES, seed, EXACT_REDUCTIONS
    )


@pytest.mark.parametrize("seed", list_seeds(40))
def test_optimistic_handler_has_the_findings_of_the_exact_search(seed):
    assert compare_slice(generate_optimistic_slice(seed), seed) > 0


@pytest.mark.parametrize("seed", list_seeds(12))
def test_random_handler_has_the_findings_of_the_exact_search(seed):
    family = sorted(FAMILIES)[seed % len(FAMILIES)]
    slices = [generate_solver_slice(family, seed), *list_random_slices(seed, 1)]
    slices = filter(is_supported, slices)
    bounds = {"concurrency": 3, "retries": seed % 2, "redeliveries": 1}
    assert sum(compare_slice(replace(s, bounds=replace(s.bounds, **bounds)), seed) for s in slices)
