"""The kernel and the solver against the interpreter, on handlers that other generators rarely give.

RETRYCHECK_MODEL_COUNT and RETRYCHECK_SEED select a longer or another sample.
"""

import contextlib
import random
from collections import Counter

import pytest

from retrycheck.model.errors import InvalidModelError
from retrycheck.semantics.races.copies import Copies, find_copies
from tests.differential.test_kernel import compare_within_limit, list_samples
from tests.support.random_slices import list_seed_batches
from tests.support.solver_checks import compare_slice
from tests.support.solver_slices import ISOLATION_LEVELS
from tests.support.tiny_models import build_slice

STATE_LIMIT = 4000
TABLES = "items: {key: id, columns: {n: int, text: string}, initial: {n: 0}}"
READS = [
    f"{{read: items, key: input.group, as: item{option}}}"
    for option in ("", "", ", for_update: true", ", lagging: true")
]
WRITES = [
    "{update: items, key: input.group, set: {text: input.text}}",
    "{update: items, key: input.group, set: {n: row.n + 1}}",
    "{update: items, key: input.group, where: row.n < 1, set: {n: row.n + 1, text: input.text}}",
    "{insert: inbox, key: input.id, on_conflict: ignore, as: is_new}, "
    "{if: is_new, then: {update: items, key: input.group, set: {n: row.n + 1}}}",
]
SENDS = [
    "{call: cache, key: input.group, values: {text: input.text}}",
    "{call: cache, key: input.group, values: {text: null}, retry: true}",
]
USES = [
    "{call: cache, key: input.group, values: {text: item.text}}",
    "{if: item.n > 0, then: {call: cache, key: input.group, values: {text: full}}}",
    "{insert: empty, key: input.id, values: {n: item.n}, on_conflict: ignore}",
]


def generate_copying_steps(rng):
    steps = rng.sample([rng.choice(WRITES), rng.choice(WRITES + SENDS)], rng.randint(1, 2))
    if rng.random() < 0.6:
        steps.insert(rng.randint(0, len(steps)), rng.choice(READS))
        steps += [rng.choice(USES), *rng.sample(WRITES, rng.randint(0, 1))]
    start = rng.randrange(len(steps))
    end = rng.randint(start + 1, len(steps))
    block = ", ".join(steps[start:end])
    isolation = rng.choice(["read_committed", "snapshot", "mysql_repeatable_read"])
    steps[start:end] = rng.choice(
        [
            [block],
            [f"{{transaction: [{block}], isolation: {isolation}}}"],
            [f"{{lock: item, key: input.group, lifetime: session, steps: [{block}]}}"],
        ]
    )
    return f"[{', '.join(steps)}]"


def generate_copying_slice(rng):
    while True:
        with contextlib.suppress(InvalidModelError):
            if find_copies(slice_ := build_copying_slice(rng)) != Copies():
                return slice_


def build_copying_slice(rng):
    return build_slice(
        generate_copying_steps(rng),
        "race_freedom: true",
        fields="id: string, group: [only], text: string",
        tables=TABLES,
        externals="cache: {idempotency: overwrite}",
        facts="routing: round_robin",
        runtime=f"externals: {{cache: {{late_calls: {rng.choice(['possible', 'excluded'])}}}}}",
        peer=rng.choice([None, generate_copying_steps(rng)]),
        inputs=2,
    )


def generate_late_call_slice(rng):
    calls = [
        "{call: plain, retry: true}",
        "{call: keyed, key: input.id, on_timeout: []}",
        "{call: plain, on_timeout: [{publish: sent, values: {id: input.id, note: late}}]}",
        "{call: rates}",
    ]
    steps = ", ".join(rng.choices(calls, k=2))
    if rng.random() < 0.6:
        steps = f"{{lock: order, key: input.id, lifetime: session, steps: [{steps}]}}"
    return build_slice(
        f"[{steps}]",
        "serialization: {key: id}",
        is_request=False,
        facts=f"delivery: {rng.choice(['at_most_once', 'at_least_once'])}",
        runtime="services: {shop: {connection_loss: excluded}}",
    )


def generate_competing_slice(rng):
    """Two inputs compete for one row, and the loser can have done other work."""
    works = [
        "{call: keyed, key: input.id}",
        "{call: card, key: input.id}",
        "{publish: sent, values: {id: input.id, note: taken}}",
        "{insert: empty, key: input.id, values: {n: 1}, on_conflict: ignore}",
    ]
    steps = [*rng.sample(works, rng.randint(1, 2)), rng.choice(WRITES[1:3])]
    rng.shuffle(steps)
    branch = f"{{if: item.n < 1, then: [{', '.join(steps)}]}}"
    body = rng.choice(
        [
            f"{{transaction: [{rng.choice(READS[1:3])}, {branch}]}}",
            f"{{lock: item, key: input.group, lifetime: session, steps: [{READS[0]}, {branch}]}}",
        ]
    )
    return build_slice(
        f"[{', '.join([body, *rng.sample(works, rng.randint(0, 1))])}]",
        f"recoverability: {rng.choice(['resumable', 'atomic'])}",
        fields="id: string, group: [only], text: [only]",
        tables=TABLES,
        facts="routing: round_robin, delivery: at_least_once",
        inputs=2,
    )


def generate_statement_slice(rng):
    """Short transactions on one key, at any level. Each value that is read is returned."""
    table, key = rng.choice([("log", "input.group"), ("parts", "[input.group, first]")])
    insert = f"insert: {table}, key: {key}, values: {{n: VALUE}}"
    statements = [
        f"{{read: {table}, key: {key}, as: NAME}}",
        f"{{read: {table}, key: {key}, as: NAME}}",
        f"{{read: {table}, key: {key}, for_update: true, as: NAME}}",
        f"{{update: {table}, key: {key}, set: {{n: VALUE}}}}",
        f"{{delete: {table}, key: {key}}}",
        *[f"{{{insert}{', on_conflict: update' * (table == 'parts')}}}"] * 2,
    ]
    if table == "parts":
        statements.append("{read: parts, prefix: input.group, as: NAME}")

    def generate_steps(count):
        chosen = rng.choices(statements, k=count)
        steps = ", ".join(
            each.replace("NAME", f"read{index}").replace("VALUE", str(rng.randint(0, 1)))
            for index, each in enumerate(chosen)
        )
        values = ", ".join(
            f"value{index}: read{index}.{'count' if 'prefix' in each else 'n'}"
            for index, each in enumerate(chosen)
            if "NAME" in each
        )
        isolation = rng.choice([*ISOLATION_LEVELS, "serializable"])
        transaction = f"{{transaction: [{steps}], isolation: {isolation}}}"
        return f"[{transaction}, {{return: ok, values: {{{values}}}}}]"

    return build_slice(
        generate_steps(rng.randint(2, 4)),
        rng.choice(["result_replay: true", "race_freedom: true", "idempotency: true"]),
        fields="id: string, group: [only]",
        tables="parts: {key: [group, name], columns: {n: int}}",
        peer=generate_steps(rng.randint(1, 2)),
        inputs=2,
    )


@pytest.mark.parametrize("seeds", list_seed_batches(12, 6), ids=str)
@pytest.mark.parametrize(
    "generate_slice",
    [
        generate_copying_slice,
        generate_late_call_slice,
        generate_competing_slice,
        generate_statement_slice,
    ],
)
def test_layers_agree(generate_slice, seeds):
    outcomes = Counter()
    for seed in seeds:
        rng = random.Random(seed)
        slice_ = generate_slice(rng)
        compare_slice(slice_, seed)
        samples = list_samples(slice_)
        for index in rng.sample(range(len(samples)), min(len(samples), 3)):
            outcomes[compare_within_limit(slice_, "may", index, STATE_LIMIT, rng)] += 1
    assert outcomes["too large"] < outcomes.total() / 2, outcomes
