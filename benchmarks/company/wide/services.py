"""Models of one wide handler and its peers, with the verdicts that hold by construction."""

import random
from dataclasses import dataclass
from typing import Any

from benchmarks.company.designs import (
    DEFAULT_PROPERTIES,
    Service,
    Step,
    Topic,
    iter_steps,
    list_used_tables,
)
from benchmarks.company.files import render_service_files, render_shared_files, render_topic_files
from benchmarks.company.vocabulary import ENTITIES
from benchmarks.company.wide.aggregates import get_added_requirements, render_wide_aggregate
from benchmarks.company.wide.assembly import (
    SHAPES,
    WideDesigner,
    add_wide_aggregate,
    convert_topics,
    get_wide_bugs,
    seed_wide_bug,
)
from benchmarks.company.wide.bugs import WIDE_BUGS
from benchmarks.company.wide.specifications import DESIGNS, WideAggregate

BUG_PROBABILITY = 0.4
SERVICE_NAME = "freight"


@dataclass(frozen=True)
class WideModel:
    """`text` is one YAML file that starts with an `# expect` line for each of `verdicts`.

    With a bug, `verdicts` has only the obligation that it violates. Otherwise it has every one.
    The label of recoverability is wrong for a `version_guard` that skips a late increment.
    """

    name: str
    text: str
    verdicts: dict[str, str]
    aggregate: WideAggregate


def generate_wide_model(
    seed: int, size_factor: float | None = None, bug: str | None = "random"
) -> WideModel:
    """Return the model of `seed`. Any 18 consecutive seeds give each design in each shape.

    `size_factor` sets every dimension to that multiple of its median, in place of a random size.
    `bug` is a key of `WIDE_BUGS` that applies to the seed's design, which is then placed under a
    rare condition if it can be, or `None` for no bug.
    """
    rng = random.Random(seed)
    entity = rng.choice(ENTITIES)
    fields = {"event_id": "string", entity.key: "string", entity.detail: "string"}
    topics = [
        Topic(f"{entity.name}_{suffix}", entity, fields, 1, "none", True, "none")
        for suffix in ("requests", "updates", "documents", "commands", "notices")
    ]
    events, other_topics = topics[:2], topics[2:]
    wide_topics = convert_topics(other_topics, size_factor, rng)
    shape, design = SHAPES[seed % len(SHAPES)], DESIGNS[seed % len(DESIGNS)]
    aggregate = WideDesigner(events, wide_topics, rng).design_aggregate(shape, design, size_factor)
    has_bug = rng.random() < BUG_PROBABILITY
    seed_wide_bug(aggregate, rng)
    if bug != "random" or not has_bug:
        aggregate.bug = None if bug == "random" else bug
        aggregate.is_bug_rare = bool(aggregate.bug and WIDE_BUGS[aggregate.bug].can_be_rare)
    service = Service(SERVICE_NAME, SERVICE_NAME, "service", 200, False, outbox_ordering="none")
    service.facts = {"lock_wait": "unbounded", "connection_loss": "possible"}
    add_wide_aggregate(service, aggregate)
    files = render_service_files(service) | render_shared_files(is_legacy=False)
    for topic in [*events, *wide_topics.list_topics()]:
        files |= render_topic_files(topic)
    verdicts = dict.fromkeys(get_wide_bugs(service), "disproven") or _get_proofs(aggregate)
    header = "".join(f"# expect {name}: {verdict}\n" for name, verdict in verdicts.items())
    rarity = "rare_" if aggregate.is_bug_rare else ""
    name = f"{seed}_{shape}_{design}_{rarity}{aggregate.bug or 'correct'}"
    return WideModel(name, header + b"---\n".join(files.values()).decode(), verdicts, aggregate)


def _get_proofs(aggregate: WideAggregate) -> dict[str, str]:
    rendered = render_wide_aggregate(SERVICE_NAME, aggregate)
    operations = [
        name
        for name, operation in rendered.operations.items()
        if _can_do_work(operation["steps"], rendered.tables)
    ]
    handler = aggregate.handler_names[0]
    obligations = [f"{handler}/{name}" for name in get_added_requirements(aggregate)]
    obligations += [f"{name}/{default}" for name in operations for default in DEFAULT_PROPERTIES]
    return {f"{SERVICE_NAME}.{obligation}": "proven" for obligation in obligations}


def _can_do_work(steps: list[Step], tables: dict[str, Any]) -> bool:
    """An operation that only writes `bookkeeping` tables has no default requirement."""
    return any("publish" in step for step in iter_steps(steps)) or not all(
        tables[name].get("bookkeeping") for name in list_used_tables(steps)
    )
