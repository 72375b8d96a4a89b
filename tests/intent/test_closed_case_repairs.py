"""A search disproves each case that is closed by a flow or a `once_per`, and proves its repair."""

import pytest
import yaml

from retrycheck.report.reading import LazyReport
from retrycheck.schema.intent import is_intent_id
from tests.intent.test_closed_cases import CASES, DIRECTORY, read_document
from tests.support.reports import edit_document, render_document

REPAIRS = yaml.safe_load((DIRECTORY / "closed_case_repairs.yaml").read_text())
NAMES = [name for name, case in CASES.items() if is_intent_id(case["intent"])]


def decide_intent(name, document):
    obligation_id = CASES[name]["intent"]
    return LazyReport(render_document(document, select=(obligation_id,))).obligations[obligation_id]


@pytest.mark.parametrize("name", NAMES, ids=lambda name: name.rpartition("/")[2])
def test_declared_copy_is_disproven_and_its_repair_is_proven(name):
    declared, repair = CASES[name]["declared"], REPAIRS[name]
    document = edit_document(read_document(name), declared)
    assert decide_intent(name, document).verdict == "disproven"
    if "model" in repair:
        intent = {
            path: value for path, value in declared.items() if not path.startswith("services")
        }
        document = edit_document(read_document(repair["model"]), intent)
    obligation = decide_intent(name, edit_document(document, repair.get("edits", {})))
    assert obligation.verdict == "proven", obligation.reason
