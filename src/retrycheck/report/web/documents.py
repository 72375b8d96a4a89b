"""The head, the style and the security policy that all pages share."""

import base64
import hashlib
import html
from importlib.resources import files
from string import Template

_SCRIPT_NAMES = (
    "elements.js",
    "catalog.js",
    "filters.js",
    "diagram.js",
    "details.js",
    "topology.js",
    "map.js",
    "list.js",
    "application.js",
)


def read_asset(name: str) -> str:
    return files("retrycheck.report.web").joinpath(name).read_text(encoding="utf-8")


def _format_hash_source(content: str) -> str:
    return f"'sha256-{base64.b64encode(hashlib.sha256(content.encode()).digest()).decode()}'"


REPORT_SCRIPT = "\n".join(map(read_asset, _SCRIPT_NAMES))
# A `refresh` header does not reload a page whose address has a fragment.
RELOAD_SCRIPT = "setTimeout(() => location.reload(), 2000);"
_STYLE = read_asset("report.css")
_POLICY = (
    f"default-src 'none'; script-src {_format_hash_source(REPORT_SCRIPT)} "
    f"{_format_hash_source(RELOAD_SCRIPT)}; style-src {_format_hash_source(_STYLE)}; "
    "img-src data:; base-uri 'none'; form-action 'none'; require-trusted-types-for 'script'"
)

# The headers with which a server sends every page.
PAGE_HEADERS = {
    "Content-Type": "text/html; charset=utf-8",
    "Content-Security-Policy": f"{_POLICY}; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-store",
}


def render_head(title: str) -> bytes:
    values = {"policy": _POLICY, "title": html.escape(title), "style": _STYLE}
    return Template(read_asset("head.html")).substitute(values).encode(errors="replace")


def render_document(title: str, markup: str) -> bytes:
    """Return a page without the report's scripts. The caller has escaped `markup`."""
    body = f'<main class="status"><h1>{html.escape(title)}</h1>{markup}</main>\n'
    return render_head(title) + body.encode(errors="replace")
