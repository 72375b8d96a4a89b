"""Describes a step and all that it rests on exactly, but for names.

The protections of a step cover the usual ways to prevent a violation. Any other edit can cause one
too, so a comparison also requires each of these digests of the base.
"""

from collections.abc import Collection, Iterator, Mapping

from msgspec.structs import astuple, replace

from retrycheck.analysis.data_flows import DataFlow, is_marked_as_work
from retrycheck.analysis.footprints import is_send
from retrycheck.model.declarations import External, Operation, Table
from retrycheck.model.expressions import (
    Binding,
    Constant,
    Expired,
    Expression,
    RowColumn,
    iter_nodes,
)
from retrycheck.model.steps import (
    Fail,
    If,
    Insert,
    Let,
    Lock,
    PrefixRead,
    Read,
    Step,
    TableStatement,
    Write,
    get_blocks,
    get_expressions,
    get_step_target,
)
from retrycheck.report.digests import compute_short_digest, erase_identifiers
from retrycheck.report.protections import STABLE_VALUES_DIGEST, ProtectionFinder
from retrycheck.report.references import ReferenceResolver, get_declaration_key, get_input_key
from retrycheck.report.step_paths import describe_condition, ends_attempt, map_step_paths
from retrycheck.report.step_relations import RelationFinder
from retrycheck.report.step_signatures import iter_roles, iter_written_steps, join_digests
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.steps import NamedDigest

_OPTIONS = ("on_conflict", "lagging", "retry", "rollback", "status")


class DefinitionFinder:
    def __init__(
        self, operation: Operation, tables: Mapping[str, Table], externals: Mapping[str, External]
    ) -> None:
        self._operation, self._tables, self._externals = operation, tables, externals
        self._protections, self._relations = ProtectionFinder(operation), RelationFinder(operation)
        self._service = get_service_name(operation.name)
        self._flow, self._paths = DataFlow(operation), map_step_paths(operation)
        self._writes = [s for s in iter_written_steps(self._flow.steps) if isinstance(s, Write)]
        self._parts: list[list[NamedDigest]] = []
        self._branches: dict[int, set[NamedDigest]] = {}
        resolver = ReferenceResolver(operation)
        for step in self._flow.steps:
            self._parts.append(list(self._iter_parts(step, resolver)))
            if isinstance(step, If):
                self._branches[step.index] = {describe_condition(step, i, resolver) for i in (0, 1)}
            resolver.define_bindings(step)
        # Each step of a wide handler repeats those of most others.
        self._dependency_digests: dict[int, list[NamedDigest]] = {}
        self._write_digests: dict[tuple[int, bool], list[NamedDigest]] = {}

    def list_all_digests(self, step: Step) -> tuple[NamedDigest, ...]:
        """Describe `step` with its protections, its guards, and its handlers of faults."""
        protections = self._protections.collect_protections(step)
        tables = self.collect_read_tables(step).union(
            *(protection.tables for protection in protections)
        )
        digests = {
            *(protection.named or NamedDigest(protection.digest) for protection in protections),
            *self.iter_step_digests(step),
            *self.iter_declaration_digests(step, tables),
            *self.iter_write_digests(tables, (), can_gain_columns=True),
            *self._relations.iter_handler_digests(step),
            *self._relations.iter_write_digests(step, tables, ()),
        }
        return tuple(sorted(digests, key=astuple))

    def digest_context(self, tables: Collection[str]) -> NamedDigest:
        """Count the locks, the calls of `expired()`, and the reads of `tables`.

        A further one can cause a violation of a step that does not depend on it.
        """
        steps = list(iter_written_steps(self._flow.steps))
        nodes = iter_nodes(expression for step in steps for expression in get_expressions(step))
        counts = (
            sum(isinstance(step, Lock) for step in steps),
            sum(isinstance(node, Expired) for node in nodes),
            sum(isinstance(step, Read | PrefixRead) and step.table in tables for step in steps),
        )
        return NamedDigest(compute_short_digest(counts))

    def digest_bindings(self, step: Step) -> NamedDigest:
        """Digest the value of each `let` that `step` reads, with the conditions of that `let`."""
        nodes = self._flow.iter_nodes(get_expressions(step))
        names = {node.name for node in nodes if isinstance(node, Binding)}
        definitions = (
            (
                erase_identifiers(value),
                [condition.digest for condition in self._paths[let.index].conditions],
            )
            for let in self._flow.steps
            if isinstance(let, Let)
            for name, value in let.bindings
            if name in names
        )
        return NamedDigest(compute_short_digest(("bindings", sorted(definitions))))

    def iter_step_digests(self, step: Step) -> Iterator[NamedDigest]:
        """Yield the digests of `step`, of the types that it reads, and of its dependencies."""
        for part in self._parts[step.index]:
            yield join_digests([NamedDigest("step"), part])
            for field in (name for key, name in part.references if not key):
                digest = compute_short_digest(self._operation.input.fields[field])
                yield NamedDigest(digest, (("", field),))
        yield _count_expressions(step)
        yield from (conditions := self._paths[step.index].conditions)
        for other in self._flow.list_dependencies(step):
            # An `if` that is not on the path has a nested exit, or rolls `step` back.
            if not isinstance(other, If) or self._branches[other.index].isdisjoint(conditions):
                if (index := other.index) not in self._dependency_digests:
                    self._dependency_digests[index] = list(self._iter_dependency_digests(other))
                yield from self._dependency_digests[other.index]

    def _iter_dependency_digests(self, step: Step) -> Iterator[NamedDigest]:
        parts = self._parts[step.index]
        if isinstance(step, If):
            yield join_digests([*parts, *self._paths[step.index].conditions])
            return
        yield from parts
        for handler in self._relations.iter_handler_digests(step):
            yield join_digests([parts[0], handler])
        for each in self._protections.collect_protections(step):
            yield join_digests([parts[0], each.named or NamedDigest(each.digest)])

    def iter_write_digests(
        self, tables: Collection[str], ignored_indexes: Collection[int], can_gain_columns: bool
    ) -> Iterator[NamedDigest]:
        """Yield the digests of each write to `tables`, with the conditions under which it runs."""
        for step in self._iter_writes(tables, ignored_indexes):
            if (key := (step.index, can_gain_columns)) not in self._write_digests:
                self._write_digests[key] = list(self._describe_write(step, can_gain_columns))
            yield from self._write_digests[key]

    def _describe_write(self, step: Step, can_gain_columns: bool) -> Iterator[NamedDigest]:
        input_key = get_input_key(self._service, self._operation)
        counts = [] if can_gain_columns else [_count_expressions(step)]
        for part in (*self._parts[step.index], *counts):
            named = join_digests([part, *self._paths[step.index].conditions])
            references = tuple((key or input_key, name) for key, name in named.references)
            yield NamedDigest(named.digest, references)

    def iter_kept_guards(
        self, step: Step, ignored_indexes: Collection[int]
    ) -> Iterator[NamedDigest]:
        """Describe what limits the violations of a `step` that may already have some.

        That is all of its protections, and the reads and writes of its guards, but no value.
        """
        protections = self._protections.collect_protections(step)
        tables = set[str]().union(*(each.tables for each in protections if each.named))
        for protection in (each for each in protections if each.digest != STABLE_VALUES_DIGEST):
            yield protection.named or NamedDigest(protection.digest)
        assignments = (getattr(step, "assignments", None) or {}).values()
        if not any(isinstance(node, RowColumn) for node in iter_nodes(assignments)):
            yield NamedDigest("no increment")
        for read in self._flow.list_dependencies(step):
            if isinstance(read, Read | PrefixRead) and read.table in tables and not read.lagging:
                yield NamedDigest("current read", ((get_declaration_key(self._service, read), ""),))
        own_conditions = self._paths[step.index].conditions
        for write in self._iter_writes(tables, ignored_indexes):
            conditions = (c for c in self._paths[write.index].conditions if c not in own_conditions)
            parts = [self._parts[write.index][0], *conditions]
            keys = (each.named for each in self._protections.collect_protections(write))
            for digest in (*filter(None, keys), *self._relations.iter_handler_digests(write)):
                yield join_digests([digest, *parts])
        yield from self._relations.iter_write_digests(step, tables, ignored_indexes)

    def _iter_writes(
        self, tables: Collection[str], ignored_indexes: Collection[int]
    ) -> Iterator[Step]:
        return (s for s in self._writes if s.table in tables and s.index not in ignored_indexes)

    def iter_exit_digests(self) -> Iterator[NamedDigest]:
        """Yield a digest of each `fail` and each rejection, which can excuse the lack of work."""
        for step in iter_written_steps(self._flow.steps):
            if isinstance(step, Fail) or getattr(step, "rejected", False):
                kind = NamedDigest(type(step).__name__)
                yield join_digests([kind, *self._paths[step.index].conditions])

    def iter_declaration_digests(
        self, step: Step, tables: Collection[str]
    ) -> Iterator[NamedDigest]:
        """Digest each of `tables`, and the externals of `step` and its dependencies."""
        for each in (step, *self._flow.list_dependencies(step)):
            if external := self._externals.get(getattr(each, "target", "")):
                reference = get_declaration_key(self._service, each), ""
                digest = compute_short_digest(replace(external, renamed_from=None))
                yield NamedDigest(digest, (reference,))
        for name in tables:
            table, reference = self._tables[name], (f"table {self._service}.{name}", "")
            values = sorted(map(repr, table.initial_values.values()))
            members = table.initial, values, table.unique, table.retention
            yield NamedDigest(compute_short_digest(members), (reference,))

    def iter_dependent_steps(self, fields: set[str], targets: set[str]) -> Iterator[NamedDigest]:
        """Identify each step with work, and each exit, that rests on `fields` or on `targets`."""
        for step in iter_written_steps(self._flow.steps):
            if not (is_marked_as_work(step) or ends_attempt((step,))):
                continue
            members = (step, *self._flow.list_dependencies(step))
            read_fields = self._flow.collect_fields(e for s in members for e in get_expressions(s))
            if fields & read_fields or not targets.isdisjoint(map(get_step_target, members)):
                yield from self.iter_exact_digests(step)

    def iter_exact_digests(self, step: Step) -> Iterator[NamedDigest]:
        """Yield the result of `list_all_digests`, and a digest that changes if one is gone."""
        digests = self.list_all_digests(step)
        yield NamedDigest(compute_short_digest([digest.digest for digest in digests]))
        yield from digests

    def collect_read_tables(self, step: Step) -> set[str]:
        """Return the tables whose rows decide whether `step` does work, or give it a binding."""
        is_conditional = isinstance(step, Insert) or bool(getattr(step, "where", None))
        steps = self._flow.list_dependencies(step) + [step] * is_conditional
        return {each.table for each in steps if isinstance(each, TableStatement | PrefixRead)}

    def collect_lock_names(self, step: Step) -> set[str]:
        return {scope.name for scope in self._paths[step.index].scopes if isinstance(scope, Lock)}

    def _iter_parts(self, step: Step, resolver: ReferenceResolver) -> Iterator[NamedDigest]:
        """Yield a digest of the kind, the target and the options, and one of each expression."""
        key = get_declaration_key(self._service, step)
        options = [getattr(step, name, None) for name in _OPTIONS]
        exits = [ends_attempt(block) and type(block[-1]).__name__ for block in get_blocks(step)]
        has_where = getattr(step, "where", None) is not None
        kind = type(step).__name__, options, has_where, isinstance(step, If) and exits
        yield NamedDigest(compute_short_digest(kind), ((key, ""),) if key else ())
        for role, name, expression in _list_roles(step):
            field = "" if key.startswith("external ") else name
            target = ((key.replace("operation ", "request ", 1), field),) if key else ()
            digest = compute_short_digest((kind, role, erase_identifiers(expression)))
            yield NamedDigest(digest, (*target, *resolver.list_references(step, [expression])))


def _list_roles(step: Step) -> list[tuple[str, str, Expression]]:
    """A message has `null` for each optional field that its send omits, so that does not count."""
    omitted = ("values", Constant(None)) if is_send(step) else None
    return [
        (role, name, value) for role, name, value in iter_roles(step) if (role, value) != omitted
    ]


def _count_expressions(step: Step) -> NamedDigest:
    return NamedDigest(f"{type(step).__name__} {len(_list_roles(step))}")
