"""JUnit XML, with one test suite for each service and one test case for each obligation."""

from collections import defaultdict
from xml.etree.ElementTree import Element, SubElement, indent, tostring

from retrycheck.model.escaping import escape_controls
from retrycheck.report.diagnostics import ModelErrors
from retrycheck.report.formats.text import format_explanation
from retrycheck.report.formats.wording import (
    iter_assumption_notes,
    list_acceptance_lines,
    list_fact_notes,
    list_rollout_notes,
    list_root_cause_lines,
)
from retrycheck.report.items import Item
from retrycheck.report.reading import get_operation_name
from retrycheck.report.settings import ViewSettings
from retrycheck.report.view import ReportView
from retrycheck.schema.intent import is_intent_id
from retrycheck.schema.requirements import get_service_name

_XML_DECLARATION = "<?xml version='1.0' encoding='utf-8'?>"
_SUITE_OF_DECLARATIONS = "declarations"


def render_report(view: ReportView) -> bytes:
    # CI systems merge equal names, so a weakening has another than the verdict of its obligation.
    groups = defaultdict[str, list[Item]](list)
    for item in view.all_items:
        groups[item.id if item.obligation or item.label == "removed" else item.key].append(item)
    suites = defaultdict[str, list[Element]](list)
    for name, items in sorted(groups.items()):
        suite_name = _get_suite_name(items[0])
        suites[suite_name].append(_create_case(view, name, suite_name, items))
    notes = [
        f"{note.label}: {note.text}" for note in (*list_fact_notes(view), *list_rollout_notes(view))
    ]
    lines = [*view.settings.notices, *filter(None, [view.settings.page_url]), *notes]
    if view.settings.notices and suites:
        # GitLab ignores the output of a suite.
        _add_output(next(iter(suites.values()))[0], list(view.settings.notices))
    causes = (f"root cause: {line}" for line in list_root_cause_lines(view))
    return _encode_suites(suites, [*causes, *lines])


def render_errors(errors: ModelErrors, settings: ViewSettings) -> bytes:
    cases = []
    for error in errors:
        name = f"{settings.format_location(error.location)} {error.code}".lstrip()
        lines = list(map(escape_controls, error.lines))
        cases.append(Element("testcase", name=escape_controls(name), classname="model"))
        SubElement(cases[-1], "failure", type=error.code, message=lines[0]).text = "\n".join(lines)
    return _encode_suites({"model": cases}, [])


def _get_suite_name(item: Item) -> str:
    is_shared = item.id.startswith(("topic ", "external ")) or not item.location.file
    if is_intent_id(item.id) and not is_shared:
        return get_operation_name(item.id)
    name = item.id.removeprefix("table ").removeprefix("request ")
    return _SUITE_OF_DECLARATIONS if is_shared and not item.obligation else get_service_name(name)


def _create_case(view: ReportView, name: str, suite_name: str, items: list[Item]) -> Element:
    case = Element("testcase", name=escape_controls(name), classname=escape_controls(suite_name))
    first = items[0]
    if failures := [item for item in items if view.is_failure(item)]:
        message = escape_controls(" ".join(item.message for item in failures))
        failure = SubElement(case, "failure", type=failures[0].label, message=message)
        explanations = [format_explanation(view, item) for item in failures]
        failure.text = "\n\n".join(filter(None, (*explanations, view.settings.page_url)))
    elif first.label != "proven":
        state = first.label if view.comparison is None else f"{first.label}, but no regression"
        message = escape_controls(" ".join(item.message for item in items))
        # GitLab reads the content, and other systems the attribute.
        SubElement(case, "skipped", message=f"{state}: {message}").text = f"{state}: {message}"
    elif first.obligation is not None and (notes := list(iter_assumption_notes(first.obligation))):
        _add_output(case, [f"{note.label}: {note.text}" for note in notes])
    if lines := list_acceptance_lines(items):
        _add_output(case, lines)
    return case


def _add_output(element: Element, lines: list[str]) -> None:
    SubElement(element, "system-out").text = "\n".join(map(escape_controls, lines))


def _encode_suites(suites: dict[str, list[Element]], output_lines: list[str]) -> bytes:
    all_cases = [case for cases in suites.values() for case in cases]
    root = Element("testsuites", _count_cases(all_cases), name="retrycheck")
    for name, cases in suites.items():
        suite = SubElement(root, "testsuite", _count_cases(cases), name=escape_controls(name))
        suite.set("skipped", str(sum(case.find("skipped") is not None for case in cases)))
        suite.extend(cases)
    if output_lines and len(root):
        _add_output(root[0], output_lines)
    indent(root)
    return f"{_XML_DECLARATION}\n{tostring(root, encoding='unicode')}\n".encode()


def _count_cases(cases: list[Element]) -> dict[str, str]:
    failure_count = sum(case.find("failure") is not None for case in cases)
    return {"tests": str(len(cases)), "failures": str(failure_count), "errors": "0"}
