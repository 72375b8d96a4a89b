"""Marks the entries of `accept` whose `expires` has passed."""

from typing import TypeVar

from msgspec.structs import replace

from retrycheck.model.compiler.services import CompiledService
from retrycheck.model.constructs.lowering import LoweredModel
from retrycheck.model.declarations import Acceptance
from retrycheck.model.intent import Effect, Flow, Intent, IntentAcceptance
from retrycheck.schema.values import compute_digest

_Entry = TypeVar("_Entry", Acceptance, IntentAcceptance)
_Declaration = TypeVar("_Declaration", Effect, Flow)


class ExpiryMarker:
    """Returns the same objects for the same services and date, which the planner's memos need."""

    def __init__(self) -> None:
        self._date = ""
        self._services: dict[bytes, tuple[CompiledService, CompiledService]] = {}

    def mark_model(self, model: LoweredModel, date: str) -> tuple[LoweredModel, str]:
        """Also return `date`, or an empty string if no entry of `model` has `expires`."""
        dated = {
            name: model.compiled_services[name]
            for name, service in model.services.items()
            if service.acceptances
            and any(entry.expires for items in service.acceptances.values() for entry in items)
        }
        declarations: list[Effect | Flow] = [*model.intent.effects.values()]
        declarations += model.intent.flows.values()
        if not dated and not any(e.expires for item in declarations for e in item.acceptances):
            return model, ""
        if date != self._date or len(self._services) > 4 * len(model.services):
            self._date, self._services = date, {}
        marked = {name: self._get_marked_service(compiled) for name, compiled in dated.items()}
        return model._replace(
            compiled_services=model.compiled_services | marked,
            services=model.services | {name: item.service for name, item in marked.items()},
            intent=_mark_intent(model.intent, date),
        ), date

    def _get_marked_service(self, compiled: CompiledService) -> CompiledService:
        known = self._services.get(compiled.cache_key)
        if known is None or known[0] is not compiled:
            known = compiled, _mark_service(compiled, self._date)
            self._services[compiled.cache_key] = known
        return known[1]


def _mark_entries(entries: tuple[_Entry, ...], date: str) -> tuple[_Entry, ...]:
    """An entry still holds on the day that it names."""
    return tuple(replace(e, is_expired=True) if "" < e.expires < date else e for e in entries)


def _mark_service(compiled: CompiledService, date: str) -> CompiledService:
    service = compiled.service
    acceptances = {name: _mark_entries(items, date) for name, items in service.acceptances.items()}
    if acceptances == service.acceptances:
        return compiled
    digest = compute_digest((service.digest, acceptances))
    return replace(
        compiled,
        cache_key=compute_digest((compiled.cache_key, acceptances)),
        service=replace(service, digest=digest, acceptances=acceptances),
    )


def _mark_intent(intent: Intent, date: str) -> Intent:
    def mark_declarations(declarations: dict[str, _Declaration]) -> dict[str, _Declaration]:
        return {
            name: replace(item, acceptances=_mark_entries(item.acceptances, date))
            for name, item in declarations.items()
        }

    effects, flows = mark_declarations(intent.effects), mark_declarations(intent.flows)
    marked = replace(intent, effects=effects, flows=flows)
    return intent if marked == intent else marked
