"""What the steps of an edit show costs no more than the edit and one pass over the model."""

import itertools
import random

import pytest

from benchmarks.company import generate_company, iter_edits
from retrycheck.model.loader import ModelLoader
from retrycheck.rollout import releases
from retrycheck.rollout.checks import RolloutCheck
from retrycheck.rollout.downstream import ReachedNames
from retrycheck.rollout.work.diagrams import ALWAYS, NEVER, Diagrams
from retrycheck.schema.options import RunOptions
from tests.rollout.test_edits import EDITS as EDIT_DIRECTORY
from tests.rollout.test_edits import load_edit
from tests.support.busy_models import EDITS, load_releases
from tests.support.call_counts import count_calls


@pytest.mark.parametrize("edit_name", EDITS)
def test_steps_are_compared_in_linear_work(edit_name):
    small, large = (
        count_calls(RolloutCheck, *load_releases(edit_name, size, ModelLoader()), RunOptions())
        for size in (25, 100)
    )
    assert large < 4.4 * small


def test_reached_names_equal_those_of_a_search_from_each_node():
    rng = random.Random(1)
    for _ in range(50):
        edges = {node: rng.sample(range(20), rng.randrange(3)) for node in range(20)}
        described = []

        def describe_node(node, edges=edges, described=described):
            described.append(node)
            return [str(node)], edges[node]

        index = ReachedNames(describe_node)
        for start in rng.sample(range(20), 20):
            reached = [start]
            for node in reached:
                reached += set(edges[node]).difference(reached)
            assert index.collect_names([start]) == set(map(str, reached))
        assert sorted(described) == list(range(20))


def test_excluded_indexes_are_those_whose_assignment_is_false():
    rng, diagrams = random.Random(1), Diagrams()
    conditions = [diagrams.select_values(name, 3, [index]) for name in "abcd" for index in range(3)]
    for _ in range(500):
        join = rng.choice((diagrams.conjoin, diagrams.disjoin, diagrams.subtract))
        condition = join(*rng.sample(conditions, 2))
        conditions += [condition] * (condition not in (NEVER, ALWAYS))
        excluded = diagrams.map_excluded_indexes(condition, lambda name: name != "c")
        assert {(name, index) for name, indexes in excluded.items() for index in indexes} == {
            (name, index)
            for name in set(diagrams.list_variables(condition)) - {"c"}
            for index in range(3)
            if diagrams.assign_value(condition, name, index) == NEVER
        }


def iter_release_pairs():
    yield from (load_edit(path.stem) for path in sorted(EDIT_DIRECTORY.iterdir()))
    yield from (load_releases(name, 3, ModelLoader()) for name in EDITS)
    company, loader = generate_company(1, 0.05, is_tangled=True), ModelLoader()
    for edit in itertools.islice(iter_edits(company, 1, {"ordinary_topic": 1}), 4):
        yield loader.load(company.files), loader.load(company.files | edit.changed_files)


def test_further_values_give_the_result_of_a_whole_comparison(monkeypatch):
    def describe_check(base, edit):
        check = RolloutCheck(base, edit, RunOptions())
        return check.build_rollout(), check.mixed and check.mixed.model

    pairs = [
        (base, edit)
        for base, edit in iter_release_pairs()
        if releases.pair_releases(base.model, edit.model).extended_sends
    ]
    assert len(pairs) >= 10
    results = list(itertools.starmap(describe_check, pairs))
    monkeypatch.setattr(releases, "pair_extended_sends", lambda *_: [])
    assert results == list(itertools.starmap(describe_check, pairs))
