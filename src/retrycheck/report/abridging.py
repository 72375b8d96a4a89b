"""Removes the members that only a comparison reads. They are up to nine tenths of a report."""

from collections.abc import Mapping

import msgspec

# `None` removes a member. A mapping applies to each item of its list, or each value of its object.
_Rules = Mapping[str, "_Rules | None"]

_FINDING: _Rules = {"steps": None, "step_signatures": None}
_OBLIGATION: _Rules = {"assuming_steps": None, "assuming_step_counts": None, "findings": _FINDING}
_OPERATION: _Rules = dict.fromkeys(
    ("field_uses", "step_signatures", "result_members", "opted_out_steps", "send_conditions")
)
_SERVICE: _Rules = {
    "hazard_steps": None,
    "operations": _OPERATION,
    "blocking_checks": {"findings": _FINDING},
}
_REPORT: _Rules = {
    **dict.fromkeys(("exposed_steps", "exempt_steps", "unchecked_steps")),
    "obligations": _OBLIGATION,
    "services": _SERVICE,
}
# Rewriting a smaller object takes longer than reading what it would remove.
_MIN_OBJECT_BYTES = 4096
_OBJECT_DECODER = msgspec.json.Decoder(dict[str, msgspec.Raw])
_CONTAINER_DECODER = msgspec.json.Decoder(list[msgspec.Raw] | dict[str, msgspec.Raw])


def abridge_report(content: bytes) -> bytes:
    return bytes(_abridge_object(msgspec.Raw(content), _REPORT))


def abridge_obligation(content: msgspec.Raw) -> msgspec.Raw:
    return _abridge_object(content, _OBLIGATION)


def _abridge_object(content: msgspec.Raw, rules: _Rules) -> msgspec.Raw:
    if len(content) < _MIN_OBJECT_BYTES:
        return content
    members = _OBJECT_DECODER.decode(content)
    for name in rules.keys() & members.keys():
        if (item_rules := rules[name]) is None:
            del members[name]
        else:
            members[name] = _abridge_items(members[name], item_rules)
    return msgspec.Raw(msgspec.json.encode(members))


def _abridge_items(content: msgspec.Raw, rules: _Rules) -> msgspec.Raw:
    items = _CONTAINER_DECODER.decode(content)
    if isinstance(items, list):
        return msgspec.Raw(msgspec.json.encode([_abridge_object(item, rules) for item in items]))
    abridged = {name: _abridge_object(item, rules) for name, item in items.items()}
    return msgspec.Raw(msgspec.json.encode(abridged))
