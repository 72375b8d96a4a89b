"""Mutates model documents at random. A mutant may be invalid, so callers must load it first."""

import copy

from retrycheck.semantics.features import INTERPRETER_FEATURES
from tests.support.random_edit_targets import (
    BLOCK_NAMES,
    STATEMENT_KINDS,
    EditTarget,
    list_blocks,
)
from tests.support.random_extensions import EXTENSIONS
from tests.support.random_handlers import get_message, get_value_type

ISOLATIONS = ("read_committed", "mysql_repeatable_read", "snapshot", "serializable")
DELIVERIES = ("at_least_once", "until_acknowledged", "at_most_once", "best_effort")


def convert_to_list(value):
    return list(value) if isinstance(value, list) else [value]


def _get_base_type(declared_type):
    value_type = get_value_type(declared_type)
    return list(value_type) if isinstance(value_type, tuple) else value_type


def mutate_document(document, rng):
    """Return a copy of `document` with one random edit of one operation or of what it uses."""
    mutant = copy.deepcopy(document)
    if rng.random() < 0.2:
        extensions = [e for e in EXTENSIONS.values() if e.features <= INTERPRETER_FEATURES]
        rng.choice(extensions).edit(EditTarget(mutant, rng))
    else:
        rng.choices(list(MUTATIONS), list(MUTATIONS.values()))[0](Mutator(mutant, rng))
    return mutant


class Mutator:
    def __init__(self, document, rng):
        self.document, self.rng = document, rng
        self.service_name, self.service = rng.choice(list(document["services"].items()))
        self.name, self.operation = rng.choice(list(self.service["operations"].items()))
        self.message = get_message(document, self.operation)
        self.tables = self.service.setdefault("tables", {})
        self.blocks = list_blocks(self.operation["steps"])
        self.steps = [step for block in self.blocks for step in block]
        self.block = rng.choice(self.blocks)
        self.start = rng.randint(0, len(self.block))

    def choose(self, *options):
        return self.rng.choice(options)

    def choose_step(self, *kinds):
        return self.choose(*[s for s in self.steps if s.keys() & set(kinds)] or [{}])

    def create_name(self):
        return f"b{self.rng.randrange(1000)}"

    def list_variables(self, table=None):
        """Return each expression that the operation may have in scope, with its declared type."""
        variables = [(f"input.{name}", type_) for name, type_ in self.message["fields"].items()]
        rows = [(s["as"], s["read"]) for s in self.steps if "read" in s and "as" in s]
        for binding, name in rows + [("row", table)] * 2 * (table is not None):
            columns = self.tables[name].get("columns", {})
            variables += [(f"{binding}.{column}", type_) for column, type_ in columns.items()]
        variables += [(f"exists({binding})", "bool") for binding, _ in rows]
        for step in self.steps:
            if "call" in step and "as" in step:
                external = self.document.get("externals", {}).get(step["call"], {})
                outcomes = external.get("outcomes", ["ok"]) + external.get("transient_outcomes", [])
                outcomes += ["timeout"] * ("on_timeout" in step)
                variables += [(f"{step['as']}.outcome", outcomes), (f"{step['as']}.id", "string")]
            elif "as" in step and "read" not in step:
                variables += [(step["as"], "bool")] * 2
            variables += [(name, "string") for name in step.get("let", {})]
        return [(text, _get_base_type(type_)) for text, type_ in variables]

    def create_value(self, type_, table=None):
        if self.rng.random() < 0.03:
            return "null"
        type_ = _get_base_type(type_)
        variables = [text for text, other in self.list_variables(table) if other == type_]
        if type_ == "string":
            return self.choose(*variables, *variables, "fresh()", "'shared'")
        if type_ == "int":
            return self.choose(*variables, "0", "1") + self.choose("", "", "", " + 1", " - 1")
        if type_ == "bool":
            return self.choose(*variables, "true", "false", "true", "false")
        return self.choose(*variables, *type_, *type_)

    def create_condition(self, table=None):
        if self.rng.random() < 0.15:
            operands = self.create_condition(table), self.create_condition(table)
            return f"({operands[0]}) {self.choose('and', 'or')} ({operands[1]})"
        variables = [*self.list_variables(table), ("expired()", "bool")]
        results = [each for each in variables if not each[0].startswith("input.")]
        text, type_ = self.choose(*variables, *results, *results)
        if type_ == "bool":
            return self.choose("", "not ") + text
        operators = ("==", "!=", "<", "<=", ">") if type_ == "int" else ("==", "!=")
        return f"{text} {self.choose(*operators)} {self.create_value(type_, table)}"

    def create_values(self, types, table=None, probability=0.7):
        names = [name for name in types if self.rng.random() < probability]
        return {name: self.create_value(types[name], table) for name in names}

    def create_statement(self):
        if not self.tables or self.rng.random() < 0.15:
            columns = {"stage": ["new", "held", "done"], "count": "int", "token": "string"}
            column = self.choose(*columns)
            self.tables.setdefault("extra", {"key": "id", "columns": {column: columns[column]}})
        name, table = self.choose(*self.tables.items())
        keys = [s["key"] for s in self.steps if "key" in s and name in map(s.get, STATEMENT_KINDS)]
        key = [self.create_value("string") for _ in convert_to_list(table["key"])]
        kind = self.choose(*STATEMENT_KINDS, "read", "insert", "update")
        step = {kind: name, "key": self.choose(key, *keys, *keys), "as": self.create_name()}
        if kind == "insert":
            step["values"] = self.create_values(table.get("columns", {}))
            step["on_conflict"] = self.choose("fail", "ignore", "update")
        elif kind == "update":
            step["set"] = self.create_values(table.get("columns", {}), name)
        return step

    def create_send(self):
        targets = [("publish", *item) for item in self.document.get("topics", {}).items()]
        for service_name, service in self.document["services"].items():
            for name, operation in service["operations"].items():
                if "request" in operation and operation is not self.operation:
                    targets.append(("call", f"{service_name}.{name}", operation["request"]))
        if targets and self.rng.random() < 0.5:
            kind, name, message = self.choose(*targets)
            return {kind: name, "values": self.create_values(message["fields"], probability=1)}
        externals = self.document.setdefault("externals", {})
        externals.setdefault("psp", {"idempotency": "by_key"})
        key = self.create_value("string")
        return {"call": self.choose(*externals), "key": key, "as": self.create_name()}

    def create_exit(self):
        return self.choose(
            {"return": "ok"},
            {"return": "other"},
            {"return": "ok", "values": {"value": self.choose(*self.list_variables())[0]}},
            {"fail": "error"},
            {"return": "conflict", "rejected": True},
            {"return": "ok", "rollback": True},
        )

    def toggle_option(self, target, name, *values):
        value = self.choose(*values)
        if name in target and (target[name] == value or self.rng.random() < 0.3):
            del target[name]
        else:
            target[name] = value

    def insert_step(self):
        step = self.choose(
            self.create_statement,
            self.create_statement,
            self.create_send,
            self.create_exit,
            lambda: {"if": self.create_condition(), "then": [self.create_exit()]},
            lambda: {"let": {self.create_name(): self.create_value("string")}},
            self.copy_step,
        )()
        self.block.insert(self.start, step)

    def copy_step(self):
        step = copy.deepcopy(self.choose(*self.steps or [{}]))
        return {name: value for name, value in step.items() if name != "as"}

    def insert_guard(self):
        """Insert a step, and make some of the following steps depend on its result."""
        step = self.choose(self.create_statement, self.create_statement, self.create_send)()
        if "call" in step and self.rng.random() < 0.5:
            step |= {"on_timeout": [], "reconciles": self.rng.random() < 0.8}
        self.steps = [step]
        stop = self.rng.randint(self.start, len(self.block))
        body = self.block[self.start : stop] or [self.create_exit()]
        steps = [step, {"if": self.create_condition(), "then": body}]
        transaction = {"transaction": steps, "isolation": self.choose(*ISOLATIONS)}
        self.block[self.start : stop] = self.choose(steps, [transaction])

    def remove_step(self):
        for step in self.block[self.start : self.start + 1]:
            nested = [step[name] for name in BLOCK_NAMES if name in step]
            self.block[self.start : self.start + 1] = self.choose([], *nested, *nested)

    def move_step(self):
        if self.start < len(self.block):
            step = self.block.pop(self.start)
            block = self.choose(*list_blocks(self.operation["steps"]))
            block.insert(self.rng.randint(0, len(block)), step)

    def wrap_steps(self):
        start = self.choose(0, self.start)
        stop = self.choose(len(self.block), self.rng.randint(start, len(self.block)))
        body = self.block[start:stop]
        lifetime = self.choose("session", "session", "ttl", "unlimited")
        key = self.create_value("string")
        wrapper = self.choose(
            {"transaction": body, "isolation": self.choose(*ISOLATIONS)},
            {"lock": "mutex", "key": key, "lifetime": lifetime, "steps": body},
            {"if": self.create_condition(), "then": body},
            {"if": self.create_condition(), "then": body, "else": copy.deepcopy(body)},
        )
        self.block[start:stop] = [wrapper]

    def change_key(self):
        step = self.choose_step("key")
        key = convert_to_list(step.get("key"))
        key[self.rng.randrange(len(key))] = self.create_value(self.choose(*["string"] * 5, "int"))
        step["key"] = key

    def change_statement(self):
        step = self.choose_step(*STATEMENT_KINDS)
        for kind in [kind for kind in STATEMENT_KINDS if kind in step]:
            table = step[kind]
            columns = self.tables[table].get("columns", {})
            options = {
                "bookkeeping": True,
                "for_update": True,
                "as": self.create_name(),
                "required": True,
                "where": self.create_condition(table),
                "set": step.get("set", {}) | self.create_values(columns, table, 0.5),
                "values": step.get("values", {}) | self.create_values(columns, None, 0.5),
                "on_conflict": self.choose("fail", "ignore", "update"),
            }
            self.toggle_option(step, *self.choose(*options.items()))

    def change_send(self):
        step = self.choose_step("call", "publish")
        values = {
            name: self.choose(value, self.create_value(self.choose("string", "int")))
            for name, value in step.get("values", {"amount": 1}).items()
        }
        options = {"bookkeeping": True, "required": True, "values": values}
        if "call" in step:
            handler = self.choose([], [self.create_exit()], [self.create_statement()])
            options |= {"retry": True, "reconciles": True, "on_timeout": handler}
            options["as"] = self.create_name()
        else:
            options["outbox"] = "events"
        self.toggle_option(step, *self.choose(*options.items()))

    def change_control(self):
        step = self.choose_step("transaction", "lock", "if", "return")
        if "transaction" in step:
            step["isolation"] = self.choose(*ISOLATIONS)
        elif "lock" in step:
            self.toggle_option(step, "on_busy", [], [self.create_exit()])
            step["lifetime"] = self.choose("session", "ttl", "unlimited")
        elif "if" in step:
            other = self.create_condition()
            step["if"] = self.choose(other, f"({step['if']}) {self.choose('and', 'or')} ({other})")
        else:
            self.toggle_option(step, self.choose("rollback", "rejected"), True)

    def change_table(self):
        table = self.choose(*self.tables.values() or [{}])
        initial_values = {
            name: self.choose(*type_) if isinstance(type_, list) else self.choose(0, 1, None)
            for name, type_ in table.get("columns", {}).items()
            if isinstance(type_, list) or type_ == "int"
        }
        initial = self.choose("absent", "present", initial_values)
        options = (("unique", False), ("bookkeeping", True), *[("initial", initial)] * 2)
        self.toggle_option(table, *self.choose(*options))

    def change_external(self):
        external = self.choose(*self.document.get("externals", {}).values() or [{}])
        options = {
            "idempotency": self.choose("none", "by_key", "read_only"),
            "outcomes": ["ok", "declined"],
            "transient_outcomes": ["unavailable"],
            "on_duplicate": self.choose("ok", "duplicate"),
        }
        self.toggle_option(external, *self.choose(*options.items()))

    def change_field(self):
        fields = self.message["fields"]
        name = self.choose(*fields, "extra")
        fields[name] = self.choose("string", "unique", "int", "sequence", "bool")

    def add_peer(self):
        if len(self.service["operations"]) < 3:
            peer = copy.deepcopy(self.operation) | {"requires": {}}
            if self.rng.random() < 0.6:
                peer["steps"] = [self.create_statement()]
            self.service["operations"][self.create_name()] = peer

    def change_requirement(self):
        name = self.choose("idempotency", "serialization", "ordering", "result_replay", "recover")
        requirement = {"key": self.choose(*self.message["fields"])}
        if name != "result_replay" and self.rng.random() < 0.5:
            requirement["with"] = [each for each in self.service["operations"] if each != self.name]
        if name == "recover":
            name, requirement = "recoverability", self.choose("guaranteed", "resumable", "atomic")
        self.operation.setdefault("requires", {})[name] = requirement

    def change_facts(self):
        runtime = self.document.setdefault("runtime", {})
        operations = runtime.setdefault("operations", {})
        facts = operations.setdefault(f"{self.service_name}.{self.name}", {})
        key = {"key": self.choose(*self.message["fields"])}
        match self.rng.randrange(4):
            case 0:
                self.toggle_option(facts, "delivery", *DELIVERIES)
            case 1:
                self.toggle_option(facts, "after_failure", "block", "block", "requeue")
            case 2:
                facts.update(pool="serial", routing=self.choose(key, "single_member"))
                pool = {"concurrency": 1, "handoff": "exclusive"}
                runtime.setdefault("pools", {})["serial"] = pool
            case _ if "subscribe" in self.operation:
                topic = runtime.setdefault("topics", {}).setdefault(self.operation["subscribe"], {})
                self.toggle_option(topic, "ordering", key, "total", "none")


# Each mutation with its weight.
MUTATIONS = {
    Mutator.insert_step: 8,
    Mutator.insert_guard: 5,
    Mutator.remove_step: 4,
    Mutator.move_step: 3,
    Mutator.wrap_steps: 4,
    Mutator.change_key: 3,
    Mutator.change_statement: 10,
    Mutator.change_send: 4,
    Mutator.change_control: 3,
    Mutator.change_table: 2,
    Mutator.change_external: 2,
    Mutator.change_field: 1,
    Mutator.add_peer: 1,
    Mutator.change_requirement: 3,
    Mutator.change_facts: 2,
}
