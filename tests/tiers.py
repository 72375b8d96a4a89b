"""Assigns each test to a tier, by the first glob that its identifier below `tests/` matches.

`fast` tests run in the test's process, and decide each labelled model once. `exhaustive` tests
compare layers and engines. `integration` tests start servers, databases, browsers or commands.
"""

import itertools
import os
from fnmatch import fnmatchcase

# The nodes of replicated stores keep their production timeouts, so few stores run at once.
MAX_STORE_COUNT = max(2, len(os.sched_getaffinity(0)) // 6)

_TIERS_BY_GLOB = {
    "bugs/test_bug_cases.py::*[[]no_answer/*": "exhaustive",
    "bugs/test_bug_cases.py::test_model_has_expected_verdicts[[]*": "fast",
    "checker/test_cases.py::test_a_narrow_case_holds[[]*all_layers]": "fast",
    "bugs/*": "exhaustive",
    "checker/test_cases.py*": "exhaustive",
    "checker/test_further_findings.py*": "exhaustive",
    "checker/test_state_limit.py*": "exhaustive",
    "differential/*": "exhaustive",
    "generators/*": "exhaustive",
    "model/test_fuzz.py*": "exhaustive",
    "pipeline/test_carried_results.py*": "exhaustive",
    "plan/test_deferred_writes.py*": "exhaustive",
    "plan/test_evaluation.py*": "exhaustive",
    "plan/test_planner.py*": "exhaustive",
    "plan/test_reduction.py*": "exhaustive",
    "report/test_company_edits.py*": "exhaustive",
    "rules/test_prove.py*": "exhaustive",
    "search/*": "exhaustive",
    "semantics/test_corpus.py*": "exhaustive",
    "semantics/test_layer_agreement.py*": "exhaustive",
    "semantics/test_random_models.py*": "exhaustive",
    "solver/test_cases.py*": "exhaustive",
    "cli/*": "integration",
    "client/*": "integration",
    "cluster/*": "integration",
    "conformance/test_example.py*": "integration",
    "conformance/test_real_*": "integration",
    "databases/*": "integration",
    "docs/test_tutorial.py*": "integration",
    "packaging/*": "integration",
    "promises/*": "integration",
    "report/test_ci_jobs.py*": "integration",
    "report/test_formats.py*": "integration",
    "report/test_gate_cases.py*": "integration",
    "report/test_output.py*": "integration",
    "report/test_released_reports.py*": "integration",
    "report/test_web*": "integration",
    "service/*": "integration",
    "store/*": "integration",
}
# Each of these takes minutes, so a process that met several at its end would run on alone.
_LONG_TEST_GLOBS = (
    "bugs/*job_table_with_counter/payout_bug]",
    "bugs/test_bug_cases.py::*counter_in_long_sum_bug]",
    "bugs/test_bug_cases.py::*submit_credit]",
    "checker/test_cases.py::*transaction_event_report_bug]",
    "generators/test_company.py::test_busiest_topic_edit*",
    "promises/test_seeded_bugs.py*",
    "promises/test_solver_faults.py*",
    "promises/test_under_faults.py*",
    "service/test_operator_sequences.py*",
)
_PROCESS_FIXTURES = {"cluster", "browser"}


def get_tier(test_id, fixture_names):
    name = test_id.removeprefix("tests/")
    default = "fast" if _PROCESS_FIXTURES.isdisjoint(fixture_names) else "integration"
    return next((tier for glob, tier in _TIERS_BY_GLOB.items() if fnmatchcase(name, glob)), default)


def spread_long_tests(items, process_count):
    """Return `items` with the long tests first in the share with which each process starts.

    The tests of the replicated store begin the shares of as many processes as stores may run.
    """
    store_items, long_items, other_items = [], [], []
    for item in items:
        name = item.nodeid.removeprefix("tests/")
        is_long = any(fnmatchcase(name, glob) for glob in _LONG_TEST_GLOBS)
        is_store = name.startswith("store/")
        (store_items if is_store else long_items if is_long else other_items).append(item)
    store_count = min(MAX_STORE_COUNT, process_count)
    shares = [store_items[index::store_count] for index in range(store_count)]
    shares += [[] for _ in range(process_count - store_count)]
    for share, item in zip(itertools.cycle(shares[store_count:] or shares), long_items):
        share.append(item)
    ordered, others = [], iter(other_items)
    for index, share in enumerate(shares):
        share_length = (len(items) - len(ordered)) // (process_count - index)
        ordered += [*share, *itertools.islice(others, max(share_length - len(share), 0))]
    return [*ordered, *others]
