"""The steps on both ends of a channel, and the kinds of work that the questions ask about."""

from collections import defaultdict
from collections.abc import Iterator, Mapping

from retrycheck.analysis.data_flows import DataFlow, is_marked_as_work, memoize_by_step
from retrycheck.analysis.footprints import Channel
from retrycheck.lints.repeated_jobs import list_subscribers
from retrycheck.model.expressions import Binary, Expression, RowColumn
from retrycheck.model.steps import Call, Insert, Publish, Step, Update, Write, get_step_target
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.views import derive_relation
from retrycheck.schema.requirements import get_service_name


def get_profile(relations: Relations, name: str) -> ServiceProfile:
    return relations.profiles[get_service_name(name)]


def get_flow(relations: Relations, name: str) -> DataFlow:
    return get_profile(relations, name).get_data_flow(name)


def list_receivers(relations: Relations, step: Publish | Call) -> list[str]:
    return [step.target] if isinstance(step, Call) else list_subscribers(relations, step.topic)


def list_callees(relations: Relations, name: str) -> list[str]:
    """Return `name`, and each operation that it calls as work, directly or through others."""
    queue, visited = [name], {name}
    for caller in queue:
        for step in get_flow(relations, caller).steps:
            is_work = isinstance(step, Call) and step.calls_operation and not step.bookkeeping
            if is_work and (callee := get_step_target(step)) not in visited:
                visited.add(callee)
                queue.append(callee)
    return queue


def list_other_writers(profile: ServiceProfile, table: str, name: str) -> list[str]:
    writers = (writer for writer, _ in profile.table_writers.get(table, ()))
    return [writer for writer in dict.fromkeys(writers) if writer != name]


def list_sources(relations: Relations, channel: Channel) -> list[str]:
    """Return the senders of work on `channel`, and to each sender that only passes an input on."""
    return _find_sources(relations, channel)[None]


@derive_relation(level=2)
def map_sources(relations: Relations, channel: Channel) -> Mapping[str, list[str]]:
    """Map each of `list_sources` to the names of the channels through which it is one."""
    targets = defaultdict[str, list[str]](list)
    for name, target in _iter_sources(relations, channel):
        targets[name].append(target)
    return dict(targets)


@derive_relation(level=2)
def _find_sources(relations: Relations, channel: Channel) -> Mapping[None, list[str]]:
    return {None: list(dict.fromkeys(name for name, _ in _iter_sources(relations, channel)))}


def _iter_sources(relations: Relations, first: Channel) -> Iterator[tuple[str, str]]:
    queue, visited = [first], {first}
    for channel in queue:
        for name, relayed in _map_senders(relations, channel)[None]:
            yield name, channel.name
            if relayed is not None and relayed not in visited:
                visited.add(relayed)
                queue.append(relayed)


@derive_relation(level=1)
def _map_senders(
    relations: Relations, channel: Channel
) -> Mapping[None, list[tuple[str, Channel | None]]]:
    """Return each sender of work on `channel`, with its own channel if it is a relay."""
    services = sorted(relations.sending_services.get(channel, ()))
    names = (name for each in services for name in relations.profiles[each].senders[channel])
    outputs = ((name, _map_outputs(relations, name).get(channel)) for name in names)
    return {None: [(name, found[0]) for name, found in outputs if found]}


@derive_relation()
def _map_outputs(relations: Relations, name: str) -> Mapping[Channel, tuple[Channel | None]]:
    footprint = get_profile(relations, name).footprints[name]
    relayed = footprint.input_channel if is_relay(relations, name) else None
    sends = footprint.sends.items()
    return {c: (relayed,) for c, steps in sends if not all(step.bookkeeping for step in steps)}


def is_relay(relations: Relations, name: str) -> bool:
    """Tell whether the operation `name` has no table or external on which it does work."""
    steps = get_flow(relations, name).steps
    return not any(
        (isinstance(step, Write) and not step.bookkeeping) or is_applied_call(relations, step)
        for step in steps
    )


def is_applied_call(relations: Relations, step: Step) -> bool:
    """Tell whether `step` is work at an external that neither only reads nor overwrites."""
    return (
        isinstance(step, Call)
        and not (step.calls_operation or step.bookkeeping)
        and relations.externals[step.target].idempotency in ("none", "by_key")
    )


def get_assignments(step: Step) -> dict[str, Expression]:
    """Return what `step` assigns to an existing row, if it is work."""
    if not is_marked_as_work(step):
        return {}
    if isinstance(step, Insert) and step.on_conflict == "update":
        return step.values if step.assignments is None else step.assignments
    return step.assignments if isinstance(step, Update) else {}


@memoize_by_step
def is_blind_write(flow: DataFlow, step: Step) -> bool:
    """Tell whether `step` assigns to a row whatever that holds."""
    is_unconditional = bool(get_assignments(step)) and getattr(step, "where", None) is None
    tables = map(get_step_target, flow.list_dependencies(step))
    return is_unconditional and get_step_target(step) not in tables


def iter_increments(flow: DataFlow, step: Step) -> Iterator[tuple[str, Binary]]:
    """Yield each column that `step` computes from its earlier value, with the expression."""
    for column, value in get_assignments(step).items():
        resolved = flow.resolve_binding(value)
        if isinstance(resolved, Binary) and resolved.operator in ("+", "-"):
            uses = flow.collect_uses([resolved])
            is_read = any(use.member == column for use in uses)
            if is_read or RowColumn(column) in flow.iter_nodes([resolved]):
                yield column, resolved
