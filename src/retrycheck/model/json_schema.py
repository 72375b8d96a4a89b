"""Generate the JSON Schema of model files from `grammar`.

It describes one file of a model. Mappings merge across files, so it requires keys only where a
mapping cannot be split. Names and types are checked by the loader alone.
"""

from typing import Any

from retrycheck.model import grammar
from retrycheck.model.grammar import (
    AnyOf,
    Choice,
    IntegerRange,
    Leaf,
    ListOf,
    MappingOf,
    Record,
    Shape,
)

Schema = dict[str, Any]

_LEAF_SCHEMAS: dict[Leaf, Schema] = {
    Leaf.TEXT: {"type": ["string", "number", "boolean", "null"]},
    Leaf.NAME: {"type": ["string", "integer", "boolean"], "minLength": 1},
    Leaf.BOOLEAN: {"enum": [True, False, "yes", "no", "on", "off"]},
    Leaf.LITERAL: {"type": ["string", "number", "boolean", "null"]},
    Leaf.DATE: {"type": "string", "pattern": f"^{grammar.DATE_PATTERN.pattern}$"},
    Leaf.DURATION: {"type": "string", "pattern": f"^{grammar.DURATION_PATTERN.pattern}$"},
    Leaf.EXPRESSION: {"type": ["string", "integer", "boolean", "null"]},
    Leaf.STEP: {"$ref": "#/definitions/step"},
}
_UNSPLIT_RECORDS = (
    grammar.KEY_FIELDS,
    grammar.PRESET,
    grammar.ACCEPTANCE,
    grammar.EFFECT_ACCEPTANCE,
    grammar.FLOW_ACCEPTANCE,
    grammar.COUNTER,
    grammar.ROW_SELECTION,
    grammar.SUBSCRIPTION,
    grammar.RANGE_TYPE,
    grammar.OPTIONAL_TYPE,
    grammar.NAMESPACE_TYPE,
    grammar.LIST_OF_TYPE,
)


def build_json_schema() -> Schema:
    steps = {f"{kind}_step": _convert_step(record) for kind, record in grammar.STEPS.items()}
    # Selecting by `if` gives an editor the errors and completions of one kind of step.
    step = {
        "type": "object",
        "oneOf": [{"required": [kind]} for kind in grammar.STEPS],
        "allOf": [
            {"if": {"required": [kind]}, "then": {"$ref": f"#/definitions/{kind}_step"}}
            for kind in grammar.STEPS
        ],
        "properties": {
            kind: {"description": record.keys[kind].description}
            for kind, record in grammar.STEPS.items()
        },
    }
    return {
        "$schema": "http://json-schema.org/draft-07/schema#",
        "title": "retrycheck model, format 1",
        **_convert_record(grammar.DOCUMENT),
        "definitions": {"step": step, **steps},
    }


def _convert_shape(shape: Shape) -> Schema:
    match shape:
        case Leaf():
            return _LEAF_SCHEMAS[shape]
        case Choice(values):
            return {"enum": list(values)}
        case IntegerRange(minimum, maximum):
            return {"type": "integer", "minimum": minimum, "maximum": maximum}
        case ListOf(item, brackets_required):
            items = {"type": "array", "items": _convert_shape(item)}
            return items if brackets_required else {"anyOf": [items, _convert_shape(item)]}
        case MappingOf(value):
            return {"type": ["object", "null"], "additionalProperties": _convert_shape(value)}
        case AnyOf((alternative,)):
            return _convert_shape(alternative)
        case AnyOf(shapes):
            return {"anyOf": [_convert_shape(alternative) for alternative in shapes]}
        case Record():
            return _convert_record(shape)


def _convert_record(record: Record) -> Schema:
    schema: Schema = {
        "type": ["object", "null"],
        "properties": {
            name: {"description": key.description, **_convert_shape(key.shape)}
            for name, key in record.keys.items()
        },
        "additionalProperties": False,
    }
    if record.extension_prefix:
        schema["patternProperties"] = {f"^{record.extension_prefix}": {}}
    if any(record is other for other in _UNSPLIT_RECORDS):
        schema["required"] = list(record.required_keys)
    return schema


def _convert_step(record: Record) -> Schema:
    schema = {**_convert_record(record), "required": list(record.required_keys)}
    if record is grammar.STEPS["read"]:
        schema["oneOf"] = [{"required": ["key"]}, {"required": ["prefix"]}]
    return schema
