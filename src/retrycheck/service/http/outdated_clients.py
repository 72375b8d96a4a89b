"""Makes the gate of an earlier client fail for the regressions that it cannot find.

A client compares two excerpts itself, and has no input but their obligations. So the server
compares the reports too, and adds an obligation for its result: a new unknown one for a regression,
and a removed one for a weakening, which `--allow-weakened` excuses. No stored report changes.
"""

from bisect import insort
from http import HTTPStatus

import msgspec
import zstandard
from aiohttp import hdrs, web

from retrycheck.client.compression import decompress_frames
from retrycheck.client.protocol import ComparisonReply, RunStatus
from retrycheck.client.transport import USER_AGENT
from retrycheck.report.reading import LazyReport, decode_obligation_id
from retrycheck.schema.changes import WEAKENING_KINDS, Change, Comparison
from retrycheck.schema.options import is_selected
from retrycheck.schema.report import ObligationReport
from retrycheck.schema.requirements import Bounds, Requirement
from retrycheck.service.errors import RequestError

_ID_PREFIX = "retrycheck.outdated-client/upgrade-to-see-all-"


class _ComparisonOutput(msgspec.Struct):
    comparison: Comparison


def is_outdated_client(request: web.Request) -> bool:
    """The first clients send no `User-Agent`, and accept only Zstandard."""
    agent, encoding = map(request.headers.get, (hdrs.USER_AGENT, hdrs.ACCEPT_ENCODING))
    if agent is None:
        return encoding == "zstd"
    return agent.partition("/")[0] == "retrycheck" and agent != USER_AGENT


def refuse_invalid_base(request: web.Request, base: RunStatus) -> None:
    """After the code `invalid_base`, the first clients pass any weakening."""
    is_first_client = hdrs.USER_AGENT not in request.headers and is_outdated_client(request)
    if is_first_client and base.state == "invalid":
        message = f"the base {base.id} is invalid, and this client cannot judge that: upgrade it"
        raise RequestError(HTTPStatus.UNPROCESSABLE_ENTITY, "outdated_client", message)


def add_regressions(frames: list[bytes], rendered_reply: bytes, has_policy: bool) -> list[bytes]:
    """Return the excerpt `frames`, unchanged if `rendered_reply` has no regression.

    That is a compressed `ComparisonReply` in the format `json`. No option excuses the weakenings
    of a run that `has_policy`.
    """
    reply = msgspec.json.decode(decompress_frames(rendered_reply), type=ComparisonReply)
    changes = msgspec.json.decode(reply.output, type=_ComparisonOutput).comparison.changes
    failures = [c for c in changes if c.is_regression or c.kind == "incomplete"]
    if not failures:
        return frames
    excusable_kinds = () if has_policy else WEAKENING_KINDS
    excerpt = _decode_members(decompress_frames(b"".join(frames)))
    if regressions := [c for c in failures if c.kind not in excusable_kinds]:
        obligation = _create_obligation("regressions", regressions[0])
        excerpt["report"] = _insert_obligation(excerpt["report"], obligation)
    if weakenings := [c for c in failures if c.kind in excusable_kinds]:
        obligation = _create_obligation("weakenings", weakenings[0])
        # The client ignores a removed obligation that `--select` does not match.
        select = LazyReport(excerpt["report"]).header.options.select
        if not (regressions or is_selected(obligation.id, select)):
            status = HTTPStatus.UNPROCESSABLE_ENTITY
            raise RequestError(status, "outdated_client", obligation.reason)
        excerpt["base"] = _insert_obligation(excerpt["base"], obligation)
    return [zstandard.compress(msgspec.json.encode(excerpt))]


def _decode_members(content: bytes | msgspec.Raw) -> dict[str, msgspec.Raw]:
    return msgspec.json.decode(content, type=dict[str, msgspec.Raw])


def _insert_obligation(report: msgspec.Raw, obligation: ObligationReport) -> msgspec.Raw:
    members = _decode_members(report)
    obligations = msgspec.json.decode(members["obligations"], type=list[msgspec.Raw])
    insort(obligations, msgspec.Raw(msgspec.json.encode(obligation)), key=decode_obligation_id)
    return msgspec.Raw(msgspec.json.encode(members | {"obligations": obligations}))


def _create_obligation(id_suffix: str, change: Change) -> ObligationReport:
    return ObligationReport(
        id=_ID_PREFIX + id_suffix,
        verdict="unknown",
        method="rule",
        reason=f"The gate of the server fails for {change.id} ({change.kind}: "
        f"{'; '.join(change.causes)}). This client is of an earlier release, and may not show "
        "that: upgrade it.",
        rule=None,
        cause="unsupported_feature",
        requirement=Requirement(key=()),
        location=change.location,
        bounds=Bounds(),
        consumed_facts=(),
        missing_facts=(),
        dependencies=(),
        coverage=None,
        coverage_facts=(),
        counterexample=None,
        possible_execution=None,
        step_locations={},
    )
