"""Pairs the declarations of a base with those of its edit."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from functools import cached_property, partial

from msgspec.structs import replace

from retrycheck.analysis.footprints import Channel
from retrycheck.model.declarations import External, Model, Operation, Service, Table
from retrycheck.model.steps import iter_steps
from retrycheck.rollout.conditions import ConditionMap
from retrycheck.rollout.field_pairs import pair_fields, select_pairing
from retrycheck.rollout.further_values import pair_extended_sends
from retrycheck.rollout.operations import (
    BASE_SUFFIX,
    collect_read_fields,
    find_operation,
    get_local_name,
    map_work,
    normalize_operation,
)
from retrycheck.rollout.renames import Names, RenamedBase, rename_columns_in, rename_input_fields
from retrycheck.rollout.routes import Routes, Send, get_channel_of
from retrycheck.rollout.spellings import match_spellings
from retrycheck.schema.facts import FactValue, KeyFields
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import compute_digest


@dataclass(frozen=True)
class Releases:
    """`old` is `base` with the names of `new`, the edit. They differ only in `service_names`.

    `base_names` has the name in the base of each operation of those services in `old`. `retired`
    maps each operation whose input the edit no longer reads to the one that has taken its work.
    """

    base: Model
    old: Model
    new: Model
    service_names: tuple[str, ...]
    base_names: Names
    field_names: Mapping[str, Names]
    target_names: Names
    retired: Names

    @cached_property
    def old_routes(self) -> Routes:
        return Routes(self.old)

    @cached_property
    def new_routes(self) -> Routes:
        return Routes(self.new)

    @cached_property
    def changed_operations(self) -> dict[str, tuple[Operation | None, Operation | None]]:
        """The two forms of each operation that is added, removed or more than respelled."""
        old, new = (_map_operations(model, self.service_names) for model in (self.old, self.new))
        pairs = {name: (old.get(name), new.get(name)) for name in sorted({*old, *new})}
        return {
            name: (a, b)
            for name, (a, b) in pairs.items()
            if not (_has_same_code(a, b) or (a and b and match_spellings(a, b)))
        }

    @cached_property
    def extended_sends(self) -> dict[str, list[tuple[Send, Send]]]:
        """For each operation whose sends only gain fields, the two forms of those sends."""
        return {
            name: pairs
            for name, (old, new) in self.changed_operations.items()
            if old and new and (pairs := pair_extended_sends(old, new, self.old, self.new))
        }

    @cached_property
    def edited_parties(self) -> list[tuple[Operation, Operation]]:
        """The two normal forms of each edited operation, if more than one operation changes."""
        operations = self.changed_operations
        return _normalize_pairs(operations.values()) if len(operations) > 1 else []

    @cached_property
    def edited_operations(self) -> list[tuple[Operation, Operation]]:
        """The two normal forms of each edited operation that `extended_sends` lacks."""
        pairs = self.changed_operations.items()
        return _normalize_pairs(pair for name, pair in pairs if name not in self.extended_sends)

    def is_checked(self, name: str) -> bool:
        """Return false if the edit opts out for `name`, or for the operation that has its work.

        An opt-out that the base has too may be left over from an earlier deployment.
        """
        old, new = (
            operation is not None and "rollout" in operation.opt_outs
            for operation in (
                find_operation(self.old, name),
                find_operation(self.new, self.retired.get(name, name)),
            )
        )
        return old or not new

    def get_old_fact(self, name: str, attribute: str) -> FactValue | None:
        value = self.old.facts.get(("operations", self.base_names.get(name, name), attribute))
        if isinstance(value, KeyFields) and (names := self.field_names.get(name)):
            return replace(value, key=tuple(names.get(field, field) for field in value.key))
        return value


def pair_releases(base: Model, edit: Model) -> Releases:
    names = [n for n, s in edit.services.items() if _get_digest(base, n) != s.digest]
    names += [name for name in base.services if name not in edit.services]
    renamed = RenamedBase(base, names)
    declared = _map_declared_renames(base.externals, edit.externals)
    renamed.rename_externals(declared or _map_keyless_rename(base.externals, edit.externals))
    for old_name, name in _pair_services(renamed.services, edit, base):
        renamed.rename_service(old_name, name)
    for name in [name for name in renamed.services if name in edit.services]:
        _rename_tables(renamed, edit.services[name])
    retired = _OperationMatcher(renamed, base, edit, tuple(names)).match_operations()
    _rename_outside_fields(renamed, base, edit)
    return Releases(
        base,
        renamed.build_model(),
        edit,
        tuple(sorted(names)),
        renamed.base_names,
        renamed.field_names,
        renamed.target_names,
        retired,
    )


def _normalize_pairs(
    pairs: Iterable[tuple[Operation | None, Operation | None]],
) -> list[tuple[Operation, Operation]]:
    return [(normalize_operation(a), normalize_operation(b)) for a, b in pairs if a and b]


def _get_digest(model: Model, service_name: str) -> bytes | None:
    return model.services[service_name].digest if service_name in model.services else None


def _map_operations(model: Model, service_names: tuple[str, ...]) -> dict[str, Operation]:
    services = filter(None, map(model.services.get, service_names))
    return {name: item for service in services for name, item in service.operations.items()}


def _has_same_code(old: Operation | None, new: Operation | None) -> bool:
    if old is None or new is None:
        return False
    return old is new or (old.topic, old.poll, old.steps) == (new.topic, new.poll, new.steps)


def _map_declared_renames(
    old: Mapping[str, Table | External], new: Mapping[str, Table | External]
) -> dict[str, str]:
    """`renamed_from` has no effect once the base has the new name, or while the edit has both."""
    sources = ((item.renamed_from or "", name) for name, item in new.items() if name not in old)
    return {source: name for source, name in sources if source in old and source not in new}


def _map_keyless_rename(old: Mapping[str, External], new: Mapping[str, External]) -> dict[str, str]:
    """An external that deduplicates nothing has no state that a new name could lose."""
    removed, added = old.keys() - new.keys(), new.keys() - old.keys()
    pairs = zip(removed, added, strict=True) if len(removed) == len(added) == 1 else ()
    return {a: b for a, b in pairs if old[a] == new[b] and old[a].idempotency == "none"}


def _describe_shape(operation: Operation) -> list[type]:
    return [type(step) for step in iter_steps(operation.steps)]


def _pair_services(
    services: Mapping[str, Service], edit: Model, base: Model
) -> list[tuple[str, str]]:
    """A renamed service keeps its tables and topics, and its operations or kinds of steps."""

    def is_renamed(old: Service, new: Service) -> bool:
        table_names = _map_declared_renames(old.tables, new.tables)
        topics, names, shapes = zip(*map(describe_operations, (old, new)), strict=True)
        has_same_tables = {table_names.get(name, name) for name in old.tables} == new.tables.keys()
        has_same_operations = names[0] == names[1] or shapes[0] == shapes[1]
        return has_same_tables and topics[0] == topics[1] and has_same_operations

    def describe_operations(service: Service) -> tuple[object, object, object]:
        operations = service.operations.values()
        return (
            sorted(item.topic or "" for item in operations),
            sorted(map(get_local_name, service.operations)),
            sorted(
                repr((_describe_shape(item), sorted(map_work(item, edit)))) for item in operations
            )
            if not service.tables
            else sorted(repr(_describe_shape(item)) for item in operations),
        )

    removed = [service for name, service in services.items() if name not in edit.services]
    added = [s for name, s in edit.services.items() if name not in base.services] if removed else []
    pairs = []
    for old in removed:
        if (new := next((item for item in added if is_renamed(old, item)), None)) is not None:
            pairs.append((old.name, new.name))
            added.remove(new)
    return pairs


def _rename_tables(renamed: RenamedBase, service: Service) -> None:
    def keeps_steps(table_name: str, columns: Names) -> bool:
        operations = renamed.services[service_name].operations.values()
        pairs = (
            (rename_columns_in(o, table_name, columns), service.operations.get(o.name))
            for o in operations
        )
        return all(_has_same_code(*pair) for pair in pairs if pair[1] and not pair[1].poll)

    service_name, new = service.name, service.tables
    old = renamed.services[service_name].tables
    names = _map_declared_renames(old, new)
    for name, table in old.items():
        # A key of another length finds none of the old rows.
        if (successor := new.get(names.get(name, name))) and len(successor.key) != len(table.key):
            names[name] = name + BASE_SUFFIX
    if names:
        renamed.rename_tables(service_name, names)
    for name, table in renamed.services[service_name].tables.items():
        if name in new and table is not new[name]:
            columns = select_pairing(table.columns, new[name].columns, partial(keeps_steps, name))
            keys = zip(table.key, new[name].key, strict=True)
            columns |= {a: b for a, b in keys if b not in table.key and b not in table.columns}
            if columns:
                renamed.rename_columns(service_name, name, columns)


def _rename_outside_fields(renamed: RenamedBase, base: Model, edit: Model) -> None:
    """A deployment cannot change what an outside sender writes, so the model renamed it.

    All subscribers of a topic get one pairing.
    """
    groups = defaultdict[Channel, list[tuple[Operation, Operation]]](list)
    for name, old in renamed.map_operations().items():
        new = find_operation(edit, name)
        is_changed = new is not None and old.input != new.input and old.topic == new.topic
        if new and is_changed and (channel := get_channel_of(new)):
            groups[channel].append((old, new))
    for channel, pairs in groups.items():
        keeps_steps = partial(_keeps_steps, pairs)
        # The subscribers of a topic can differ in the lengths of its lists.
        pairings = {old.name: pair_fields(old.input, new.input, keeps_steps) for old, new in pairs}
        for name, names in ((name, names) for name, names in pairings.items() if names):
            old_name = channel.name if channel.is_topic else renamed.base_names[name]
            old_channel = Channel(old_name, channel.is_topic)
            if not (Routes(edit).list_sends(channel) and Routes(base).list_sends(old_channel)):
                renamed.rename_fields(name, names)


def _keeps_steps(pairs: Iterable[tuple[Operation, Operation]], names: Names) -> bool:
    return all(rename_input_fields(old, names).steps == new.steps for old, new in pairs)


class _OperationMatcher:
    """Finds the operation of the edit that continues each one whose name or input changed."""

    def __init__(
        self, renamed: RenamedBase, base: Model, edit: Model, service_names: tuple[str, ...]
    ) -> None:
        self._renamed, self._base, self._edit = renamed, base, edit
        old, new = renamed.map_operations(), _map_operations(edit, service_names)
        kept = {name for name in old.keys() & new.keys() if _has_same_input(old[name], new[name])}
        self._removed = [item for name, item in old.items() if name not in kept]
        self._added = [item for name, item in new.items() if name not in kept]

    def match_operations(self) -> dict[str, str]:
        """Rename the operations of the base, and return the successor of each retired one."""
        successors = dict(self._iter_pairs(list(self._removed), must_keep_input=True))
        unpaired = [item for item in self._removed if item.name not in successors]
        retired = {}
        for old_name, name in self._iter_pairs(unpaired, must_keep_input=False):
            old, new = self._renamed.map_operations()[old_name], self._edit.get_operation(name)
            if self._is_published_to_both(old, new):
                self._renamed.set_operation(replace(old, topic=new.topic))
                successors[old_name] = name
            elif old.kind != "request":
                retired[old_name] = name
        # A name that the edit gives to another operation must be free before any is assigned.
        free_names = {
            item.name: item.name + BASE_SUFFIX * bool(find_operation(self._edit, item.name))
            for item in self._removed
        }
        for old_name, name in free_names.items():
            self._rename_operation(old_name, name)
        for old_name, name in successors.items():
            self._rename_operation(free_names[old_name], name)
        return {free_names[old_name]: name for old_name, name in retired.items()}

    def _rename_operation(self, old_name: str, name: str) -> None:
        if old_name != name:
            service = self._edit.services.get(get_service_name(name))
            self._renamed.rename_operation(old_name, name, service.tables if service else {})

    def _iter_pairs(
        self, removed: list[Operation], must_keep_input: bool
    ) -> Iterator[tuple[str, str]]:
        ranked = sorted(
            (rank, old.name, new.name)
            for old in removed
            for new in self._added
            if _has_same_input(old, new) == must_keep_input and (rank := self._rank_pair(old, new))
        )
        old_names, names = set[str](), set[str]()
        for _, old_name, name in ranked:
            if old_name not in old_names and name not in names:
                old_names.add(old_name)
                names.add(name)
                yield old_name, name
        self._added = [item for item in self._added if item.name not in names]

    def _rank_pair(self, old: Operation, new: Operation) -> tuple[int, ...] | None:
        """Return `None` for unrelated operations. The most similar have the lowest rank."""
        old_work, work = (
            {target[:2] for target in map_work(item, self._edit)} for item in (old, new)
        )
        is_same_service = get_service_name(old.name) == get_service_name(new.name)
        is_same_shape = _describe_shape(old) == _describe_shape(new)
        is_related = is_same_shape and (is_same_service or old.topic == new.topic is not None)
        if not (old_work & work or is_related or old.name == new.name):
            return None
        return (
            len(old_work ^ work),
            old.name != new.name,
            not is_same_service,
            not is_same_shape,
            get_local_name(old.name) != get_local_name(new.name),
        )

    def _is_published_to_both(self, old: Operation, new: Operation) -> bool:
        """Tell whether the base sends the same inputs to the topics of `old` and of `new`."""
        if old.topic is None or new.topic is None or old.topic not in self._base.topics:
            return False
        if not {old.topic, new.topic}.isdisjoint(self._base.intent.open_topics):
            return False
        fields, routes = (
            sorted(collect_read_fields(old) | {*old.input.identity}),
            Routes(self._base),
        )

        def collect_inputs(topic: str) -> set[object]:
            return {
                (
                    sender.name,
                    compute_digest([send.values.get(name) for name in fields]),
                    ConditionMap(sender).branches.get(send.index),
                )
                for sender, send in routes.list_sends(Channel(topic, True))
            }

        inputs = collect_inputs(old.topic)
        return bool(inputs) and inputs == collect_inputs(new.topic)


def _has_same_input(old: Operation, new: Operation) -> bool:
    if old.poll and new.poll:
        is_same_service = get_service_name(old.name) == get_service_name(new.name)
        return is_same_service and old.poll.table == new.poll.table
    return (old.kind, old.topic) == (new.kind, new.topic)
