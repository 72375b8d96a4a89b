"""Finds the ways in which an operation or a requirement demands less than it did in the base.

A requirement is weakened unless it implies the one of the base, so incomparable ones count too.
"""

from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from functools import partial

from msgspec.structs import asdict, replace

from retrycheck.report.comparison.exempt_work import (
    iter_delegated_work,
    iter_exempt_work,
    iter_lowered_work,
    iter_rerouted_work,
)
from retrycheck.report.comparison.field_renames import get_field_types, list_replaced_fields
from retrycheck.report.comparison.fields import Members, list_predecessors
from retrycheck.report.comparison.hidden_steps import (
    iter_hidden_steps,
    iter_opted_out_steps,
)
from retrycheck.report.comparison.renames import (
    STEP_NAMESPACES,
    Renames,
    reject_malformed_declaration,
)
from retrycheck.report.comparison.step_flags import (
    DEMANDING_FLAGS,
    collect_weakened_flags,
    collect_widened_marks,
)
from retrycheck.report.facts import format_names
from retrycheck.report.reading import LazyReport, get_operation_name
from retrycheck.schema.dates import is_extended
from retrycheck.schema.findings import AcceptEntry, FindingReport
from retrycheck.schema.locations import Location
from retrycheck.schema.report import ObligationReport
from retrycheck.schema.requirements import Bounds, Requirement, get_service_name
from retrycheck.schema.summaries import Mark, OperationSummary

_NO_OPERATION = OperationSummary(uses=(), marks=(), identity=(), peers=(), required_steps=())
_Rename = Callable[..., str]
_MOVED_MARK_SUFFIXES = {
    "abandoned": ", or has other conditions or less work before it",
    "compensates": ", or names another step",
    "reconciles": ", or other steps follow a fault of it",
}


class WeakeningFinder:
    def __init__(self, base: LazyReport, report: LazyReport, renames: Renames) -> None:
        self._base, self._report, self._renames = base, report, renames

    def iter_requirement_weakenings(
        self, base: ObligationReport, current: ObligationReport
    ) -> Iterator[str]:
        """Yield a phrase for each weaker option or bound, and each step that is not required."""
        yield from _iter_lowered_bounds(base.bounds, current.bounds)
        old_name, name = get_operation_name(base.id), get_operation_name(current.id)
        rename_subject = partial(self._renames.rename_subject, old_name)
        if base.check_digest != current.check_digest:
            yield from self._iter_hidden_steps(base.id, base.findings, current.findings)
        if name not in self._renames.new and base.requirement == current.requirement:
            return
        old_operation = self._base.get_operation(old_name) or _NO_OPERATION
        operation = self._report.get_operation(name) or _NO_OPERATION
        old, new = base.requirement, current.requirement
        old = replace(old, key=self._rename_input_fields(old_operation, operation, old.key))
        # `guaranteed` implies both other levels, and neither of those implies the other.
        if new.level not in (old.level, "guaranteed"):
            yield f"the level changed from {old.level} to {new.level}"
        if (old.order, new.order) == ("produced", "published"):
            yield "`order` changed from produced to published"
        is_serialization = current.id.endswith("/serialization")
        old_joined = self._list_joined(old, old_operation, is_serialization)
        # A key that contains the identity has one input in each class, unless others are joined.
        has_single_inputs = set(old.key) >= set(operation.identity) > set() and not old_joined
        if not (set(old.key) >= set(new.key) or has_single_inputs):
            yield f"the key changed from {format_names(old.key)} to {format_names(new.key)}"
        if is_serialization:
            yield from _iter_peer_weakenings(old, new, old_joined, operation)
        elif dropped := [other for other in old_joined if other not in (new.joined or ())]:
            yield f"`with` no longer includes {', '.join(dropped)}"
        if current.id.endswith("/recoverability"):
            yield from _iter_lost_required_steps(old_operation, operation, rename_subject)
            if len(operation.rejections) > len(old_operation.rejections):
                yield from self._iter_excused_losses(base, current)

    def _iter_excused_losses(
        self, base: ObligationReport, current: ObligationReport
    ) -> Iterator[str]:
        """A new rejection can replace the implicit `return` on the path of a known loss."""
        keys = {
            self._renames.qualify_finding(current.id, finding.key) for finding in current.findings
        }
        for key in dict.fromkeys(
            self._renames.rename_finding(base.id, f.key) for f in base.findings
        ):
            if key.kind in ("required-step-skipped", "lost-work") and key not in keys:
                yield f"a new `rejected` return may excuse the {key.kind} on {key.target}"

    def iter_operation_weakenings(self, name: str) -> Iterator[tuple[str, Location | None]]:
        """Yield a phrase and its position for all that the operation newly lets proofs trust."""
        old_name = self._renames.operations.get(name)
        old, new = self._renames.old.get(old_name or "", _NO_OPERATION), self._renames.new[name]
        rename = partial(self._renames.rename_target, old_name or name)
        old_marks = [
            _rename_mark(mark, rename, self._rename_input_fields(old, new, mark.columns))
            for mark in old.marks
        ]
        new_marks = list(_iter_new_marks(old_marks, new.marks, bool(old.step_signatures)))
        if old_name and not old.statement_counts:
            # An earlier release describes marks differently. Any edit of a step is reported then.
            new_marks = [mark for mark in new_marks if mark.kind == "with: []"]
        for mark in new_marks:
            if not (mark.is_inbox and self._is_new_or_marked_table(name, mark.target)):
                line = mark.location.line
                yield f"new `{mark.kind}` mark on {mark.subject} (line {line})", mark.location
        for entry, is_extension in self.list_new_acceptances(name):
            subject = "a later `expires` of the" if is_extension else "new"
            text = f"{subject} `accept` of {entry.requirement} on {entry.target}: {entry.reason}"
            yield text.rstrip("."), entry.location
        # An existing operation that opts out has a removed obligation.
        opt_outs = [r for r in new.opt_outs if r not in old.opt_outs]
        obligations = self._base.find_obligations(old_name) if old_name and opt_outs else {}
        texts = [f"it opts out of {r}" for r in opt_outs if f"{old_name}/{r}" not in obligations]
        texts += _iter_step_weakenings(name, old, new, rename)
        texts += self._iter_moved_flags(old_name or name, old, new, new_marks)
        texts += self._iter_replaced_fields(old, new)
        if old_name:
            texts += dict.fromkeys(self._iter_hidden_blocking_steps(old_name, name))
            exempt_work = list(iter_exempt_work(self._report, self._renames, name))
            texts += exempt_work or iter_opted_out_steps(self._renames, name)
            texts += iter_delegated_work(self._report, self._renames, name)
            texts += self._iter_further_hazards(old, new)
        texts += iter_lowered_work(self._base, self._report, self._renames, name)
        texts += iter_rerouted_work(self._report, self._renames, name)
        if old_name and new.merging_key is not None:
            obligation = self._base.find_obligations(old_name).get(f"{old_name}/idempotency")
            old_key = obligation.requirement.key if obligation else old.merging_key or old.identity
            if not set(self._rename_input_fields(old, new, old_key)) <= set(new.merging_key):
                texts.append(
                    f"the `idempotency` key changed from {format_names(old_key)} to "
                    f"{format_names(new.merging_key)}, so recoverability demands the work of only "
                    "one of the inputs that share it"
                )
        for subject in self._iter_untested_values(old_name or name, name, old, new):
            texts.append(f"{subject} is no longer tested for null, so it is taken to be never null")
        if old.bounds is not None and new.bounds is not None:
            texts += _iter_lowered_bounds(old.bounds, new.bounds)
        if 0 < new.item_count < old.item_count:
            texts.append(f"bounds.items was lowered from {old.item_count} to {new.item_count}")
        yield from ((text, new.location) for text in texts)

    def _iter_further_hazards(self, old: OperationSummary, new: OperationSummary) -> Iterator[str]:
        """Another release has other lints, so its counts say nothing about an unedited step."""
        is_same_release = self._base.header.checker_version == self._report.header.checker_version
        if is_same_release or old.shape != new.shape:
            for kind in Counter(new.further_hazards) - Counter(old.further_hazards):
                code = kind.replace("_", "-")
                yield f"it has a further {code} on one target, which the first one hides"

    def list_new_acceptances(self, name: str) -> list[tuple[AcceptEntry, bool]]:
        """Return each entry that tolerates more, and whether only its `expires` does."""
        old = self._renames.old.get(self._renames.operations.get(name, ""), _NO_OPERATION)
        old_entries, entries = [], []
        for entry in old.acceptances:
            key = self._renames.rename_finding(entry.obligation_id, entry.finding_key)
            old_entries.append(replace(entry, target=key.target, namespace=key.namespace))
        # An earlier release has no namespace for an entry that names its table as `service.table`.
        is_same_model = self._report.header.has_model_of(self._base.header)
        for entry in () if is_same_model else self._renames.new[name].acceptances:
            key = self._renames.qualify_finding(entry.obligation_id, entry.finding_key)
            ends = [old.expires for old in old_entries if old.covers(entry.requirement, key)]
            if not entry.is_expired and all(is_extended(end, entry.expires) for end in ends):
                entries.append((entry, bool(ends)))
        return entries

    def _iter_hidden_steps(
        self,
        old_goal: str,
        old_findings: Sequence[FindingReport],
        findings: Sequence[FindingReport],
    ) -> Iterator[str]:
        # An earlier release lists no steps, and has other digests for the same check.
        is_same_model = self._report.header.has_model_of(self._base.header)
        if any(finding.steps for finding in old_findings) or not is_same_model:
            yield from iter_hidden_steps(old_goal, old_findings, findings, self._renames)

    def _iter_hidden_blocking_steps(self, old_name: str, name: str) -> Iterator[str]:
        """Yield the hidden steps of the findings that only other operations' obligations have."""
        checks = _map_blocking_findings(self._report, name)
        old_checks = _map_blocking_findings(self._base, old_name) if checks else {}
        obligations = self._report.find_obligations(name).values() if old_checks else ()
        own_keys = {(f.kind, f.target) for item in obligations for f in item.findings}
        for old_goal, old_findings in old_checks.items():
            findings = checks.get(self._renames.rename_goal(old_goal), ())
            others = [f for f in findings if (f.kind, f.target) not in own_keys]
            yield from self._iter_hidden_steps(old_goal, old_findings, others)

    def _iter_replaced_fields(self, old: OperationSummary, new: OperationSummary) -> Iterator[str]:
        """Yield each new field or column that takes over the uses of one that stays declared."""
        old_uses = dict(old.field_uses)
        for key, uses in new.field_uses:
            old_key = self._renames.predecessors.get(key, key)
            base, current = self._base.get_declaration(old_key), self._report.get_declaration(key)
            if base and current and base.members != current.members:
                names = self._renames.map_fields(old_key, key)
                renamed_uses = {names.get(n, n): use for n, use in old_uses.get(old_key, ())}
                with reject_malformed_declaration(key):
                    pairs = list_replaced_fields(
                        current.members, set(names.values()), renamed_uses, dict(uses)
                    )
                for old_field, field in pairs:
                    yield f"{field} of {key} replaces {old_field}, but is declared differently"

    def _iter_untested_values(
        self, old_name: str, name: str, old: OperationSummary, new: OperationSummary
    ) -> Iterator[str]:
        """Yield the fields and columns that only a test made nullable, under their new names."""
        for field in new.non_null_fields if old.null_tested_fields else ():
            old_fields = self._list_old_fields(old.targets[0], new.targets[0], field)
            if not set(old_fields).isdisjoint(old.null_tested_fields):
                yield f"input.{field}"
        for old_table, old_column in old.null_tested_columns:
            old_key = f"table {get_service_name(old_name)}.{old_table}"
            for table, column in new.non_null_columns:
                key = f"table {get_service_name(name)}.{table}"
                is_successor = old_key in (self._renames.replaced_keys.get(key) or [key])
                if is_successor and old_column in self._list_old_fields(old_key, key, column):
                    yield f"{table}.{column}"

    def _list_old_fields(self, old_key: str, key: str, field: str) -> list[str]:
        """Return the fields of `old_key` in the base that may have become `field` of `key`."""
        names = self._renames.map_fields(old_key, key)
        if old_fields := [old_field for old_field, name in names.items() if name == field]:
            return old_fields
        old_types, types = _get_types(self._base, old_key), _get_types(self._report, key)
        unmapped = {name: item for name, item in old_types.items() if name not in names}
        return list_predecessors(unmapped, types, field) if field in types else [field]

    def _rename_input_fields(
        self, old: OperationSummary, new: OperationSummary, fields: tuple[str, ...]
    ) -> tuple[str, ...]:
        if not (fields and old.targets and new.targets):
            return fields
        names = self._renames.map_fields(old.targets[0], new.targets[0])
        return tuple(names.get(field, field) for field in fields)

    def _iter_moved_flags(
        self, old_name: str, old: OperationSummary, new: OperationSummary, new_marks: list[Mark]
    ) -> Iterator[str]:
        """Yield the flags that are on another step now, which their counts do not show."""
        old_steps = [self._renames.rename_signature(old_name, s) for s in old.step_signatures]
        flags = collect_weakened_flags(old_steps, new.step_signatures)
        if old_steps or old.shape != new.shape:
            flags |= collect_widened_marks(old_steps, new.step_signatures)
        if not old_steps and old.shape != new.shape:
            # The report of an earlier release does not say which step is required.
            subjects = {self._renames.rename_subject(old_name, s) for s in old.required_steps}
            optional = {s.subject for s in new.step_signatures if "required" not in s.flags}
            flags |= {("required", subject) for subject in subjects & optional}
        old_counts, counts = (
            Counter((flag, step.subject) for step in steps for flag in step.flags)
            for steps in (old_steps, new.step_signatures)
        )
        kept_marks = {(mark.kind, mark.subject) for mark in new.marks}
        kept_marks -= {(mark.kind, mark.subject) for mark in new_marks}
        for flag, subject in sorted(flags):
            if flag in DEMANDING_FLAGS:
                if counts[flag, subject] >= old_counts[flag, subject]:
                    yield f"`{flag}` moved to another `{subject}`"
            elif flag == "rejected":
                if not _list_new_rejections(old, new):
                    yield "another `return` is now `rejected`"
            elif (flag, subject) in kept_marks:
                suffix = _MOVED_MARK_SUFFIXES.get(flag, "")
                yield f"the `{flag}` mark moved to another `{subject}`{suffix}"

    def _list_joined(
        self, old: Requirement, old_operation: OperationSummary, is_serialization: bool
    ) -> list[str]:
        """Return the operations that take part in a requirement of the base, by their new names."""
        if old.joined is not None or not is_serialization:
            return list(map(self._renames.rename_operation, old.joined or ()))
        peers = map(self._renames.rename_operation, old_operation.peers)
        return [name for name in peers if self._report.get_operation(name) is not None]

    def _is_new_or_marked_table(self, operation_name: str, table: str) -> bool:
        key = f"table {get_service_name(operation_name)}.{table}"
        old_keys = filter(self._base.declares, self._renames.replaced_keys.get(key) or [key])
        declarations = map(self._base.get_declaration, old_keys)
        return all(old and old.members.get("bookkeeping") for old in declarations)


def is_mark_applicable(mark: Mark, obligation_id: str) -> bool:
    """`with: []` concerns one requirement, and other marks concern every obligation."""
    return mark.kind != "with: []" or obligation_id.endswith(f"/{mark.subject}")


def _map_blocking_findings(report: LazyReport, name: str) -> dict[str, tuple[FindingReport, ...]]:
    service = report.get_service(get_service_name(name))
    checks = service.blocking_checks if service else ()
    return {
        check.goal: check.findings for check in checks if get_operation_name(check.goal) == name
    }


def _get_types(report: LazyReport, key: str) -> dict[str, Members]:
    declaration = report.get_declaration(key)
    return get_field_types(declaration.members) if declaration else {}


def _iter_lowered_bounds(old: Bounds, new: Bounds) -> Iterator[str]:
    for name, value in asdict(new).items():
        if value < (base_value := getattr(old, name)):
            yield f"bounds.{name} was lowered from {base_value} to {value}"


def _iter_peer_weakenings(
    old: Requirement, new: Requirement, old_joined: list[str], operation: OperationSummary
) -> Iterator[str]:
    """Without `with`, every peer takes part in `serialization`. An empty list is a mark."""
    joined = operation.peers if new.joined is None else new.joined
    dropped = ", ".join(name for name in old_joined if name not in joined)
    if old.joined is not None:
        if dropped:
            yield f"`with` no longer includes {dropped}"
    elif new.joined:
        yield f"`with` lists only {format_names(joined)} instead of every peer"
    elif dropped and new.joined is None:
        yield f"it no longer covers {dropped}, which shares no table, lock or provider key now"


def _iter_lost_required_steps(
    old: OperationSummary, new: OperationSummary, rename_subject: _Rename
) -> Iterator[str]:
    steps = Counter(map(rename_subject, old.required_steps))
    lost_steps = (steps - Counter(new.required_steps)).elements()
    return (f"`{step}` is no longer required" for step in lost_steps)


def _iter_step_weakenings(
    name: str, old: OperationSummary, new: OperationSummary, rename: _Rename
) -> Iterator[str]:
    """Yield the steps that remain, but of which the model now claims more."""
    old_tables = Counter(rename(table, "table") for table in old.lagging_tables)
    for table in old_tables - Counter(new.lagging_tables):
        if f"table {get_service_name(name)}.{table}" in new.targets:
            yield f"a read of {table} is no longer `lagging`"
    for status in _list_new_rejections(old, new):
        yield f"`return: {status}` is now `rejected`"


def _list_new_rejections(old: OperationSummary, new: OperationSummary) -> list[str]:
    """Return the statuses that are rejections now, in place of a plain `return`."""
    lost = Counter(old.statuses) - Counter(new.statuses)
    gained = Counter(new.rejections) - Counter(old.rejections)
    is_renamed = len(new.statuses) < len(old.statuses) and len(new.rejections) > len(old.rejections)
    return list(gained if is_renamed else lost & gained)


def _rename_mark(mark: Mark, rename: _Rename, columns: tuple[str, ...]) -> Mark:
    namespace = STEP_NAMESPACES.get(mark.subject.partition(": ")[0], "table")
    target = mark.target and rename(mark.target, namespace)
    subject = mark.subject.removesuffix(mark.target) + target
    return replace(mark, subject=subject, target=target, columns=columns)


def _iter_new_marks(
    old_marks: list[Mark], marks: tuple[Mark, ...], has_signatures: bool
) -> Iterator[Mark]:
    """Yield the marks that are left once each is paired with one of the base that covers it."""
    unpaired, new_marks = list(old_marks), list(marks)
    for is_pair in (_is_same_mark, partial(_is_edited_mark, has_signatures)):
        for mark in list(new_marks):
            if old := next((old for old in unpaired if is_pair(old, mark)), None):
                unpaired.remove(old)
                new_marks.remove(mark)
    return iter(new_marks)


def _is_same_mark(old: Mark, new: Mark) -> bool:
    is_same_step = (old.kind, old.subject, old.step_digest) == (
        new.kind,
        new.subject,
        new.step_digest,
    )
    return is_same_step and old.columns == new.columns and (new.is_inbox or not old.is_inbox)


def _is_edited_mark(has_signatures: bool, old: Mark, new: Mark) -> bool:
    """A marked step may be edited, but neither a marked condition nor the choice of the step."""
    is_moved = new.step_digest in old.unmarked_digests
    if not has_signatures:
        # The base cannot tell whether an unmarked step that is gone has become this one.
        is_moved |= not set(old.unmarked_digests) <= set(new.unmarked_digests)
    is_step = not (is_moved or new.subject.startswith("poll: "))
    return is_step and _is_same_mark(replace(old, step_digest=new.step_digest), new)
