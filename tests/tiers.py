"""Assigns each test to a tier, by the first glob that its identifier below `tests/` matches.

`fast` tests run in the test's process, and decide each labelled model once. `exhaustive` tests
compare layers and engines. `integration` tests start servers, databases, browsers or commands.
"""

from fnmatch import fnmatchcase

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
_PROCESS_FIXTURES = {"cluster", "browser"}


def get_tier(test_id, fixture_names):
    name = test_id.removeprefix("tests/")
    default = "fast" if _PROCESS_FIXTURES.isdisjoint(fixture_names) else "integration"
    return next((tier for glob, tier in _TIERS_BY_GLOB.items() if fnmatchcase(name, glob)), default)
