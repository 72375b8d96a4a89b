"""The first members of a report, which suffice for an exit code. This imports nothing heavy."""

from collections.abc import Iterable, Iterator

import msgspec

from retrycheck.schema.report import ReportedOptions

# The last bytes of every stored report, which occur nowhere else in it.
END_OF_REPORT = b"\n}}\n"
VERDICTS_BY_SEVERITY = ("disproven", "unknown", "proven")

# A run with a base stores this line before the end of the header. It is no part of the report.
START_OF_ROLLOUT = b',\n"rollout":'
END_OF_HEADER = b',\n"obligations":'


class InvalidReportError(Exception):
    pass


class ReportHeader(msgspec.Struct, frozen=True):
    """The members of `Report` with these names."""

    format: int
    model_hash: str
    checker_version: str
    options: ReportedOptions
    summary: dict[str, int]
    effective_summary: dict[str, int] | None = None
    earlier_model_hash: str | None = None
    date: str | None = None

    def __post_init__(self) -> None:
        if not all(set(VERDICTS_BY_SEVERITY) <= s.keys() for s in (self.summary, self.counts)):
            raise ValueError(f"`summary` must have the members {', '.join(VERDICTS_BY_SEVERITY)}")

    @property
    def has_findings(self) -> bool:
        """False for the report of a release that recorded one violation for each obligation."""
        return self.effective_summary is not None

    @property
    def counts(self) -> dict[str, int]:
        """The number of obligations of each effective verdict, which decide the exit code."""
        return self.summary if self.effective_summary is None else self.effective_summary

    def has_model_of(self, base: "ReportHeader") -> bool:
        """Return whether `base`, which an earlier release may have written, has the same model."""
        is_other_release = base.checker_version != self.checker_version
        return base.model_hash == self.model_hash or (
            is_other_release and base.model_hash == self.earlier_model_hash
        )


def decode_header(content: bytes) -> ReportHeader:
    """Decode the first line of a report as `report.build` writes it, or all of any other layout."""
    end = content.find(END_OF_HEADER)
    try:
        return msgspec.json.decode(content if end < 0 else content[:end] + b"}", type=ReportHeader)
    except (ValueError, RecursionError) as error:
        raise InvalidReportError(f"not a JSON report: {error}") from error


def append_members(blocks: Iterable[bytes], members: bytes) -> Iterator[bytes]:
    """Add those of the JSON object `members` to the JSON object in `blocks`."""
    tail = b""
    for block in blocks:
        if b"}" in block:
            yield tail
            tail = b""
        tail += block
    yield b"%b,\n%b\n" % (tail[: tail.rfind(b"}")], members[1:])


def format_summary(header: ReportHeader) -> str:
    """Return a line such as "12 obligations: 1 disproven, 0 unknown, 11 proven"."""
    counts = (f"{header.summary[verdict]:,} {verdict}" for verdict in VERDICTS_BY_SEVERITY)
    line = f"{format_count(sum(header.summary.values()), 'obligation')}: {', '.join(counts)}"
    accepted_count = header.counts.get("accepted")
    return f"{line}; {accepted_count:,} not proven but accepted" if accepted_count else line


def format_count(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"
