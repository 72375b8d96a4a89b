"""Words the statements on the tables that lowerings add, in terms of what the user wrote."""

from retrycheck.model.declarations import Table
from retrycheck.model.steps import Read
from retrycheck.semantics.execution.notes import StatementNote
from retrycheck.semantics.traces.phrases import Phrases, join_phrases

# The roles of the tables that a trace omits from its initial rows and its changes.
INTERNAL_ROLES = ("history", "signal", "offsets", "index")


def describe_internal_statement(note: StatementNote, table: Table, phrases: Phrases) -> str | None:
    """Return `None` for a statement that needs no other words."""
    step, name, row = note.step, note.step.table, note.old_row
    match table.role:
        case "history":
            activity = _get_activity(name)
            if not isinstance(step, Read):
                return f"records the result of the activity `{activity}`"
            if row is None:
                return f"starts the activity `{activity}`"
            text = f"skips the activity `{activity}`, which is recorded"
            return join_phrases(text, "with", phrases.format_columns(name, row))
        case "signal" if not step.bookkeeping:
            suffix = "" if note.is_match else ", whose wait has ended"
            return f"sends {phrases.format_row_id(note.row_id)}{suffix}"
        case "signal":
            signal = name.rpartition(" of ")[0]
            if isinstance(step, Read):
                return f"{'still waits' if row is None else 'has waited'} for {signal}"
            return f"times out on {signal}" if note.is_match else f"needs no timer for {signal}"
        case "offsets":
            return (
                "adds its offset to the transaction"
                if note.is_match
                else "has its offset committed"
            )
    return None


def _get_activity(table_name: str) -> str:
    return table_name.removeprefix("history of ").rpartition(" in ")[0]


def describe_internal_step(name: str, table: Table) -> str | None:
    """Return a noun phrase for a statement on the table `name`."""
    if table.role == "history":
        return f"the record of the activity `{_get_activity(name)}`"
    return {"signal": f"the {name}", "offsets": "the commit of its offset"}.get(table.role or "")
