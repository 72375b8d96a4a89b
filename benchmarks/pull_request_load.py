"""Decides which edit the pull-request benchmark submits when. Equal arguments give equal plans."""

import argparse
import itertools
import random
from collections.abc import Iterator
from dataclasses import dataclass

from benchmarks.company import EDIT_KINDS, Company, Edit, generate_company, iter_edits

SCHEDULED_PHASES = ("load", "failure", "hot_search")
PHASES = [
    kind + suffix for suffix in ("", ":text") for kind in (*SCHEDULED_PHASES, "busiest_topic")
]


@dataclass(frozen=True)
class PlannedRun:
    """A run without `start_offset_seconds` starts when the previous one has ended."""

    name: str
    edit: Edit
    start_offset_seconds: float | None = None


@dataclass(frozen=True)
class PlannedPhase:
    """`name` is a member of `PHASES`, followed by a number if that member is repeated."""

    name: str
    kind: str
    runs: list[PlannedRun]
    format_name: str = "json"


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


def plan_phases(company: Company, arguments: argparse.Namespace) -> list[PlannedPhase]:
    """Return this shard's part of each phase. Only a revert repeats the content of another run."""
    phases = list(iter_empty_phases(arguments.phases))
    rng, weights = random.Random(arguments.seed), {k: EDIT_KINDS[k] for k in arguments.kinds}
    edits = iter_edits(company, arguments.seed, weights)
    submitted_files = []
    for phase in (phase for phase in phases if phase.kind in SCHEDULED_PHASES):
        schedule = zip(generate_schedule(arguments, rng), edits, strict=False)
        for index, (offset, edit) in enumerate(schedule):
            submitted_files.append(edit.changed_files)
            if index % arguments.shard_count == arguments.shard_index:
                phase.runs.append(PlannedRun(f"{phase.name}-{index}", edit, offset))
    topic_edits = iter_edits(company, arguments.seed, {"busiest_topic": 1})
    new_topic_edits = (edit for edit in topic_edits if edit.changed_files not in submitted_files)
    for phase in phases:
        if phase.kind == "busiest_topic" and arguments.shard_index == 0:
            for index, edit in enumerate(itertools.islice(new_topic_edits, arguments.topic_edits)):
                phase.runs.append(PlannedRun(f"{phase.name}-{index}", edit))
    return phases
