"""The tables, topics and externals of a draft, and the bindings that they need."""

from collections import defaultdict
from typing import Any

import msgspec

from retrycheck.conformance.apis.asyncapi import Channel
from retrycheck.conformance.apis.payloads import Fields, unite_fields, unite_types
from retrycheck.conformance.bindings import Bindings, normalize_name
from retrycheck.conformance.drafts.values import (
    Inline,
    Todo,
    create_identifier,
    create_type,
    unwrap_single,
)
from retrycheck.conformance.findings import format_names
from retrycheck.conformance.sql.catalog import Catalog, SqlTable
from retrycheck.conformance.sql.comparison import find_surrogate_keys

Record = dict[str, Any]


class Declarations:
    """Each `add` returns the name in the model. `new_bindings` is in the format of the file."""

    def __init__(self, service_name: str, bindings: Bindings, catalog: Catalog) -> None:
        self.tables: dict[str, Record] = {}
        self.topics: dict[str, Record] = {}
        self.externals: dict[str, Record] = {}
        self.bindings = bindings
        self.service_binding = bindings.get_service(service_name)
        self.new_bindings: Record = msgspec.to_builtins(bindings)
        self._service_name = service_name
        self._catalog = catalog
        self._indexes = defaultdict[str, dict[str, tuple[str, ...]]](dict)

    def add_binding(self, path: tuple[str, ...], value: str) -> None:
        mapping = self.new_bindings
        for name in path[:-1]:
            mapping = mapping.setdefault(name, {})
        mapping[path[-1]] = mapping.get(path[-1]) or value

    def add_service_binding(self, path: tuple[str, ...], value: str) -> None:
        self.add_binding(("services", self._service_name, *path), value)

    def get_indexes(self, table: str) -> dict[str, tuple[str, ...]]:
        """Return the columns of each unique index, and those of the key under an empty name."""
        return self._indexes[table]

    def find_outbox(self, table: str) -> str:
        outboxes = self.service_binding.outboxes
        return next((n for n in outboxes if outboxes[n].table.lower().endswith(table)), "")

    def add_table(self, source_name: str) -> str:
        tables = self.service_binding.tables
        names = (name for name in tables if tables[name].name.rpartition(".")[2] == source_name)
        name = next(names, source_name)
        if name not in self.tables:
            candidates = self._catalog.find_tables(self.service_binding.get_table(name).name)
            self.tables[name] = {
                "key": Todo("the key columns; --sql has no single table of this name"),
                "columns": Todo("the type of each other column"),
            }
            if len(candidates) == 1:
                self.tables[name] = self._create_table(name, candidates[0])
        return name

    def add_channel(self, channel: Channel) -> str:
        name, messages = self.bindings.find_topic(channel.address), channel.messages.values()
        united = unite_fields([message.fields for message in messages])
        shared = {path: united[path] for path in united if all(path in m.fields for m in messages)}
        topic = self.topics[name] = self.create_message(shared)
        if len(messages) > 1:
            # The messages of a topic give a field one type.
            types = unite_types([message.fields for message in messages])
            topic["messages"] = {
                self.bindings.find_message(name, key): _create_fields(
                    {path: types[path] for path in message.fields if path not in shared}
                )
                for key, message in channel.messages.items()
            }
        for path in united:
            if normalize_name(create_identifier(path)) != normalize_name(path):
                self.add_binding(("topics", name, "fields", create_identifier(path)), path)
        return name

    def add_topic(self, name: str) -> str:
        self.topics.setdefault(name, self.create_message({}))
        return name

    def add_external(self, target: str, outcomes: set[str]) -> str:
        """`target` is a name, or else the method and the host of a URL."""
        if "." in target and target in self.bindings.calls:
            return target
        name = target
        if not target.replace("-", "_").isidentifier():
            name = create_identifier(target)
            self.add_binding(("calls", name, "match"), f"{target}*")
        external = self.externals[name] = {
            "idempotency": Todo("none, by_key, overwrite or read_only"),
            "once_per": Todo("the names for which only one call may do work, or step"),
        }
        binding = self.bindings.calls.get(name)
        if others := (outcomes | set(binding.outcomes.values() if binding else ())) - {
            "",
            "ok",
            "timeout",
        }:
            external["outcomes"] = ("ok", *sorted(others))
            external["failed_outcomes"] = Todo("those of the outcomes that change nothing")
        return name

    def create_message(self, fields: Fields) -> Record:
        return {
            "fields": _create_fields(fields) or Todo("the type of each field"),
            "identity": Todo("the fields that are equal exactly in duplicates"),
        }

    def _create_table(self, name: str, table: SqlTable) -> Record:
        surrogates = find_surrogate_keys(table)
        surrogates |= {self.service_binding.get_table(name).surrogate_key.lower()}
        indexes = sorted(table.list_unique_indexes(), key=lambda index: index.kind != "primary")
        natural = [index for index in indexes if surrogates.isdisjoint(index.columns)]
        key = next((index for index in (*natural, *indexes) if not index.restriction), None)
        key_columns = key.columns if key else []
        record: Record = {"key": Todo("the columns by which the code finds a row")}
        if key is None:
            record["unique"] = False
        else:
            self._indexes[name][""] = tuple(key_columns)
            record["key"] = unwrap_single(tuple(map(create_identifier, key_columns)))
        columns = Inline()
        for column_name, column in table.columns.items():
            identifier = create_identifier(column_name)
            if column_name in surrogates and column_name not in key_columns:
                self.add_service_binding(("tables", name, "surrogate_key"), column_name)
                continue
            if identifier != column_name:
                self.add_service_binding(("tables", name, "columns", identifier), column_name)
            if column_name not in key_columns:
                column_type = self._catalog.get_type(column)
                is_time = any(part in column.type_name for part in ("time", "date"))
                columns[identifier] = create_type(
                    column_type._replace(kind="string") if is_time else column_type
                )
        record |= {"columns": columns} if columns else {}
        for index in natural:
            if index.is_coarse or not (key and set(key_columns) <= set(index.columns)):
                self._indexes[name][index.name] = tuple(index.columns)
                question = f"the index on {format_names(index.columns)} {index.restriction}"
                names = unwrap_single(tuple(map(create_identifier, index.columns)))
                value = Todo(question) if index.restriction else names
                record["initial"] = Todo("absent, which `unique_indexes` needs")
                record.setdefault("unique_indexes", Inline())[index.name] = value
        return record


def _create_fields(fields: Fields) -> Inline:
    return Inline({create_identifier(path): create_type(item) for path, item in fields.items()})
