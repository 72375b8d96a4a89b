"""Apply the lowerings that span services to a linked model. Most models need none."""

import operator
from collections.abc import Iterator, Mapping
from typing import NamedTuple, TypeVar

from retrycheck.model.compiler.services import CompiledService
from retrycheck.model.constructs import widening
from retrycheck.model.constructs.derived_layouts import Layout, LayoutFinder
from retrycheck.model.constructs.derived_slots import Slot
from retrycheck.model.constructs.runtime_facts import (
    NO_FACT_LOWERING,
    Facts,
    extend_windows,
    lower_facts,
    remove_outlasted_windows,
)
from retrycheck.model.declarations import Message, Service
from retrycheck.model.intent import Intent
from retrycheck.model.linking.linker import LinkState
from retrycheck.schema.values import compute_digest

_T = TypeVar("_T")
_MAX_SPARE_SERVICE_COUNT = 100
_MAX_VERSION_COUNT = 3


class LoweredModel(NamedTuple):
    topics: dict[str, Message]
    services: dict[str, Service]
    compiled_services: dict[str, CompiledService]
    facts: Facts
    intent: Intent
    layouts: Mapping[Slot, Layout] = {}


class _WidenedService(NamedTuple):
    """`compiled` is the result for any layouts in which `slots` have `layouts`."""

    compiled: CompiledService
    slots: list[Slot]
    layouts: list[Layout | None]


class _RecordingLayouts(Mapping[Slot, Layout]):
    def __init__(self, layouts: Mapping[Slot, Layout]) -> None:
        self._layouts, self.read_slots = layouts, set[Slot]()

    def __getitem__(self, slot: Slot) -> Layout:
        self.read_slots.add(slot)
        return self._layouts[slot]

    def __iter__(self) -> Iterator[Slot]:
        raise TypeError("the widening of a service can read layouts only by slot")

    def __len__(self) -> int:
        return len(self._layouts)


class ModelLowering:
    """Keeps the last result, so that what an edit leaves unchanged remains the same object."""

    def __init__(self) -> None:
        self._last: LoweredModel | None = None
        # By the `cache_key` before widening.
        self._widened: dict[bytes, list[_WidenedService]] = {}
        self._finder = LayoutFinder()

    def lower_model(self, state: LinkState, *other_states: LinkState) -> LoweredModel:
        """Derived values get the layouts that also fit `other_states`.

        Raises `InvalidModelError` for one that has no lowering.
        """
        compiled = state.compiled_services
        linked = model = LoweredModel(
            state.topics.values, state.services.values, compiled, state.facts.facts, state.intent
        )
        lowerings = map(operator.attrgetter("fact_lowering"), compiled.values())
        if needed := [lowering for lowering in lowerings if lowering != NO_FACT_LOWERING]:
            waits = {n: s for each in compiled.values() for n, s in each.wait_seconds.items()}
            facts = remove_outlasted_windows(
                extend_windows(lower_facts(model.facts, needed), waits),
                (name for lowering in needed for name in lowering.workflows),
                state.services.values,
                state.externals.values,
            )
            model = model._replace(facts=facts)
        layouts, names = self._finder.find_layouts(state, *other_states)
        if names:
            model = self._widen_model(model, layouts, [n for n in names if n in compiled])
        if model is not linked and (last := self._last) is not None:
            model = model._replace(
                topics=_reuse_value(model.topics, last.topics),
                facts=last.facts if model.facts == last.facts else model.facts,
                intent=_reuse_value(model.intent, last.intent),
            )
        self._last = None if model is linked else model
        return model

    def _widen_model(
        self, model: LoweredModel, layouts: dict[Slot, Layout], names: list[str]
    ) -> LoweredModel:
        sources = [model.compiled_services[name] for name in names]
        if len(self._widened) > 2 * len(sources) + _MAX_SPARE_SERVICE_COUNT:
            keys = (source.cache_key for source in sources)
            self._widened = {key: self._widened[key] for key in keys if key in self._widened}
        widened = {s.service.name: self._widen_service(layouts, s, model.intent) for s in sources}
        topics, last_topics = dict(model.topics), self._last.topics if self._last else {}
        for name in {str(slot[1]) for slot in layouts if slot[0] == "topic"} & topics.keys():
            topic = widening.widen_message(layouts, ("topic", name), topics[name])
            topics[name] = _reuse_value(topic, last_topics.get(name, topic))
        services = (source.service for source in sources)
        return LoweredModel(
            topics,
            model.services | {name: item.service for name, item in widened.items()},
            model.compiled_services | widened,
            widening.widen_facts(layouts, model.facts, services, model.intent),
            widening.widen_intent(layouts, model.intent),
            layouts,
        )

    def _widen_service(
        self, layouts: dict[Slot, Layout], source: CompiledService, intent: Intent
    ) -> CompiledService:
        """Each pull request undoes the one before, and must then get the objects of the base."""
        versions = self._widened.setdefault(source.cache_key, [])
        for index, version in enumerate(versions):
            if list(map(layouts.get, version.slots)) == version.layouts:
                versions.insert(0, versions.pop(index))
                return version.compiled
        compiled = widening.widen_service(recording := _RecordingLayouts(layouts), source, intent)
        slots = list(recording.read_slots)
        versions.insert(0, _WidenedService(compiled, slots, list(map(layouts.get, slots))))
        del versions[_MAX_VERSION_COUNT:]
        return compiled


def _reuse_value(new: _T, old: _T) -> _T:
    """`new` and `old` are compared by digest too, as Python takes `True` for 1."""
    is_equal = new is old or (new == old and compute_digest(new) == compute_digest(old))
    return old if is_equal else new
