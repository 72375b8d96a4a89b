"""The pages of a run without a report, and of an error."""

from collections.abc import Mapping
from html import escape

from retrycheck.report.web.documents import RELOAD_SCRIPT, render_document

_PROGRESS_LABELS = {
    "elapsed_seconds": "Seconds elapsed",
    "state_count": "States explored",
    "states_per_second": "States per second",
    "frontier_count": "States in the frontier",
    "worker_count": "Workers in large searches",
}
_ERROR_TEXTS = {
    "unauthorized": (
        "Sign in with a valid token",
        "Reload this page, and enter any user name and your token as the password. An "
        "administrator creates one with <code>retrycheck admin create-token</code>.",
    ),
    "forbidden": (
        "This token may not read this page",
        "Ask an administrator for a token with the scope <code>read</code>, and sign in with it.",
    ),
    "not_found": (
        "Not found",
        "Check the address, and that it names the right service. <code>retrycheck runs</code> "
        "lists the runs and their projects.",
    ),
    "invalid_base": (
        "The base cannot be compared",
        "Remove <code>?base=</code> from the address, or name a finished run in it.",
    ),
    "invalid_request": ("The address is invalid", "Correct it, or remove its query."),
}
_DEFAULT_ERROR_TEXTS = (
    "The service cannot show this page now",
    "Reload it in a moment. If this persists, tell the service's administrator.",
)


def render_status_page(
    run_id: str, state: str, progress: Mapping[str, float] | None, error: str | None
) -> bytes:
    """Return a page that reloads itself until the run has a report or an `error`.

    `progress` has the members of `RunProgress` in the HTTP API.
    """
    if error is not None:
        content = f"<pre>{escape(error)}</pre>"
    else:
        content = "" if progress is None else _format_progress(progress)
        content += '<p class="muted">This page shows the report as soon as the run has ended.</p>'
        content += f"<script>{RELOAD_SCRIPT}</script>"
    return render_document(f"{run_id} is {state}", content)


def render_error_page(status: int, code: str, message: str) -> bytes:
    title, advice = _ERROR_TEXTS.get(code, _DEFAULT_ERROR_TEXTS)
    details = f'<p class="muted">Status {status}, <code>{escape(code)}</code></p>'
    return render_document(
        title, f'<p class="reason">{escape(message)}</p><p>{advice}</p>{details}'
    )


def _format_progress(progress: Mapping[str, float]) -> str:
    completed, total = int(progress["completed_check_count"]), int(progress["check_count"])
    # The later members describe only large searches, which most runs lack.
    names = (
        _PROGRESS_LABELS
        if progress["state_count"] or progress["worker_count"]
        else ["elapsed_seconds"]
    )
    rows = (f"<dt>{_PROGRESS_LABELS[name]}</dt><dd>{progress[name]:,.0f}</dd>" for name in names)
    return (
        f"<label>{completed:,} of {total:,} uncached checks have a result"
        f'<progress value="{completed}" max="{max(total, 1)}"></progress></label>'
        f"<dl>{''.join(rows)}</dl>"
    )
