"""Whether two traced steps do the same work, and which keys make the second a duplicate."""

from collections import defaultdict
from collections.abc import (
    Callable,
    Container,
    Generator,
    Hashable,
    Iterable,
    Iterator,
    Mapping,
    Sequence,
    Set,
)
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.analysis.cell_accesses import get_assignments
from retrycheck.analysis.data_flows import DataFlow, memoize_by_step
from retrycheck.analysis.footprints import get_output_channel, is_send
from retrycheck.analysis.reachability import KnownValues, collect_reached_steps, decide_condition
from retrycheck.lints.attempts import (
    Attempt,
    ComputedValue,
    OpaqueValue,
    StepInstance,
    StoredValue,
    TracedValue,
    list_tests,
    map_literals,
    memoize_by_site,
)
from retrycheck.lints.declarations import settle_by_effect, settle_by_flow
from retrycheck.lints.remote_marks import bind_marked_row, is_guarded_by
from retrycheck.lints.version_guards import is_column, is_increment, list_guards
from retrycheck.model.expressions import (
    Binary,
    BindingMember,
    Constant,
    Expression,
    Fresh,
    InputField,
    RowColumn,
)
from retrycheck.model.intent import NO_EFFECT, Count
from retrycheck.model.steps import Call, Insert, Lookup, Publish, Read, Step, Write, get_step_target
from retrycheck.relations.collisions import is_key_stored
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.views import register_projection
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import Scalar
from retrycheck.slices.values import Hazard

# Names of the arguments of an increment, which no key column can have.
AMOUNT, _OPERATOR = "the amount", "the operator"
# The service of a table, or an empty string for an external, and its name.
Target = tuple[str, str]
_Work = Call | Write


class Work(NamedTuple):
    """A call of an external, an added row, or an increment of `column`.

    `arguments` has the `values` of the first two, or the key and the amount of the last.
    """

    site: StepInstance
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


def is_generated(value: TracedValue) -> bool:
    return isinstance(value, OpaqueValue) and isinstance(value.expression, Fresh)


def _is_volatile(value: TracedValue) -> bool:
    """Tell whether each attempt generates `value`, or asks for it."""
    return isinstance(value, OpaqueValue) and isinstance(value.expression, Fresh | BindingMember)


def get_work_target(work: Work) -> Target:
    return _get_target(*work.site)


def get_label_target(label: Hashable) -> Target:
    """`label` is a key of `map_work`."""
    assert isinstance(label, tuple)
    return label[0], label[1]


def _get_target(attempt: Attempt, step: Step) -> Target:
    return "" if isinstance(step, Call) else attempt.profile.service.name, get_step_target(step)


def get_keyed_target(site: StepInstance) -> Target:
    """Return a target that two works share if `is_same_work`: that with the literals of the key."""
    service, name = _get_target(*site)
    return f"{service}/{_format_key_literals(site.attempt.flow, site.step)}", name


@memoize_by_step
def _format_key_literals(_: DataFlow, step: Step) -> str:
    return repr(sorted(collect_key_literals(step)))


def is_keyed_target(target: Target) -> bool:
    return "/" in target[0]


def list_work_sites(attempt: Attempt) -> list[StepInstance]:
    """Return those of `list_sites` that can be work or give another operation an input."""
    sites, polled = [], get_polled_tables(attempt.profile)
    for step, can_be_work, table in (
        _list_effects(attempt.flow, attempt.flow.steps[0]) if attempt.flow.steps else ()
    ):
        if attempt.can_reach(step) and (
            can_be_work
            or table in polled
            or (isinstance(step, Insert) and not attempt.profile.service.tables[table].unique)
        ):
            sites.append(StepInstance(attempt, step))
    return sites


@register_projection
def get_polled_tables(profile: ServiceProfile) -> frozenset[str]:
    return frozenset(each.poll.table for each in profile.pollers.values() if each.poll)


@memoize_by_step
def _list_effects(flow: DataFlow, _: Step) -> list[tuple[Step, bool, str]]:
    """Return each call, publish and write, whether it counts for any table, and its target."""
    return [
        (step, not isinstance(step, Write) or _can_add(flow, step), get_step_target(step))
        for step in flow.steps
        if isinstance(step, Call | Publish | Write)
    ]


def _can_add(flow: DataFlow, write: Write) -> bool:
    return bool(_list_increments(flow, write)) or _has_fresh_key(flow, write)


@memoize_by_step
def _has_fresh_key(flow: DataFlow, write: Step) -> bool:
    assert isinstance(write, Write)
    return Fresh in map(type, flow.iter_nodes(write.key))


def map_work(
    sites: Iterable[StepInstance], targets: Container[Target] | None = None
) -> dict[Hashable, list[Work]]:
    """Return the work of `sites` that a repeat adds to, by its target and its literals."""
    by_label: dict[Hashable, list[Work]] = defaultdict(list)
    for site in sites:
        attempt, step = site
        if not isinstance(step, _Work) or step.bookkeeping or step.compensates:
            continue
        if targets is not None and not (
            get_keyed_target(site) in targets or _get_target(attempt, step) in targets
        ):
            continue
        for label, work in _list_labeled_works(site):
            by_label[label].append(work)
    return by_label


@memoize_by_site
def _list_labeled_works(site: StepInstance) -> list[tuple[Hashable, Work]]:
    attempt, step = site
    if isinstance(step, Write):
        works = list(_iter_additions(site, step))
    elif isinstance(step, Call) and not step.calls_operation:
        is_added = attempt.relations.externals[step.target].idempotency in ("none", "by_key")
        works = [Work(site, site.map_values())] * is_added
    else:
        return []
    return [
        ((*_get_target(attempt, step), work.column, repr(literals)), work)
        for work in works
        for literals in [(map_literals if work.column else map_words)(work.arguments)]
    ]


def iter_repeats(
    originals: dict[Hashable, list[Work]],
    repeats: dict[Hashable, list[Work]],
    is_same: Callable[[Work, Work], bool],
    failed: Container[str] = (),
) -> Iterator[Repeat]:
    """Pair each of `repeats` with the originals that have one of its keys, or else with all.

    It skips the targets that its caller has added to `failed`, as each has only one hazard.
    """

    def classify_work(work: Work) -> str:
        site = work.site
        return _format_key_literals(site.attempt.flow, site.step) if is_same is is_same_work else ""

    for label, group in repeats.items():
        candidates = defaultdict[str, list[Work]](list)
        for original in originals.get(label, ()):
            candidates[classify_work(original)].append(original)
        for repeat in (work for work in group if get_step_target(work.site.step) not in failed):
            pairs = [
                Repeat(original, repeat, _collect_shared_keys(original.site, repeat.site))
                for original in candidates.get(classify_work(repeat), ())
                if is_same(original, repeat)
            ]
            yield from [pair for pair in pairs if pair.shared_keys] or pairs


@memoize_by_step
def _list_increments(flow: DataFlow, step: Step) -> list[tuple[str, Expression, str]]:
    """Return the column, the amount and the operator of each increment of a write."""
    assert isinstance(step, Write)
    return [
        (column, total.left if is_column(total.right, column) else total.right, total.operator)
        for column, value in get_assignments(step).items()
        if isinstance(total := flow.resolve_binding(value), Binary)
        if is_increment(flow, column, total)
    ]


def _iter_additions(site: StepInstance, write: Write) -> Iterator[Work]:
    """Yield each increment of `write`, and a row that each run adds and no poller selects."""
    flow, table = site.attempt.flow, site.attempt.profile.service.tables[write.table]
    for column, amount, operator in _list_increments(flow, write):
        values = site.resolve_values((*write.key, amount, Constant(operator)))
        arguments = dict(zip((*table.key, AMOUNT, _OPERATOR), values, strict=True))
        yield Work(site, arguments, column)
    if isinstance(write, Insert) and (not table.unique or _has_fresh_key(flow, write)):
        is_job = bool(site.attempt.list_receivers(write))
        yield from [] if is_job else [Work(site, site.map_values())]


def _collect_shared_keys(original: StepInstance, repeat: StepInstance) -> set[StoredKey]:
    """Return the provider keys, marks and inputs that both paths have once they have parted."""
    first, second = (
        [site.attempt for site in instance.list_path()] for instance in (original, repeat)
    )
    senders = {first[0], second[0], *(attempt for attempt in first if attempt in second)}
    own, other = (collect_keys(instance, senders) for instance in (original, repeat))
    return select_shared_keys(own & other)


def select_shared_keys(keys: Set[StoredKey]) -> set[StoredKey]:
    """The identity of a receiver counts only if no row or provider holds one of `keys`."""
    return {key for key in keys if key.holder[0] != "operation"} or set(keys)


def is_stored_key(relations: Relations, key: StoredKey) -> bool:
    """The key of a provider that stores none counts only for the attempt that begins a trace."""
    return key.holder[0] != "external" or is_key_stored(relations.externals[key.holder[1]])


def uses_retention(relations: Relations, name: str) -> bool:
    """Tell whether the operation `name` sends a key, or writes a row, that has a `retention`."""
    profile = relations.profiles[get_service_name(name)]
    footprint = profile.footprints[name]
    return any(relations.externals[each].retention for each in footprint.externals) or any(
        profile.service.tables[each].retention for each in footprint.written_tables
    )


def collect_keys(work: StepInstance, senders: Container[Attempt] = ()) -> set[StoredKey]:
    """Return the keys on the path to `work`, without the inputs and marks of `senders`."""
    return set[StoredKey]().union(
        *(_collect_site_keys(site)[site.attempt not in senders] for site in work.list_path())
    )


@memoize_by_site
def _collect_site_keys(site: StepInstance) -> tuple[set[StoredKey], set[StoredKey]]:
    """Return the keys of `site` in a sender, and in a receiver."""
    return set(_iter_keys(site, False)), set(_iter_keys(site, True))


def _iter_keys(site: StepInstance, is_receiver: bool) -> Iterator[StoredKey]:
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
            key = StepInstance(attempt, step).resolve_values(step.key)
            yield StoredKey(("table", service.name, step.table), key, table.retention)


@memoize_by_step
def list_marks(flow: DataFlow, work: Step) -> list[Write]:
    return [
        step
        for step in _list_keyed_writes(flow, flow.steps[0])
        if is_guarded_by(flow, work, step.table) and _is_mark(flow, step, work)
    ]


@memoize_by_step
def _list_keyed_writes(flow: DataFlow, _: Step) -> list[Write]:
    writes = (step for step in flow.steps if isinstance(step, Write))
    return [step for step in writes if Fresh not in map(type, flow.iter_nodes(step.key))]


def _is_mark(flow: DataFlow, write: Write, work: Step) -> bool:
    """Tell whether `write` can stop a repeat of `work`.

    An increment can only if its column must equal a field, as a version from the message does.
    """
    if not (assignments := get_assignments(write)):
        return True
    literals: KnownValues = {
        RowColumn(name): v.value for name, v in assignments.items() if isinstance(v, Constant)
    }
    is_on_row = isinstance(work, Write) and (work.table, work.key) == (write.table, write.key)
    where = work.where if isinstance(work, Write) and is_on_row else None
    if (where and decide_condition(flow, where, literals) is False) or (
        work.index not in _collect_marked_steps(flow, write)
    ):
        return True
    for sides, equals_field in _list_comparisons(flow, work):
        for column, value in assignments.items():
            is_tested = any(is_column(side, column) for side in sides)
            if (
                is_tested
                and not isinstance(value, Constant)
                and (equals_field or not is_increment(flow, column, value))
            ):
                return True
    return False


@memoize_by_step
def _collect_marked_steps(flow: DataFlow, write: Step) -> set[int]:
    """Return the steps that an attempt can reach once `write` is in its row."""
    assert isinstance(write, Write)
    statements = (step for step in flow.steps if isinstance(step, Read | Write))
    tests: list[Step] = [s for s in statements if (s.table, s.key) == (write.table, write.key)]
    return collect_reached_steps(flow, bind_marked_row(flow, tests, write))


@memoize_by_step
def _list_comparisons(flow: DataFlow, work: Step) -> list[tuple[list[Expression], bool]]:
    """Return the sides of each operator in the guards of `work`, and whether it equates a field."""
    return [
        (sides, test.operator in ("==", "!=") and bool(flow.collect_fields(sides)))
        for test in flow.iter_nodes(list_guards(flow, work))
        if isinstance(test, Binary)
        for sides in [[flow.resolve_binding(side) for side in (test.left, test.right)]]
    ]


@memoize_by_site
def collect_payload(site: StepInstance) -> set[TracedValue]:
    """Return what a step sends, without literals and the identifier of its message."""
    attempt, step = site
    values = {
        name: value
        for name, value in site.map_values().items()
        if not (isinstance(value, Constant) or _is_volatile(value))
    }
    if is_send(step):
        message = attempt.relations.get_message(get_output_channel(step))
        values = {n: v for n, v in values.items() if not message.fields[n].is_message_identifier}
        first, *others = message.identity
        if not others and (len(values) > 1 or isinstance(values.get(first), OpaqueValue)):
            values.pop(first, None)
    return set(values.values())


def have_different_literals(first: Mapping[str, object], second: Mapping[str, object]) -> bool:
    own, other = map_words(first), map_words(second)
    return any(own[name] != other[name] for name in own.keys() & other.keys())


def map_words(values: Mapping[str, object]) -> dict[str, Scalar]:
    """Return the literals that tell work apart. An integer can merely number the attempts."""
    return {name: value for name, value in map_literals(values).items() if type(value) is not int}


def is_renumbered(first: TracedValue | None, second: TracedValue | None) -> bool:
    """Tell whether `second` differs from `first` as the number of a later attempt does."""
    match second:
        case Constant(value):
            return type(value) is int and first != second
        case ComputedValue("+", (left, Constant())):
            return left == first
    return False


def can_be_same_work(original: Work, repeat: Work) -> bool:
    """Tell whether nothing in the steps of two works with one label tells them apart."""
    own, other = original.arguments, repeat.arguments
    if isinstance(original.site.step, Write):
        return (
            own.keys() == other.keys()
            and all(_can_be_equal(name, own[name], other[name]) for name in own if original.column)
            and not have_different_literals(*map(_map_used_fields, (original, repeat)))
        )
    return own.keys() <= other.keys() or other.keys() <= own.keys()


def _can_be_equal(name: str, first: TracedValue, second: TracedValue) -> bool:
    types = {type(first), type(second)}
    return first == second or OpaqueValue in types or (name == AMOUNT and types != {InputField})


def _map_used_fields(work: Work) -> dict[str, TracedValue]:
    attempt = work.site.attempt
    return {n: attempt.get_field(n) for n in attempt.profile.footprints[attempt.name].read_fields}


def is_same_work(original: Work, repeat: Work) -> bool:
    """Tell whether two works with one label have equal arguments, and only their keys differ."""
    first, second = original.site, repeat.site
    if _format_key_literals(first.attempt.flow, first.step) != _format_key_literals(
        second.attempt.flow, second.step
    ) or have_different_sends(first, second):
        return False
    numbers = _collect_renumbered_names(original, repeat)
    own, other = (
        {
            n: value
            for n, value in work.arguments.items()
            if not (_is_volatile(value) or n in numbers)
        }
        for work in (original, repeat)
    )
    return (
        own.keys() == other.keys()
        and all(_is_same_value(own[name], other[name]) for name in own)
        and (bool(own) or first.step is second.step)
        and not any(map(_is_counter, (original, repeat)))
    )


def have_different_sends(original: StepInstance, repeat: StepInstance) -> bool:
    """Tell whether the two paths send one target different literals or payloads."""
    sites = _group_path(repeat)
    for target, group in _group_path(original).items():
        for second in sites.get(target, ()):
            for first in group:
                if _have_different_values(first, second):
                    return True
    return False


@memoize_by_site
def _group_path(site: StepInstance) -> dict[str, list[StepInstance]]:
    """Return the steps of `list_path` by their targets."""
    source, target = site.attempt.source, get_step_target(site.step)
    sites = _group_path(source) if source else {}
    return {**sites, target: [*sites.get(target, ()), site]}


def _have_different_values(first: StepInstance, second: StepInstance) -> bool:
    """Keep the result, as the paths of all works behind two sends begin with these."""
    memo, key = first.attempt.site_memo, (second, first.step.index)
    if (result := memo.get(key)) is None:
        result = memo[key] = have_different_literals(first.map_values(), second.map_values()) or (
            is_send(first.step) and _have_different_payloads(first, second)
        )
    return bool(result)


def _collect_renumbered_names(original: Work, repeat: Work) -> set[str]:
    arguments = {} if original.column else original.arguments
    return {n for n, value in arguments.items() if is_renumbered(value, repeat.arguments.get(n))}


def _can_differ(repeat: Repeat, is_ambiguous: bool = False) -> bool:
    """Tell whether only the names of `once_per` can say if `repeat` is one effect or two.

    That holds for two calls of one external that differ in the literals of their keys or in a
    number, and with `is_ambiguous` for any two.
    """
    first, second = repeat.first.site.step, repeat.second.site.step
    return (
        isinstance(first, Call)
        and isinstance(second, Call)
        and first.target == second.target
        and (
            is_ambiguous
            or collect_key_literals(first) != collect_key_literals(second)
            or bool(_collect_renumbered_names(repeat.first, repeat.second))
        )
    )


def settle_repeat(hazard: Hazard, repeat: Repeat, is_ambiguous: bool = False) -> Hazard:
    """Names and flows have an obligation. `once_per: step` has none, so it settles nothing."""
    attempt, step = repeat.first.site
    relations, target = attempt.relations, get_step_target(step)
    if not repeat.shared_keys and _can_differ(repeat, is_ambiguous):
        if isinstance(relations.effects.get(target, NO_EFFECT).once_per, tuple):
            return settle_by_effect(relations, hazard, target)
        advice = f"Or give {target} a `once_per` with the names of what is one effect."
        hazard = replace(hazard, reason=f"{hazard.reason} {advice}")
    sites = (repeat.first.site, repeat.second.site)

    def shares_row(counts: Sequence[Count]) -> bool:
        return sites[0].resolve_values(counts[0].key) == sites[1].resolve_values(counts[1].key)

    steps = [(site.attempt.name, site.step.index) for site in sites]
    return settle_by_flow(relations, hazard, steps, shares_row=shares_row)


def record_failures(hazards: Iterable[Hazard], failed: set[str]) -> Iterator[Hazard]:
    """Yield `hazards`, and add the target of each that fails to `failed`."""
    for hazard in hazards:
        failed.update([hazard.target] if hazard.reason else ())
        yield hazard


def iter_until_failure(hazards: Iterable[Hazard]) -> Generator[Hazard, None, bool]:
    """`hazards` have one target, whose first failure is the only one to count. Report it."""
    for hazard in hazards:
        yield hazard
        if hazard.reason:
            return True
    return False


def _is_same_value(first: TracedValue, second: TracedValue) -> bool:
    """A cell that no traced step has written can hold a field of the first input."""
    return first == second or {type(first), type(second)} == {InputField, StoredValue}


def _have_different_payloads(first: StepInstance, second: StepInstance) -> bool:
    """If one of two sends on a channel generates its identity, that of the other is no data."""
    assert is_send(first.step)
    identity = first.attempt.relations.get_message(get_output_channel(first.step)).identity
    own, other = first.map_values(), second.map_values()
    sent = [values.get(name) for values in (own, other) for name in identity]
    ignored = set(sent) if any(value and is_generated(value) for value in sent) else set()
    for pair in ((own[name], other[name]) for name in own.keys() & other.keys()):
        ignored.update(pair if is_renumbered(*pair) or _is_same_value(*pair) else ())
    return collect_payload(first) - ignored != collect_payload(second) - ignored


def collect_key_literals(step: Step) -> set[str]:
    parts = (each for each in getattr(step, "key", ()) if isinstance(each, Constant))
    return {p.value for p in parts if isinstance(p.value, str)}


def _is_counter(work: Work) -> bool:
    """Tell whether `work` counts steps or versions: it adds 1 to a column that an `==` tests."""
    attempt, step = work.site
    is_unit = work.arguments.get(AMOUNT) == Constant(1)
    return is_unit and work.column in _collect_equated_columns(attempt.flow, step)


@memoize_by_step
def _collect_equated_columns(flow: DataFlow, write: Step) -> set[str]:
    """Return the columns that `write` increments and an `==` or `!=` of `flow` tests."""
    tests = (test for test in flow.iter_nodes(list_tests(flow)) if isinstance(test, Binary))
    sides = [s for test in tests if test.operator in ("==", "!=") for s in (test.left, test.right)]
    columns = (column for column, _, _ in _list_increments(flow, write))
    return {column for column in columns if any(is_column(side, column) for side in sides)}
