"""Render a comparison in the formats of `conform`."""

import textwrap
from collections.abc import Callable, Iterator
from pathlib import Path
from urllib.parse import quote
from xml.etree.ElementTree import Element, SubElement, indent, tostring

import msgspec
from msgspec.structs import replace

from retrycheck.conformance.findings import Comparison, Finding, format_count
from retrycheck.model.errors import format_location
from retrycheck.model.escaping import escape_controls
from retrycheck.report.formats import sarif
from retrycheck.schema.locations import Location

_WIDTH = 100
_LEVELS = {"mismatch": "error", "unverified": "warning"}
_MESSAGE_ESCAPES = {ord("%"): "%25", ord("\n"): "%0A"}
_PROPERTY_ESCAPES = _MESSAGE_ESCAPES | {ord(":"): "%3A", ord(","): "%2C"}


def relocate_findings(
    comparison: Comparison, convert_path: Callable[[Path], str], default: Location
) -> Comparison:
    """Convert each file name. A finding without a location gets `default`, as SARIF needs one."""

    def convert_location(location: Location | None) -> Location | None:
        return location and replace(location, file=convert_path(Path(location.file)))

    findings = [
        replace(
            finding,
            model_location=convert_location(
                finding.model_location if _list_locations(finding) else default
            ),
            source_location=convert_location(finding.source_location),
        )
        for finding in comparison.findings
    ]
    return replace(comparison, findings=findings)


def format_summary(comparison: Comparison) -> str:
    counts = [
        format_count(comparison.count_findings("mismatch"), "mismatch"),
        f"{comparison.count_findings('unverified'):,} unverified",
    ]
    if accepted_count := comparison.count_findings("accepted"):
        counts.append(f"{accepted_count:,} accepted")
    return ", ".join(counts)


def format_finding(finding: Finding) -> str:
    return "\n".join(map(escape_controls, _iter_lines(finding)))


def _iter_lines(finding: Finding) -> Iterator[str]:
    yield f"{finding.label}[{finding.code}]: {finding.subject}"
    for side, location in (("model", finding.model_location), ("source", finding.source_location)):
        if location is not None:
            yield f"  --> {format_location(location)} ({side})"
    yield from _wrap_text("  ", finding.message)
    yield from (f"    {line}" for line in finding.details)
    if finding.hint:
        yield from _wrap_text(
            "  = reason: " if finding.label == "accepted" else "  = fix: ", finding.hint
        )


def _wrap_text(prefix: str, text: str) -> list[str]:
    return textwrap.wrap(
        escape_controls(text),
        _WIDTH,
        initial_indent=prefix,
        subsequent_indent=" " * len(prefix),
        break_long_words=False,
        break_on_hyphens=False,
    )


def _render_text(comparison: Comparison) -> str:
    summary = "\n".join(map(escape_controls, (*comparison.summaries, format_summary(comparison))))
    return "\n\n".join((*map(format_finding, comparison.findings), summary))


def _render_json(comparison: Comparison) -> str:
    return msgspec.json.format(msgspec.json.encode(comparison).decode())


def _render_github(comparison: Comparison) -> str:
    """A mismatch is annotated in both files, since a pull request may show only one of them."""
    lines = []
    for finding in comparison.findings:
        message = format_finding(finding).translate(_MESSAGE_ESCAPES)
        level = _LEVELS.get(finding.label, "notice")
        for location in _list_locations(finding):
            file = escape_controls(location.file).translate(_PROPERTY_ESCAPES)
            lines.append(f"::{level} file={file},line={location.line}::{message}")
        if not _list_locations(finding):
            lines.append(f"::{level}::{message}")
    return "\n".join((*lines, f"::notice title=retrycheck conform::{format_summary(comparison)}"))


def _render_sarif(comparison: Comparison) -> str:
    results = []
    for finding in comparison.findings:
        locations = [
            {
                "physicalLocation": {
                    "artifactLocation": {"uri": quote(location.file)},
                    "region": {"startLine": location.line, "startColumn": location.column},
                }
            }
            for location in _list_locations(finding)
        ]
        results.append(
            {
                "ruleId": finding.code,
                "level": _LEVELS.get(finding.label, "note"),
                "message": {"text": format_finding(finding).translate(sarif.MESSAGE_ESCAPES)},
                "locations": locations[:1],
                "relatedLocations": locations[1:],
            }
        )
    run = {"tool": {"driver": {"name": "retrycheck conform"}}, "results": results}
    return msgspec.json.encode({"version": "2.1.0", "runs": [run]}).decode()


def _render_junit(comparison: Comparison) -> str:
    failure_count = sum(finding.label in _LEVELS for finding in comparison.findings)
    test_count = len(comparison.findings) + len(comparison.summaries)
    root = Element("testsuites")
    suite = SubElement(
        root, "testsuite", name="conform", tests=str(test_count), failures=str(failure_count)
    )
    for summary in comparison.summaries:
        SubElement(suite, "testcase", name=escape_controls(summary), classname="summary")
    for finding in comparison.findings:
        name = escape_controls(finding.subject)
        case = SubElement(suite, "testcase", name=name, classname=finding.code)
        tag = "failure" if finding.label in _LEVELS else "skipped"
        SubElement(case, tag, message=escape_controls(finding.message)).text = format_finding(
            finding
        )
    indent(root)
    return tostring(root, encoding="unicode")


def _list_locations(finding: Finding) -> list[Location]:
    return [item for item in (finding.model_location, finding.source_location) if item is not None]


RENDERERS: dict[str, Callable[[Comparison], str]] = {
    "text": _render_text,
    "json": _render_json,
    "github": _render_github,
    "sarif": _render_sarif,
    "junit": _render_junit,
}
