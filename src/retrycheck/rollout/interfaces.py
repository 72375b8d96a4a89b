"""The messages, rows and results that one release writes and the other can read."""

from collections.abc import Collection
from functools import cached_property
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.analysis.footprints import Channel, get_output_channel, is_send
from retrycheck.model.declarations import Message, Operation, Table
from retrycheck.model.expressions import BindingMember, Constant, Expression, InputField
from retrycheck.model.steps import Return, Step, iter_steps
from retrycheck.rollout.declarations import (
    collect_conflicts,
    list_inserts,
    list_written_values,
    map_column_defaults,
    merge_messages,
    merge_tables,
    remove_unwritten_literals,
)
from retrycheck.rollout.merging import NULL
from retrycheck.rollout.operations import (
    collect_read_columns,
    collect_read_fields,
    iter_operands,
)
from retrycheck.rollout.releases import Releases
from retrycheck.rollout.routes import find_message, get_channel_of, iter_sends
from retrycheck.schema.requirements import get_service_name


class MessageChange(NamedTuple):
    """`nullable_fields` are read, and missing from the messages of one release.

    `filled_fields` are `null` or missing in all messages of one release, and in some of the other
    not. `sent_values` has the `values` of each send of the edit. `unsent_fields` are new, and
    `null` in all of them.
    """

    old: Message
    nullable_fields: frozenset[str]
    filled_fields: frozenset[str]
    sent_values: list[dict[str, Expression]]
    unsent_fields: frozenset[str]

    def merge_message(self, old: Message, new: Message) -> Message:
        fields = remove_unwritten_literals(old.fields, new.fields, self.sent_values)
        return merge_messages(old, replace(new, fields=fields), self.nullable_fields)


class TableChange(NamedTuple):
    """`nullable_columns` are missing from the rows of one release, and `defaults` are not."""

    table: Table
    nullable_columns: frozenset[str]
    defaults: dict[str, Constant]
    conflicting_columns: frozenset[str]


class Interfaces:
    def __init__(self, releases: Releases) -> None:
        self._releases = releases
        self._table_changes: dict[str, dict[str, TableChange]] = {}

    @cached_property
    def message_changes(self) -> dict[Channel, MessageChange]:
        """The channels whose declaration differs, or of which an edited send fills other fields."""
        channels = set[Channel]()
        for old, new in self._releases.changed_operations.values():
            if old is not None and new is not None:
                old_fields, fields = map(_collect_filled_fields, (old, new))
                shared = {channel for channel, _ in old_fields} & {channel for channel, _ in fields}
                channels.update(channel for channel, _ in old_fields ^ fields if channel in shared)
            if new is not None and (channel := get_channel_of(new)):
                old_message = find_message(self._releases.old, channel)
                channels.update([channel] if old_message not in (None, new.input) else [])
        changes = {channel: self._compare_messages(channel) for channel in sorted(channels)}
        return {channel: change for channel, change in changes.items() if change}

    def get_table_changes(self, service_name: str) -> dict[str, TableChange]:
        if service_name not in self._table_changes:
            self._table_changes[service_name] = self._compare_tables(service_name)
        return self._table_changes[service_name]

    def merge_input(self, old: Operation | None, new: Operation) -> Message:
        """Return the input of `new` in the model of both releases."""
        old_message = old.input if old else new.input
        if change := self._find_input_change(new):
            return change.merge_message(old.input if old else change.old, new.input)
        changes = self.get_table_changes(get_service_name(new.name))
        if new.poll is not None and (table_change := changes.get(new.poll.table)):
            columns = table_change.table.columns
            old_message = replace(old_message, fields=old_message.fields | columns)
            new = replace(new, input=replace(new.input, fields=new.input.fields | columns))
        return merge_messages(old_message, new.input, ())

    def map_unsent_fields(self, operation: Operation) -> dict[Expression, Expression]:
        change = self._find_input_change(operation)
        return {InputField(name): NULL for name in change.unsent_fields} if change else {}

    def _find_input_change(self, operation: Operation) -> MessageChange | None:
        channel = get_channel_of(operation)
        return self.message_changes.get(channel) if channel else None

    def reads_missing_value(self, operation: Operation) -> bool:
        """Tell whether `operation` reads a field or a column that one release does not write."""
        change = self._find_input_change(operation)
        if change and change.filled_fields & collect_read_fields(operation):
            return True
        tables = self.get_table_changes(get_service_name(operation.name))
        columns = {(name, c) for name, item in tables.items() for c in item.nullable_columns}
        return bool(columns and columns & collect_read_columns(operation))

    def list_conflicts(self, old: Operation, new: Operation) -> list[str]:
        """Return the fields and columns that `old` uses, and whose types have nothing in common."""
        fields = collect_conflicts(old.input.fields, new.input.fields)
        names = [f"the field {name}" for name in fields and fields & collect_read_fields(old)]
        for step in iter_steps(old.steps):
            values = {*getattr(step, "values", ()), *(getattr(step, "assignments", None) or ())}
            if is_send(step):
                models = self._releases.old, self._releases.new
                before, after = (find_message(item, get_output_channel(step)) for item in models)
                conflicts = (
                    collect_conflicts(before.fields, after.fields) if before and after else ()
                )
                names += (f"the field {name}" for name in conflicts)
            elif change := self.get_table_changes(get_service_name(old.name)).get(
                getattr(step, "table", "")
            ):
                values |= {column for _, column in collect_read_columns(old)}
                names += (f"the column {name}" for name in change.conflicting_columns & values)
        return sorted(set(names))

    def list_ignored_values(self, operation_name: str, old: Step, new: Step) -> Collection[str]:
        """Return the `values` that only one release sends or returns, with the same identity.

        Their receivers are checked with and without them, and the sender with those of the edit.
        """
        if isinstance(old, Return) and isinstance(new, Return):
            members = old.values.keys() ^ new.values.keys()
            return members and members - self._collect_read_members(operation_name)
        if not is_send(new):
            return ()
        channel = get_output_channel(new)
        message = find_message(self._releases.new, channel)
        old_values = getattr(old, "values", {})
        names = {*old_values, *new.values}
        ignored = {n for n in names if old_values.get(n, NULL) == new.values.get(n, NULL) == NULL}
        if message and (change := self.message_changes.get(channel)):
            ignored |= change.filled_fields - {*message.identity, *change.old.identity}
        return ignored

    def _collect_read_members(self, callee_name: str) -> set[str]:
        members = set[str]()
        for routes in (self._releases.old_routes, self._releases.new_routes):
            for caller, call in routes.list_sends(Channel(callee_name, is_topic=False)):
                operands = (x for x in iter_operands(caller.steps) if isinstance(x, BindingMember))
                members.update(x.member for x in operands if x.binding == getattr(call, "binding"))  # noqa: B009
        return members

    def _compare_messages(self, channel: Channel) -> MessageChange | None:
        routes = self._releases.old_routes, self._releases.new_routes
        old, new = (find_message(item.model, channel) for item in routes)
        if old is None or new is None:
            return None
        old_sends, sends = (item.list_sends(channel) for item in routes)
        old_filled, filled = (
            {name for _, send in items for name, value in send.values.items() if value != NULL}
            for items in (old_sends, sends)
        )
        receivers = (receiver for item in routes for receiver in item.list_receivers(channel))
        read = set[str]().union(*map(collect_read_fields, receivers))
        # An outside sender is no part of the deployment.
        partial = frozenset(old_filled ^ filled if old_sends and sends else ())
        missing = partial & (old.fields.keys() ^ new.fields.keys())
        unsent = frozenset(new.fields.keys() - old.fields.keys() - filled if sends else ())
        return MessageChange(old, missing & read, partial, [s.values for _, s in sends], unsent)

    def _compare_tables(self, service_name: str) -> dict[str, TableChange]:
        old, new = (m.services.get(service_name) for m in (self._releases.old, self._releases.new))
        changes = {}
        if old is None or new is None:
            return {}
        for name, table in new.tables.items():
            if (old_table := old.tables.get(name, table)) != table:
                old_inserts, inserts = list_inserts(old, name), list_inserts(new, name)
                defaults = map_column_defaults(old_table, table, inserts)
                added = table.columns.keys() - old_table.columns.keys() - defaults.keys()
                removed = old_table.columns.keys() - table.columns.keys()
                nullable = frozenset(
                    (*(added if old_inserts else ()), *(removed if inserts else ()))
                )
                conflicts = frozenset(collect_conflicts(old_table.columns, table.columns))
                initial = [
                    {c: Constant(v)} for c, values in table.initial_values.items() for v in values
                ]
                writes = [*list_written_values(new, name), *initial]
                columns = remove_unwritten_literals(old_table.columns, table.columns, writes)
                merged = merge_tables(old_table, replace(table, columns=columns), nullable)
                changes[name] = TableChange(merged, nullable, defaults, conflicts)
        return changes


def _collect_filled_fields(operation: Operation) -> set[tuple[Channel, str]]:
    return {
        (get_output_channel(send), name)
        for send in iter_sends(operation)
        for name, value in send.values.items()
        if value != NULL
    }
