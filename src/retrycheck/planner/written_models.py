"""A form of a model, from which that of an edited model is derived."""

from collections.abc import Mapping, Set
from dataclasses import dataclass

from retrycheck.model.declarations import Model, Service
from retrycheck.model.facts import list_definitions
from retrycheck.model.linking.indexes import find_replaced_keys, update_entries
from retrycheck.schema.facts import FactPath, FactValue

_ATTRIBUTES = {
    section: [definition.attribute for definition in list_definitions(section)]
    for section in ("operations", "topics")
}


@dataclass(frozen=True, eq=False)
class WrittenModel:
    """`model` is the form of `declared`. The lints run on it for `linted_services`.

    After a snapshot, a rewritten service of `model` is a placeholder with an empty `digest`.
    """

    declared: Model
    model: Model
    linted_services: Set[str]


def find_edited_services(previous: WrittenModel | None, model: Model) -> set[str]:
    """Return the services that were added to `model`, removed or replaced since `previous`."""
    return find_replaced_keys(previous.declared.services if previous else {}, model.services)


def update_services(
    previous: WrittenModel | None, changes: Mapping[str, Service | None]
) -> dict[str, Service]:
    """Return the services of `previous` with `changes`, in which `None` deletes one."""
    return update_entries(previous.model.services if previous else {}, changes)


def map_subject_facts(
    facts: Mapping[FactPath, FactValue], section: str, name: str
) -> dict[str, FactValue]:
    """Return the facts of the operation or topic `name`, by attribute."""
    return {
        attribute: facts[section, name, attribute]
        for attribute in _ATTRIBUTES[section]
        if (section, name, attribute) in facts
    }
