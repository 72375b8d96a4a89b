# Edits that no verdict shows

Labels are model-labelled.

## Problem

Three kinds of faulty pull request passed the gate. Two concern an external without `once_per`, whose obligation is unknown before and after the edit,
and whose findings were compared by the call and its key alone: a watchdog that resends through an existing call, and a charge that moves ahead of its claim.
The third moves inputs between two operations by a condition with arithmetic, which the rollout evaluated as "either way" in both releases.

## Further calls

| Option | Judgement |
|---|---|
| Fail for each edit of an operation on the way, as for a search that has a finding | Sound, but an added log call would fail. |
| List the upstream steps in the obligation of each undeclared external | One walk of the company for each external, repeated by most edits. A model of the last release has no declaration at all. Not built. |
| Put the guards of each send into the summary of its operation | Every report grows, also where all externals are declared. Not built. |
| **Compare the two models, beside the rollout** | It costs nothing without an undeclared external, and reads only the edited operations and their receivers. Against a JSON report an edit of steps is a weakening already. |

A *source* is a call of the external, or a step that leads to one. Each source of the edit needs one of its own in the base, for the same input, whose guards it keeps: the conjuncts
of its path, the claims and locks, and the writes that record what those test, with their order. A new write that can reset a tested cell counts too. The result is
a weakening, since an `accept` of the question would hide a finding.

On the 250 or so gate cases, the first version alarmed on ten whose other changes exit 0. Three renamed an external, which the comparison of reports already judges; they pass now. Two fail the gate for
another reason. In five, a new send or job does lead to an undeclared call, so their externals got `once_per: step`.

## Moved inputs

A solver could decide whether one condition implies another, but not whether a result or a row is the same for two operations. So the rule is syntactic, over the same
conjuncts: a step that only gains conjuncts gains no input, and one that only loses conjuncts loses none. Any other change may do both. A loss in one operation
beside a gain in a related one is unknown, unless both compare one field with literals, which is decided by values as before. No safe edit of `tests/rollout/edits` alarms.
