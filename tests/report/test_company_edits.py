"""The gate on seeded edits of the generated company."""

import itertools
import os
import re

import pytest
import yaml

from benchmarks.company import generate_company, iter_edits
from retrycheck.report.reading import decode_report
from tests.support.reports import compare_reports, get_exit_code, render_files

SCALE = 0.015
BUG_COUNT = int(os.environ.get("RETRYCHECK_GATE_EDITS", "3"))

pytestmark = pytest.mark.parametrize("seed", [1, 2])


def create_company(seed):
    company = generate_company(seed, SCALE, wide_share=0)
    return company, render_files(company.files)


def edit_documents(files, operation_name, edit_document):
    service_name, _, name = operation_name.partition(".")
    documents = [document for text in files.values() for document in yaml.safe_load_all(text)]
    for document in documents:
        service = document.get("services", {}).get(service_name, {})
        facts = document.get("runtime", {}).get("operations", {})
        edit_document(document, service.get("operations", {}).get(name), facts.get(operation_name))
    return {f"{index}.yaml": yaml.safe_dump(item).encode() for index, item in enumerate(documents)}


def remove_facts(_document, _operation, facts):
    if facts is not None:
        facts.clear()


def add_duplicate_mail(document, operation, _facts):
    if operation is not None:
        document.setdefault("externals", {})["unkeyed_mailer"] = {"idempotency": "none"}
        operation["steps"] = [{"call": "unkeyed_mailer"}, *operation["steps"]]


def iter_pairs(base_files, files, operation_name):
    """Yield bases and edits: as generated, from absent facts, and behind an older finding."""
    yield base_files, files
    yield edit_documents(base_files, operation_name, remove_facts), files
    yield tuple(edit_documents(f, operation_name, add_duplicate_mail) for f in (base_files, files))


def list_disproofs(report_json, obligation_ids):
    obligations = (o for o in decode_report(report_json).obligations if o.id in obligation_ids)
    return [f.key for item in obligations for f in item.findings if f.semantics == "must"]


def test_every_seeded_bug_fails_the_gate_whatever_the_verdict_of_the_base(seed):
    company, base_verdicts = generate_company(seed, SCALE, wide_share=0), set()
    for edit in itertools.islice(iter_edits(company, seed, {"bug_introduced": 1}), BUG_COUNT):
        bug_ids = edit.seeded_bugs.keys() - company.seeded_bugs.keys()
        operation_name = min(bug_ids).partition("/")[0]
        for pair in iter_pairs(company.files, company.files | edit.changed_files, operation_name):
            base_json, report_json = map(render_files, pair)
            exit_code = get_exit_code(report_json, base_json, "--allow-weakened")
            assert exit_code in (1, 3), edit.seeded_bugs
            changes = compare_reports(base_json, report_json).values()
            regressions = [c for c in changes if c.is_regression and c.kind in ("worse", "new")]
            # The added mail can give the base the very findings of a seeded bug.
            old_keys, keys = (list_disproofs(item, bug_ids) for item in (base_json, report_json))
            is_known = bool(keys) and keys == old_keys
            assert is_known or bug_ids & {change.id for change in regressions}, edit.seeded_bugs
            base_verdicts |= {c.base_verdict for c in regressions if c.id in bug_ids}
    assert len(base_verdicts) > 1


def test_moves_and_reformatting_are_no_change(seed):
    company, base_json = create_company(seed)
    documents = [item for text in company.files.values() for item in yaml.safe_load_all(text)]
    files = {
        f"moved/{len(documents) - index}.yaml": yaml.safe_dump(
            document, sort_keys=False, width=60
        ).encode()
        for index, document in enumerate(documents)
    }
    assert compare_reports(base_json, render_files(files)) == {}


@pytest.mark.parametrize(
    "kinds", [("operation",), ("service", "table", "topic", "external")], ids=" ".join
)
def test_renames_pass(seed, kinds):
    company, base_json = create_company(seed)
    report = decode_report(base_json)
    keys = [*report.digests, *(key for item in report.services.values() for key in item.digests)]
    keys += (f"service {name}" for name in report.services)
    names = {key.split()[1].rpartition(".")[2] for key in keys if key.split()[0] in kinds}
    # An operation stores its name as a literal, and a change of that is an edit of its steps.
    not_literal = r"(?<!key: )(?<!key: \[)(?<!entry_type: )" * ("operation" in kinds)
    pattern = re.compile(rf"{not_literal}\b({'|'.join(sorted(names))})\b".encode())
    report_json = render_files(
        {n: pattern.sub(rb"new_\1", text) for n, text in company.files.items()}
    )
    changes = compare_reports(base_json, report_json)
    assert {kind for _, kind in changes} == {"renamed"}, changes
    assert get_exit_code(report_json, base_json) == 0
