"""What is decoded of one chunk of obligations or summaries, for all reports that share it."""

import itertools
from collections.abc import Callable
from functools import cached_property

import msgspec

from retrycheck.report.chunks import ITEM_SEPARATOR
from retrycheck.report.outlines import (
    ModelOutline,
    ObligationOutline,
    ServiceOutline,
    create_outline,
)
from retrycheck.report.reading import decode_shown_obligation
from retrycheck.schema.report import ObligationReport
from retrycheck.schema.summaries import ServiceSummary


class ChunkView:
    """`read_content` returns one or more adjacent chunks of one list."""

    def __init__(self, read_content: Callable[[], bytes]) -> None:
        self._read_content = read_content

    @cached_property
    def outline(self) -> ModelOutline:
        items = self._read_items()
        if items.startswith(b"{"):
            obligations = msgspec.json.decode(b"[%b]" % items, type=list[ObligationOutline])
            return create_outline((), obligations)
        services = msgspec.json.decode(b"{%b}" % items, type=dict[str, ServiceOutline])
        return create_outline(services.values(), ())

    @cached_property
    def unproven_obligations(self) -> list[ObligationReport]:
        """They are abridged, and their sets of blockers are not resolved."""
        obligations = self.outline.obligations.values()
        encoded = self._select_obligations([item.verdict != "proven" for item in obligations])
        return list(map(decode_shown_obligation, encoded))

    def list_encoded_obligations(self, prefix: str) -> list[msgspec.Raw]:
        """Return those whose identifier starts with `prefix`."""
        return self._select_obligations([i.startswith(prefix) for i in self.outline.obligations])

    def decode_services(self) -> dict[str, ServiceSummary]:
        return msgspec.json.decode(b"{%b}" % self._read_items(), type=dict[str, ServiceSummary])

    def _select_obligations(self, flags: list[bool]) -> list[msgspec.Raw]:
        if not any(flags):
            return []
        items = msgspec.json.decode(b"[%b]" % self._read_items(), type=list[msgspec.Raw])
        return list(itertools.compress(items, flags))

    def _read_items(self) -> bytes:
        return self._read_content().removeprefix(ITEM_SEPARATOR)
