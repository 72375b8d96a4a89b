"""Small random slices in which the rare cases of the solver's encoding are common.

Each family concentrates on one part of it. Keys come from few fields, so they often alias.
"""

import random

from retrycheck.model.errors import InvalidModelError
from retrycheck.premises.slicing import build_requirement_slice, iter_obligation_ids
from tests.support.models import load_document

EXTERNALS = {
    "plain": {"idempotency": "none"},
    "keyed": {"idempotency": "by_key"},
    "card": {"idempotency": "by_key", "outcomes": ["ok", "no"], "failed_outcomes": ["no"]},
    "lenient": {"idempotency": "by_key", "on_mismatch": "replay", "outcomes": ["ok", "no"]},
    "strict": {"idempotency": "by_key", "on_mismatch": "fail", "on_duplicate": "no"},
    "rates": {"idempotency": "read_only", "outcomes": ["ok", "no"], "transient_outcomes": ["busy"]},
}
TABLES = {
    "items": {"key": "id", "columns": {"n": "int", "ref": "string"}},
    "counters": {"key": "id", "columns": {"n": "int", "ref": "string"}, "initial": {"n": 0}},
    "claims": {"key": "id", "columns": {"n": "int", "ref": "string"}, "initial": "absent"},
    "log": {"key": "id", "columns": {"n": "int", "ref": "string"}, "unique": False},
}
FIELDS = {"id": "string", "order": "string", "note": {"optional": "string"}, "urgent": "bool"}
CALLEE = {
    "request": {"fields": {"id": "string"}, "identity": "id"},
    "steps": [
        {"if": "expired()", "then": [{"return": "no", "rejected": True}]},
        {"if": "expired()", "then": [{"return": "other"}]},
    ],
}
TOTALS = [
    {"idempotency": True},
    {"idempotency": {"key": "order"}},
    {"recoverability": "resumable"},
    {"recoverability": "guaranteed"},
    {"recoverability": "atomic"},
]
SERIALIZATION = [{"serialization": {"key": "order"}}, {"serialization": {"key": "id"}}]
# For each family: the requirements, and the kinds of step with their weights.
FAMILIES = {
    "races": (
        [{"race_freedom": True}],
        "read " * 3 + "write " * 5 + "branch branch let transaction lock call publish",
    ),
    "isolation": (
        [*TOTALS, *SERIALIZATION, {"result_replay": True}, {"race_freedom": True}],
        "transaction " * 4 + "read read write write write replace append branch call",
    ),
    "locks": ([*TOTALS, *SERIALIZATION], "lock " * 4 + "transaction read write write call branch"),
    "calls": (
        [*TOTALS, *TOTALS, *SERIALIZATION, {"ordering": {"key": "order"}}, {"result_replay": True}],
        "call " * 4 + "branch branch write read publish",
    ),
    "errors": (
        [*TOTALS, *SERIALIZATION, {"result_replay": True}, *[{"race_freedom": True}] * 2],
        "guarded " * 5 + "lock lock read write branch call",
    ),
    "providers": (
        [*TOTALS, *TOTALS, *SERIALIZATION, {"ordering": {"key": "order"}}, {"race_freedom": True}],
        "stored_call " * 4 + "lookup " * 3 + "branch branch write read abandon",
    ),
    "prefixes": (
        [*TOTALS[::2], *SERIALIZATION[:1], {"result_replay": True}, *[{"race_freedom": True}] * 3],
        "count " * 3 + "line " * 4 + "transaction transaction branch write call",
    ),
    "sagas": (
        [*TOTALS, *TOTALS[2:], {"race_freedom": True}],
        "saga " * 5 + "read write branch call transaction lock",
    ),
    "lags": (
        [*TOTALS, *SERIALIZATION, {"result_replay": True}, *[{"race_freedom": True}] * 3],
        "lagging_read " * 4 + "write " * 4 + "branch branch transaction guarded call",
    ),
    "retention": (
        [*TOTALS, *TOTALS, {"result_replay": True}, {"race_freedom": True}],
        "inbox " * 3 + "keyed_call " * 3 + "branch branch write write read lookup abandon",
    ),
    "relocks": (
        [*TOTALS, *TOTALS, {"race_freedom": True}, {"ordering": {"key": "order"}}],
        "relock " * 5 + "write read branch call",
    ),
    "conditions": (
        [{"invariants": True}] * 5 + [*TOTALS[::2], {"race_freedom": True}],
        "write " * 4 + "read read move move transaction transaction branch call abandon",
    ),
}
STATEFUL_EXTERNALS = {"registry": {"idempotency": "overwrite", "outcomes": ["ok", "no"]}}
ISOLATION_LEVELS = ["read_committed", "mysql_repeatable_read", "snapshot", "serializable"]


def generate_solver_slice(family, seed):
    rng = random.Random(f"{family} {seed}")
    requirements, kinds = FAMILIES[family]
    while True:
        message = {"fields": FIELDS, "identity": "id"}
        source = rng.choice([{"request": message}, {"subscribe": "events"}])
        requirement, table = rng.choice(requirements), rng.choice(["items", "counters", "claims"])
        steps, peer_steps = (_Handler(rng, kinds, table).generate_body(n) for n in (4, 2))
        operations = {"run": {**source, "steps": steps, "requires": requirement}}
        if rng.random() < 0.5:
            operations["peer"] = {**source, "steps": peer_steps}
        tables = _add_row_conditions(rng) if family == "conditions" else TABLES
        if family == "prefixes":
            initial = rng.choice(["any", "absent"])
            tables = tables | {
                "lines": TABLES["items"] | {"key": ["order", "id"], "initial": initial}
            }
        externals, runtime = EXTERNALS | STATEFUL_EXTERNALS, _generate_runtime(rng, operations)
        if family == "retention":
            tables = tables | {n: tables[n] | {"retention": "2d"} for n in {table, "claims"}}
            keyed = ("keyed", "card", "lenient", "strict")
            externals |= {name: externals[name] | {"retention": "2d"} for name in keyed}
            window = rng.choice([{}, {"retry_window": "1d"}, {"retry_window": "3d"}])
            runtime["operations"] = {n: f | window for n, f in runtime["operations"].items()}
        document = {
            "topics": {"events": message, "sent": {"fields": {"id": "string"}, "identity": "id"}},
            "externals": externals,
            "services": {
                "shop": {"tables": tables, "operations": operations},
                "bank": {"operations": {"pay": CALLEE}},
            },
            "runtime": runtime,
        }
        try:
            model = load_document(document).model
        except InvalidModelError:
            continue
        if (name := f"shop.run/{next(iter(requirement))}") in map(str, iter_obligation_ids(model)):
            return build_requirement_slice(model, name)


def _add_row_conditions(rng):
    def generate_conditions():
        options = {
            "invariant": rng.choice(["row.n >= 0", "row.n < 3", ["row.n - 1 < 2", "row.n != 1"]]),
            "transitions": {"status": {"new": ["paid"], "paid": ["sent"]}},
            "final_state": rng.choice(["row.n != 1", "row.status != paid"]),
        }
        return {name: value for name, value in options.items() if rng.random() < 0.5}

    columns = {"n": "int", "ref": "string", "status": ["new", "paid", "sent"]}
    return {n: each | {"columns": columns} | generate_conditions() for n, each in TABLES.items()}


def _generate_runtime(rng, operations):
    facts = {"pool": "w", "routing": "round_robin"}
    facts["delivery"] = rng.choice(["at_least_once"] * 3 + ["best_effort", "until_acknowledged"])
    services = {"connection_loss": rng.choice(["possible", "excluded"]), "lock_wait": "unbounded"}
    return {
        "operations": {f"shop.{name}": facts for name in operations},
        "pools": {"w": {"concurrency": "unbounded"}},
        "topics": {"events": {"ordering": rng.choice(["none", "none", "total"])}},
        "services": {"shop": services if rng.random() < 0.7 else {}},
    }


class _Handler:
    def __init__(self, rng, kinds, table):
        self._stateful_targets = {"items": ["plain"], "counters": ["registry"]}.get(
            table, ["card", "strict", "registry"]
        )
        self._rng = rng
        self._kinds = kinds.split()
        self._tables = [table] * 4 + ["items", "claims"]
        self._conditions = ["expired()", "input.urgent", "input.id < input.order"]
        self._numbers = ["1", "2"]
        self._strings = ["input.id", "fresh()", "input.note"]
        self._keys = ["input.order"] * 6 + ["input.id", "input.note"]
        self._binding_count = 0
        self._is_in_transaction = self._has_relock = False

    def generate_body(self, max_length):
        steps = self._generate_block(max_length, 0)
        return steps + [self._generate_ending(can_fail=False)] * (self._rng.random() < 0.5)

    def _generate_block(self, max_length, depth):
        excluded = {"transaction"} if self._is_in_transaction else set()
        excluded |= {"transaction", "lock", "branch", "guarded"} if depth > 1 else set()
        kinds = [kind for kind in self._kinds if kind not in excluded]
        length = self._rng.randint((max_length + 1) // 2, max_length)
        generators = (getattr(self, f"_generate_{self._rng.choice(kinds)}") for _ in range(length))
        return [step for generate in generators for step in generate(depth + 1)]

    def _choose_options(self, probability, **options):
        return {name: value for name, value in options.items() if self._rng.random() < probability}

    def _choose_recent(self, items):
        return self._rng.choice(items[-3:] + items)

    def _create_binding(self):
        self._binding_count += 1
        return f"b{self._binding_count}"

    def _create_statement(self, kind, table=None):
        table, key = table or self._rng.choice(self._tables), self._rng.choice(self._keys)
        step = {kind: table, "key": key, "as": self._create_binding()}
        return step | self._choose_options(0.1, bookkeeping=True)

    def _generate_read(self, depth, table=None):
        step = self._create_statement("read", table)
        name = step["as"]
        self._conditions += [f"exists({name})", f"{name}.n > 0", f"{name}.n == 0"]
        self._numbers += [f"{name}.n", f"{name}.n + 1"]
        self._strings.append(f"{name}.ref")
        self._keys.append(f"{name}.ref")
        return [step | self._choose_options(0 if table else 0.25, for_update=True)]

    def _generate_lagging_read(self, depth):
        (step,) = self._generate_read(depth)
        branch = self._generate_branch(depth) if depth < 2 else ()
        return [step | {"for_update": False, "lagging": True}, *branch]

    def _generate_saga(self, depth):
        """A step, and its compensation, which usually depends on a condition and then ends."""
        choice = self._rng.choice
        generators = [self._generate_write, self._generate_write, self._generate_call]
        (step,) = choice(generators)(depth)
        if self._rng.random() < 0.4:
            counter = {"update": self._tables[0], "key": "input.order"}
            step = counter | {"set": {"n": "row.n + 1"}, "where": "row.n < 1"}
            step["as"] = self._create_binding()
            undo = counter | {"set": {"n": "row.n - 1"}}
        else:
            (undo,) = choice([*generators, self._generate_publish])(depth)
        undo["compensates"] = step.setdefault("as", self._create_binding())
        for each in (step, undo):
            each.pop("bookkeeping", None)
        if not self._is_in_transaction and self._rng.random() < 0.25:
            undo = {"transaction": [undo]}
        endings = [[], [self._generate_ending()], [{"return": "no", "rejected": True}]]
        branch = {"if": self._choose_recent(self._conditions), "then": [undo, *choice(endings)]}
        return choice([[step, branch]] * 4 + [[step, undo], [branch, step]])

    def _generate_write(self, depth):
        choice, number = self._rng.choice, self._choose_recent(self._numbers)
        kind = choice(["insert", "insert", "update", "update", "update", "delete"])
        step = self._create_statement(kind) | self._choose_options(0.08, required=True)
        conditions = ["row.n == 0", "row.n < 2", f"row.n == {number}", "row.n < 1 or expired()"]
        where = self._choose_options(0.4, where=choice(conditions))
        assignments = choice([{"n": number}, {"n": "row.n + 1"}, {"ref": choice(self._strings)}])
        self._conditions += [step["as"], f"not {step['as']}"]
        if kind != "insert":
            return [step | where | ({"set": assignments} if kind == "update" else {})]
        upsert = {"on_conflict": "update"} | where
        conflict = choice([{}, {"on_conflict": "ignore"}, upsert, upsert | {"set": assignments}])
        return [step | {"values": {"n": number}} | conflict]

    def _generate_replace(self, depth):
        row = {"key": self._rng.choice(self._keys)}
        insert = {"insert": self._tables[0], "values": {"n": self._choose_recent(self._numbers)}}
        return [{"delete": self._tables[0]} | row, insert | row]

    def _generate_append(self, depth):
        values = {"n": self._choose_recent(self._numbers), "ref": "input.id"}
        insert = self._create_statement("insert", "log") | {"values": values}
        steps = [insert, *self._generate_read(depth, "log")]
        return steps[:: self._rng.choice([1, -1])]

    def _generate_let(self, depth):
        name, value = self._create_binding(), self._choose_recent(self._numbers)
        self._numbers.append(name)
        self._conditions.append(f"{name} > 1")
        return [{"let": {name: value}}]

    def _generate_call(self, depth):
        choice, name = self._rng.choice, self._create_binding()
        target = choice([*EXTERNALS, "rates", "bank.pay", "bank.pay"])
        step = {"call": target} | self._choose_options(0.8, **{"as": name})
        step |= self._choose_options(0.15, retry=True, reconciles=True, bookkeeping=True)
        step |= self._choose_options(0.1, required=True)
        if target == "bank.pay":
            step["values"] = {"id": choice(["input.id", "input.order"])}
        else:
            step |= self._choose_options(0.4, values={"v": self._choose_recent(self._strings)})
        if EXTERNALS.get(target, {}).get("idempotency") == "by_key":
            step["key"] = choice([*self._keys, "input.id", ["input.order", "input.note"]])
        step |= self._choose_options(0.4, on_timeout=choice([[], [], [self._generate_ending()]]))
        if "as" in step:
            self._conditions += [f"{name}.outcome == ok", f"{name}.outcome != ok"]
            self._conditions += [f"{name}.id == input.order"] * (self._rng.random() < 0.3)
            self._strings.append(f"{name}.id")
            self._keys += [f"{name}.id"] * (self._rng.random() < 0.3)
        return [step]

    def _generate_stored_call(self, depth):
        (step,) = self._generate_call(depth)
        if step["call"] != "bank.pay":
            step["call"] = self._rng.choice(self._stateful_targets)
            step["key"] = self._rng.choice([*self._keys, "input.id", ["input.order", "input.note"]])
        return [step]

    def _generate_keyed_call(self, depth):
        (step,) = self._generate_call(depth)
        if step["call"] != "bank.pay":
            step["call"] = self._rng.choice(["keyed", "card", "lenient", "strict"])
            step["key"] = self._rng.choice([*self._keys[:3], "input.id", "input.id"])
        return [step]

    def _generate_inbox(self, depth):
        step = self._create_statement("insert", "claims") | {"on_conflict": "ignore"}
        step["key"] = self._rng.choice(["input.id", step["key"]])
        return [step, {"if": f"not {step['as']}", "then": [self._generate_ending()]}]

    def _generate_lookup(self, depth):
        choice, name = self._rng.choice, self._create_binding()
        step = {"lookup": choice(self._stateful_targets), "key": choice(self._keys), "as": name}
        step |= self._choose_options(0.15, retry=True, reconciles=True)
        step |= self._choose_options(0.3, on_timeout=choice([[], [self._generate_ending()]]))
        self._conditions += [f"{name}.outcome == ok", f"exists({name})", f"not exists({name})"]
        self._strings.append(f"{name}.id")
        return [step, *(self._generate_branch(depth) if depth < 2 else ())]

    def _generate_abandon(self, depth):
        ending = self._rng.choice([{"return": "gave_up"}, {"fail": "gave_up"}])
        steps = self._generate_write(depth) * (self._rng.random() < 0.5)
        condition = self._choose_recent(self._conditions)
        return [{"if": condition, "then": [*steps, ending | {"abandoned": True}]}]

    def _generate_count(self, depth):
        choice, name = self._rng.choice, self._create_binding()
        step = {"read": "lines", "prefix": choice(self._keys), "as": name}
        where = choice(["row.n > 0", "row.n == 1", "row.id != input.id"])
        step |= self._choose_options(0.4, where=where, sum="row.n")
        member = f"{name}.sum" if "sum" in step else f"{name}.count"
        self._conditions += [f"exists({name})", f"{member} > 2", f"{member} == 1"]
        self._numbers.append(member)
        return [step, *(self._generate_branch(depth) if depth < 2 else ())]

    def _generate_line(self, depth):
        (step,) = self._generate_write(depth)
        kind = next(each for each in ("insert", "update", "delete") if each in step)
        key = ["input.order", self._rng.choice(["input.id", "input.id", "main", "input.note"])]
        return [step | {kind: "lines", "key": key}]

    def _generate_move(self, depth):
        old, new = self._rng.sample(["new", "paid", "sent"], 2)
        step = self._create_statement("update") | {"set": {"status": new}}
        return [step | self._choose_options(0.6, where=f"row.status == {old}")]

    def _generate_guarded(self, depth):
        if self._is_in_transaction:
            return self._generate_write(depth)
        kinds = ["transaction"] * 4 + ["write", "write", "read", "publish"]
        (step,) = getattr(self, f"_generate_{self._rng.choice(kinds)}")(min(depth, 1))
        handlers = [[], [self._generate_ending()], self._generate_write(depth)]
        return [step | {"on_error": self._rng.choice(handlers)}]

    def _generate_publish(self, depth):
        step = {"publish": "sent", "values": {"id": self._choose_recent(self._strings)}}
        return [step | self._choose_options(0.5, outbox="o")]

    def _generate_branch(self, depth):
        condition = self._choose_recent(self._conditions)
        if self._rng.random() < 0.5:
            return [{"if": condition, "then": [self._generate_ending()]}]
        return [{"if": condition, "then": self._generate_block(2, depth)}]

    def _generate_lock(self, depth):
        choice = self._rng.choice
        step = {"lock": choice("lm"), "key": choice([*self._keys, ["input.order", "input.note"]])}
        step["lifetime"] = choice(["session", "session", "ttl", "unlimited"])
        step |= self._choose_options(0.3, on_busy=[self._generate_ending()])
        return [step | {"steps": self._generate_block(2, depth)}]

    def _generate_transaction(self, depth):
        self._is_in_transaction = True
        steps = self._generate_block(3, depth)
        self._is_in_transaction = False
        return [{"transaction": steps, "isolation": self._rng.choice(ISOLATION_LEVELS)}]

    def _generate_relock(self, depth):
        """Several statements of one transaction on one row, of which the first may lock it."""
        if self._is_in_transaction or self._has_relock:
            return self._generate_read(depth)
        self._has_relock = True
        choice, table, key = self._rng.choice, self._tables[0], self._rng.choice(self._keys)
        row, name = {"key": key}, self._create_binding()
        increment = {"update": table, "set": {"n": "row.n + 1"}} | row
        first = choice(
            [
                {"read": table, "for_update": True, "as": self._create_binding()} | row,
                {"insert": table, "values": {"n": 0}, "on_conflict": "update"} | row,
                increment,
                increment | {"where": "row.n < 1"},
            ]
        )
        update = {"update": table, "set": {"n": choice(["0", "1", f"{name}.n + 1"])}} | row
        test = choice([f"{name}.n > 0", f"exists({name})", "input.urgent"])
        self._is_in_transaction = True
        steps = [
            choice([first, first, {"if": "input.urgent", "then": [first]}]),
            *(self._generate_call(depth) if self._rng.random() < 0.3 else ()),
            {"read": table, "as": name} | row,
            {"if": test, "then": [update, *self._generate_block(1, 2)]},
        ]
        self._is_in_transaction = False
        self._conditions.append(f"{name}.n == 1")
        isolation = choice(["read_committed"] * 3 + ISOLATION_LEVELS)
        return [{"transaction": steps, "isolation": isolation}]

    def _generate_ending(self, can_fail=True):
        value = self._choose_recent(self._rng.choice([self._numbers, self._strings]))
        endings = [{"return": "ok", "values": {"v": value}}] * 2 + [{"fail": "stop"}] * can_fail
        endings += [{"return": "conflict", "rejected": True}] * can_fail
        endings += [{"return": "ok", "rollback": True}] * self._is_in_transaction
        return self._rng.choice(endings)
