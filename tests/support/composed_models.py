"""Random services whose handlers compose standard patterns and share tables, with small mistakes.

Rules prove many of their goals, and many others are one mutation away from a provable goal.
"""

import copy
import json
import random
import re
from itertools import count
from pathlib import Path

import yaml

from benchmarks.company.designs import iter_blocks, iter_steps
from retrycheck.semantics.features import INTERPRETER_FEATURES
from tests.support.random_extensions import extend_document, is_valid_document
from tests.support.random_handlers import ISOLATION_LEVELS
from tests.support.random_patterns import mutate_steps

TABLES = yaml.safe_load("""
inbox: {key: [consumer, id], bookkeeping: true, initial: absent}
claims: {key: [consumer, id], columns: {stage: [started, done]}, bookkeeping: true, initial: absent}
replies:
  key: [consumer, id]
  columns: {decision: [accepted, refused], token: string}
  bookkeeping: true
  initial: absent
orders:
  key: key
  columns: {status: [new, paid, sent], stock: int, version: int}
  initial: {status: [new, paid], stock: [0, 1], version: 0}
positions: {key: key, columns: {version: int, token: string}, initial: {version: 0, token: seed}}
holds: {key: key, columns: {reason: string}}
totals: {key: key, columns: {total: int}, initial: {total: 0}}
history: {key: key, columns: {kind: string}, unique: false, initial: absent}
settings: {key: name, columns: {enabled: bool}, initial: present}
tickets: {key: id, columns: {phase: [pending, working, done, closed, refused], is_express: bool}}
""")
FRAGMENTS = yaml.safe_load(Path(__file__).with_name("composed_fragments.yaml").read_text())
EXTERNALS = {
    "psp": {"idempotency": "by_key"},
    "bank": {"idempotency": "by_key", "outcomes": ["ok", "declined"]},
    "rates": {"idempotency": "read_only", "transient_outcomes": ["unavailable"]},
    "fraud": {"idempotency": "read_only", "outcomes": ["ok", "denied"]},
    "mail": {"idempotency": "none"},
    "coin": {"idempotency": "none", "outcomes": ["heads", "tails"]},
}
OPTIONAL_FIELDS = {"version": "sequence", "urgent": "bool", "amount": "int"}
MESSAGE = {"fields": {"id": "string", "key": "string"}, "identity": "id"}
SERIAL_FACTS = {"pool": "workers", "routing": {"key": "key"}, "after_failure": "block"}
DELIVERIES = ["at_least_once"] * 4 + ["until_acknowledged", "at_most_once", "best_effort"]
MAX_STEP_COUNT = 16
MAX_STAGED_STEP_COUNT = 26


def generate_composed_model(seed, features=INTERPRETER_FEATURES, is_staged=False):
    """Return a valid model document whose operation `shop.first` has every requirement."""
    rng = random.Random(seed)
    while not is_valid_document(document := _generate_document(rng, is_staged)):
        pass
    return extend_document(document, seed, features)


def generate_staged_model(seed):
    """Return a model with a handler of several commits or of optional steps, and its peers."""
    return generate_composed_model(
        seed, INTERPRETER_FEATURES if seed % 4 == 0 else frozenset(), True
    )


def _generate_document(rng, is_staged):
    names = ["first", "second", "third"][: rng.choice([1, 1, 2, 2, 2, 3])]
    lifetime = rng.choice([None, None, None, None, "session", "session", "ttl"])
    isolation = rng.choice(ISOLATION_LEVELS[:1] * 2 + ISOLATION_LEVELS)
    groups = dict.fromkeys(names, ("HANDLER", "UNIT")) | {"first": ("HANDLER", "UNITS")}
    if is_staged:
        groups = dict.fromkeys(names, ("STAGED_PEER",))
        groups[rng.choice(["first", *names])] = ("STAGED_HANDLER",)
    handlers = {
        name: _generate_handler(name, rng.choice(groups[name]), lifetime, isolation, rng)
        for name in names
    }
    text = json.dumps(handlers)
    fields = MESSAGE["fields"] | {n: t for n, t in OPTIONAL_FIELDS.items() if f"input.{n}" in text}
    message = {"fields": fields, "identity": "id"}
    trigger = rng.choice([{"subscribe": "inputs"}, {"request": message}])
    operations = {name: {**trigger, "steps": steps} for name, steps in handlers.items()}
    operations["first"]["requires"] = _generate_requirements(names, "request" in trigger, rng)
    tables = {name: _vary_table(table, rng) for name, table in TABLES.items() if name in text}
    externals = copy.deepcopy(EXTERNALS)
    if rng.random() < 0.1:
        externals[rng.choice(["bank", "psp"])]["on_duplicate"] = "conflict"
    remote = {"operations": {"accept": {"request": MESSAGE, "steps": [{"return": "ok"}]}}}
    return {
        "topics": {"inputs": message, "events": MESSAGE},
        "externals": externals,
        "services": {"shop": {"tables": tables, "operations": operations}, "remote": remote},
        "runtime": _generate_facts(names, rng),
    }


def _generate_handler(name, group, lifetime, isolation, rng):
    limit = MAX_STAGED_STEP_COUNT if group.startswith("STAGED") else MAX_STEP_COUNT
    steps = [None] * (limit + 1)
    while len(steps) > limit or len(list(iter_steps(steps))) > limit:
        steps = _expand_steps([group], name, count(), rng)
    for step in iter_steps(steps):
        if "transaction" in step:
            step["isolation"] = isolation
    if lifetime is not None and rng.random() < 0.9:
        busy_steps = rng.choice([{}, {}, {"on_busy": [{"fail": "busy"}]}])
        steps = [
            {
                "lock": "order",
                "key": "input.key",
                "lifetime": lifetime,
                "steps": steps,
                **busy_steps,
            }
        ]
    for _ in range(rng.choice([0, 0, 1, 1, 2, 3])):
        mutate = rng.choice([mutate_steps, mutate_steps, _mutate_pattern, _mutate_structure])
        mutate(steps, rng)
    return steps


def _expand_steps(steps, name, numbers, rng):
    expanded = []
    for step in steps:
        if isinstance(step, str):
            text = json.dumps(rng.choice(FRAGMENTS[step])).replace("OWN", name)
            fragment = json.loads(re.sub(r"_N\b", f"_{next(numbers)}", text))
            expanded += _expand_steps(fragment, name, numbers, rng)
            if expanded and "return" in expanded[-1]:
                break
        else:
            for option in ("transaction", "then", "else"):
                if option in step:
                    step[option] = _expand_steps(step[option], name, numbers, rng)
            expanded.append(step)
    return expanded


def _mutate_pattern(steps, rng):
    """Make one of the mistakes that `mutate_steps` does not. The result can be invalid."""
    block = rng.choice([each for each in iter_blocks(steps) if each])
    index = rng.randrange(len(block))
    step = block[index]
    key = step.get("key")
    if isinstance(key, list):
        key[rng.choice([0, -1])] = rng.choice(["first", "input.key", "fresh()"])
    elif "return" in step or "fail" in step:
        block[index] = {"return": "ok", rng.choice(["rejected", "rollback"]): True}
    elif "call" in step or "publish" in step:
        step[rng.choice(["required", "bookkeeping"])] = True
    elif "set" in step:
        step["set"][rng.choice(list(step["set"]))] = None
    else:
        table = rng.choice(["inbox", "claims", "replies"])
        block.insert(index, {"delete": table, "key": ["first", "input.id"]})


def _mutate_structure(steps, rng):
    """Wrap, move, copy or add steps. The result can be invalid."""
    blocks = [each for each in iter_blocks(steps) if each]
    block = rng.choice(blocks)
    start = rng.randrange(len(block))
    stop = rng.randint(start + 1, len(block))
    selected = block[start:stop]
    bindings = [step["as"] for step in iter_steps(steps) if "as" in step]
    conditions = [step["if"] for step in iter_steps(steps) if "if" in step]
    condition = rng.choice([*conditions, "input.urgent", "expired()"])
    extra_steps = _expand_steps(
        [rng.choice(["SECONDARY", "SEND"])], "extra", count(900 + len(bindings)), rng
    )
    block[start:stop] = rng.choice(
        [
            [{"transaction": selected, "isolation": rng.choice(ISOLATION_LEVELS)}],
            [
                {
                    "lock": "inner",
                    "key": rng.choice(["input.key", "input.id"]),
                    "lifetime": "session",
                    "steps": selected,
                }
            ],
            [{"if": condition, "then": selected}],
            [{"if": condition, "then": selected, "else": extra_steps}],
            [*selected, {"if": rng.choice([condition, f"not ({condition})"]), "then": extra_steps}],
            [*selected, *extra_steps],
            [*extra_steps, *selected],
            [
                *selected,
                {
                    name: copy.deepcopy(value)
                    for name, value in selected[-1].items()
                    if name != "as"
                },
            ],
            [
                {
                    "call": "psp",
                    "key": "input.id",
                    "on_timeout": selected,
                    "reconciles": rng.random() < 0.5,
                }
            ],
        ]
    )


def _vary_table(table, rng):
    table = copy.deepcopy(table)
    if rng.random() < 0.3:
        table["initial"] = rng.choice(["any", "absent"])
    if rng.random() < 0.03:
        table["unique"] = not table.get("unique", True)
    if rng.random() < 0.05:
        table["bookkeeping"] = not table.get("bookkeeping", False)
    return table


def _generate_requirements(names, is_request, rng):
    def generate_class(default_probability, default_key):
        requirement = {"key": default_key if rng.random() < default_probability else "key"}
        return requirement | ({"with": names[1:2]} if rng.random() < 0.15 else {})

    requirements = {
        "idempotency": generate_class(0.8, "id"),
        "ordering": generate_class(0, "id"),
        "serialization": generate_class(0.15, "id"),
        "recoverability": rng.choice(["guaranteed", "resumable", "resumable", "atomic"]),
    }
    if is_request:
        requirements["result_replay"] = {"key": rng.choice(["id", "id", "id", "key"])}
    return requirements


def _generate_facts(names, rng):
    def drop_some(facts):
        return {name: value for name, value in facts.items() if rng.random() < 0.95}

    serial_facts = SERIAL_FACTS if rng.random() < 0.4 else {}
    if serial_facts and rng.random() < 0.2:
        serial_facts = serial_facts | {"routing": rng.choice(["single_member", {"key": "id"}])}
    return {
        "operations": {
            f"shop.{name}": drop_some({"delivery": rng.choice(DELIVERIES), **serial_facts})
            for name in names
        },
        "pools": {"workers": drop_some({"concurrency": 1, "handoff": "exclusive"})},
        "topics": {"inputs": {"ordering": rng.choice([{"key": "key"}, "total", "total", "none"])}},
    }
