"""The operations without callers that can lead to a write of a table.

Hundreds can call one writer. Those whose accesses differ only in the names of their fields give the
same hazard, so the first of each such class stands for the others.
"""

from collections.abc import Hashable, Mapping
from typing import Any

from retrycheck.analysis.cell_accesses import Cell, CellWrite, Key
from retrycheck.analysis.footprints import Channel
from retrycheck.lints.analyses import OperationAnalyses
from retrycheck.lints.call_cycles import list_transitive_callees
from retrycheck.lints.successors import list_callers
from retrycheck.model.expressions import InputField
from retrycheck.model.type_channels import remove_type_suffixes
from retrycheck.relations.index import Relations
from retrycheck.relations.traced_relations import derive_trace
from retrycheck.relations.views import derive_relation

# Below this number of contenders, their classes save nothing.
MIN_GROUPED_COUNT = 8


def list_contenders(
    relations: Relations, table: str, tables: frozenset[str], name: str
) -> list[str]:
    """Return the contenders of the qualified `table` that stand for all, as to `tables`.

    The operation `name`, which is being checked, and its copies are in no class with another.
    """
    ranks = _rank_contenders(relations, table)
    if ranks["is_few"]:
        return list(ranks["names"])
    declared_name = remove_type_suffixes(name)
    own = ranks.get(("copies", declared_name), ())
    others = _select_contenders(relations, table, tables)[None]
    return sorted({*own, *others}, key=lambda each: ranks["rank", each])


@derive_relation()
def _rank_contenders(relations: Relations, qualified_table: str) -> Mapping[Hashable, Any]:
    """Return their `names`, the `rank` of each, and the `copies` of each declared operation.

    An operation whose callers are all its own callees counts as having none.
    """
    service, _, table = qualified_table.partition(".")
    writers = relations.profiles[service].table_writers.get(table, ())
    queue, names = sorted({name for name, _ in writers}), []
    visited = set(queue)
    for name in queue:
        callers = list_callers(relations, Channel(name, is_topic=False))
        queue += (caller for caller in callers if caller not in visited)
        visited.update(callers)
        if not callers or set(callers) <= set(list_transitive_callees(relations, name)):
            names.append(name)
    items: dict[Hashable, Any] = {"names": names, "is_few": len(names) < MIN_GROUPED_COUNT}
    for rank, name in enumerate(names):
        items["rank", name] = rank
        items.setdefault(("copies", remove_type_suffixes(name)), []).append(name)
    return items


@derive_trace(level=2)
def _select_contenders(
    relations: Relations, table: str, tables: frozenset[str]
) -> Mapping[None, list[str]]:
    """Return those of the first two declared operations of each class, as one can be checked."""
    classes, selected = dict[Hashable, set[str]](), []
    for name in _rank_contenders(relations, table)["names"]:
        members = classes.setdefault(_describe_accesses(relations, name, tables)[None], set())
        if len(members) < 2:
            members.add(remove_type_suffixes(name))
            selected.append(name)
    return {None: selected}


@derive_trace(level=1)
def _describe_accesses(
    relations: Relations, name: str, tables: frozenset[str]
) -> Mapping[None, Hashable]:
    accesses = OperationAnalyses(relations).get_accesses(name)
    writes = frozenset(_rename_fields(w, tables) for w in accesses.writes if w.cell.table in tables)
    relied = (cell for cell in accesses.relied if cell.table in tables)
    return {None: (writes, frozenset(_rename_cell(cell, cell.key) for cell in relied))}


def _rename_fields(write: CellWrite, tables: frozenset[str]) -> CellWrite:
    """A check relates the fields of another input only to the key of the same write.

    It reads the tests of a write only on `tables`.
    """
    key = write.cell.key
    return write._replace(
        cell=_rename_cell(write.cell, key),
        value=_rename_key((write.value,), key)[0],
        tested=frozenset(_rename_cell(cell, key) for cell in write.tested if cell.table in tables),
        compared=frozenset(
            _rename_cell(cell, key) for cell in write.compared if cell.table in tables
        ),
        locks=frozenset(lock._replace(key=_rename_key(lock.key, key)) for lock in write.locks),
    )


def _rename_cell(cell: Cell, key: Key) -> Cell:
    return cell._replace(key=_rename_key(cell.key, key))


def _rename_key(parts: Key, key: Key) -> Key:
    """Name each field after its position in `key`."""
    return tuple(
        InputField(str(key.index(part)) if part in key else "")
        if type(part) is InputField
        else part
        for part in parts
    )
