"""Number the entries of a class's history, and the labels that they count.

A publish or a deduplicated call whose key is constant for a class is a repeat ever after its first
execution, so the idempotency monitor need not remember that execution. Of several such steps with
one target, key and label, at most one does work, so they share one entry of the total. This
excludes a key that can be `null`, a step with a compensation, a provider whose stored calls can
change or vanish, and a slice with a poller or a continuation.
"""

from collections.abc import Collection, Hashable

from retrycheck.search.kernel.tables import NONE, Entry
from retrycheck.search.lowering.builders import Numbering, TableBuilder
from retrycheck.search.native.records import Table
from retrycheck.semantics.properties.labels import Label


class Entries:
    """After `REJECTION_ENTRY` and `ABANDONMENT_ENTRY`, one without a label marks a step."""

    def __init__(self) -> None:
        self._entries: list[tuple[Label | None, bool]] = [(None, False), (None, False)]
        self._first_entries: dict[Hashable, int] = {}

    def __len__(self) -> int:
        return len(self._entries)

    def get_mark(self, owner: Hashable) -> int:
        """Return the entry without a label that `owner` has."""
        if owner not in self._first_entries:
            self._first_entries[owner] = len(self._entries)
            self._entries.append((None, False))
        return self._first_entries[owner]

    def get_entries(
        self, owner: Hashable, labels: tuple[Label, ...], is_denied: bool = False
    ) -> int:
        """Return the first of consecutive entries for `labels`. Equal owners share them."""
        if (key := (owner, labels, is_denied)) not in self._first_entries:
            self._first_entries[key] = len(self._entries)
            self._entries += ((label, is_denied) for label in labels)
        return self._first_entries[key]

    def list_labels(self) -> list[Label]:
        """Return the labels in the order of their numbers, which has those of work first."""
        labels = dict.fromkeys(label for label, _ in self._entries if label is not None)
        return sorted(labels, key=lambda label: not label.is_work)

    def build_table(self, polled_tables: Collection[str]) -> Table[Entry]:
        numbers = {label: number for number, label in enumerate(self.list_labels())}
        rows, targets = TableBuilder(Entry, label=NONE), Numbering()
        for label, is_denied in self._entries:
            if label is None:
                rows.add_row()
                continue
            rows.add_row(
                label=numbers[label],
                target=targets.get_number((label.kind, label.target)),
                is_polled=label.kind not in ("call", "publish") and label.target in polled_tables,
                is_denied=is_denied,
            )
        return rows.build_table()
