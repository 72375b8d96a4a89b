"""The targets of a difference in totals do not depend on which execution a search finds first."""

import random

import pytest
import yaml
from msgspec.structs import replace

from retrycheck.checker.collector import FindingCollector
from retrycheck.checker.layers import LayeredSearch
from retrycheck.checker.loss_targets import select_loss_findings
from retrycheck.checker.may_loop import MayLoop
from retrycheck.checker.search_runner import SearchRunner
from retrycheck.premises.slicing import build_requirement_slice
from retrycheck.semantics.properties.findings import list_loss_keys
from retrycheck.slices.engines import SearchBudget
from retrycheck.slices.results import CheckTask
from tests.support.model_texts import load_files
from tests.support.random_slices import list_seed_batches

KEY = {"key": "input.id"}
EFFECTS = [
    *({"call": name, **KEY} for name in ("psp", "mailer", "carrier")),
    *({"insert": name, **KEY, "on_conflict": "ignore"} for name in ("invoices", "parcels")),
]
# Without `delivery`, only a may execution drops an input.
RETRIED = {"delivery": "at_least_once"}
FACTS = {"lost-work": RETRIED, "surplus-work": RETRIED, "dropped-input": {}}
MARKS = ("first_marks", "second_marks")


def generate_steps(generator):
    """A run without faults can do no work, so a loss shows only beside other work."""
    effects, marks = generator.sample(EFFECTS, generator.randint(3, 5)), list(MARKS)
    steps = [{"if": "expired()", "then": {"return": "late"}}]
    while effects:
        kind, effect = generator.random(), effects.pop()
        if kind < 0.4 and marks:
            mark = marks.pop()
            steps.append({"insert": mark, **KEY, "on_conflict": "ignore", "as": f"is_in_{mark}"})
            steps.append({"if": f"is_in_{mark}", "then": effect})
        elif kind < 0.7 and effects:
            steps.append({"if": "expired()", "then": effect, "else": effects.pop()})
        else:
            steps.append(effect)
    return steps


def create_slice(steps, kind):
    table = {"key": "id", "initial": "absent"}
    tables = {
        name: table | {"bookkeeping": name in MARKS} for name in (*MARKS, "invoices", "parcels")
    }
    document = {
        "topics": {"orders": {"fields": {"id": "string"}, "identity": "id"}},
        "externals": {name: {"idempotency": "by_key"} for name in ("psp", "mailer", "carrier")},
        "services": {
            "shop": {
                "tables": tables,
                "operations": {"ship": {"subscribe": "orders", "steps": steps}},
            }
        },
        "runtime": {"operations": {"shop.ship": FACTS[kind]}},
        "bounds": {"inputs": 1},
    }
    model = load_files({"model.yaml": yaml.safe_dump(document)}).model
    requirement = "idempotency" if kind == "surplus-work" else "recoverability"
    return build_requirement_slice(model, f"shop.ship/{requirement}")


def find_targets(slice_, kind, generator):
    """Return the discovered and the selected targets, if losses on random targets come first."""
    runner = SearchRunner(CheckTask(slice_, False, True), {}, SearchBudget(600, 2**31))
    search = LayeredSearch(runner, use_solver=True)
    collector, keys = FindingCollector(slice_, search), list_loss_keys(slice_, kind)
    for _ in keys:
        closed = tuple(sorted(generator.sample(keys, generator.randrange(len(keys)))))
        variant = replace(slice_, goal=replace(slice_.goal, closed_findings=closed))
        semantics = "may" if kind == "dropped-input" else "must"
        collector.add_may_findings(search.run_search(variant, semantics).list_violations())
    assert MayLoop(collector, search).find_all_findings().verdict == "proven"
    return tuple(
        frozenset(each.key.target for each in findings if each.key.kind == kind)
        for findings in (collector.findings, select_loss_findings(collector, search, slice_.bounds))
    )


def compare_orders(seed, kind):
    """Return whether the discovered targets differ between the orders."""
    generator = random.Random(seed)
    slice_ = create_slice(generate_steps(generator), kind)
    discovered, selected = zip(
        *(find_targets(slice_, kind, generator) for _ in range(4)), strict=True
    )
    assert len(set(selected)) == 1, seed
    assert bool(selected[0]) == bool(discovered[0]), seed
    return len(set(discovered)) > 1


@pytest.mark.parametrize("kind", FACTS)
@pytest.mark.parametrize("seeds", list_seed_batches(12, 6), ids=str)
def test_targets_are_the_same_in_each_order(seeds, kind):
    for seed in seeds:
        compare_orders(seed, kind)


@pytest.mark.parametrize(("seed", "kind"), [(19, "lost-work"), (58, "lost-work")])
def test_targets_are_the_same_although_the_discovered_ones_differ(seed, kind):
    assert compare_orders(seed, kind)
