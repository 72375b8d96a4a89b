"""Random fragments of an operation of a wide aggregate, which keep the package's invariants."""

import itertools
import random
from typing import Any

from benchmarks.company.designs import Step
from benchmarks.company.vocabulary import EXTERNALS, EXTERNALS_WITHOUT_LATE_CALLS, KEYED_EXTERNALS
from benchmarks.company.wide.conditions import (
    ConditionGenerator,
    Operand,
    draw_witness,
    list_operands,
)
from benchmarks.company.wide.tables import Schema, Table


def create_branch(condition: str, *steps: Step) -> Step:
    return {"if": condition, "then": list(steps)}


class WideFragmentGenerator:
    """Generates the fragments of the operation `name`, whose identity is the first of `fields`."""

    def __init__(self, service_name: str, name: str, fields: dict[str, Any], schema: Schema):
        self.service_name = service_name
        self.name = name
        self.schema = schema
        self.aggregate = schema.aggregate
        self.rng = random.Random(schema.rng.getrandbits(64))
        self.identity = f"input.{next(iter(fields))}"
        self.entity_key = f"input.{self.aggregate.entity.key}"
        self.witness = draw_witness(fields, self.rng)
        self.is_wide_in_rows = self.aggregate.shape == "rows"
        has_arithmetic = self.is_wide_in_rows and self.flip_coin(2 / 3)
        mutable_probability = 0.75 if self.is_wide_in_rows else 0.08
        self.conditions = ConditionGenerator(self.rng, mutable_probability, has_arithmetic)
        self.conditions.stable_operands += list_operands("input", fields, self.witness)
        # Tests of the stored outcomes of the calls that precede the current step.
        self.outcome_conditions: list[str] = []
        self._numbers = itertools.count(1)

    def flip_coin(self, probability: float) -> bool:
        return self.rng.random() < probability

    def create_name(self, stem: str) -> str:
        return f"{stem}_{next(self._numbers)}"

    def generate_validations(self, count: int, is_rejected: bool) -> list[Step]:
        reply: Step = {"return": "invalid", **({"rejected": True} if is_rejected else {})}
        conditions = [self.conditions.draw_refusal_condition([]) for _ in range(count)]
        return [create_branch(condition, reply) for condition in conditions]

    def generate_bindings(self, count: int) -> list[Step]:
        """Return reads of the reference tables, and `count` choices of a rate."""
        steps: list[Step] = []
        for table in self.schema.list_tables("reference"):
            binding = self.create_name("reference")
            steps.append({"read": table.name, "key": self.entity_key, "as": binding})
            self.conditions.stable_operands += table.list_operands(binding)
        for _ in range(count):
            name, condition = self.create_name("rate"), self.conditions.draw_condition([])
            rate, amount = self.rng.randint(2, 900), self._choose_operand("int", [])
            assert amount
            branch = create_branch(condition.text, {"let": {name: rate}})
            steps.append(branch | {"else": [{"let": {name: amount.expression}}]})
            value = rate if condition.holds_for_witness else amount.witness_value
            self.conditions.stable_operands.append(Operand(name, "int", value))
        return steps

    def _choose_operand(self, type_: Any, mutable_operands: list[Operand]) -> Operand | None:
        operands = self.conditions.stable_operands + mutable_operands
        candidates = [operand for operand in operands if operand.type == type_]
        return self.rng.choice(candidates) if candidates else None

    def _draw_value(self, type_: Any, mutable_operands: list[Operand]) -> Any:
        if isinstance(type_, list):
            return self.rng.choice(type_)
        operand = self._choose_operand(type_, mutable_operands * self.is_wide_in_rows)
        if operand and self.flip_coin(0.8):
            return operand.expression
        return {"bool": self.flip_coin(0.5), "int": 0}.get(str(type_), "manual")

    def _draw_assignments(
        self, table: Table, count: int, operands: list[Operand]
    ) -> dict[str, Any]:
        names = self.rng.sample(list(table.data_columns), min(count, len(table.data_columns)))
        return {name: self._draw_value(table.data_columns[name], operands) for name in names}

    def create_history_entry(self, entry_type: str) -> Step:
        values = {"entry_type": entry_type}
        return {"insert": self.schema.history, "key": self.entity_key, "values": values}

    def create_notice(self, purpose: str, topic: str) -> Step:
        origin = f"{self.service_name}_{self.name}_{purpose}"
        values = {"origin": origin, "cause_id": self.identity, "subject_id": self.entity_key}
        return {"publish": topic, "values": values}

    def create_call(self, external: str, purpose: str, values: dict[str, Any]) -> Step:
        key = [self.service_name, f"{self.name}_{purpose}", self.identity]
        return {"call": external, "key": key, "values": values}

    def generate_outbox_publish(self, may_use_event_topic: bool = True) -> Step:
        topics = self.aggregate.event_topics
        names = [name for name, fields in topics.items() if "version" not in fields]
        if not names or not may_use_event_topic or self.flip_coin(0.5):
            topic = self.rng.choice(self.aggregate.notice_topics)
            return self.create_notice(self.create_name("event"), topic) | {"outbox": "events"}
        topic, label = self.rng.choice(names), self.create_name("event")
        # These use no random choice, so a new field of the topic changes no other step.
        values = {
            name: type_[0] if isinstance(type_, list) else 1 if type_ == "int" else label
            for name, type_ in topics[topic].items()
        }
        values |= {"event_id": "fresh()", self.aggregate.entity.key: self.entity_key}
        return {"publish": topic, "values": values, "outbox": "events"}

    def generate_write(self, target: tuple[Table, str] | None, operands: list[Operand]) -> Step:
        """Return a write, often of the locked row `target`. Without one, the write commutes."""
        if target and self.flip_coin(0.45):
            assignments = self._draw_assignments(target[0], self.rng.randint(1, 3), operands)
            if "balance" in assignments:
                assignments["balance"] = f"row.balance {self.rng.choice('+-')} input.amount"
            return {"update": target[0].name, "key": target[1], "set": assignments}
        kinds = ("ledger", "statistics", *(["child"] if target else []))
        tables = [table for table in self.schema.secondary_tables if table.kind in kinds]
        if not tables or self.flip_coin(0.5):
            if self.flip_coin(0.25):
                return self.create_history_entry(self.create_name(self.name))
            return self.generate_outbox_publish()
        table = self.rng.choice(tables)
        if table.kind == "statistics":
            column = self.rng.choice(list(table.data_columns))
            return {"update": table.name, "key": "overall", "set": {column: f"row.{column} + 1"}}
        values = self._draw_assignments(table, len(table.data_columns), operands)
        if table.kind == "ledger":
            key = [self.create_name(self.name), self.identity]
            # Beside a dead branch, the may semantics starts from rows that `initial` excludes.
            return {"insert": table.name, "key": key, "values": values, "on_conflict": "ignore"}
        insert = {"insert": table.name, "key": self.entity_key, "values": values}
        return insert | {"on_conflict": self.rng.choice(["ignore", "update"])}

    def generate_options(
        self, count: int, target: tuple[Table, str] | None, operands: list[Operand]
    ) -> list[Step]:
        """Return `count` conditional writes. They may test the locked or validated `operands`."""
        steps = []
        for _ in range(count):
            is_on_outcome = self.outcome_conditions and self.flip_coin(0.15)
            condition = self.conditions.draw_condition(operands).text
            branch = create_branch(
                self.rng.choice(self.outcome_conditions) if is_on_outcome else condition,
                self.generate_write(target, operands),
            )
            if self.flip_coin(0.3 if self.is_wide_in_rows else 0.12):
                branch["then"] += self.generate_options(1, target, operands)
            if self.flip_coin(0.3 if self.is_wide_in_rows else 0.12):
                branch["else"] = [self.generate_write(target, operands)]
            steps.append(branch)
        return steps

    def generate_linked_work(self, record_binding: str, may_roll_back: bool) -> list[Step]:
        """Return, for each linked table, steps that lock its row, test it and change it."""
        steps: list[Step] = []
        record_operands = self.schema.records.list_operands(record_binding)
        for table in self.schema.list_tables("linked"):
            binding, stored_key = self.create_name("linked"), f"{record_binding}.{table.name}_id"
            key = stored_key if self.schema.has_stored_keys else "input.account_id"
            operands = table.list_operands(binding) * 3 + record_operands
            block: list[Step] = [
                {"read": table.name, "key": key, "for_update": True, "as": binding}
            ]
            if may_roll_back and self.flip_coin(0.4):
                condition = self.conditions.draw_refusal_condition(operands)
                block.append(create_branch(condition, {"return": "refused", "rollback": True}))
            block += self.generate_options(self.rng.randint(1, 2), (table, key), operands)
            steps += [create_branch(f"{key} != null", *block)] if key == stored_key else block
        return steps

    def generate_sends(self, count: int, may_return: bool) -> list[Step]:
        """Return `count` calls or direct publishes. With `may_return`, a decline may end all."""
        steps: list[Step] = []
        for _ in range(count):
            condition = self.conditions.draw_condition([]).text
            send = self._generate_send(may_return)
            steps += [create_branch(condition, *send)] if self.flip_coin(0.55) else send
        return steps

    def _generate_send(self, may_return: bool) -> list[Step]:
        purpose = self.create_name("send")
        if self.flip_coin(0.2):
            return [self.create_notice(purpose, self.rng.choice(self.aggregate.notice_topics))]
        if self.flip_coin(0.12):
            return [{"call": "geocoder", "values": {"query": self.entity_key}}]
        is_serialized = self.aggregate.design == "lock"
        names = [
            n for n in KEYED_EXTERNALS if not is_serialized or n in EXTERNALS_WITHOUT_LATE_CALLS
        ]
        name = self.rng.choice(names)
        call = self.create_call(name, purpose, {"amount": self._draw_value("int", [])})
        if self.flip_coin(0.25):
            call["retry"] = True
        steps, outcome = [call], f"{purpose}.outcome"
        if "transient_outcomes" in EXTERNALS[name]:
            call["as"] = purpose
            steps.append(create_branch(f"{outcome} == unavailable", {"fail": "try_again"}))
        if "outcomes" in EXTERNALS[name]:
            call["as"] = purpose
            if may_return and self.flip_coin(0.5):
                steps.append(create_branch(f"{outcome} == declined", {"return": "declined"}))
            else:
                call["reconciles"] = True
                self.outcome_conditions.append(
                    f"{outcome} == {self.rng.choice(['ok', 'declined'])}"
                )
        return steps
