"""Flatten a JSON Schema or an Avro schema to its fields, by dotted path."""

from retrycheck.conformance.apis.references import Resolver
from retrycheck.conformance.declarations import FieldType
from retrycheck.conformance.documents import (
    get_flag,
    get_mapping,
    get_member,
    get_text,
    list_items,
    list_texts,
)
from retrycheck.conformance.findings import InputError
from retrycheck.model.syntax.nodes import MappingNode, Node, SequenceNode, is_null

Fields = dict[str, FieldType]

_MAX_SCHEMA_VISITS = 100_000
_MAX_DEPTH = 8
_KINDS = {
    **dict.fromkeys(("integer", "int", "long"), "int"),
    "string": "string",
    "boolean": "bool",
    "array": "list_of",
    **dict.fromkeys(("number", "float", "double"), "number"),
    **dict.fromkeys(("object", "record", "map"), "object"),
}


class UnsupportedSchemaError(Exception):
    """The message is the `schemaFormat`."""


def read_fields(resolver: Resolver, schema: Node | None, schema_format: str = "") -> Fields:
    """The objects on the path to a field have no entry of their own."""
    schema = _resolve_schema(resolver, schema, schema_format)
    if inner_format := get_text(schema, "schemaFormat"):
        schema_format = inner_format
        schema = _resolve_schema(resolver, get_member(schema, "schema"), schema_format)
    if schema is None:
        return {}
    flattener = _Flattener(resolver)
    if "avro" in schema_format:
        fields = flattener.flatten_avro(schema, "", ())
    else:
        fields = flattener.flatten_json(schema, "", ())
    parents = {path.rpartition(".")[0] for path in fields} | {""}
    return {path: item for path, item in fields.items() if path not in parents}


def _resolve_schema(resolver: Resolver, schema: Node | None, schema_format: str) -> Node | None:
    """A reference in another format need not lead to YAML."""
    is_supported = not schema_format or any(n in schema_format for n in ("avro", "api", "schema+"))
    if schema is not None and not is_supported:
        raise UnsupportedSchemaError(schema_format)
    return resolver.resolve_member(schema)


def unite_fields(alternatives: list[Fields]) -> Fields:
    """Return the fields of a value that is one of `alternatives`."""
    fields: Fields = {}
    for path in dict.fromkeys(path for alternative in alternatives for path in alternative):
        types = [alternative[path] for alternative in alternatives if path in alternative]
        literals = [literal for item in types for literal in item.literals]
        fields[path] = FieldType(
            _unite_kinds({item.kind for item in types}),
            len(types) < len(alternatives) or any(item.is_optional for item in types),
            tuple(dict.fromkeys(literals)) if all(item.literals for item in types) else (),
            types[0].location,
        )
    return fields


def unite_types(alternatives: list[Fields]) -> Fields:
    """Return the type of each field among those of `alternatives` that have it."""
    paths = dict.fromkeys(path for alternative in alternatives for path in alternative)
    return {
        path: unite_fields([{path: item[path]} for item in alternatives if path in item])[path]
        for path in paths
    }


def _unite_kinds(kinds: set[str]) -> str:
    return (
        ""
        if "" in kinds
        else " or ".join(sorted({k for kind in kinds for k in kind.split(" or ")}))
    )


def _make_optional(fields: Fields) -> Fields:
    return {path: item._replace(is_optional=True) for path, item in fields.items()}


class _Flattener:
    """`ancestors` has the identities of the enclosing schemas, at which a recursion ends."""

    def __init__(self, resolver: Resolver) -> None:
        self._resolver = resolver
        self._visit_count = 0
        self._avro_types: dict[str, Node] = {}

    def flatten_json(
        self, node: Node, path: str, ancestors: tuple[int, ...], required: tuple[str, ...] = ()
    ) -> Fields:
        is_nullable = get_flag(node, "nullable")
        location, node = node.get_key_location(), self._resolver.resolve_node(node)
        if self._is_too_deep(node, path, ancestors):
            return {path: FieldType("", False, (), location)}
        ancestors = (*ancestors, id(node))
        parts = list(map(self._resolver.resolve_node, list_items(node, "allOf")))
        required += tuple(name for part in (node, *parts) for name in list_texts(part, "required"))
        types = [_get_type_name(item) for item in list_items(node, "type")]
        values = list_items(node, "enum") or [
            v for k, v in get_mapping(node).items() if k == "const"
        ]
        kinds = {_KINDS.get(name, "") for name in types if name != "null"}
        literals = tuple(get_text(value) for value in values if not is_null(value))
        fields = {path: FieldType(_unite_kinds(kinds), False, literals, location)}
        for name, child in get_mapping(node, "properties").items():
            members = self.flatten_json(child, f"{path}.{name}".lstrip("."), ancestors)
            fields |= members if name in required else _make_optional(members)
        additions = [self.flatten_json(part, path, ancestors, required) for part in parts]
        alternatives = [*list_items(node, "oneOf"), *list_items(node, "anyOf")]
        non_null = [
            item for item in alternatives if _get_type_name(get_member(item, "type")) != "null"
        ]
        united = [self.flatten_json(item, path, ancestors, required) for item in non_null]
        for addition in (*additions, unite_fields(united)):
            for member, second in addition.items():
                first = fields.get(member, second)
                # The entry of `path` itself says only whether the value can be null.
                combine = any if member == path else all
                fields[member] = FieldType(
                    first.kind or second.kind,
                    combine((first.is_optional, second.is_optional)),
                    second.literals or first.literals,
                    first.location,
                )
        is_nullable |= "null" in types or get_flag(node, "nullable") or non_null != alternatives
        return _make_optional(fields) if is_nullable or len(literals) < len(values) else fields

    def flatten_avro(self, node: Node, path: str, ancestors: tuple[int, ...]) -> Fields:
        location, node = node.get_key_location(), self._resolver.resolve_node(node)
        node = self._avro_types.get(get_text(node).rpartition(".")[2], node)
        if self._is_too_deep(node, path, ancestors):
            return {path: FieldType("", False, (), location)}
        ancestors = (*ancestors, id(node))
        if type(node) is SequenceNode:
            branches = [item for item in node.items if _get_type_name(item) != "null"]
            fields = unite_fields([self.flatten_avro(item, path, ancestors) for item in branches])
            return _make_optional(fields) if len(branches) < len(node.items) else fields
        if type(node) is MappingNode and (name := get_text(node, "name")):
            self._avro_types[name.rpartition(".")[2]] = node
        kind = _KINDS.get(get_text(node) or get_text(node, "type"), "")
        fields = {path: FieldType(kind, False, list_texts(node, "symbols"), location)}
        for member in list_items(node, "fields"):
            member_path = f"{path}.{get_text(member, 'name')}".lstrip(".")
            fields |= self.flatten_avro(
                get_member(member, "type") or member, member_path, ancestors
            )
        return fields

    def _is_too_deep(self, node: Node, path: str, ancestors: tuple[int, ...]) -> bool:
        self._visit_count += 1
        if self._visit_count > _MAX_SCHEMA_VISITS:
            message = f"the schema of one message expands to more than {_MAX_SCHEMA_VISITS:,} parts"
            raise InputError(message, node.get_location())
        return id(node) in ancestors or path.count(".") >= _MAX_DEPTH


def _get_type_name(node: Node | None) -> str:
    """YAML reads an unquoted `null` as no value."""
    return "null" if node is not None and is_null(node) else get_text(node)
