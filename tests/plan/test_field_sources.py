"""The shared sources of a cycle equal those of a plain search, also after an edit."""

import math

from retrycheck.lints import field_sources
from retrycheck.premises.contexts import find_changes
from retrycheck.relations.index import ModelIndex
from retrycheck.relations.views import DerivedRelations, create_view
from tests.support.growing_models import build_topic_cycle, generate_cycle_model
from tests.support.models import load_document


def map_all_sources(derived):
    view, relations = create_view(derived, set()), derived.relations
    return {
        (channel, field): derived.get_values(("map_field_sources", channel, field))
        for channel in relations.upstream_operations
        for field in (field_sources.ANY_FIELD, *view.get_message(channel).fields)
    }


def test_shared_sources_equal_those_of_a_search_after_each_edit(monkeypatch):
    parent, shared_count = None, 0
    for seed in range(150):
        relations = ModelIndex(load_document(generate_cycle_model(seed)).model).relations
        monkeypatch.setattr(field_sources, "MIN_SHARED_CYCLE_SIZE", math.inf)
        expected = map_all_sources(DerivedRelations(relations, None, set()))
        monkeypatch.setattr(field_sources, "MIN_SHARED_CYCLE_SIZE", 2)
        changes = find_changes(parent.relations, relations) if parent else set()
        parent = DerivedRelations(relations, parent, changes)
        assert map_all_sources(parent) == expected
        shared_count += bool(parent.get_values(("_map_cycle_sources",)))
    assert shared_count > 50


def test_search_ends_at_a_large_cycle():
    relations = ModelIndex(load_document(build_topic_cycle(60)).model).relations
    derived = DerivedRelations(relations, None, set())
    for channel in relations.upstream_operations:
        entry = derived.get_entry(("map_field_sources", channel, field_sources.ANY_FIELD))
        assert len(entry.values) == 60
        assert len(entry.reads) == 2
