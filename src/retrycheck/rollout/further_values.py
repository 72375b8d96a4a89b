"""Recognizes an operation whose sends only gain fields, as each publisher of an edited topic does.

No condition, key, lock or write of the operation reads a sent value. So both releases do the same
work under the same conditions, and only the receivers can tell them apart.
"""

from msgspec.structs import replace

from retrycheck.analysis.footprints import get_output_channel
from retrycheck.model.declarations import Model, Operation
from retrycheck.model.expressions import Expired, Fresh, iter_nodes
from retrycheck.model.steps import Step, map_steps
from retrycheck.rollout.routes import Send, find_message, iter_sends
from retrycheck.schema.requirements import get_service_name


def pair_extended_sends(
    old: Operation, new: Operation, old_model: Model, model: Model
) -> list[tuple[Send, Send]]:
    """Return both forms of each send that gains values, or nothing if the edit changes more."""
    old_sends, sends = list(iter_sends(old)), list(iter_sends(new))
    if (old.topic, old.poll, len(old_sends)) != (new.topic, new.poll, len(sends)):
        return []
    pairs = [(a, b) for a, b in zip(old_sends, sends, strict=True) if a.values != b.values]
    if not (pairs and all(_only_gains_values(*pair, old_model, model) for pair in pairs)):
        return []
    values, name = {b.index: a.values for a, b in pairs}, get_service_name(new.name)

    def restore_values(step: Step) -> Step:
        return replace(step, values=values[step.index]) if step.index in values else step

    old_tables, tables = (each.services[name].tables for each in (old_model, model))
    has_same_declarations = (old_tables, old_model.externals) == (tables, model.externals)
    is_equal = has_same_declarations and map_steps(new.steps, restore_values) == old.steps
    return pairs if is_equal else []


def _only_gains_values(old: Send, new: Send, old_model: Model, model: Model) -> bool:
    """The identity of a message is the key of its send. A receiver may test a field that it had."""
    old_message, message = (find_message(m, get_output_channel(new)) for m in (old_model, model))
    further = {name: value for name, value in new.values.items() if name not in old.values}
    return (
        old_message is not None
        and message is not None
        and old_message.identity == message.identity
        and old.values | further == new.values
        and further.keys().isdisjoint((*message.identity, *old_message.fields))
        and not any(isinstance(node, Fresh | Expired) for node in iter_nodes(further.values()))
    )
