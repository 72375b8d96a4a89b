"""Small random models of several services, with one flow or one `once_per`."""

import random

_FIELDS = {"id": "string", "order": "string", "kind": ["a", "b"]}
_NOTE_COLUMNS = {"text": "string", "is_set": "bool", "total": "int"}
_CONDITIONS = {
    "invariant": ["row.x <= 1", "row.x <= 2", "row.y <= row.x", "row.x + row.y <= 3", "row.x >= 0"],
    "final_state": ["row.x == row.y", "row.x >= row.y", "row.x <= 1", "row.x + row.y >= 1"],
}
_SUBSCRIBER_FACTS = {
    "delivery": ["at_least_once", "at_least_once", "at_least_once", "best_effort", None],
    "routing": ["round_robin", None],
    "retry_window": ["1h", "1h", "20h", "48h", None],
}
_START_DELAYS = ["1h", "1h", "48h", None]


class _FlowGenerator:
    """An operation publishes only to topics after its own, so that messages form no cycle."""

    def __init__(self, seed, has_side_steps, has_stock):
        self._has_stock = has_stock
        self._delay_rng = random.Random(f"delays {seed}")
        self._rng, self._has_side_steps = random.Random(seed), has_side_steps
        self._is_flow = self._rng.random() < 0.7
        self._topic_count = self._rng.randint(1, 3)
        self._binding_count = 0
        self._service = ""
        # Pairs of a callee and the first topic to which it can publish.
        self._callees = []

    def _choose(self, *items):
        return self._rng.choice(items)

    def _create_binding(self):
        self._binding_count += 1
        return f"v{self._binding_count}"

    def _add_counts(self, step):
        if not self._is_flow or self._rng.random() < 0.45:
            return step
        options = self._choose({}, {}, {}, {"amount": -1}, {"when": "input.kind == a"})
        counter = self._choose("sale.x", "sale.x", "sale.y")
        return step | {"counts": {counter: {"key": "input.order", **options}}}

    def _create_values(self):
        return {
            "id": self._choose("input.id", "input.order"),
            "order": self._choose(*["input.order"] * 9, "fresh()"),
            "kind": self._choose("input.kind", "a", "b"),
        }

    def _create_publish(self, level, **options):
        topic = f"t{self._rng.randrange(level, self._topic_count)}"
        return self._add_counts({"publish": topic, "values": self._create_values(), **options})

    def _create_call(self):
        key = self._choose("input.order", "input.order", "input.id", ["input.kind", "input.order"])
        return self._add_counts({"call": "psp", "key": key})

    def _create_write(self, binding):
        row = {"key": self._choose("input.order", "input.order", "input.id"), "as": binding}
        source, target = self._rng.sample(["new", "sent", "done"], 2)
        insert = {"insert": "rows", "on_conflict": "ignore", "values": {"status": "new"}}
        update = {"update": "rows", "where": f"row.status == {source}", "set": {"status": target}}
        return self._add_counts(self._choose(insert, insert, update) | row)

    def _create_effect(self, level):
        can_publish = level < self._topic_count and self._rng.random() < 0.6
        return self._create_publish(level) if can_publish else self._create_call()

    def _create_request(self, level, callee):
        binding, values = self._create_binding(), self._create_values()
        call = {"call": callee, "values": values, "as": binding} | self._choose(
            {}, {}, {"on_timeout": []}, {"on_timeout": [self._create_effect(level)]}
        )
        condition = self._choose(f"{binding}.outcome == ok", f"{binding}.id == input.order")
        return [call, *self._choose([], [{"if": condition, "then": [self._create_effect(level)]}])]

    def _create_callee(self, level):
        binding = self._create_binding()
        end = self._choose({"return": "busy"}, {"return": "no", "rejected": True}, {"fail": "busy"})
        guard = [self._create_write(binding), {"if": f"not {binding}", "then": [end]}]
        steps = [*self._choose([], guard), *self._create_steps(level)]
        steps.append({"return": "ok", "values": {"id": "input.id"}})
        request = {"fields": _FIELDS, "identity": self._choose("id", "order")}
        return {"request": request | self._choose({}, {}, {}, {"open": True}), "steps": steps}

    def _create_side_steps(self, level):
        """Return steps without a count, which may or may not influence one."""
        binding, key = self._create_binding(), self._choose("input.order", "input.id", "input.kind")
        row, read = {"key": key}, {"read": "notes", "key": key, "as": binding}
        update = {"update": "notes", "set": self._choose({"text": "input.id"}, {"is_set": True})}
        exit_step = self._choose({"return": "ok"}, {"fail": "noted"})
        value = self._choose("input.order", "input.id")
        steps = self._choose(
            [{"insert": "notes", "on_conflict": self._choose("ignore", "ignore", "fail")} | row],
            [update | row],
            [{"delete": "notes"} | row],
            [
                read,
                {
                    "if": self._choose(f"{binding}.is_set", f"exists({binding})"),
                    "then": [exit_step],
                },
            ],
            [read, {"update": "notes", "set": {"total": f"{binding}.total + 1"}} | row],
            [{"if": "input.kind == a", "then": self._create_plain_steps(level, "effect")}],
            [read, {"if": f"{binding}.total + 1 > 2 or input.kind == b", "then": [exit_step]}],
            # A cut assumes that the uncounted provider keys of different services differ.
            [{"call": "mail", "key": [f"service_{self._service}", key], "values": {"to": value}}],
            [{"publish": "log", "values": {"id": value}}],
        )
        lock = {"lock": "order", "key": key, "lifetime": self._choose("ttl", "unlimited")}
        if binding[-1] in "05":
            state = self._rng.getstate()  # The other choices of a seed do not depend on this one.
            lock |= {"lifetime": "session", "on_busy": [self._create_call()]}
            self._rng.setstate(state)
        if self._rng.random() < 0.25:
            return [{"transaction": [*steps, *self._create_plain_steps(level, "guard")]}]
        return self._choose(steps, steps, steps, steps, [lock | {"steps": steps}])

    def _create_stock_steps(self, level):
        """Return steps that test and change a quantity which several inputs share."""
        binding, row = self._create_binding(), {"key": self._choose("input.kind", "all")}
        update = {"update": "stock", "set": {"free": self._choose("row.free - 1", "row.free + 1")}}
        read = {"read": "stock", "as": binding, "for_update": self._choose(True, False)} | row
        take = update | row | {"where": "row.free >= 1", "as": binding}
        branches = {
            self._choose("then", "else"): self._create_plain_steps(level, "effect"),
        }
        other = self._choose([], [update | row], [{"fail": "sold_out"}], [{"return": "ok"}])
        branches = {"then": other, "else": other} | branches
        steps = self._choose(
            [take, {"if": binding} | branches],
            [self._add_counts(update | row | {"as": binding}), {"if": binding} | branches],
            [self._add_counts(take), {"if": f"not {binding}"} | branches],
            [read, {"if": f"{binding}.free >= 1 and input.kind == a"} | branches],
            [read, {"if": f"not {binding}.free - 1 < 0"} | branches, update | row],
        )
        return self._choose(steps, [{"transaction": steps}])

    def _create_steps(self, level):
        if self._has_stock and self._rng.random() < 0.5:
            return self._create_stock_steps(level)
        if self._has_side_steps and self._rng.random() < 0.6:
            parts = [self._create_side_steps(level), self._choose([], self._create_steps(level))]
            return [step for part in self._rng.sample(parts, 2) for step in part]
        callees = [name for name, first_level in self._callees if level <= first_level]
        if callees and self._rng.random() < 0.5:
            return self._create_request(level, self._choose(*callees))
        kind = self._choose("effect", "effect", "guard", "outbox", "outbox", "read", "outcome")
        return self._create_plain_steps(level, kind)

    def _create_plain_steps(self, level, kind):
        binding = self._create_binding()
        match kind:
            case "guard":
                guarded = {"if": binding, "then": [self._create_effect(level)]}
                return [self._create_write(binding), guarded]
            case "outbox" if level < self._topic_count:
                guarded = {"if": binding, "then": [self._create_publish(level, outbox="events")]}
                return [{"transaction": [self._create_write(binding), guarded]}]
            case "read":
                steps = [self._create_effect(level), self._create_write(self._create_binding())]
                read = {"read": "rows", "key": "input.order", "as": binding}
                steps = [read, {"if": f"not exists({binding})", "then": steps}]
                lock = {"lock": "order", "key": "input.order", "steps": steps}
                return self._choose(steps, [lock | {"lifetime": self._choose("session", "ttl")}])
            case "outcome":
                guarded = {"if": f"{binding}.outcome == ok", "then": [self._create_effect(level)]}
                return [self._create_call() | {"as": binding}, guarded]
        return [self._create_effect(level)]

    def _create_operation(self, level):
        source = {"subscribe": f"t{level - 1}"}
        if level == 0:
            source = {"request": {"fields": _FIELDS, "identity": self._choose("id", "order")}}
        steps = [s for _ in range(self._choose(1, 1, 2)) for s in self._create_steps(level)]
        is_counted = self._is_flow and self._rng.random() < 0.25
        return (
            source
            | {"steps": steps}
            | ({"counts": {"sale.y": "input.order"}} if is_counted else {})
        )

    def _create_poller(self):
        finish = {"update": "rows", "key": "input.order", "set": {"status": "done"}}
        call = {"call": "psp", "key": "input.order"}
        if self._is_flow:
            call["counts"] = {"sale.x": "input.order"}
        return {"poll": {"table": "rows", "where": "row.status == new"}, "steps": [call, finish]}

    def _create_intent(self, external):
        if not self._is_flow:
            return {"externals": {"psp": external | {"once_per": "order"}}}
        flow = {"key": "order", "counters": ["x", "y"]}
        for name in self._choose(["invariant"], ["final_state"], list(_CONDITIONS)):
            flow[name] = self._choose(*_CONDITIONS[name])
        flow |= self._choose(
            {}, {}, {}, {"before": {"x": "row.y >= 1"}}, {"assume": {"invariant": "row.y <= 1"}}
        )
        return {"externals": {"psp": external | {"once_per": "step"}}, "flows": {"sale": flow}}

    def generate_document(self):
        table = {
            "key": "order",
            "columns": {"status": ["new", "sent", "done"]},
            "initial": "absent",
        }
        notes = {
            "key": "id",
            "columns": _NOTE_COLUMNS,
            "initial": self._choose("absent", "present"),
        }
        tables = {"rows": table} | ({"notes": notes} if self._has_side_steps else {})
        if self._has_stock:
            initial = {"free": self._choose(1, [0, 1])}
            tables["stock"] = {"key": "sku", "columns": {"free": "int"}, "initial": initial}
        services = {name: {"tables": tables, "operations": {}} for name in "abc"}
        levels = [*range(self._choose(0, 0, 1), self._topic_count + 1)]
        levels += self._choose([], [], [self._choose(*levels)])
        facts = {}
        for index in range(self._choose(0, 0, 1, 1, 2)):
            service, level = self._choose(*services), self._choose(1, self._topic_count)
            self._service = service
            services[service]["operations"][f"callee{index}"] = self._create_callee(level)
            self._callees.append((f"{service}.callee{index}", level))
            facts[self._callees[-1][0]] = self._choose({}, {"routing": "round_robin"})
        for index, level in enumerate(levels):
            service = self._service = self._choose(*services)
            services[service]["operations"][f"op{index}"] = self._create_operation(level)
            choices = {name: self._choose(*values) for name, values in _SUBSCRIBER_FACTS.items()}
            facts[f"{service}.op{index}"] = {
                name: value
                for name, value in choices.items()
                if value and (level or name != "delivery")
            }
            if level and (delay := self._delay_rng.choice(_START_DELAYS)):
                facts[f"{service}.op{index}"]["start_delay"] = delay
        if self._rng.random() < 0.15:
            services[service]["operations"]["sweep"] = self._create_poller()
        external = {"outcomes": ["ok", "declined"], "failed_outcomes": "declined"} | self._choose(
            {"idempotency": "none"},
            {"idempotency": "by_key"},
            {"idempotency": "by_key"},
            {"idempotency": "by_key", "retention": "24h"},
        )
        unordered_indexes = range(self._choose(0, self._topic_count))
        intent = self._create_intent(external)
        intent["externals"]["mail"] = {"idempotency": "by_key", "once_per": "step"}
        return intent | {
            "topics": {"log": {"fields": {"id": "string"}, "identity": "id"}}
            | {
                f"t{index}": {"fields": _FIELDS, "identity": self._choose("id", "id", "order")}
                for index in range(self._topic_count)
            },
            "services": {name: item for name, item in services.items() if item["operations"]},
            "runtime": {
                "operations": facts,
                "topics": {f"t{index}": {"ordering": "none"} for index in unordered_indexes},
            },
        }


def generate_flow_model(seed, has_side_steps=False, has_stock=False):
    return _FlowGenerator(seed, has_side_steps, has_stock).generate_document()
