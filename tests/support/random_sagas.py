"""Small sagas of pollers. Most are correct or nearly so, so that their searches are exhaustive."""

import random

KEY = "input.id"
_FIELDS = {"id": "string", "owner": "string"}
_REQUEST = {"fields": _FIELDS, "identity": "id"}


class _SagaGenerator:
    def __init__(self, seed):
        self.rng = random.Random(seed)
        self.phases = [f"s{index}" for index in range(self.rng.choice([1, 2, 2, 3]))]
        self.is_bookkeeping = self.draw(0.3)
        self.externals, self.topics, self.participants, self.operations = {}, {}, {}, {}
        columns = {"status": [*self.phases, "done", "undoing", "undone"], "owner": "string"}
        self.tables = {"sagas": {"key": "id", "columns": columns, "initial": "absent"}}
        if self.draw(0.6):
            self.tables["sagas"]["final_state"] = "row.status in (done, undone)"

    def draw(self, probability):
        return self.rng.random() < probability

    def choose_key(self):
        return self.rng.choices([KEY, "input.owner", "'all'", "fresh()"], [20, 2, 1, 1])[0]

    def build_move(self, sources, target):
        step = {"update": "sagas", "key": KEY, "set": {"status": target}}
        if self.draw(0.92):
            step["where"] = " or ".join(f"row.status == {source}" for source in sources)
        return step | {"bookkeeping": True} if self.is_bookkeeping else step

    def build_callee(self, can_decline):
        name = f"serve{len(self.participants)}"
        steps = [{"insert": "served", "key": KEY, "on_conflict": "ignore", "as": "is_new"}]
        if can_decline:
            steps.append({"if": "not is_new", "then": {"return": "declined", "rejected": True}})
        if self.draw(0.15):
            steps.append({"if": "input.owner == vip", "then": {"return": "preferred"}})
        self.participants[name] = {"request": _REQUEST, "steps": steps}
        return {"call": f"remote.{name}", "values": {"id": KEY, "owner": "input.owner"}}

    def build_external(self, can_decline):
        kind = self.rng.choices(["by_key", "none", "read_only", "overwrite"], [20, 1, 2, 1])[0]
        external = {"idempotency": kind} | ({} if kind == "read_only" else {"once_per": "step"})
        if can_decline:
            external |= {"outcomes": ["ok", "declined"]}
            external |= {} if kind == "read_only" else {"failed_outcomes": ["declined"]}
        if self.draw(0.1):
            external["transient_outcomes"] = ["busy"]
        if kind == "by_key" and self.draw(0.05):
            external["on_duplicate"] = "duplicate"
        name = next((n for n, other in self.externals.items() if other == external), None)
        if name is None or self.draw(0.85):
            name = f"provider{len(self.externals)}"
        self.externals[name] = external
        step = {"call": name} | ({"values": {"owner": "input.owner"}} if self.draw(0.3) else {})
        if kind in ("by_key", "overwrite"):
            step["key"] = [f"'k{self.rng.randrange(2)}'", self.choose_key()]
        return step | {"bookkeeping": True} if kind == "none" and self.draw(0.7) else step

    def build_call(self, can_decline):
        step = (self.build_callee if self.draw(0.4) else self.build_external)(can_decline)
        options = ({"on_timeout": []}, {"retry": True}, {"on_timeout": [], "reconciles": True})
        if self.draw(0.15):
            step |= self.rng.choice(options)
        is_read_only = self.externals.get(step["call"], {}).get("idempotency") == "read_only"
        if self.draw(0.08) and not (is_read_only or "bookkeeping" in step):
            step["required"] = True
        return step

    def build_side_effect(self):
        if self.draw(0.4):
            self.topics["events"] = {"fields": {"id": "string"}, "identity": "id"}
            return {"publish": "events", "values": {"id": self.choose_key()}}
        self.tables["marks"] = {"key": "id", "initial": "absent"}
        return {"insert": "marks", "key": self.choose_key(), "on_conflict": "ignore"}

    def build_phase(self, phase, target):
        steps = []
        for index in range(self.rng.choice([0, 1, 1, 2])):
            can_decline = self.draw(0.6)
            steps.append(self.build_call(can_decline))
            if can_decline and self.draw(0.9):
                steps[-1]["as"] = f"result{index}"
                exit_steps = [self.build_move([phase], "undoing"), {"return": "ok"}]
                steps.append({"if": f"result{index}.outcome == declined", "then": exit_steps})
        steps.append(self.build_move([phase], target))
        if self.draw(0.2):
            steps.insert(self.rng.choice([0, len(steps) - 1, len(steps)]), self.build_side_effect())
        if self.draw(0.1):
            steps.append(self.build_call(False))
        if self.draw(0.08):
            return [
                {"lock": "saga", "key": self.choose_key(), "lifetime": "session", "steps": steps}
            ]
        return steps

    def add_poller(self, name, condition, steps, **options):
        poll = {"table": "sagas", "where": condition, **options}
        self.operations[name] = {"poll": poll, "steps": steps}

    def add_peers(self):
        if self.draw(0.45):
            phases = self.rng.choice([self.phases, self.phases[-1:]])
            condition = f"row.status in ({', '.join(phases)}) and expired()"
            target = self.rng.choices(["undoing", self.phases[0]], [5, 1])[0]
            self.add_poller("expire", condition, [self.build_move(phases, target)])
        changes = (
            self.build_move(self.phases, "undoing"),
            self.build_move(["done", "undone"], self.phases[0]),
            {"update": "sagas", "key": KEY, "set": {"owner": "input.owner"}},
            {"update": "sagas", "key": "input.owner", "set": {"status": "undoing"}},
            {"delete": "sagas", "key": KEY},
        )
        if self.draw(0.35):
            self.operations["change"] = {"request": _REQUEST, "steps": [self.rng.choice(changes)]}

    def build_document(self):
        values = {"status": self.phases[0], "owner": "input.owner"}
        steps = [{"insert": "sagas", "key": KEY, "values": values, "on_conflict": "ignore"}]
        steps += [self.build_call(False)] if self.draw(0.15) else []
        identity = self.rng.choices(["id", "owner", ["id", "owner"]], [8, 1, 1])[0]
        self.operations["start"] = {"request": _REQUEST | {"identity": identity}, "steps": steps}
        options = {"abandoned": "row.status in (undoing, undone)"} if self.draw(0.4) else {}
        for phase, target in zip(self.phases, [*self.phases[1:], "done"], strict=True):
            steps = self.build_phase(phase, target)
            self.add_poller(f"run_{phase}", f"row.status == {phase}", steps, **options)
        steps = [self.build_call(False) for _ in range(self.rng.randrange(3))]
        steps.append(self.build_move(["undoing"], "undone"))
        self.add_poller("undo", "row.status == undoing", steps)
        self.add_peers()
        services = {"saga": {"tables": self.tables, "operations": self.operations}}
        if self.participants:
            tables = {"served": {"key": "id"}}
            services["remote"] = {"tables": tables, "operations": self.participants}
        document = {"externals": self.externals, "topics": self.topics, "services": services}
        return {name: section for name, section in document.items() if section}


def generate_random_saga(seed):
    """The pollers are in the service `saga`."""
    return _SagaGenerator(seed).build_document()


def generate_requeuing_saga(seed):
    """A row is stuck after some number of claims, or of attempts that outlive their period."""
    rng = random.Random(seed)

    def build_update(condition, **assignments):
        return {"update": "sagas", "key": KEY, "where": condition, "set": assignments}

    increment = {"strikes": "row.strikes + 1"}
    counted_step = rng.choice(["claim", "miss", "requeue", "overtake"])
    claim = build_update("row.status == queued", status="running") | {"as": "is_claimed"}
    finish = build_update("row.status == running", status="done") | {"as": "is_finished"}
    requeue = build_update("row.status == running", status="queued")
    steps = [claim, {"if": "not is_claimed", "then": {"return": "ok"}}, finish]
    if counted_step == "miss":
        steps.append({"if": "not is_finished", "then": build_update("true", **increment)})
    elif counted_step == "overtake":
        steps.insert(2, build_update("row.status == queued", **increment))
    else:
        (claim if counted_step == "claim" else requeue)["set"] |= increment
    if rng.random() < 0.3:
        steps.insert(2, {"if": "expired()", "then": [requeue, {"return": "ok"}]})
    columns = {"status": ["queued", "running", "done"], "strikes": "int"}
    table = {"key": "id", "columns": columns, "initial": "absent"}
    table["final_state"] = "row.status == done"
    insert = {"insert": "sagas", "key": KEY, "values": {"status": "queued", "strikes": 0}}
    condition = f"row.status == queued and row.strikes < {rng.randint(2, 6)}"
    operations = {
        "start": {"request": _REQUEST, "steps": [insert | {"on_conflict": "ignore"}]},
        "run": {"poll": {"table": "sagas", "where": condition}, "steps": steps},
        "requeue": {
            "poll": {"table": "sagas", "where": "row.status == running and expired()"},
            "steps": [requeue],
        },
    }
    return {"services": {"saga": {"tables": {"sagas": table}, "operations": operations}}}
