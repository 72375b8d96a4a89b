"""Extensions of random models: runtime facts, types, and the outcomes of calls and locks."""

from retrycheck.model.facts import FACTS
from tests.support.random_edit_targets import (
    EXTENSIONS,
    STATEMENT_KINDS,
    Extension,
    get_position,
    get_table_name,
    list_blocks,
    register_extension,
)
from tests.support.random_handlers import get_names, iter_operations

# The generators declare these facts themselves, in coherent profiles.
PROFILED_FACTS = (
    "delivery",
    "pool",
    "routing",
    "after_failure",
    "concurrency",
    "handoff",
    "ordering",
    "redelivery_after_drop",
)
BROKERS = ("kafka", "sqs_standard", "sqs_fifo", "rabbitmq", "pubsub")


def _register_fact(section, attribute, choices):
    def declare_fact(target):
        names = {
            "operations": [name for name, _ in iter_operations(target.document)],
            "services": target.document["services"],
            "externals": target.document.get("externals", {}),
            "topics": target.document.get("topics", {}),
        }[section]
        value = target.choose(*choices, choices[-1])
        for name in names:
            if target.rng.random() < 0.8:
                target.get_facts(section, name)[attribute] = value

    features = frozenset(f"{attribute}={choice}" for choice in choices)
    EXTENSIONS[f"declare_{attribute}"] = Extension(declare_fact, 0.5, features)


for (_section, _attribute), _definition in FACTS.items():
    if (
        _attribute not in PROFILED_FACTS
        and _definition.operation_kinds
        and not _definition.is_partial
    ):
        _register_fact(_section, _attribute, _definition.choices)


@register_extension(0.15, "redelivery=possible drop=absent redelivery_after_drop=excluded")
def declare_preset(target):
    facts, broker = target.get_facts("operations", target.name), target.choose(*BROKERS)
    for attribute in ("delivery", "routing", "after_failure"):
        facts.pop(attribute, None)
    settings = {
        "acknowledge": target.choose("after_handler", "after_handler", "automatic"),
        "on_failure": target.choose("retry", "redrive", "skip", "dead_letter"),
        **({"key": "key"} if broker == "kafka" else {}),
    }
    kept = {name: value for name, value in settings.items() if target.rng.random() < 0.7}
    facts["preset"] = {"broker": broker, **kept}
    facts["redelivery_after_drop"] = "excluded" if broker == "sqs_fifo" else "possible"


@register_extension(0.25, "FieldType.minimum FieldType.maximum")
def narrow_integer(target):
    types = target.choose_types()
    for name in [name for name, type_ in types.items() if type_ == "int"]:
        types[name] = {"int": target.choose({"min": 1}, {"min": 0, "max": 2}, {"max": 0})}


@register_extension(0.15, "FieldType.optional")
def make_optional(target):
    types = target.choose_types()
    names = [name for name in types if name not in get_names(target.message["identity"])]
    if names:
        name = target.choose(*names)
        types[name] = {"optional": types[name]}
        if types is target.message["fields"] and target.rng.random() < 0.5:
            target.insert_step({"if": f"input.{name} == null", "then": [{"return": "ok"}]})


@register_extension(0.08)
def read_key_from_row(target):
    """Make a key depend on a row that may be absent, so that it can be null."""
    block, step = target.choose_step("key")
    if step:
        initial = target.choose("any", "present")
        target.tables["links"] = {"key": "id", "columns": {"key": "string"}, "initial": initial}
        key = step["key"]
        step["key"] = [*key[:-1], "link.key"] if isinstance(key, list) else "link.key"
        steps = [{"read": "links", "key": "input.id", "as": "link"}]
        if target.rng.random() < 0.4:
            steps.append({"if": "not exists(link)", "then": [{"return": "ok"}]})
        position = get_position(block, step)
        block[position:position] = steps


@register_extension(0.3, "External.failed_outcomes")
def declare_failed_outcome(target):
    _, external = target.choose_external()
    if len(external.get("outcomes", ())) > 1:
        external["failed_outcomes"] = external["outcomes"][-1:]
        for each in (each for block in target.blocks for each in block):
            if each.get("return") == external["outcomes"][-1] and target.rng.random() < 0.5:
                each["rejected"] = True


@register_extension(0.15, "External.on_mismatch=fail External.on_mismatch=replay")
def declare_mismatch(target):
    step, external = target.choose_external()
    if external.get("idempotency") == "by_key":
        external |= target.choose({}, {"on_mismatch": "fail"}, {"on_mismatch": "replay"})
        step["values"] = {"reference": target.choose("fresh()", "input.key", "input.id")}


@register_extension(0.12)
def reject_input(target):
    _, step = target.choose_step("return", "fail")
    step.pop("fail", None)
    step |= {"return": "conflict", "rejected": True}


@register_extension(0.3, "Callee.rejections result_replay=absent")
def vary_callee_result(target):
    """Give a callee a second status, which may be a rejection, and let its caller test it."""
    block, step = target.choose_step("call")
    callee = dict(iter_operations(target.document)).get(step.get("call"))
    if callee is not None:
        refusal = {"return": "busy", **target.choose({}, {"rejected": True}, {"rejected": True})}
        callee["steps"].insert(0, {"if": "expired()", "then": [refusal]})
        if target.rng.random() < 0.7:
            binding = step.setdefault("as", "callee_reply")
            ending = target.choose({"fail": "busy"}, {"return": "busy"}, refusal)
            branch = {"if": f"{binding}.outcome == busy", "then": [ending]}
            block.insert(get_position(block, step) + 1, branch)


@register_extension(0.08)
def nest_locks(target):
    """Take two locks in an order that can differ between attempts."""
    for operation in target.service["operations"].values():
        locks = target.choose(
            [("entity", "input.key"), ("entity", "input.id")],
            [("entity", "input.key"), ("batch", "input.key")],
            [("batch", "input.key"), ("entity", "input.key")],
        )
        block = target.choose(*list_blocks(operation["steps"]), operation["steps"])
        for name, key in locks:
            lifetime = target.choose("session", "session", "session", "ttl", "unlimited")
            block[:] = [{"lock": name, "key": key, "lifetime": lifetime, "steps": list(block)}]
            block = target.choose(block, block, operation["steps"])


@register_extension(0.04, "Binary.orders_strings")
def order_strings(target):
    block, step = target.choose_step(*STATEMENT_KINDS, "call", "lock")
    condition = f"input.id {target.choose('<', '<=', '>', '>=')} input.key"
    block[get_position(block, step)] = {"if": condition, "then": [step]}


@register_extension(0.08)
def replace_row(target):
    """Add a peer that deletes a row and inserts it again, which a waiting statement can miss."""
    _, step = target.choose_step("update", "delete", "for_update")
    if step and target.operation.keys() & {"subscribe", "request"}:
        name, columns = get_table_name(step), target.get_table(step).get("columns", {})
        row = {"key": step["key"]}
        steps = [
            {"read": name, **row, "for_update": True, "as": "old"},
            {"if": "not exists(old)", "then": [{"return": "ok"}]},
            {"delete": name, **row},
            {"insert": name, **row, "values": {column: f"old.{column}" for column in columns}},
        ]
        trigger = {k: v for k, v in target.operation.items() if k in ("subscribe", "request")}
        target.service["operations"]["replace"] = {**trigger, "steps": [{"transaction": steps}]}


@register_extension(0.5, "Goal.property=race_freedom")
def require_race_freedom(target):
    target.operation.setdefault("requires", {})["race_freedom"] = True


@register_extension(0.7)
def opt_out_of_defaults(target):
    for _, operation in iter_operations(target.document):
        requires = operation.setdefault("requires", {})
        for name in ("idempotency", "recoverability", "race_freedom"):
            requires.setdefault(name, False)
