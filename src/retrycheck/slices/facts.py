"""The runtime facts of a slice."""

from collections.abc import Container, Iterable, Iterator, Mapping, Sequence

from msgspec.structs import replace

from retrycheck.model.declarations import Operation
from retrycheck.model.facts import FACTS, Mode
from retrycheck.model.steps import Call, Lookup, iter_steps
from retrycheck.schema.facts import Fact, FactPath, FactValue
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.slices import Slice, TopicSources

# That a callee replays its result constrains executions as a fact does, so a slice lists it as
# one. A proof that consumes it depends on the callee's `result_replay`.
_CALLEE_SECTION = "callees"


def create_replay_fact(callee: str) -> Fact:
    return Fact((_CALLEE_SECTION, callee, "result_replay"), "proven")


def is_replay_path(path: FactPath) -> bool:
    return path[0] == _CALLEE_SECTION


def replays_result(facts: Container[FactPath], callee: str, mode: Mode) -> bool:
    """Tell whether a repeated call of the operation `callee` yields the first result."""
    return mode == "must" or create_replay_fact(callee).path in facts


def iter_fact_paths(
    operations: Iterable[Operation],
    topic_sources: Mapping[str, TopicSources],
    facts: Mapping[FactPath, FactValue],
) -> Iterator[FactPath]:
    """Yield the path of every fact, declared or absent, that can affect `operations`."""
    for operation in operations:
        calls = [step for step in iter_steps(operation.steps) if isinstance(step, Call | Lookup)]
        callees = [step.target for step in calls if isinstance(step, Call) and step.calls_operation]
        externals = [step.target for step in calls if step.target not in callees]
        yield from iter_declarable_paths(operation, externals, topic_sources, facts)
        yield from (create_replay_fact(callee).path for callee in callees)


def iter_declarable_paths(
    operation: Operation,
    externals: Sequence[str],
    topic_sources: Mapping[str, TopicSources],
    facts: Mapping[FactPath, FactValue],
) -> Iterator[FactPath]:
    """Yield those that a model can declare, for an operation whose steps name `externals`."""
    pool, topic = facts.get(("operations", operation.name, "pool")), operation.topic
    names = {
        "operations": [operation.name],
        "services": [get_service_name(operation.name)],
        "pools": [pool] if isinstance(pool, str) else [],
        "topics": [] if topic is None else [topic],
        "outboxes": [] if topic is None else topic_sources[topic].outboxes,
        "externals": externals,
    }
    kind = operation.kind
    for (section, attribute), definition in FACTS.items():
        if kind in definition.operation_kinds:
            for name in names[section]:
                yield (section, name, attribute)


def list_absent_facts(slice_: Slice) -> tuple[FactPath, ...]:
    facts = {fact.path: fact.value for fact in slice_.facts}
    paths = iter_fact_paths((slice_.operation, *slice_.peers), slice_.topic_sources, facts)
    return tuple(sorted(set(paths) - facts.keys()))


def keep_facts(slice_: Slice, paths: Container[FactPath]) -> Slice:
    return replace(slice_, facts=tuple(fact for fact in slice_.facts if fact.path in paths))


def remove_facts(slice_: Slice, paths: Container[FactPath]) -> Slice:
    return replace(slice_, facts=tuple(fact for fact in slice_.facts if fact.path not in paths))


def add_facts(slice_: Slice, facts: Iterable[Fact]) -> Slice:
    """Return `slice_` with `facts`, which must be absent from it."""
    return replace(slice_, facts=sort_facts((*slice_.facts, *facts)))


def sort_facts(facts: Iterable[Fact]) -> tuple[Fact, ...]:
    return tuple(sorted(facts, key=lambda fact: fact.path))
