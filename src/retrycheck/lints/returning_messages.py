"""Messages that other services relay back to their publisher's service, before its attempt ends."""

from collections.abc import Iterator

from retrycheck.analysis.continuations import map_effect_times
from retrycheck.analysis.data_flows import is_marked_as_work
from retrycheck.model.steps import Publish, Write, get_expressions
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.relays import list_relayed_topics
from retrycheck.slices.values import Hazard


def iter_returning_messages(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    """A search covers a subscriber that overtakes the attempt only if it has the topic itself."""
    footprint = profile.footprints[name]
    for publish in (step for step in footprint.steps if isinstance(step, Publish)):
        topics = list_relayed_topics(relations, publish.topic)[1:]
        subscribers = [other for topic in topics for other in profile.subscribers.get(topic, ())]
        if not subscribers:
            continue
        flow, times = (
            profile.get_data_flow(name),
            map_effect_times(profile.service.operations[name]),
        )
        later = [
            step
            for step in filter(is_marked_as_work, flow.steps)
            if times[step.index] > times[publish.index] and flow.can_both_run(publish, step)
        ]
        written = {step.table for step in later if isinstance(step, Write)}
        sources = (source for step in later for source in flow.list_dependencies(step))
        uses = flow.collect_uses(value for step in later for value in get_expressions(step))
        used = [*sources, *(flow.steps[use.step_index] for use in uses)]
        read = {getattr(step, "table", None) for step in used}
        for other in subscribers:
            peer = profile.footprints[other]
            for table in sorted((written & peer.accessed_tables) | (peer.written_tables & read))[
                :1
            ]:
                reason = (
                    f"Its message to {publish.topic} is relayed to {other}, which can use {table} "
                    "before this attempt has done its remaining work. Publish last, or through an "
                    "`outbox` in the last transaction."
                )
                yield Hazard(name, "publishes_late", publish.topic, reason)
