import json

import pytest

from tests.support.models import REPOSITORY_ROOT, read_expected_verdicts
from tests.support.runs import run_command

EXAMPLES_DIRECTORY = REPOSITORY_ROOT / "examples"
BENCHMARKS_DIRECTORY = REPOSITORY_ROOT / "benchmarks"
DEFAULT_BOUNDS = "inputs=2,concurrency=2,retries=1,redeliveries=1"
RESET_BUG_PATH = BENCHMARKS_DIRECTORY / "hot_recent_events_bug.yaml"
THREE_INPUT_BUG_PATH = BENCHMARKS_DIRECTORY / "hot_three_input_bug.yaml"


def check_model(path, *options):
    process = run_command("check", path, "--format=json", "--no-cache", "--jobs=2", *options)
    assert process.returncode in (0, 1, 3), process.stderr
    return json.loads(process.stdout)["obligations"]


def get_verdicts(obligations):
    return {obligation["id"]: obligation["verdict"] for obligation in obligations}


def test_example_company_is_proven_by_rules_and_by_search():
    obligations = check_model(EXAMPLES_DIRECTORY / "freight")
    assert set(get_verdicts(obligations).values()) == {"proven"}
    assert any(o["method"] == "rule" and o["consumed_facts"] for o in obligations)
    assert any(o["method"] == "search" for o in obligations)


def test_double_charge_is_disproven_and_its_suggested_fix_is_proven(tmp_path):
    path = EXAMPLES_DIRECTORY / "double_charge.yaml"
    verdicts = get_verdicts(check_model(path))
    assert verdicts.items() >= read_expected_verdicts(path).items()
    fixed_path = tmp_path / "fixed.yaml"
    call = "call: card_processor,"
    fixed_path.write_text(path.read_text().replace(call, f"{call} key: input.order_id,"))
    assert get_verdicts(check_model(fixed_path)) == dict.fromkeys(verdicts, "proven")


@pytest.mark.parametrize(
    "path", sorted(BENCHMARKS_DIRECTORY.glob("hot_*.yaml")), ids=lambda p: p.stem
)
def test_hot_operation_holds_at_the_default_bounds(path):
    verdicts = get_verdicts(check_model(path, "--no-rules", "--bounds", DEFAULT_BOUNDS))
    expected = read_expected_verdicts(path)
    # The sequences that reset a guard exceed `bounds.inputs`, and include that bug.
    assert verdicts == (expected if path == RESET_BUG_PATH else dict.fromkeys(expected, "proven"))


@pytest.mark.parametrize(
    ("input_count", "concurrency", "is_found"), [(3, 3, True), (3, 2, False), (2, 3, False)]
)
def test_three_input_bug_needs_three_concurrent_inputs(input_count, concurrency, is_found):
    bounds = f"inputs={input_count},concurrency={concurrency},retries=0,redeliveries=0"
    obligations = check_model(THREE_INPUT_BUG_PATH, "--select=*/recoverability", "--bounds", bounds)
    assert [o["cause"] or o["verdict"] for o in obligations] == [
        "disproven" if is_found else "low_bounds"
    ]
