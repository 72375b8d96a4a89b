"""Compare the type of a field or column with its source."""

from collections.abc import Iterator

from msgspec.structs import replace

from retrycheck.conformance.bindings import normalize_name
from retrycheck.conformance.declarations import FieldType
from retrycheck.conformance.findings import Finding, format_names


def compare_types(subject: str, declared: FieldType, actual: FieldType) -> Iterator[Finding]:
    def create_finding(code: str, message: str, hint: str) -> Finding:
        return Finding("mismatch", code, subject, message, declared.location, actual.location, hint)

    # An absent list is an empty one.
    if actual.is_optional and not declared.is_optional and declared.kind != "list_of":
        message = "It can be null or absent, and the model says that it cannot."
        yield create_finding("nullability", message, "Declare it `optional`, or require it.")
    elif declared.is_optional and not actual.is_optional:
        message = "The model says that it is `optional`, and the source requires a value."
        yield create_finding("nullability", message, "Remove `optional` from its type.")
    # An identifier of any type is a `string` of the model, and MySQL's Booleans are integers.
    compatible_kinds = {"string": ("int", "number", "object"), "bool": ("int",)}.get(
        declared.kind, ()
    )
    is_compatible = all(
        kind in (declared.kind, *compatible_kinds) for kind in actual.kind.split(" or ")
    )
    if declared.kind and actual.kind and not is_compatible:
        message = f"Its type is `{actual.kind}`, and `{declared.kind}` in the model."
        finding = create_finding("type", message, "Correct the type.")
        # A `number` can hold only integers, or be an amount that the model counts in cents.
        is_number = (declared.kind, actual.kind) == ("int", "number")
        yield replace(finding, label="unverified") if is_number else finding
    declared_values = set(map(normalize_name, declared.literals))
    actual_values = set(map(normalize_name, actual.literals))
    if declared_values and actual_values and declared_values != actual_values:
        message = (
            f"Its values are {format_names(actual.literals)}, "
            f"and {format_names(declared.literals)} in the model."
        )
        yield create_finding("values", message, "List the same values in the model.")
