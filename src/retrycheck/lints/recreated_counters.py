"""Counters that each attempt creates under a new key, which every search takes for progress."""

from collections.abc import Iterator

from retrycheck.analysis.cell_accesses import get_assignments
from retrycheck.model.expressions import Binary
from retrycheck.model.steps import Fail, Insert, Step, Write
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.slices.values import Hazard


def iter_recreated_counters(profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    flow = profile.get_data_flow(name)
    for insert in (step for step in flow.steps if isinstance(step, Insert) and step.values):
        if not any(flow.get_sources(part)[1] for part in insert.key):
            continue
        can_fail_later = any(
            _can_fail(profile, step)
            and not flow.share_transaction(insert, step)
            and flow.can_both_run(insert, step)
            for step in flow.steps[insert.index + 1 :]
        )
        if can_fail_later and _creates_counter(profile, insert):
            reason = (
                f"Each attempt inserts a counter into {insert.table} under a new key, and can then "
                "fail. A new counter counts as progress, so an input that fails for ever would be "
                "missed. Key that row by the input, or commit it with the last step that can fail."
            )
            yield Hazard(name, "keeps_values", insert.table, reason)


def _can_fail(profile: ServiceProfile, step: Step) -> bool:
    if isinstance(step, Insert):
        return step.on_conflict == "fail" and profile.service.tables[step.table].unique
    return isinstance(step, Fail)


def _creates_counter(profile: ServiceProfile, insert: Insert) -> bool:
    return any(
        isinstance(node, Binary) and node.operator in ("+", "-")
        for name, _ in profile.table_writers[insert.table]
        for step in profile.footprints[name].steps
        if isinstance(step, Write) and step.table == insert.table
        for column, value in get_assignments(step).items()
        if column in insert.values
        for node in profile.get_data_flow(name).iter_nodes([value])
    )
