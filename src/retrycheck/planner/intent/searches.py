"""Decides the declarations that no rule covers."""

import dataclasses

from retrycheck.planner.intent.scopes import find_scope
from retrycheck.planner.intent.verdicts import IntentVerdict
from retrycheck.planner.intent.views import RunView
from retrycheck.slices.results import create_unknown


def decide_by_search(view: RunView, verdict: IntentVerdict, obstacle: str) -> IntentVerdict:
    """Return `verdict` with a result. `obstacle` is a clause that says why no rule applies.

    No engine searches several services, so the result is unknown.
    """
    reason = f"It needs a search of several services, which this release lacks: {obstacle}."
    return dataclasses.replace(
        verdict,
        result=create_unknown("unsupported_feature", reason),
        scope=find_scope(view, verdict),
    )
