"""Steps whose meaning depends on a setting of a client, whose default is not the modelled one."""

from collections.abc import Iterator

from retrycheck.analysis.unchanged_rows import can_match_unchanged, uses_result
from retrycheck.lints.required_facts import require_facts
from retrycheck.model.constructs.topics import TRANSACTION_OUTBOX
from retrycheck.model.declarations import MESSAGE_FIELD
from retrycheck.model.steps import Insert, Publish, Transaction, Update
from retrycheck.model.type_channels import find_filtered_types
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.views import register_projection
from retrycheck.schema.facts import FactPath
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.values import Hazard


def iter_aborted_records(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    outbox = f"{profile.service.name}.{TRANSACTION_OUTBOX}"
    for step in profile.footprints[name].steps:
        if not (isinstance(step, Publish) and step.outbox == outbox):
            continue
        message_type = getattr(step.values.get(MESSAGE_FIELD), "value", None)
        for subscriber in relations.subscribers.get(step.topic, ()):
            operations = relations.profiles[get_service_name(subscriber)].service.operations
            if message_type in (find_filtered_types(operations[subscriber]) or [message_type]):
                reason = (
                    f"By default, {subscriber} also gets the records of its aborted transactions "
                    f"on {step.topic}. Set `isolation.level` of that consumer to `read_committed`, "
                    "and declare that as its `isolation_level`."
                )
                path = ("operations", subscriber, "isolation_level")
                yield _require_fact(relations, name, step.topic, reason, path, "read_committed")


def iter_affected_rows(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    """MySQL reports an upsert that leaves its row as it is like an insert, or like a miss."""
    path = ("services", profile.service.name, "affected_rows")
    writes = [s for s in profile.footprints[name].steps if isinstance(s, Insert | Update)]
    if not any(write.binding for write in writes):
        return
    if relations.facts.get(path) is None and not _uses_mysql(profile):
        return
    flow, fields = profile.get_data_flow(name), profile.service.operations[name].input.fields
    for write in (write for write in writes if uses_result(flow, write)):
        if can_match_unchanged(flow, write, fields):
            reason = (
                f"Its write to {write.table} can match a row and change nothing, which MySQL "
                "reports as a miss unless the client sets `CLIENT_FOUND_ROWS`. Exclude such a row "
                "in its `where`, or declare `affected_rows: matched`."
            )
            yield _require_fact(relations, name, write.table, reason, path, "matched")
        if isinstance(write, Insert) and write.where is not None:
            reason = (
                f"With `CLIENT_FOUND_ROWS`, MySQL reports its upsert of {write.table} as written "
                "even if the `where` fails. Write an `insert` and an `update`, or declare "
                "`affected_rows: changed`."
            )
            yield _require_fact(relations, name, write.table, reason, path, "changed")


@register_projection
def _uses_mysql(profile: ServiceProfile) -> bool:
    steps = (step for footprint in profile.footprints.values() for step in footprint.steps)
    return any(isinstance(s, Transaction) and s.isolation == "mysql_repeatable_read" for s in steps)


def _require_fact(
    relations: Relations, name: str, target: str, reason: str, path: FactPath, expected: str
) -> Hazard:
    hazard = Hazard(name, "runs_as_modelled", target, reason)
    return require_facts(relations, hazard, {path: expected})
