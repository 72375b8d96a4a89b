"""All that can be derived from one service without the rest of the model."""

import functools
from collections import defaultdict
from collections.abc import Callable, Hashable, Mapping
from typing import Any, TypeVar, cast
from weakref import WeakKeyDictionary

import msgspec
from msgspec.structs import replace

from retrycheck.analysis.cell_accesses import AccessAnalysis
from retrycheck.analysis.continuations import find_continuations
from retrycheck.analysis.data_flows import DataFlow
from retrycheck.analysis.expansions import shorten_products
from retrycheck.analysis.footprints import (
    Channel,
    Column,
    Footprint,
    RowPattern,
    compute_footprint,
    get_input_channel,
    intern_steps,
    list_return_statuses,
)
from retrycheck.analysis.key_patterns import KeyAnalysis, relate_keys
from retrycheck.analysis.nullability import collect_nullable_fields
from retrycheck.analysis.republished_fields import Republication, iter_republications
from retrycheck.analysis.statuses import list_column_values
from retrycheck.analysis.terms import Guard, StepGuards, Term, create_term
from retrycheck.model.declarations import External, Operation, Service, Table
from retrycheck.model.expressions import Expression
from retrycheck.model.plain_forms import build_plain_service
from retrycheck.model.steps import Call, Lookup, PrefixRead, Read
from retrycheck.relations.collisions import ProviderKey, is_key_stored
from retrycheck.schema.values import Scalar, compute_digest
from retrycheck.slices.normalization import normalize_service
from retrycheck.slices.slices import Callee

_DATA_FLOWS = WeakKeyDictionary[Footprint, DataFlow]()
# By the encoded input, what was computed from an operation's steps and its input alone.
_OPERATION_MEMOS = WeakKeyDictionary[Footprint, dict[bytes, dict[Hashable, Any]]]()
_MAX_INPUT_COUNT = 4
_T = TypeVar("_T")


class ServiceProfile:
    def __init__(self, service: Service) -> None:
        self.footprints = {name: compute_footprint(op) for name, op in service.operations.items()}
        operations = {
            n: intern_steps(op, self.footprints[n]) for n, op in service.operations.items()
        }
        self.service = replace(service, operations=operations)
        self.callees = {
            name: Callee(
                op.input, list_return_statuses(op), list_return_statuses(op, is_rejected=True)
            )
            for name, op in operations.items()
            if op.kind == "request"
        }
        self._consumers = [op for op in operations.values() if op.kind != "request"]
        self.pollers = {name: each for name, each in operations.items() if each.poll}
        self.keys = KeyAnalysis(operations.values(), service.tables)
        self.subscribers: dict[str, list[str]] = defaultdict(list)
        self.senders: dict[Channel, list[str]] = defaultdict(list)
        self.provider_keys = {name: self._list_provider_keys(op) for name, op in operations.items()}
        self.table_writers: dict[str, list[tuple[str, RowPattern]]] = defaultdict(list)
        for name, operation in operations.items():
            for pattern in self.footprints[name].written_rows:
                self.table_writers[pattern.table].append((name, pattern))
            if operation.topic is not None:
                self.subscribers[operation.topic].append(name)
            for channel in self.footprints[name].sends:
                self.senders[channel].append(name)
        self.channels = {*self.senders, *map(get_input_channel, operations.values())}
        self.externals = sorted({n for f in self.footprints.values() for n in f.externals})
        self.published_topics = [channel.name for channel in self.senders if channel.is_topic]
        self.called_operations = [channel.name for channel in self.senders if not channel.is_topic]
        self._nullable_fields: dict[str, set[str]] = {}
        self._continuations: dict[str, tuple[str, ...]] = {}
        self._can_report: dict[str, bool] = {}
        self._memos: dict[str, dict[Hashable, Any]] = {}
        self._column_values: dict[tuple[str, str], tuple[Scalar, ...]] = {}
        self._declaration_digests: dict[str, bytes] = {}

    def get_normal_profile(self) -> "ServiceProfile":
        """Return the profile of the service in normal form. Slices and reports use `self`."""
        return self._other_normal_profile or self

    @functools.cached_property
    def _other_normal_profile(self) -> "ServiceProfile | None":
        service = normalize_service(shorten_products(build_plain_service(self.service)))
        if service is self.service:
            return None
        profile = ServiceProfile(service)
        profile._other_normal_profile = None
        return profile

    @functools.cached_property
    def forwarded_topics(self) -> dict[str, tuple[Republication, ...]]:
        return {
            name: self.get_operation_value(name, _list_republications)
            for name, operation in self.service.operations.items()
            if operation.topic and any(channel.is_topic for channel in self.footprints[name].sends)
        }

    @functools.cached_property
    def null_tested_columns(self) -> set[Column]:
        return set[Column]().union(
            *(footprint.null_tested_columns for footprint in self.footprints.values())
        )

    def collect_nullable_fields(self, name: str) -> set[str]:
        if name not in self._nullable_fields:
            operation, tested = (
                self.service.operations[name],
                self.footprints[name].null_tested_fields,
            )
            self._nullable_fields[name] = collect_nullable_fields(operation, tested)
        return self._nullable_fields[name]

    def get_operation_value(self, name: str, compute: Callable[[Operation, DataFlow], _T]) -> _T:
        """Share the result of `compute` with the other versions and forms of the service.

        It may read only the `name`, `topic`, `poll`, `input` and `steps` of the operation.
        """
        operation = self.service.operations[name]
        if (memo := self._memos.get(name)) is None:
            versions = _OPERATION_MEMOS.setdefault(self.footprints[name], {})
            if len(versions) > _MAX_INPUT_COUNT:
                versions.clear()
            key = msgspec.msgpack.encode(operation.input)
            memo = self._memos[name] = versions.setdefault(key, {})
        if compute not in memo:
            memo[compute] = compute(operation, self.get_data_flow(name))
        return cast(_T, memo[compute])

    def get_data_flow(self, name: str) -> DataFlow:
        footprint = self.footprints[name]
        if footprint not in _DATA_FLOWS:
            _DATA_FLOWS[footprint] = DataFlow(self.service.operations[name])
        return _DATA_FLOWS[footprint]

    def get_declarations(self, name: str) -> tuple[Footprint, Operation, dict[str, Table]]:
        """Return all that an analysis of the operation `name` alone can read."""
        footprint, tables = self.footprints[name], self.service.tables
        accessed = {table: tables[table] for table in sorted(footprint.accessed_tables)}
        return footprint, self.service.operations[name], accessed

    def get_declaration_digest(self, name: str) -> bytes:
        """Digest `get_declarations` without the steps. The order of fields counts."""
        if name not in self._declaration_digests:
            _, operation, tables = self.get_declarations(name)
            members = repr((replace(operation, steps=()), tables))
            self._declaration_digests[name] = compute_digest(members)
        return self._declaration_digests[name]

    def create_term(self, name: str, expression: Expression) -> Term:
        return create_term(name, self.get_data_flow(name), self.service.tables, expression)

    def get_guards(self, name: str, step_index: int) -> frozenset[Guard]:
        return self.get_operation_value(name, StepGuards).get_guards(step_index)

    def list_column_values(self, table: str, column: str) -> tuple[Scalar, ...]:
        """Return the values that `column` can hold as a status, or none if it is no status."""
        if (table, column) not in self._column_values:
            operations = (
                operation
                for name, operation in self.service.operations.items()
                if table in self.footprints[name].accessed_tables
            )
            values = list_column_values(operations, table, self.service.tables[table], column)
            self._column_values[table, column] = values
        return self._column_values[table, column]

    def can_report_cells(self, name: str) -> bool:
        """Tell whether a result of the operation `name` can report a cell that it read itself."""
        if name not in self._can_report:
            has_read = any(isinstance(s, Read | PrefixRead) for s in self.footprints[name].steps)
            operation, tables = self.service.operations[name], self.service.tables
            self._can_report[name] = has_read and bool(
                AccessAnalysis(operation, self.get_data_flow(name), tables, {}).map_reported_cells()
            )
        return self._can_report[name]

    def list_continuations(self, operation: Operation) -> tuple[str, ...]:
        """Return the pollers and subscribers that `operation` feeds."""
        if (normal := self._other_normal_profile) is not None:
            return normal.list_continuations(normal.service.operations[operation.name])
        if operation.name not in self._continuations:
            footprint = self.footprints[operation.name]
            can_feed = any(
                Channel(other.topic, True) in footprint.sends
                if other.topic
                else other.poll and other.poll.table in footprint.written_tables
                for other in self._consumers
            )
            names = (
                find_continuations(operation, self.service.operations.values(), self.service.tables)
                if can_feed
                else ()
            )
            self._continuations[operation.name] = tuple(names)
        return self._continuations[operation.name]

    def list_peers(
        self, operation: Operation, externals: Mapping[str, External], joined: tuple[str, ...] = ()
    ) -> tuple[Operation, ...]:
        own = self.footprints[operation.name]
        members = {*joined, *self.list_continuations(operation)}
        return tuple(
            self.service.operations[name]
            for name, other in sorted(self.footprints.items())
            if name != operation.name
            and (
                name in members
                or other.written_tables & own.accessed_tables
                or other.locks & own.locks
                or self._shares_provider_key(operation.name, name, externals)
            )
        )

    def _shares_provider_key(
        self, first: str, second: str, externals: Mapping[str, External]
    ) -> bool:
        provider_keys = self.get_normal_profile().provider_keys
        return any(
            own.external == other.external
            and not other.is_lookup
            and (own.is_lookup or is_key_stored(externals[own.external]))
            and relate_keys(own.pattern, other.pattern) == "overlapping"
            for own in provider_keys[first]
            for other in provider_keys[second]
        )

    def _list_provider_keys(self, operation: Operation) -> list[ProviderKey]:
        return [
            ProviderKey(
                operation.name,
                step.target,
                self.keys.describe_key(operation, step.key),
                isinstance(step, Lookup),
                step.index,
            )
            for step in self.footprints[operation.name].steps
            if isinstance(step, Call | Lookup) and step.key
        ]


def _list_republications(operation: Operation, flow: DataFlow) -> tuple[Republication, ...]:
    return tuple(dict.fromkeys(iter_republications(operation, flow)))
