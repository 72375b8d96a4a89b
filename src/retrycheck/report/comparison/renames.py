"""Recognizes renamed operations and declarations from their content.

A renamed thing is compared with its former self as if it had been edited in place, so a rename
hides no finding and no weakening. One that is not recognized counts as removed and new.

An operation is recognized if its steps are the same but for names, or if it stays in its service
and names the same declarations. A table, a topic or an external is recognized if the old name is
gone, and some operation has the same steps with the new one.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from functools import cached_property
from itertools import filterfalse

from msgspec.structs import replace

from retrycheck.report.comparison.declarations import list_declaration_weakenings
from retrycheck.report.comparison.field_renames import (
    FieldUses,
    drop_unused_fields,
    get_field_types,
    map_fields,
    rename_fields,
)
from retrycheck.report.comparison.fields import Members
from retrycheck.report.reading import InvalidReportError, LazyReport, get_operation_name
from retrycheck.schema.goals import FindingKey
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.steps import NamedDigest, StepSignature
from retrycheck.schema.summaries import OperationSummary

STEP_NAMESPACES = {"publish": "topic", "call": "external", "lookup": "external"}

_Operations = dict[str, OperationSummary]
# A declaration key and a field, as in `NamedDigest.references`.
_Reference = tuple[str, str]


class Renames:
    """Relates the operations of the services that differ between two reports.

    `operations` maps each name in the report to that in the base, and `new_keys` maps the
    declaration keys that were renamed to their new ones. `predecessors` maps each new declaration
    to one that it replaces in some operation, whether or not that is a rename, and
    `replaced_keys` to all of those.
    """

    def __init__(self, base: LazyReport, report: LazyReport) -> None:
        self._base, self._report = base, report
        self.service_names = [
            name
            for name in {**base.encoded_services, **report.encoded_services}
            if base.encoded_services.get(name) != report.encoded_services.get(name)
        ]
        self.old, self.new = self._collect_operations(base), self._collect_operations(report)
        self._old_uses, self._uses = _UseIndex(base, self.old), _UseIndex(report, self.new)
        self.operations = {name: name for name in self.new if name in self.old}
        self.new_keys: dict[str, str] = {}
        self.predecessors: dict[str, str] = {}
        self.replaced_keys = defaultdict[str, set[str]](set)
        self._field_names: dict[tuple[str, str], dict[str, str]] = {}
        self._references = defaultdict[str, dict[_Reference, _Reference]](dict)
        self._mapping_depth = 0
        for name, old_name in self._iter_renamed_operations():
            self.operations[name] = old_name
            self.new_keys |= {f"{k} {old_name}": f"{k} {name}" for k in ("operation", "request")}
            self.predecessors[f"request {name}"] = f"request {old_name}"
        pairs = [(self.old[old], self.new[name]) for name, old in self.operations.items()]
        for old, new in pairs:
            self._pair_renamed_targets(old, new)
        for old, new in pairs:
            self._pair_replaced_targets(old, new)
        for key, old_key in self.predecessors.items():
            self.replaced_keys[key].add(old_key)

    def map_fields(self, old_key: str, key: str) -> dict[str, str]:
        """Return the names in the declaration `key` of the fields of `old_key` in the base."""
        if (old_key, key) not in self._field_names:
            old, new = self._base.get_declaration(old_key), self._report.get_declaration(key)
            # Operations that return each other's results must not recurse without end.
            names = self._field_names[old_key, key] = {}
            if old and new and old.members != new.members:
                old_uses = self._old_uses.collect_uses(old_key)
                uses = self._uses.collect_uses(key)
                with reject_malformed_declaration(key):
                    members = self._drop_unused_fields(old_key, old.members, new.members)
                    names = map_fields(members, new.members, old_uses, uses)
            elif key.startswith("operation "):
                self._mapping_depth += 1
                names = self._map_result_members(old_key.partition(" ")[2], key.partition(" ")[2])
                self._mapping_depth -= 1
            self._field_names[old_key, key] = names
        return self._field_names[old_key, key]

    def _map_result_members(self, old_name: str, name: str) -> dict[str, str]:
        """Pair each removed member of a result with the only new one that has its values."""
        if old_name not in self.old or name not in self.new:
            return {}
        old, new = dict(self.old[old_name].result_members), dict(self.new[name].result_members)
        names = {}
        for old_member in old.keys() - new.keys():
            digest = self.rename_references(old_name, old[old_member])
            if len(members := [m for m in new.keys() - old.keys() if new[m] == digest]) == 1:
                names[old_member] = members[0]
        return names

    def _drop_unused_fields(self, old_key: str, old: Members, new: Members) -> Members:
        # The report of another release may list no uses.
        if self._base.header.checker_version != self._report.header.checker_version:
            return old
        return drop_unused_fields(old, new, self._old_uses.collect_uses(old_key))

    def rename_operation(self, old_name: str) -> str:
        return self.new_keys.get(f"operation {old_name}", f" {old_name}").partition(" ")[2]

    def rename_goal(self, old_id: str) -> str:
        """Return the new form of `<service>.<operation>/<property>`."""
        old_name = get_operation_name(old_id)
        return self.rename_operation(old_name) + old_id.removeprefix(old_name)

    def rename_target(self, old_operation: str, target: str, namespace: str = "") -> str:
        """Return the new name of a table, topic, external or callee of an operation of the base."""
        # The finding of a dependency can have a channel and a field as its target.
        channel, _, field = target.rpartition(" ")
        for old_key in (f"topic {channel}", f"request {channel}") if channel else ():
            if self._base.declares(old_key):
                new_key = self.new_keys.get(old_key, old_key)
                names = self.map_fields(old_key, new_key)
                return f"{new_key.partition(' ')[2]} {names.get(field, field)}"
        if not self.new_keys:
            return target
        if channel and (renamed := self.rename_target(old_operation, channel)) != channel:
            return f"{renamed} {field}"
        namespace = namespace or find_namespace(self._base, old_operation, target)
        table_key = f"table {get_service_name(old_operation)}.{target}"
        if namespace in ("", "table") and (key := self.new_keys.get(table_key)):
            return key.partition(".")[2]
        own_keys = table_key, f"topic {target}", f"external {target}"
        if not (namespace or any(map(self._base.declares, own_keys))):
            # The target of a hazard can be a table of another service.
            for old_key, key in self.new_keys.items():
                if old_key.startswith("table ") and old_key.partition(".")[2] == target:
                    return key.partition(".")[2]
        kinds = (kind for kind in ("external", "topic") if namespace in ("", kind))
        keys = (self.new_keys.get(f"{kind} {target}") for kind in kinds)
        return next((k.partition(" ")[2] for k in keys if k), self.rename_operation(target))

    def rename_subject(self, old_operation: str, subject: str) -> str:
        """Return the new form of the subject of a step, such as `call: psp`."""
        kind, separator, target = subject.partition(": ")
        namespace = STEP_NAMESPACES.get(kind, "table")
        return kind + separator + (target and self.rename_target(old_operation, target, namespace))

    def rename_signature(self, old_operation: str, step: StepSignature) -> StepSignature:
        return replace(
            step,
            subject=self.rename_subject(old_operation, step.subject),
            values=self.rename_references(old_operation, step.values),
            options=self.rename_references(old_operation, step.options),
            context=self.rename_references(old_operation, step.context),
            conditions=tuple(self.rename_references(old_operation, c) for c in step.conditions),
        )

    def rename_references(self, old_operation: str, named: NamedDigest) -> NamedDigest:
        # While `map_fields` runs, the names that it has yet to return are missing.
        memo = {} if self._mapping_depth else self._references[old_operation]
        if missing := list(filterfalse(memo.__contains__, named.references)):
            memo.update(self._iter_renamed_references(old_operation, missing))
        references = tuple(map(memo.__getitem__, named.references))
        return named if references == named.references else NamedDigest(named.digest, references)

    def _iter_renamed_references(
        self, old_operation: str, references: list[_Reference]
    ) -> Iterator[tuple[_Reference, _Reference]]:
        old = self._base.get_operation(old_operation)
        new = self._report.get_operation(self.rename_operation(old_operation))
        if not (old and old.targets and new and new.targets):
            yield from zip(references, references, strict=True)
            return
        keys = {self.predecessors.get(key): key for key in new.targets}
        keys |= {key: key for key in new.targets}
        for old_key, name in references:
            key = old_key and (keys.get(old_key) or self.new_keys.get(old_key, old_key))
            names = self.map_fields(old_key or old.targets[0], key or new.targets[0])
            yield (old_key, name), (key, names.get(name, name))

    def _collect_operations(self, report: LazyReport) -> _Operations:
        services = report.list_services(self.service_names)
        return {name: op for service in services for name, op in service.operations.items()}

    def _iter_renamed_operations(self) -> Iterator[tuple[str, str]]:
        """Pair the most similar operations first. Only those with a signature in common pair."""
        removed = defaultdict[object, list[str]](list)
        for name in self.old.keys() - self.new.keys():
            for signature in self._list_signatures(name, self.old[name]):
                removed[signature].append(name)
        candidates = {
            (self._rank_pair(old_name, name), old_name, name)
            for name in self.new.keys() - self.old.keys()
            for signature in self._list_signatures(name, self.new[name])
            for old_name in removed.get(signature, ())
            if self._has_same_targets(self.old[old_name], self.new[name])
        }
        paired = set[str]()
        for _, old_name, name in sorted(candidates):
            if paired.isdisjoint((old_name, name)):
                paired |= {old_name, name}
                yield name, old_name

    def _list_signatures(self, name: str, operation: OperationSummary) -> list[object]:
        """An operation keeps its shape, or else its service and all that it names.

        Its own request and its callees may be renamed with it.
        """
        if not operation.shape:
            return []
        targets = (key.partition(" ") for key in operation.targets)
        kept_targets = frozenset(
            (kind, target if (target in self.old) == (target in self.new) else "")
            for kind, _, target in targets
        )
        return [operation.shape, (get_service_name(name), kept_targets)]

    def _has_same_targets(self, old: OperationSummary, new: OperationSummary) -> bool:
        """Return whether each topic and external of `old` that still exists is one of `new`."""
        return all(key in new.targets for key in old.targets if key in self._report.declarations)

    def _rank_pair(self, old_name: str, name: str) -> tuple[bool, ...]:
        """Return the differences that tell apart operations with equal steps, the gravest first."""
        old, new = self.old[old_name], self.new[name]
        old_service, _, old_short_name = old_name.partition(".")
        service, _, short_name = name.partition(".")
        old_kinds, kinds = (
            [key.partition(" ")[0] for key in summary.targets] for summary in (old, new)
        )
        return (
            old.shape != new.shape,
            old_kinds != kinds,
            old_short_name != short_name,
            old_service != service,
            [key for key in old.targets if key in new.targets] != list(old.targets),
            [mark.kind for mark in old.marks] != [mark.kind for mark in new.marks],
            _list_outcomes(self._base, old_name) != _list_outcomes(self._report, name),
        )

    def _pair_renamed_targets(self, old: OperationSummary, new: OperationSummary) -> None:
        if old.shape == new.shape:
            for old_key, key in zip(old.targets, new.targets, strict=False):
                if old_key != key and self._can_replace(old_key, key):
                    self.predecessors.setdefault(key, old_key)
                    self.replaced_keys[key].add(old_key)
                    is_removed = self.predecessors[key] == old_key and not self._report.declares(
                        old_key
                    )
                    if is_removed and not self._has_new_relay(old_key, key):
                        self.new_keys.setdefault(old_key, key)

    def _has_new_relay(self, old_key: str, key: str) -> bool:
        """Return whether the topic `key` is behind a new one, which may be the former `old_key`."""
        return key.startswith("topic ") and any(
            key in summary.targets[1:]
            and summary.targets[0].startswith("topic ")
            and not self._base.declares(summary.targets[0])
            and not (
                name in self.operations and old_key in self.old[self.operations[name]].targets[1:]
            )
            for name, summary in self.new.items()
        )

    def _pair_replaced_targets(self, old: OperationSummary, new: OperationSummary) -> None:
        """Pair what an edited operation drops with what it adds, the harmless pairs first."""
        added = [key for key in new.targets if self.replaced_keys[key].isdisjoint(old.targets)]
        kept = set(new.targets).union(*(self.replaced_keys[key] for key in new.targets))
        dropped = [key for key in old.targets if key not in kept]
        for must_be_harmless in (True, False):
            for key in list(added):
                for old_key in [other for other in dropped if self._can_replace(other, key)]:
                    if not (must_be_harmless and self.list_weakenings(old_key, key)):
                        self.predecessors.setdefault(key, old_key)
                        self.replaced_keys[key].add(old_key)
                        dropped.remove(old_key)
                        added.remove(key)
                        break
        # An external that keeps only some of its calls is replaced in the others.
        lost_calls = Counter(old.repeated_externals) - Counter(new.repeated_externals)
        dropped += (key for key in lost_calls if key in new.targets)
        # What is left over may have been merged into any new declaration.
        for key in new.targets[1:]:
            self.replaced_keys[key].update(k for k in dropped if self._can_replace(k, key))
        for old_key, key in _iter_moved_statements(old, new, self.predecessors):
            if self._can_replace(old_key, key) and self._are_similar_tables(old_key, key):
                self.replaced_keys[key].add(old_key)

    def _are_similar_tables(self, old_key: str, key: str) -> bool:
        """Return whether the keys have one length, or the columns have a name in common."""
        old, new = self._base.get_declaration(old_key), self._report.get_declaration(key)
        if not (old and new and key.startswith("table ")):
            return False
        with reject_malformed_declaration(key):
            shared_names = get_field_types(old.members).keys() & get_field_types(new.members)
            return bool(shared_names) or len(old.members["key"]) == len(new.members["key"])

    def _can_replace(self, old_key: str, key: str) -> bool:
        kinds = {name.partition(" ")[0].replace("request", "topic") for name in (old_key, key)}
        is_new = self._report.declares(key) and not self._base.declares(key)
        return len(kinds) == 1 and is_new

    def list_weakenings(self, old_key: str, key: str) -> list[str]:
        old, new = self._base.get_declaration(old_key), self._report.get_declaration(key)
        if old is None or new is None:
            return []
        names = self.map_fields(old_key, key)
        with reject_malformed_declaration(key):
            members = self._drop_unused_fields(old_key, old.members, new.members)
            texts = list_declaration_weakenings(key, rename_fields(members, names), new.members)
        return texts and texts + [f"{name} replaces {n}" for n, name in names.items() if n != name]

    def rename_finding(self, old_goal: str, key: FindingKey) -> FindingKey:
        """Return the result of `qualify_finding` for a finding of the base."""
        operation = get_operation_name(old_goal)
        if key.kind in ("excludes-null", "scopes-sequence"):
            # Its target is a field of the input.
            named = self.rename_references(operation, NamedDigest("", (("", key.target),)))
            return FindingKey(key.kind, named.references[0][1])
        if key.kind == "returns-value":
            name, member = self.rename_operation(operation), key.target.rpartition(" ")[2]
            names = self.map_fields(f"operation {operation}", f"operation {name}")
            return FindingKey(key.kind, f"{name} {names.get(member, member)}")
        namespace = key.namespace or find_namespace(self._base, operation, key.target)
        return FindingKey(key.kind, self.rename_target(operation, key.target, namespace), namespace)

    def qualify_finding(self, goal: str, key: FindingKey) -> FindingKey:
        """Return `key` with its namespace, and without its `part`, which moved lines change."""
        operation = get_operation_name(goal)
        namespace = key.namespace or find_namespace(self._report, operation, key.target)
        return FindingKey(key.kind, key.target, namespace)


def _iter_moved_statements(
    old: OperationSummary, new: OperationSummary, predecessors: Mapping[str, str]
) -> Iterator[tuple[str, str]]:
    """Pair each table that keeps only some of its reads or writes with each that has those."""
    counts = dict(zip(new.targets, new.statement_counts, strict=False))
    kept_counts = {predecessors.get(key): each for key, each in counts.items()} | counts
    for old_key, old_counts in zip(old.targets, old.statement_counts, strict=False):
        for kind, old_count in enumerate(old_counts):
            if kept_counts.get(old_key, old_counts)[kind] < old_count:
                yield from ((old_key, key) for key, each in counts.items() if each[kind])


def find_namespace(report: LazyReport, operation: str, target: str) -> str:
    """Return whether `target` is a table, topic or external of `operation`, if only one fits."""
    summary = report.get_operation(operation)
    keys = f"table {get_service_name(operation)}.{target}", f"topic {target}", f"external {target}"
    # The first target is the input.
    used = [key for key in keys if summary and key in summary.targets[1:]]
    return used[0].partition(" ")[0] if len(used) == 1 else ""


@contextmanager
def reject_malformed_declaration(key: str) -> Iterator[None]:
    try:
        yield
    except (LookupError, TypeError, AttributeError, ValueError) as error:
        # The members are plain JSON, which no type has checked.
        raise InvalidReportError(f"the declaration of {key} is malformed: {error}") from error


class _UseIndex:
    """How `operations`, which are of `report`, use the fields of each declaration."""

    def __init__(self, report: LazyReport, operations: _Operations) -> None:
        self._report, self._operations = report, operations
        self._uses: dict[str, FieldUses] = {}

    def collect_uses(self, key: str) -> FieldUses:
        if key not in self._uses:
            uses = defaultdict[str, list[str]](list)
            for name in self._users.get(key, ()):
                operation = self._operations[name]
                for field, digest in dict(operation.field_uses).get(key, ()):
                    uses[field].append(digest)
                if operation.targets[:1] == (key,):
                    for obligation in self._report.find_obligations(name).values():
                        for field in obligation.requirement.key:
                            uses[field].append(obligation.id.removeprefix(name))
            self._uses[key] = {field: sorted(digests) for field, digests in uses.items()}
        return self._uses[key]

    @cached_property
    def _users(self) -> dict[str, list[str]]:
        users = defaultdict[str, list[str]](list)
        for name, operation in self._operations.items():
            for key in {*dict(operation.field_uses), *operation.targets[:1]}:
                users[key].append(name)
        return users


def _list_outcomes(report: LazyReport, name: str) -> list[tuple[str, str]]:
    obligations = report.find_obligations(name).values()
    return [(item.id.removeprefix(name), item.verdict) for item in obligations]
