"""Tombstones that expire while the input which they must stop can still be retried."""

from collections.abc import Iterator

from retrycheck.lints.remote_marks import is_guarded_by
from retrycheck.model.steps import Delete, Insert, Update
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.schema.facts import Fact
from retrycheck.slices.values import Hazard


def iter_expiring_tombstones(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    facts = relations.facts
    for table, retention, peer in _iter_tombstones(profile, name):
        early_path, window_path = (
            ("operations", name, "early_inputs"),
            ("operations", peer, "retry_window"),
        )
        window = facts.get(window_path)
        if facts.get(early_path) == "excluded":
            fact = Fact(early_path, "excluded")
        elif isinstance(window, int) and window < retention:
            fact = Fact(window_path, window)
        else:
            reason = (
                f"Its row of {table} must stop an input of {peer} that it has overtaken, but can "
                f"expire before the last attempt of that input. Raise the `retention` of {table} "
                f"above the `retry_window` of {peer}."
            )
            missing_facts = (window_path,) if window is None else ()
            yield Hazard(name, "keeps_tombstone", table, reason, missing_facts)
            continue
        yield Hazard(name, "keeps_tombstone", table, "", consumed_facts=(fact,))


def _iter_tombstones(profile: ServiceProfile, name: str) -> Iterator[tuple[str, int, str]]:
    """Yield a table with its `retention`, and a peer whose insert a row of that table prevents.

    `name` inserts that row, and would have changed the row that the peer inserts.
    """
    footprint = profile.footprints[name]
    inserts = [step for step in footprint.steps if isinstance(step, Insert)]
    for mark in inserts:
        if (retention := profile.service.tables[mark.table].retention) is None:
            continue
        changed = {
            step.table
            for step in footprint.steps
            if isinstance(step, Update | Delete) or (step is mark and mark.on_conflict == "update")
        }
        writers = {peer for table in changed for peer, _ in profile.table_writers[table]}
        for peer in sorted(writers - {name}):
            flow = profile.get_data_flow(peer)
            rows = [step for step in flow.steps if isinstance(step, Insert)]
            is_inbox = any(
                step.table == mark.table and step.bookkeeping and step.values == mark.values
                for step in rows
            )
            if not is_inbox and any(
                step.table in changed and is_guarded_by(flow, step, mark.table)
                for step in rows
                if step.table != mark.table or step.on_conflict != "update" or step.where
            ):
                yield mark.table, retention, peer
