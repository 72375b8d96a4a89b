"""Lists the declared facts behind those of a lowered operation."""

from retrycheck.model.constructs.runtime_facts import JOINED_ATTRIBUTES
from retrycheck.model.loader import LoadedModel
from retrycheck.schema.facts import Fact
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.facts import sort_facts


def add_consumer_facts(facts: tuple[Fact, ...], loaded: LoadedModel) -> tuple[Fact, ...]:
    """A delivery or a retry window covers the inlined consumers of dead letters too."""
    further = []
    for (section, name, attribute), value in ((fact.path, fact.value) for fact in facts):
        if section == "operations" and attribute in JOINED_ATTRIBUTES:
            service = loaded.compiled_services.get(get_service_name(name))
            consumers = service.fact_lowering.consumers.get(name, ()) if service else ()
            further += [Fact((section, consumer, attribute), value) for consumer in consumers]
            if attribute == "retry_window":
                further += [Fact((section, name, "start_delay"), value) for name in consumers]
    return sort_facts({*facts, *further}) if further else facts
