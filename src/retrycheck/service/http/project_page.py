"""The page of a project: its verdicts and their trend, its components, and its recent runs."""

import time
from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from html import escape
from urllib.parse import quote, urlencode

from retrycheck.client.protocol import ComponentStatus, ProjectStatus, RunStatus, describe_gate
from retrycheck.client.summaries import (
    COUNT_HEADINGS,
    ProjectSummary,
    TrendPoint,
    format_counts,
    list_group_rows,
)
from retrycheck.report.header import format_count
from retrycheck.report.web.documents import RELOAD_SCRIPT, render_document
from retrycheck.service.errors import RequestError

_STATE_TONES = {"finished": "renamed", "invalid": "disproven", "failed": "disproven"}
_OPEN_VERDICTS = ("disproven", "unknown", "accepted")
# A longer table is folded.
_UNFOLDED_ROW_COUNT = 60


def render_project_page(
    project: ProjectStatus, runs: Sequence[RunStatus], summary: ProjectSummary | RequestError
) -> bytes:
    """`summary` is an error while the verdicts are unavailable."""
    count = format_count(len(project.components), "component")
    run_id = project.run if isinstance(summary, RequestError) else summary.run
    head = run_id and f"The head is checked by {_format_run_link(run_id)}."
    parts = [f"<p>Version {project.version:,}, with {count}. {head or 'The head has no file.'}"]
    parts.append(f" It has {'a' if project.policy else 'no'} policy.</p>")
    headings = ("Component", "State", "Published by", "Published")
    if pending := [component for component in project.components if component.error]:
        head_names = () if isinstance(summary, RequestError) else summary.head.by_component
        pending_rows = (_format_component(item, item.name in head_names) for item in pending)
        parts.append(_format_table("Pending components", headings, pending_rows))
    if isinstance(summary, RequestError):
        parts.append(f'<p class="notice">No verdicts yet: {escape(summary.reply.message)}.</p>')
        parts += [f"<script>{RELOAD_SCRIPT}</script>"] if summary.reply.retry_after_seconds else []
    elif summary.run is not None:
        parts += _iter_summary_sections(summary, summary.run)
    headings_of_runs = ("Run", "State", "Gate", "Change", "Submitter", "Submitted", "Labels")
    held_ids = {component.review_run for component in pending}
    run_rows = (_format_run(run, run.id in held_ids) for run in runs)
    parts.append(_format_table("Recent runs", headings_of_runs, run_rows))
    entered = (component for component in project.components if not component.error)
    parts.append(
        _format_table(
            "Other components" if pending else "Components",
            headings,
            map(_format_component, entered),
        )
    )
    return render_document(f"Project {project.name}", "".join(parts))


def _iter_summary_sections(summary: ProjectSummary, run_id: str) -> Iterator[str]:
    head, trend, headings = summary.head, summary.trend, tuple(COUNT_HEADINGS.values())
    cells = dict(
        zip(
            COUNT_HEADINGS,
            format_counts(head.total, trend[0].total if trend else None),
            strict=True,
        )
    )
    badges = (f'<span class="badge {v}">{cells[v]} {v}</span>' for v in (*_OPEN_VERDICTS, "proven"))
    format_link = partial(_format_report_link, summary.name, run_id)
    link = format_link("Map of the services", view="Map")
    yield f'<h3>Verdicts of the head</h3><p class="totals">{" ".join(badges)} {link}</p>'
    if trend:
        yield f'<p class="muted">Changes are since {_format_time(trend[0].published_at)}.</p>'
    for by in ("owner", "component"):
        rows = (list(map(escape, row)) for row in list_group_rows(summary, by))
        yield _format_table(f"Verdicts by {by}", (by.title(), *headings), rows)
    yield _format_table(
        "Root causes that block most",
        ("Check", "Verdict", "Blocks", "Owner"),
        (
            (
                format_link(cause.goal, id=cause.goal),
                _format_badge(cause.verdict, cause.verdict),
                format_count(cause.blocked_count, "obligation"),
                escape(cause.owner or cause.component),
            )
            for cause in head.root_causes
        ),
    )
    yield _format_table(
        "Accepted findings",
        ("Obligation", "Target", "Expires", "Owner", "Reason"),
        (
            (
                format_link(item.id, id=item.id)
                if item.is_expired
                else format_link(item.id, filter=item.id, label="accepted"),
                escape(item.target),
                _format_badge("disproven", f"expired after {item.expires}")
                if item.is_expired
                else escape(item.expires or "never"),
                escape(item.owner or item.component),
                escape(item.reason),
            )
            for item in head.acceptances
        ),
    )
    opt_outs = ((o.operation, o.requirement, o.owner or o.component) for o in head.opt_outs)
    rows = (list(map(escape, row)) for row in opt_outs)
    yield _format_table("Opt-outs", ("Operation", "Requirement", "Owner"), rows)
    if len(trend) > 1:
        points = ([_format_time(p.published_at), *format_counts(p.total)] for p in trend)
        yield _format_table("Trend", ("Head of", *headings), points, _draw_trend(trend))


def _draw_trend(trend: Sequence[TrendPoint]) -> str:
    """Return a stacked bar for each head, with the obligations that are not proven."""
    height = max(1, *(sum(getattr(point.total, v) for v in _OPEN_VERDICTS) for point in trend))
    bars = []
    for index, point in enumerate(trend):
        top = height
        for verdict in _OPEN_VERDICTS:
            top -= (count := getattr(point.total, verdict))
            position = f'x="{index}.1" y="{top}" width=".8" height="{count}"'
            bars.append(
                f'<rect class="{verdict}" {position}><title>{count} {verdict}</title></rect>'
            )
    return (
        f'<svg class="trend" viewBox="0 0 {len(trend)} {height}" preserveAspectRatio="none" '
        f'role="img" aria-label="The obligations that are not proven">{"".join(bars)}</svg>'
    )


def _format_component(
    component: ComponentStatus, has_earlier_files: bool = False
) -> tuple[str, ...]:
    state = _format_badge("proven", "in the head")
    if component.error:
        reason = "It would make the head invalid:"
        if component.review_run:
            reason = f"The policy holds it, because of {_format_run_link(component.review_run)}:"
        state = (
            f"<details><summary>{_format_badge('unknown', 'pending')}</summary>"
            f"{reason}<pre>{escape(component.error)}</pre></details>"
        )
        state += " The head keeps its earlier files." * has_earlier_files
    publisher, published_at = escape(component.publisher), _format_time(component.published_at)
    return escape(component.name), state, publisher, published_at


def _format_run(run: RunStatus, is_held: bool) -> tuple[str, ...]:
    state = "cancelled" if run.is_cancelled else run.state
    kind = "publication of" if run.is_publication else "submission of"
    kind = "held publication of" if is_held else kind
    labels = (f"<code>{escape(f'{k}={v}')}</code>" for k, v in run.labels.items())
    return (
        _format_run_link(run.id),
        _format_badge(_STATE_TONES.get(run.state, "unknown"), state),
        _format_badge(run.gate, describe_gate(run.gate, run.is_weakened)) if run.gate else "",
        f"{kind} {escape(run.component)}" if run.component else "the head",
        escape(run.submitter),
        _format_time(run.submitted_at),
        " ".join(labels),
    )


def _format_badge(tone: str, text: str) -> str:
    return f'<span class="badge {escape(tone)}">{escape(text)}</span>'


def _format_report_link(project: str, run_id: str, text: str, **fragment: str) -> str:
    """An empty `base` shows the whole report."""
    query = urlencode({"base": "", "pending_of": project})
    address = f"../../runs/{quote(run_id, safe='')}/page?{query}#{urlencode(fragment)}"
    return f'<a href="{escape(address)}">{escape(text)}</a>'


def _format_run_link(run_id: str) -> str:
    return f'<a href="../../runs/{quote(run_id, safe="")}/page">{escape(run_id)}</a>'


def _format_time(seconds: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M UTC", time.gmtime(seconds))


def _format_table(
    title: str, headings: Sequence[str], rows: Iterable[Sequence[str]], chart: str = ""
) -> str:
    """On a narrow screen, each cell shows its `data-label` in place of the heading."""
    rows = list(rows)
    body = "".join(
        "<tr>"
        + "".join(f'<td data-label="{h}">{c}</td>' for h, c in zip(headings, row, strict=True))
        + "</tr>"
        for row in rows
    )
    head = "".join(f"<th>{heading}</th>" for heading in headings)
    has_counts = tuple(headings[1:]) == tuple(COUNT_HEADINGS.values())
    opening = "<table class=counts>" if has_counts else "<table>"
    table = f"{opening}<thead><tr>{head}</tr></thead><tbody>{body}</tbody></table>"
    if len(rows) > _UNFOLDED_ROW_COUNT:
        table = f"<details><summary>{format_count(len(rows), 'row')}</summary>{table}</details>"
    return (
        f"<section><h3>{title}</h3>{chart}{table if body else '<p class=muted>None.</p>'}</section>"
    )
