"""Two handlers of one message that share a row, of which one is behind a forwarding subscriber.

The check of a slice compares the subscribers of one message, but takes two requests for unrelated.
"""

from collections.abc import Iterator

from retrycheck.analysis.data_flows import DataFlow
from retrycheck.analysis.footprints import create_row_pattern
from retrycheck.lints.remote_marks import is_guarded_by
from retrycheck.lints.version_guards import is_increment
from retrycheck.model.steps import PrefixRead, Step, TableStatement, Update, Write, get_step_target
from retrycheck.model.type_channels import remove_type_suffixes
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.skipped_work import can_do_work
from retrycheck.slices.values import Hazard


def iter_forwarded_siblings(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    flow, topic = profile.get_data_flow(name), profile.service.operations[name].topic
    for peer in profile.subscribers.get(topic or "", ()):
        if peer == name or not (_is_forwarded(name) or _is_forwarded(peer)):
            continue
        tables = set(_iter_shared_tables(flow, profile.get_data_flow(peer)))
        for work in (step for step in flow.steps if can_do_work(step, relations.externals)):
            for table in sorted(each for each in tables if is_guarded_by(flow, work, each)):
                target = get_step_target(work)
                reason = (
                    f"{remove_type_suffixes(peer)} changes a row of {table} for the same message, "
                    f"so it can run first, and that row decides the work on {target}. Give each "
                    "handler a row of its own, or let one of the two send the input of the other."
                )
                yield Hazard(name, "owns_marks", target, reason)


def _is_forwarded(name: str) -> bool:
    """Such a copy has the qualified name of its caller as a suffix."""
    return "." in name.removeprefix(remove_type_suffixes(name))


def _iter_shared_tables(flow: DataFlow, peer: DataFlow) -> Iterator[str]:
    statements = [step for step in flow.steps if isinstance(step, TableStatement | PrefixRead)]
    for write in (s for s in peer.steps if isinstance(s, Write) and not _only_adds(peer, s)):
        if any(create_row_pattern(write).overlaps(create_row_pattern(s)) for s in statements):
            yield write.table


def _only_adds(flow: DataFlow, write: Step) -> bool:
    return isinstance(write, Update) and all(
        is_increment(flow, column, value) for column, value in write.assignments.items()
    )
