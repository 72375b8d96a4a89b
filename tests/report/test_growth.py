"""The work of the gate grows with the obligations plus the blockers, and not with their product."""

import operator
import random
from itertools import product

import pytest
from msgspec.structs import replace

from retrycheck.model.loader import ModelLoader
from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.pipeline.run import Pipeline
from retrycheck.report.comparison import issues
from retrycheck.report.comparison.compare import compare_reports
from retrycheck.report.comparison.hidden_steps import iter_new_assumptions
from retrycheck.report.comparison.renames import Renames
from retrycheck.report.comparison.shared_issues import IssueComparer
from retrycheck.report.located_steps import NO_LOCATION
from retrycheck.report.obligations import _count_digests
from retrycheck.report.reading import InvalidReportError, LazyReport
from retrycheck.report.shared_definitions import expand_definitions, share_definitions
from retrycheck.report.step_definitions import DefinitionFinder
from retrycheck.schema.findings import CHAIN_KIND, BlockerReport, FindingStep
from retrycheck.schema.goals import FindingKey
from retrycheck.schema.steps import NamedDigest
from tests.support.busy_models import EDITS, load_releases
from tests.support.call_counts import count_calls
from tests.support.models import load_document
from tests.support.runs import render_model

CACHE = MemoryCache()


def open_reports(edit_name, size):
    pipeline = Pipeline()
    return [
        LazyReport(render_model(loaded, pipeline=pipeline, cache=CACHE).join_chunks())
        for loaded in load_releases(edit_name, size, ModelLoader())
    ]


@pytest.mark.parametrize("edit_name", EDITS)
def test_comparison_takes_linear_work(edit_name):
    small, large = (count_calls(compare_reports, *open_reports(edit_name, n)) for n in (12, 48))
    assert large < 4.4 * small


def draw_blockers(rng, goals):
    keys = [FindingKey(kind, "charts") for kind in ("duplicate-work", "lost-work", CHAIN_KIND)]
    causes = (None, None, None, None, "absent_facts", "unconfirmed", "limit", "deadline")
    return tuple(
        BlockerReport(
            goal,
            "unknown",
            digest := rng.choice(("", f"{goal} 1", f"{goal} 2")),
            tuple(rng.sample(keys, rng.randrange(3))),
            tuple(rng.sample(keys, rng.randrange(2))),
            rng.choice(causes),
            rng.choice((None, NamedDigest(goal))) if digest else None,
        )
        for goal in sorted(rng.choices(goals, k=rng.randrange(5)))
    )


def test_comparison_by_goal_equals_that_of_whole_obligations():
    rng, (base, report) = random.Random(1), open_reports("value of each subscriber", 2)
    renames, names = Renames(base, report), list(base.obligations)
    for _ in range(300):
        comparer, expected_resolved = IssueComparer(renames), set()
        old_blockers, blockers = (draw_blockers(rng, names[:6]) for _ in range(2))
        for name in names:
            old = replace(base.obligations[name], blockers=old_blockers)
            new = replace(report.obligations[name], blockers=blockers)
            base_issues = issues.list_base_issues(old, new, renames)
            expected = issues.compare_issues(base_issues, new, renames)
            resolved = issues.list_resolved_issues(base_issues, new, renames)
            expected_resolved.update(resolved)
            changes, has_resolved_issue = comparer.compare_obligations(old, new, ())
            assert has_resolved_issue == bool(resolved)
            for member, items in vars(expected).items():
                assert sorted(getattr(changes, member), key=repr) == sorted(items, key=repr)
        assert set(comparer.iter_resolved_issues()) == expected_resolved


def create_wide_handler(step_count):
    """Return its updates and its finder. Each depends on one read, and so on each other update."""
    update = {"update": "accounts", "key": "input.id", "set": {"total": "row.total + 1"}}
    steps = [{"if": f"account.total == {n}", "then": [update]} for n in range(step_count)]
    book = {
        "request": {"fields": {"id": "string"}, "identity": "id"},
        "steps": [{"read": "accounts", "key": "input.id", "as": "account"}, *steps],
    }
    tables = {"accounts": {"key": "id", "columns": {"total": "int"}}}
    document = {"services": {"ledger": {"tables": tables, "operations": {"book": book}}}}
    service = load_document(document).model.services["ledger"]
    operation = service.operations["ledger.book"]
    updates = [step.then_steps[0] for step in operation.steps[1:]]
    return updates, DefinitionFinder(operation, service.tables, {})


def test_shared_definitions_expand_to_the_original_ones_and_grow_linearly():
    def count_stored_references(step_count):
        updates, finder = create_wide_handler(step_count)
        digests = list(map(finder.list_all_digests, updates))
        steps = [FindingStep(NO_LOCATION, (), False, definitions=each) for each in digests]
        shared = share_definitions(steps)
        expanded = expand_definitions([*shared, *shared])
        assert [set(step.definitions) for step in expanded] == list(map(set, digests)) * 2
        with pytest.raises(InvalidReportError, match="earlier_definitions"):
            expand_definitions(shared[1:])
        return sum(len(digest.references) for step in shared for digest in step.definitions)

    assert count_stored_references(40) < 4.4 * count_stored_references(10)


def test_assuming_steps_grow_linearly_with_the_steps_of_a_handler():
    finders = (create_wide_handler(count)[1] for count in (10, 40))
    small, large = (_count_digests(f.iter_dependent_steps({"id"}, set()))[0] for f in finders)
    assert len(large) < 4.4 * len(small)


def test_counts_of_assuming_steps_compare_as_their_repeats():
    base, report = open_reports("value of each subscriber", 2)
    renames, obligation = Renames(base, report), base.obligations["studio_0.tally/idempotency"]
    digests = [NamedDigest("a"), NamedDigest("b", (("", "vote_id"),))]

    def create_forms(counts, check_digest):
        steps = tuple(item for item, n in zip(digests, counts, strict=True) for _ in range(n))
        for items, numbers in ((steps, ()), _count_digests(steps)):
            members = {"assuming_steps": items, "assuming_step_counts": numbers}
            yield replace(obligation, check_digest=check_digest, **members)

    for old_counts, counts in product(product(range(4), repeat=2), repeat=2):
        for pair in product(create_forms(old_counts, "old"), create_forms(counts, "new")):
            has_more = any(map(operator.gt, counts, old_counts))
            assert any(iter_new_assumptions(*pair, renames)) == has_more
