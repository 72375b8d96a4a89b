"""Whether two traced steps do the same work, and which keys make the second a duplicate."""

import re
from collections import defaultdict
from collections.abc import Callable, Container, Hashable, Iterable, Iterator, Mapping
from typing import NamedTuple

from retrycheck.analysis.cell_accesses import get_assignments
from retrycheck.analysis.data_flows import DataFlow
from retrycheck.analysis.footprints import get_output_channel, is_send
from retrycheck.analysis.key_patterns import is_scoped_field
from retrycheck.analysis.names import convert_to_snake_case
from retrycheck.analysis.reachability import KnownValues, collect_reached_steps, decide_condition
from retrycheck.lints.attempts import (
    Attempt,
    OpaqueValue,
    Site,
    TracedValue,
    list_tests,
    map_literals,
)
from retrycheck.lints.remote_marks import bind_marked_row, is_guarded_by
from retrycheck.lints.version_guards import is_column, is_increment, list_guards
from retrycheck.model.expressions import (
    Binary,
    BindingMember,
    Constant,
    Fresh,
    InputField,
    RowColumn,
)
from retrycheck.model.steps import Call, Insert, Lookup, Read, Step, Write, get_step_target
from retrycheck.relations.collisions import is_key_stored

# A value or a literal with such a word in its name tells attempts apart, and not work.
_RETRY_NAME = re.compile(r"(^|_)(attempts?|retry|retries|resend|resent|fallback|backup)(_|\d|$)")
# A literal in the key of the second call that names other work than a repeat of the first.
_OTHER_WORK_NAME = re.compile("void|cancel|refund|revers|release|undo|expir|remind|alert|capture")
# Names of the arguments of an increment, which no key column can have.
AMOUNT, _OPERATOR = "the amount", "the operator"


class Work(NamedTuple):
    """A call of an external, an added row, or an increment of `column`.

    `arguments` has the `values` of the first two, or the key and the amount of the last.
    """

    site: Site
    arguments: dict[str, TracedValue]
    column: str = ""


class StoredKey(NamedTuple):
    """`holder` deduplicates by `parts`, for `retention` seconds or for ever."""

    holder: tuple[str, ...]
    parts: tuple[TracedValue, ...]
    retention: int | None = None


class Repeat(NamedTuple):
    first: Work
    second: Work
    shared_keys: set[StoredKey]


def is_retry_name(name: object) -> bool:
    return bool(_RETRY_NAME.search(convert_to_snake_case(str(name))))


def is_generated(value: TracedValue) -> bool:
    return isinstance(value, OpaqueValue) and isinstance(value.expression, Fresh)


def _is_volatile(value: TracedValue) -> bool:
    """Tell whether each attempt generates `value`, or asks for it."""
    return isinstance(value, OpaqueValue) and isinstance(value.expression, Fresh | BindingMember)


def map_work(sites: Iterable[Site]) -> dict[Hashable, list[Work]]:
    """Return the work of `sites` that a repeat adds to, by its target and its literals."""
    by_label: dict[Hashable, list[Work]] = defaultdict(list)
    for site in sites:
        attempt, step = site
        if not isinstance(step, Call | Write) or step.bookkeeping or step.compensates:
            continue
        if isinstance(step, Write):
            found, target = list(_iter_additions(site, step)), attempt.profile.service.name
        elif step.calls_operation:
            continue
        else:
            is_added = attempt.relations.externals[step.target].idempotency in ("none", "by_key")
            found, target = [_create_work(site)] * is_added, ""
        for work in found:
            literals = repr(map_literals(work.arguments))
            by_label[target, get_step_target(step), work.column, literals].append(work)
    return by_label


def iter_repeats(
    originals: dict[Hashable, list[Work]],
    repeats: dict[Hashable, list[Work]],
    is_same: Callable[[Work, Work], bool],
) -> Iterator[Repeat]:
    """Pair each of `repeats` with the originals that have one of its keys, or else with all."""
    for label, group in repeats.items():
        for repeat in group:
            pairs = [
                Repeat(original, repeat, _collect_shared_keys(original.site, repeat.site))
                for original in originals.get(label, ())
                if is_same(original, repeat)
            ]
            yield from [each for each in pairs if each.shared_keys] or pairs


def _create_work(site: Site) -> Work:
    return Work(site, {n: value for n, value in site.map_values().items() if not is_retry_name(n)})


def _iter_additions(site: Site, write: Write) -> Iterator[Work]:
    """Yield each increment of `write`, and a row that each run adds and no poller selects."""
    flow, table = site.attempt.flow, site.attempt.profile.service.tables[write.table]
    for column, value in get_assignments(write).items():
        total = flow.resolve_binding(value)
        if isinstance(total, Binary) and is_increment(flow, column, total):
            amount = total.left if is_column(total.right, column) else total.right
            values = site.resolve_values((*write.key, amount, Constant(total.operator)))
            arguments = dict(zip((*table.key, AMOUNT, _OPERATOR), values, strict=True))
            yield from [] if is_retry_name(column) else [Work(site, arguments, column)]
    if isinstance(write, Insert) and (
        Fresh in map(type, flow.iter_nodes(write.key)) or not table.unique
    ):
        is_job = bool(site.attempt.list_receivers(write))
        yield from [] if is_job else [_create_work(site)]


def _collect_shared_keys(original: Site, repeat: Site) -> set[StoredKey]:
    """Return the provider keys, marks and inputs that both paths have once they have parted."""
    first, second = ([site.attempt for site in each.list_path()] for each in (original, repeat))
    senders = {first[0], second[0], *(each for each in first if each in second)}
    own, other = (collect_keys(each, senders) for each in (original, repeat))
    return {key for key in own & other if key.holder[0] != "operation"} or own & other


def collect_keys(work: Site, senders: Container[Attempt] = ()) -> set[StoredKey]:
    """Return the keys on the path to `work`, without the inputs and marks of `senders`."""
    return {key for s in work.list_path() for key in _iter_keys(s, s.attempt not in senders)}


def _iter_keys(site: Site, is_receiver: bool) -> Iterator[StoredKey]:
    """Yield each key that can deduplicate the step of `site`."""
    attempt, work = site
    flow, service = attempt.flow, attempt.profile.service
    if isinstance(work, Call) and work.key:
        external = attempt.relations.externals[work.target]
        has_lookup = any(isinstance(step, Lookup) for step in flow.list_dependencies(work))
        if is_key_stored(external) or has_lookup or attempt.source is None:
            key = site.resolve_values(work.key)
            yield StoredKey(("external", work.target), key, external.retention)
    if is_receiver and (attempt.operation.poll or flow.list_dependencies(work)):
        identity = tuple(map(attempt.get_field, attempt.operation.input.identity))
        yield StoredKey(("operation", attempt.name), identity)
    for step in list_marks(flow, work):
        if (table := service.tables[step.table]).unique and (is_receiver or step is work):
            key = Site(attempt, step).resolve_values(step.key)
            yield StoredKey(("table", service.name, step.table), key, table.retention)


def list_marks(flow: DataFlow, work: Step) -> list[Write]:
    return [
        step
        for step in flow.steps
        if isinstance(step, Write)
        and Fresh not in map(type, flow.iter_nodes(step.key))
        and is_guarded_by(flow, work, step.table)
        and _is_mark(flow, step, work)
    ]


def _is_mark(flow: DataFlow, write: Write, work: Step) -> bool:
    """Tell whether `write` can stop a repeat of `work`.

    An increment can only if its column must equal a field, as a version from the message does.
    """
    if not (assignments := get_assignments(write)):
        return True
    row = write.table, write.key
    tests: list[Step] = [
        step
        for step in flow.steps
        if isinstance(step, Read | Write) and (step.table, step.key) == row
    ]
    literals: KnownValues = {
        RowColumn(name): v.value for name, v in assignments.items() if isinstance(v, Constant)
    }
    where = work.where if isinstance(work, Write) and work in tests else None
    if (where and decide_condition(flow, where, literals) is False) or (
        work.index not in collect_reached_steps(flow, bind_marked_row(flow, tests, write))
    ):
        return True
    for test in (n for n in flow.iter_nodes(list_guards(flow, work)) if isinstance(n, Binary)):
        sides = [flow.resolve_binding(side) for side in (test.left, test.right)]
        equals_field = test.operator in ("==", "!=") and bool(flow.collect_fields(sides))
        for column, value in assignments.items():
            is_tested = any(is_column(side, column) for side in sides)
            if (
                is_tested
                and not isinstance(value, Constant)
                and (equals_field or not is_increment(flow, column, value))
            ):
                return True
    return False


def collect_payload(site: Site) -> set[TracedValue]:
    """Return what a step sends, without literals and the identifier of its message."""
    attempt, step = site
    values = {
        name: value
        for name, value in site.map_values().items()
        if not (is_retry_name(name) or isinstance(value, Constant) or _is_volatile(value))
    }
    if is_send(step):
        identity = attempt.relations.get_message(get_output_channel(step)).identity
        for name in identity:
            is_new = len(identity) == 1 and isinstance(values.get(name), OpaqueValue)
            is_command = convert_to_snake_case(name).endswith("command_id")
            if is_new or is_command or is_scoped_field(name, identity):
                values.pop(name, None)
    return set(values.values())


def have_different_literals(first: Mapping[str, object], second: Mapping[str, object]) -> bool:
    """Tell whether two `values` give one field different literals, other than for attempts."""
    own, other = map_literals(first), map_literals(second)
    return any(
        own[name] != other[name]
        and type(own[name]) is not int
        and not any(map(is_retry_name, (name, own[name], other[name])))
        for name in own.keys() & other.keys()
    )


def can_be_same_work(original: Work, repeat: Work) -> bool:
    """Tell whether nothing in the steps of two works with one label tells them apart."""
    own, other = original.arguments, repeat.arguments
    if isinstance(original.site.step, Write):
        return (
            own.keys() == other.keys()
            and all(_can_be_equal(name, own[name], other[name]) for name in own if original.column)
            and not have_different_literals(*map(_map_used_fields, (original, repeat)))
        )
    has_same_names = own.keys() <= other.keys() or other.keys() <= own.keys()
    return has_same_names and not names_other_work(original, repeat)


def names_other_work(original: Work, repeat: Work) -> bool:
    """Tell whether only `repeat` has a word such as `refund` in its key or its target."""
    own, other = (
        {get_step_target(each.site.step), *_collect_key_literals(each.site.step)}
        for each in (original, repeat)
    )
    return any(map(is_other_work_name, other - own))


def is_other_work_name(name: str) -> bool:
    return bool(_OTHER_WORK_NAME.search(name.lower()))


def _can_be_equal(name: str, first: TracedValue, second: TracedValue) -> bool:
    types = {type(first), type(second)}
    return first == second or OpaqueValue in types or (name == AMOUNT and types != {InputField})


def _map_used_fields(work: Work) -> dict[str, TracedValue]:
    attempt = work.site.attempt
    return {n: attempt.get_field(n) for n in attempt.profile.footprints[attempt.name].read_fields}


def is_same_work(original: Work, repeat: Work) -> bool:
    """Tell whether two works with one label have equal arguments, and only their keys differ."""
    own, other = (
        {name: value for name, value in each.arguments.items() if not _is_volatile(value)}
        for each in (original, repeat)
    )
    steps, paths = zip(
        *((w.site.step, w.site.list_path()) for w in (original, repeat)), strict=True
    )
    return (
        own == other
        and (bool(own) or steps[0] is steps[1])
        and _collect_key_literals(steps[0]) == _collect_key_literals(steps[1])
        and not any(map(_is_counter, (original, repeat)))
        and not any(
            have_different_literals(first.map_values(), second.map_values())
            or (is_send(first.step) and _have_different_payloads(first, second))
            for first in paths[0]
            for second in paths[1]
            if get_step_target(first.step) == get_step_target(second.step)
        )
    )


def _have_different_payloads(first: Site, second: Site) -> bool:
    """If one of two sends on a channel generates its identity, that of the other is no data."""
    assert is_send(first.step)
    identity = first.attempt.relations.get_message(get_output_channel(first.step)).identity
    sent = [each.map_values().get(name) for each in (first, second) for name in identity]
    ignored = set(sent) if any(each and is_generated(each) for each in sent) else set()
    return collect_payload(first) - ignored != collect_payload(second) - ignored


def _collect_key_literals(step: Step) -> set[str]:
    parts = (each for each in getattr(step, "key", ()) if isinstance(each, Constant))
    return {p.value for p in parts if isinstance(p.value, str) and not is_retry_name(p.value)}


def _is_counter(work: Work) -> bool:
    """Tell whether `work` counts steps or versions: it adds 1 to a column that an `==` tests."""
    flow = work.site.attempt.flow
    return work.arguments.get(AMOUNT) == Constant(1) and (
        "version" in work.column.lower()
        or any(
            isinstance(test, Binary)
            and test.operator in ("==", "!=")
            and (is_column(test.left, work.column) or is_column(test.right, work.column))
            for test in flow.iter_nodes(list_tests(flow))
        )
    )
