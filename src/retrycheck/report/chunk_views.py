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
        is_unproven = [item.verdict != "proven" for item in self.outline.obligations.values()]
        if not any(is_unproven):
            return []
        items = msgspec.json.decode(b"[%b]" % self._read_items(), type=list[msgspec.Raw])
        return list(map(decode_shown_obligation, itertools.compress(items, is_unproven)))

    def _read_items(self) -> bytes:
        return self._read_content().removeprefix(ITEM_SEPARATOR)
