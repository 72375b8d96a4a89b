"""Finds a topic of dead letters that the base consumes, and the edit does not.

Its consumer is part of the lowered steps of the source, so no subscriber seems to be removed.
"""

from collections.abc import Iterator

from retrycheck.model.linking.indexes import find_replaced_keys
from retrycheck.model.loader import LoadedModel
from retrycheck.rollout.advice import ADVICE
from retrycheck.rollout.hazards import Hazard
from retrycheck.rollout.operations import find_operation
from retrycheck.rollout.releases import Releases
from retrycheck.schema.requirements import get_service_name


def iter_unread_dead_letters(
    base: LoadedModel, edit: LoadedModel, releases: Releases
) -> Iterator[Hazard]:
    new_names = {old_name: name for name, old_name in releases.base_names.items()}
    replaced = find_replaced_keys(base.compiled_services, edit.compiled_services)
    for service in filter(None, map(base.compiled_services.get, sorted(replaced))):
        for old_name, topics in service.dead_letter_topics.items():
            name = new_names.get(old_name, old_name)
            name = releases.retired.get(name, name)
            if not (find_operation(edit.model, name) and releases.is_checked(name)):
                continue
            for topic in sorted(set(topics) - _collect_read_topics(edit, get_service_name(name))):
                reason = (
                    f"Nothing handles the dead letters that wait in {topic}, or that the old "
                    "release still puts there."
                )
                yield Hazard(name, reason, ADVICE["unread_dead_letters"])


def _collect_read_topics(loaded: LoadedModel, service_name: str) -> set[str]:
    compiled = loaded.compiled_services[service_name]
    topics = {operation.topic or "" for operation in compiled.service.operations.values()}
    return topics.union(*compiled.dead_letter_topics.values())
