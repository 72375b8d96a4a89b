"""Decides which edit the pull-request benchmark submits when. Equal arguments give equal plans."""

import argparse
import itertools
import random
from collections.abc import Iterator
from dataclasses import dataclass, field

from benchmarks.company import EDIT_KINDS, Company, Edit, generate_company
from benchmarks.edit_sources import (
    EditSource,
    add_costly_designs,
    create_generated_source,
    read_source,
)

SCHEDULED_PHASES = ("load", "failure", "hot_search")
PHASES = [
    kind + suffix for suffix in ("", ":text") for kind in (*SCHEDULED_PHASES, "busiest_topic")
]
# The time from the start of a pull request to its merge, whether or not its run has ended.
MERGE_DELAY_SECONDS = 5


@dataclass(frozen=True)
class PlannedRun:
    """A run without `start_offset_seconds` starts when the previous one has ended.

    Its base has the first `merge_count` merges of its phase, and so has `edit`.
    """

    name: str
    edit: Edit
    start_offset_seconds: float | None = None
    merge_count: int = 0


@dataclass(frozen=True)
class Merge:
    """`edit` holds the main branch after this merge and all earlier ones of its phase."""

    offset_seconds: float
    edit: Edit


@dataclass(frozen=True)
class PlannedPhase:
    """`name` is a member of `PHASES`, followed by a number if that member is repeated."""

    name: str
    kind: str
    runs: list[PlannedRun]
    format_name: str = "json"
    merges: list[Merge] = field(default_factory=list)


def add_company_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--scale", type=float, default=1, help="1 is 420 services")
    add("--wide-share", type=float, default=0.1, help="the fraction of the handlers that are wide")
    add("--legacy", action="store_true", help="use the company that release 0.1.0 can decide")
    add("--tangled", action="store_true", help="use the company that forwards its identifiers")
    add("--flows", action="store_true", help="use the company with sagas and declared flows")


def create_company(arguments: argparse.Namespace) -> Company:
    return generate_company(
        arguments.seed,
        arguments.scale,
        wide_share=arguments.wide_share,
        is_legacy=arguments.legacy,
        is_tangled=arguments.tangled,
        has_flows=arguments.flows,
    )


def generate_schedule(arguments: argparse.Namespace, rng: random.Random) -> list[float]:
    """Return the start offsets of a Poisson process with bursts, by thinning."""
    peak_rate = max(arguments.rate, arguments.burst_rate)
    offsets, offset = [], rng.expovariate(peak_rate)
    while offset < arguments.duration:
        distance = abs(offset % arguments.burst_period - arguments.burst_period / 2)
        rate = arguments.burst_rate if distance < arguments.burst_duration / 2 else arguments.rate
        if rng.random() < rate / peak_rate:
            offsets.append(offset)
        offset += rng.expovariate(peak_rate)
    return offsets


def iter_empty_phases(names: list[str]) -> Iterator[PlannedPhase]:
    for index, name in enumerate(names):
        number = names[: index + 1].count(name) if names.count(name) > 1 else ""
        kind, _, format_name = name.partition(":")
        yield PlannedPhase(f"{name}{number}", kind, [], format_name or "json")


def create_edit_source(arguments: argparse.Namespace) -> EditSource:
    if arguments.workload:
        return read_source(arguments.workload)
    weights = {kind: EDIT_KINDS[kind] for kind in arguments.kinds}
    source = create_generated_source(create_company(arguments), arguments.seed, weights)
    return (
        add_costly_designs(source, arguments.seed, arguments.scale) if arguments.costly else source
    )


def rebase_edit(edit: Edit, main: Edit) -> Edit:
    """Return `edit` with the changes of `main`, which has changed none of its files."""

    def is_edited(obligation_id: str) -> bool:
        return obligation_id.partition(".")[0] in edit.services

    bugs = {key: bug for key, bug in main.seeded_bugs.items() if not is_edited(key)}
    bugs |= {key: bug for key, bug in edit.seeded_bugs.items() if is_edited(key)}
    return Edit(edit.kind, main.changed_files | edit.changed_files, bugs, edit.services)


def plan_run(
    phase: PlannedPhase, name: str, edit: Edit, offset: float, is_merged: bool
) -> PlannedRun:
    """Base `edit` on the last merge that it does not conflict with, and plan its own merge.

    An edit of a topic can conflict without a common file, so it keeps the first base.
    """
    if "topic" in edit.kind or not edit.services:
        return PlannedRun(name, edit, offset)
    merges = [m for m in phase.merges if m.edit.changed_files.keys().isdisjoint(edit.changed_files)]
    if is_merged and len(merges) == len(phase.merges):
        main = rebase_edit(edit, merges[-1].edit) if merges else edit
        phase.merges.append(Merge(offset + MERGE_DELAY_SECONDS, main))
    merges = [merge for merge in merges if merge.offset_seconds <= offset]
    return PlannedRun(
        name, rebase_edit(edit, merges[-1].edit) if merges else edit, offset, len(merges)
    )


def plan_phases(source: EditSource, arguments: argparse.Namespace) -> list[PlannedPhase]:
    """Return this shard's part of each phase. Only a revert repeats the content of another run."""
    phases = list(iter_empty_phases(arguments.phases))
    rng, merge_rng = random.Random(arguments.seed), random.Random(f"merges/{arguments.seed}")
    submitted_files = []
    for phase in (phase for phase in phases if phase.kind in SCHEDULED_PHASES):
        for index, offset in enumerate(generate_schedule(arguments, rng)):
            if (edit := next(source.edits, None)) is None:
                raise ValueError(f"the workload has too few edits for the phase {phase.name}")
            submitted_files.append(edit.changed_files)
            is_merged = merge_rng.random() < arguments.merged_share
            run = plan_run(phase, f"{phase.name}-{index}", edit, offset, is_merged)
            if index % arguments.shard_count == arguments.shard_index:
                phase.runs.append(run)
    new_topic_edits = (e for e in source.topic_edits if e.changed_files not in submitted_files)
    for phase in phases:
        if phase.kind == "busiest_topic" and arguments.shard_index == 0:
            for index, edit in enumerate(itertools.islice(new_topic_edits, arguments.topic_edits)):
                phase.runs.append(PlannedRun(f"{phase.name}-{index}", edit))
    return phases
