"""Figures that describe a generated company."""

import itertools
import json
import re
import statistics
from collections import Counter
from typing import Any

from benchmarks.company.assembly import Company
from benchmarks.company.bugs import render_steps_with_bug
from benchmarks.company.designs import BLOCK_OPTIONS, Step, iter_steps
from benchmarks.company.patterns import PATTERNS
from benchmarks.company.sagas.roles import render_role
from benchmarks.company.wide.aggregates import render_wide_aggregate

# The options that decide how a step behaves. The others hold names, keys and payloads.
SHAPE_OPTIONS = ("isolation", "lifetime", "on_conflict", "for_update", "retry", "rejected")
OPERATORS = re.compile(r"[=!<>]=?=?|\b(?:not|and|exists|expired)\b")


def get_shape(steps: list[Step]) -> list[Any]:
    """Return the structure of `steps` without any name, literal, key or payload."""
    return [
        {
            option: get_shape(value)
            if option in BLOCK_OPTIONS
            else OPERATORS.findall(value)
            if option in ("if", "where")
            else value
            if option in SHAPE_OPTIONS
            else None
            for option, value in step.items()
        }
        for step in steps
    ]


def compute_wide_statistics(company: Company) -> dict[str, Any]:
    """Return the number and the median dimensions of the wide handlers of each shape."""
    samples: dict[str, list[dict[str, int]]] = {}
    for service in company.services:
        for aggregate in service.wide_aggregates:
            rendered = render_wide_aggregate(service.name, aggregate)
            for name in aggregate.handler_names:
                steps = list(iter_steps(rendered.operations[name]["steps"]))
                sample = {
                    "step_count": len(steps),
                    "if_count": sum("if" in step for step in steps),
                    "field_count": len(aggregate.input_fields),
                    "table_count": len(rendered.tables),
                    "peer_count": aggregate.operation_count - 1,
                }
                samples.setdefault(aggregate.shape, []).append(sample)
    return {
        shape: {"handler_count": len(rows)}
        | {f"median_{name}": statistics.median(row[name] for row in rows) for name in rows[0]}
        for shape, rows in sorted(samples.items())
    }


def compute_statistics(company: Company) -> dict[str, Any]:
    """Outside `wide_handlers`, the figures on steps and subscribers cover the composed handlers."""
    handlers = [handler for service in company.services for handler in service.handlers]
    bodies = [render_steps_with_bug(handler) for handler in handlers]
    step_counts = sorted(sum(1 for _ in iter_steps(steps)) for steps in bodies)
    aggregates = [each for service in company.services for each in service.wide_aggregates]
    patterns = [PATTERNS[each.pattern] for service in company.services for each in service.patterns]
    roles = [r for s in company.services for r in itertools.chain(s.saga_roles, s.platform_roles)]
    subscriber_counts = Counter(handler.topic for handler in handlers if handler.topic)
    return {
        "file_count": len(company.files),
        "byte_count": sum(map(len, company.files.values())),
        "service_count": len(company.services),
        "operation_count": len(handlers)
        + sum(each.operation_count for each in (*aggregates, *patterns))
        + sum(len(render_role("", role).operations) for role in roles),
        "saga_count": sum(len(s.list_coordinator_roles()) for s in company.services),
        "topic_count": len(company.topics) + len(company.wide_topics),
        "min_step_count": step_counts[0],
        "median_step_count": step_counts[len(step_counts) // 2],
        "max_step_count": step_counts[-1],
        "distinct_shape_count": len({json.dumps(get_shape(steps)) for steps in bodies}),
        "subscriber_count": subscriber_counts.total(),
        "busiest_topic_subscriber_count": subscriber_counts[company.topics[0].name],
        "seeded_bug_count": len(company.seeded_bugs),
        "wide_handlers": compute_wide_statistics(company),
    }
