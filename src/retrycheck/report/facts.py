"""Words runtime facts as a model declares them."""

from collections.abc import Collection, Iterable, Iterator
from typing import NamedTuple

from retrycheck.model.escaping import quote_name
from retrycheck.model.facts import FACTS, FactDefinition, format_fact_value
from retrycheck.schema.facts import Fact, FactPath, format_fact_path
from retrycheck.schema.goals import FindingKey
from retrycheck.schema.requirements import get_service_name


class _Suggestion(NamedTuple):
    """`value` is the weakest, so that a declaration pasted unread cannot cause a wrong proof."""

    value: str
    comment: str


_PRESET_SUGGESTION = _Suggestion(
    "{broker: BROKER, acknowledge: WHEN, on_failure: ACTION}", "as the consumer is configured"
)
_ARGUMENT_EXAMPLES = {
    "key_fields": "{key: FIELD}",
    "count": "a number such as 1",
    "duration": "a duration such as 14d",
}


def format_fact(fact: Fact) -> str:
    return f"{format_fact_path(fact.path)}: {format_fact_value(fact.value, fact.path)}"


def format_names(names: Iterable[str]) -> str:
    return f"[{', '.join(names)}]"


def iter_declaration_lines(paths: Collection[FactPath]) -> Iterator[str]:
    """Yield the lines of a YAML document that declares each of `paths`."""
    yield "runtime:"
    previous_section = previous_name = None
    for (section, name, attribute), suggestion in sorted(_iter_suggestions(paths)):
        if section != previous_section:
            yield f"  {section}:"
        if (section, name) != (previous_section, previous_name):
            yield f"    {quote_name(name)}:"
        yield f"      {attribute}: {suggestion.value}  # {suggestion.comment}"
        previous_section, previous_name = section, name


def list_accept_lines(requirement: str, key: FindingKey) -> list[str]:
    """Return the lines of an `accept` of one finding."""
    target = quote_name(key.qualified_target)
    entry = f"requirement: {requirement}, target: {target}, kind: {key.kind}"
    return ["accept:", f"  - {{{entry}, reason: WHY}}"]


def _iter_suggestions(paths: Collection[FactPath]) -> Iterator[tuple[FactPath, _Suggestion]]:
    declarable: set[FactPath] = set()
    for path in paths:
        section, name, attribute = path
        # The report of a later release may name a fact that this one lacks.
        definition = FACTS.get((section, attribute))
        if attribute == "pool":
            pool = f"{get_service_name(name)}_pool"
            declarable |= {("pools", pool, key) for part, key in FACTS if part == "pools"}
            yield path, _Suggestion(quote_name(pool), "or a pool that is already declared")
        elif attribute == "preset":
            yield path, _PRESET_SUGGESTION
        elif definition is not None:
            declarable.add(path)
    yield from ((path, _suggest_value(FACTS[path[0], path[2]])) for path in declarable)


def _suggest_value(definition: FactDefinition) -> _Suggestion:
    others = [choice for choice in definition.choices if choice != definition.may_value]
    others += filter(None, [_ARGUMENT_EXAMPLES.get(definition.argument or "")])
    return _Suggestion(str(definition.may_value), f"or {', '.join(others)}")
