"""Provider keys and identities with a value that no step of the model supplies.

Such a value is a column that no step assigns, or a member of a result that its call does not
generate. The searches and the routes take it to differ from each field and from each other such
value. Here it can equal them, as two fields can.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from retrycheck.analysis.footprints import Channel, get_output_channel, is_send
from retrycheck.analysis.key_patterns import (
    KeyPattern,
    Origin,
    create_field_origin,
    format_cell,
    parse_result_origin,
    relate_keys,
)
from retrycheck.model.expressions import Constant, Expression
from retrycheck.model.steps import Call, Publish, get_step_target
from retrycheck.relations.callee_values import is_shared_value
from retrycheck.relations.collisions import list_partners
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.views import derive_relation, register_projection
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.values import Hazard, HazardKind

_Target = str | Channel


class _Send(NamedTuple):
    """A call or a publish of `operation`. `parts` has its provider key and its `values`.

    `row_cells` has the key columns of the tables that the operation writes.
    """

    operation: str
    parts: dict[int | str, tuple[str, frozenset[Origin]]]
    is_required: bool
    row_cells: frozenset[tuple[str, str]]


class _Key(NamedTuple):
    """`pattern` is `original` with a field for each of `sources`, which are by service.

    `form` has the name of each other value, with its literal, its position in the key, or `None`.
    """

    pattern: KeyPattern
    original: KeyPattern
    sources: frozenset[tuple[str, str]]
    form: tuple[tuple[int | str, int | str | None], ...]
    is_required: bool
    row_cells: frozenset[tuple[str, str]]


def iter_stored_keys(relations: Relations, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    footprint = profile.footprints[name]
    externals = (e for e in footprint.externals if relations.externals[e].idempotency == "by_key")
    targets: list[_Target] = [*sorted(externals), *footprint.sends]
    for target in targets:
        if partner := _map_key_partners(relations, target).get(name):
            other, source = partner
            receiver, noun = (
                (target, "key") if isinstance(target, str) else (target.name, "identity")
            )
            reason = (
                f"It and {'another of its steps' if other == name else other} can send {receiver} "
                f"the same {noun} for different work, since the {source} can hold any value. Put a "
                "literal into each. If the values never coincide, give the column and the field "
                "each its own `{namespace: NAME}`, or list a result that its call generates in "
                "`unique_results`."
            )
            kind: HazardKind = "separates_keys" if isinstance(target, str) else "keys_effects"
            yield Hazard(name, kind, receiver, reason)


@derive_relation(level=1)
def _map_key_partners(relations: Relations, target: _Target) -> Mapping[str, tuple[str, str]]:
    """Map each operation to one whose key can equal its own, and to the value that allows that."""
    services = (
        relations.calling_services.get(target, ())
        if isinstance(target, str)
        else relations.sending_services.get(target, ())
    )
    senders = defaultdict[_Key, list[str]](list)
    for service in sorted(services):
        for key, name in _map_sent_keys(relations, service).get(target, ()):
            senders[key].append(name)
    keys = list(senders)
    if not (stored := [index for index, key in enumerate(keys) if key.sources]):
        return {}
    partners: dict[str, tuple[str, str]] = {}
    for key, indexes in zip(keys, list_partners([k.pattern for k in keys], stored), strict=True):
        for other in (keys[index] for index in indexes if _can_differ(key, keys[index])):
            # Within a service, a slice or the comparison of identities has such keys.
            is_compared = relate_keys(key.original, other.original) == "overlapping"
            for names, rivals in ((senders[key], senders[other]), (senders[other], senders[key])):
                for name in (each for each in names if each not in partners):
                    own = get_service_name(name) if is_compared else ""
                    if rival := next((r for r in rivals if get_service_name(r) != own), None):
                        partners[name] = rival, min(other.sources)[1]
    return partners


def _can_differ(first: _Key, second: _Key) -> bool:
    """Two sends of one form repeat one effect if their keys name one row, or have namespaces."""
    if first.form != second.form or first.is_required or second.is_required:
        return True
    origins = (origin for key in (first, second) for part in key.pattern for origin in part)
    return (
        any(value is None for _, value in first.form)
        and not all(origin.namespace for origin in origins if origin.is_field)
        and not first.sources | second.sources <= first.row_cells & second.row_cells
    )


@derive_relation()
def _map_sent_keys(relations: Relations, service: str) -> Mapping[_Target, list[tuple[_Key, str]]]:
    sends, namespaces = _describe_sends(relations.profiles[service])

    def find_namespace(origin: Origin) -> str | None:
        """Return `None` if the model shows where the value comes from."""
        if (result := parse_result_origin(origin)) is None:
            return namespaces.get(origin.name)
        target, member = result
        if "." in target:
            return "" if is_shared_value(relations, target, member, True) else None
        external = relations.externals[target]
        is_generated = external.idempotency != "read_only" and member in external.unique_results
        return None if is_generated else ""

    def create_key(target: _Target, send: _Send) -> _Key:
        names: list[int | str] = [name for name in send.parts if isinstance(name, int)]
        names += () if isinstance(target, str) else relations.get_message(target).identity
        positions = {send.parts[name][0]: position for position, name in enumerate(names)}
        original = tuple(send.parts[name][1] for name in names)
        found = {
            o: name for part in original for o in part if (name := find_namespace(o)) is not None
        }
        fields = {origin: create_field_origin(namespace) for origin, namespace in found.items()}
        form = [
            (name, text if text.startswith(Constant.__name__) else positions.get(text))
            for name, (text, _) in send.parts.items()
            if name not in names
        ]
        return _Key(
            tuple(frozenset(fields.get(origin, origin) for origin in part) for part in original),
            original,
            frozenset((service, origin.name) for origin in found),
            tuple(form),
            send.is_required,
            send.row_cells,
        )

    return {
        target: [(create_key(target, send), send.operation) for send in each]
        for target, each in sends.items()
    }


@register_projection
def _describe_sends(profile: ServiceProfile) -> tuple[dict[_Target, list[_Send]], dict[str, str]]:
    """Return the sends by their target, and the namespace of each cell that no step assigns."""
    sends, service = defaultdict[_Target, list[_Send]](list), profile.service
    namespaces = profile.keys.map_unassigned_cells()
    for name, footprint in profile.footprints.items():
        cells = (format_cell(t, c) for t in footprint.written_tables for c in service.tables[t].key)
        row_cells = frozenset((service.name, cell) for cell in cells if cell in namespaces)
        for step in footprint.steps:
            if isinstance(step, Call | Publish) and not step.bookkeeping:
                key = step.key if isinstance(step, Call) else ()
                if key or is_send(step):
                    target = get_output_channel(step) if is_send(step) else get_step_target(step)
                    parts = _describe_parts(profile, name, key, step.values)
                    sends[target].append(_Send(name, parts, step.required, row_cells))
    return dict(sends), namespaces


def _describe_parts(
    profile: ServiceProfile, name: str, key: tuple[Expression, ...], values: dict[str, Expression]
) -> dict[int | str, tuple[str, frozenset[Origin]]]:
    """Map each position of `key`, and each name of `values`, to its text and its origins."""
    parts: dict[int | str, Expression] = dict((*enumerate(key), *sorted(values.items())))
    origins = profile.keys.describe_key(profile.service.operations[name], parts.values())
    pairs = zip(parts.items(), origins, strict=True)
    return {part: (repr(value), origin) for (part, value), origin in pairs}
