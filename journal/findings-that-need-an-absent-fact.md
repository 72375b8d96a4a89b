# A possible finding that no longer needs an absent fact

## Problem

The gate compares findings by kind and target, and a possible finding of the base covers the same possible finding of the edit. That was enough while a seeded bug
was disproven: a disproof where the base has only a possibility is a regression.

Since a trace that may be impossible gives unknown, a real bug can be only *possible*. Against a base without runtime facts, which has a possible finding on the same target
because a fact is absent, such a seeded bug of the generated company passed the gate. `tests/report/test_company_edits.py` checks each seeded bug against that base.

## Decision

An issue records `needs_absent_facts`: whether its possible finding lists missing facts (`report/comparison/issues.py`, commit 710beec8). A known finding that a fact could exclude
does not cover one that the declared facts admit. The first may be an artefact of an incomplete model, and the second is not.

The price is that a pull request which only declares a fact fails, if a finding remains under it. Such a pull request already failed if the finding became a disproof.
The rule covers the obligation's own findings, and not those that block it.

No other option was built, and the rate of alarms was not measured.
