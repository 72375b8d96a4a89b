"""The frozen form of declarations, from which the model's hash is computed.

A stored report names its model by that hash, so no release may change the hash of a file. The
frozen form therefore holds nothing that the language supplies, such as a default requirement, and
it omits each field that is newer than the first release while that field has its default.
"""

from typing import Any

import msgspec
from msgspec.structs import astuple, replace

from retrycheck.model import declarations, steps
from retrycheck.model.presets import Preset
from retrycheck.schema.facts import FactValue, KeyFields
from retrycheck.schema.requirements import Requirement
from retrycheck.schema.values import Value, compute_digest

# The fields of the first release, which lead each class and are always encoded. Every other class
# must either set `omit_defaults` or gain no field.
_RELEASED_FIELD_COUNTS: dict[type[Value], int] = {
    declarations.FieldType: 2,
    declarations.Message: 2,
    declarations.External: 4,
    declarations.Table: 6,
    Requirement: 4,
    declarations.Operation: 6,
    steps.Read: 6,
    steps.Insert: 10,
    steps.Update: 8,
    steps.Delete: 7,
    steps.Transaction: 3,
    steps.Publish: 6,
    steps.Call: 10,
    steps.Lock: 6,
    steps.If: 4,
    steps.Return: 5,
    steps.Fail: 2,
    steps.PrefixRead: 0,
    steps.Lookup: 0,
}
# The fields that hold instances of those classes.
_NESTED_FIELDS = frozenset(
    {"fields", "columns", "input", "requirements", "steps", "then_steps", "else_steps"}
    | {"on_timeout", "on_busy", "on_error"}
)

_COMPETING_CONSUMERS: dict[str, FactValue] = {"routing": "round_robin", "after_failure": "requeue"}
# The first release hashed these facts in place of the preset of an operation.
_RELEASED_CONSUMER_FACTS: dict[str, dict[str, FactValue]] = {
    "kafka": {"delivery": "best_effort"},
    "sqs_standard": {"delivery": "at_least_once", **_COMPETING_CONSUMERS},
    "sqs_fifo": {"delivery": "at_least_once"},
    "rabbitmq": {"delivery": "best_effort", **_COMPETING_CONSUMERS},
    "pubsub": {"delivery": "at_least_once", **_COMPETING_CONSUMERS},
}


def compute_frozen_digest(value: object) -> bytes:
    """Return the digest of the frozen form of a declaration, or of a tuple or mapping of them."""
    return compute_digest(_freeze_value(value))


def freeze_operation(operation: declarations.Operation) -> object:
    """Return the frozen form of `operation`, which has no default requirement yet."""
    if "idempotency" in operation.opt_outs:
        # `Model.earlier_hash` ignores this opt-out, and the loader adds it to `content_hash`.
        opt_outs = tuple(name for name in operation.opt_outs if name != "idempotency")
        operation = replace(operation, opt_outs=opt_outs)
    return _freeze_value(operation)


def list_later_members(service: declarations.Service) -> list[object]:
    """Return what the frozen form of `service` omits, because earlier releases did not hash it."""
    operations, acceptances = service.operations.items(), service.acceptances.items()
    return [
        *(name for name, operation in operations if "idempotency" in operation.opt_outs),
        *((name, entry) for name, entries in acceptances for entry in entries if entry.namespace),
    ]


def freeze_preset(section: str, preset: Preset) -> dict[str, FactValue | Preset]:
    """Return what stands for `preset` in the hash, by attribute. Declared facts override it."""
    if preset.broker not in _RELEASED_CONSUMER_FACTS or preset != Preset(preset.broker, preset.key):
        return {"preset": preset}
    if section == "pools":
        return {"handoff": "overlapping"}
    if section == "operations":
        routing = {"routing": KeyFields(preset.key)} if preset.key else {}
        return {**_RELEASED_CONSUMER_FACTS[preset.broker], **routing}
    if preset.key:
        return {"ordering": KeyFields(preset.key)}
    return {"preset": preset} if preset.broker in ("kafka", "sqs_fifo") else {"ordering": "none"}


def freeze_preset_facts(
    section: str, preset: Preset, facts: dict[str, FactValue]
) -> dict[str, FactValue]:
    """Return the sorted `facts` of an entry, as the first release that hashed them had them."""
    frozen = {n: KeyFields(v.key) if isinstance(v, KeyFields) else v for n, v in facts.items()}
    can_follow_drop = facts.get("delivery", "best_effort") == "best_effort"
    if (section, preset.broker) == ("operations", "sqs_fifo") and can_follow_drop:
        frozen["redelivery_after_drop"] = "excluded"
    return dict(sorted(frozen.items()))


def _define_frozen_class(source: type[Value], released_count: int) -> tuple[Any, list[str]]:
    """Return a class that encodes the frozen form of `source`, and its nested fields."""
    names = source.__struct_fields__
    defaults = dict(zip(names[::-1], source.__struct_defaults__[::-1], strict=False))
    fields = [
        (name, Any, defaults[name]) if index >= released_count and name in defaults else (name, Any)
        for index, name in enumerate(names)
    ]
    frozen_class = msgspec.defstruct(
        source.__name__, fields, tag=source.__struct_config__.tag, omit_defaults=True, gc=False
    )
    return frozen_class, [name for name in names if name in _NESTED_FIELDS]


_FROZEN_CLASSES = {
    source: _define_frozen_class(source, count) for source, count in _RELEASED_FIELD_COUNTS.items()
}


def _freeze_value(value: Any) -> Any:
    value_type = type(value)
    if value_type in _FROZEN_CLASSES:
        frozen_class, nested_names = _FROZEN_CLASSES[value_type]
        frozen = frozen_class(*astuple(value))
        if value_type is declarations.FieldType:
            frozen.message_types = ()  # Earlier releases did not hash it.
        for name in nested_names:
            if member := getattr(frozen, name):
                setattr(frozen, name, _freeze_value(member))
        return frozen
    if value_type is tuple:
        return list(map(_freeze_value, value))
    if value_type is dict:
        return dict(zip(value, map(_freeze_value, value.values()), strict=True))
    return value
