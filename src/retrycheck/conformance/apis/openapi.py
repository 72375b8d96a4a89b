"""Read the requests of OpenAPI 3 and Swagger 2 documents."""

from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from retrycheck.conformance.apis.payloads import Fields, read_fields
from retrycheck.conformance.apis.references import Resolver
from retrycheck.conformance.declarations import FieldType
from retrycheck.conformance.documents import get_flag, get_mapping, get_member, get_text, list_items
from retrycheck.conformance.findings import InputError
from retrycheck.model.syntax.nodes import Node

_METHODS = ("get", "head", "post", "put", "patch", "delete")


class Request(NamedTuple):
    """`name` is the `operationId`, or empty. `method` is in upper case."""

    name: str
    method: str
    path: str
    fields: Fields


def iter_requests(paths: Sequence[Path]) -> Iterator[Request]:
    resolver = Resolver()
    resolve = resolver.resolve_member
    for path in paths:
        root = resolver.read_file(path)
        if not get_text(root, "openapi") and not get_text(root, "swagger"):
            raise InputError("expected the key `openapi` or `swagger`", root.get_location())
        for route, item in get_mapping(resolve(root, "paths")).items():
            for method in _METHODS:
                if (operation := resolve(item, method)) is None:
                    continue
                fields: Fields = {}
                for owner in (resolve(item), operation):
                    for parameter in list_items(owner, "parameters"):
                        fields |= _read_parameter(resolver, resolver.resolve_node(parameter))
                contents = get_mapping(resolve(operation, "requestBody", "content"))
                for media_type in sorted(contents, key=lambda name: "json" not in name)[:1]:
                    fields |= read_fields(resolver, get_member(contents[media_type], "schema"))
                yield Request(get_text(operation, "operationId"), method.upper(), route, fields)


def _read_parameter(resolver: Resolver, parameter: Node) -> Fields:
    schema = resolver.resolve_member(parameter, "schema") or parameter
    if get_text(parameter, "in") == "body":
        return read_fields(resolver, schema)
    kinds = {"integer": "int", "boolean": "bool", "array": "list_of"}
    kind = kinds.get(get_text(schema, "type"), "string")
    literals = tuple(map(get_text, list_items(schema, "enum")))
    is_optional = not get_flag(parameter, "required")
    return {
        get_text(parameter, "name"): FieldType(
            kind, is_optional, literals, parameter.get_location()
        )
    }
