"""An entry of `accept` excuses only the findings that the base has."""

from pathlib import Path

from tests.report.test_skipped_checks import SkippingExecutor
from tests.support.reports import compare_reports, get_exit_code, render_files

TEXT = Path(__file__).with_name("accepted_notice.yaml").read_text()


def render_text(text):
    return render_files({"model.yaml": text.encode()})


def test_accepted_finding_of_another_kind_is_a_weakening():
    base, edit = render_text(TEXT), render_text(TEXT.replace("at_least_once", "at_most_once"))
    change = compare_reports(base, edit)["dispatch.book/recoverability", "weakened"]
    assert "an entry of `accept` covers a new dropped-input on carrier" in change.causes
    assert (get_exit_code(edit, base), get_exit_code(edit, base, "--allow-weakened")) == (3, 0)


def test_entry_that_matched_nothing_does_not_pass_a_first_finding():
    proven = TEXT.replace("if: is_new", "if: true")
    assert get_exit_code(render_text(TEXT), render_text(proven)) == 3


def test_edit_behind_a_finding_that_the_base_did_not_reach_is_incomplete():
    base = render_files({"model.yaml": TEXT.encode()}, SkippingExecutor("dispatch.book"))
    edit = render_text(
        TEXT.replace("[booking, input.order_id]", "[booking, input.order_id], retry: true")
    )
    assert get_exit_code(edit, base, "--allow-weakened") == 4
