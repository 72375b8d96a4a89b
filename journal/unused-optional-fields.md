# An optional field that nothing uses

## Problem

A topic usually gains a field as `optional`, before any service sets or reads it. That replaces the input of each subscriber and each publish, which now sends `null`. Slices drop such a field, so no check ran, but every lint, collision and context
of those services was computed again. In an independently written company, this edit cost the planner 86 CPU-seconds for the busiest topic, and 21 to 37 for an ordinary one. One edit in twenty was of that kind.

## Options

| Option | Result |
|---|---|
| Record which fields a lint reads | Not built. Operations reach the analyses as plain values, and many lints list all fields. Collisions and contexts would still run again |
| Hide each unread field from the lints | Rejected [before](cost-of-an-edit.md): a field that publishers set tells some lints that two messages differ |
| Remove the field before compiling | The model's hash covers the compiled steps, and no release may change it |
| Remove it in the loader | `conform` and the rollout check must see the declared fields |
| Remove it at the start of a plan, only if it is `null` in every message | Chosen: `planner/unused_fields.py` |

The field must be optional, unset by every publisher, and absent from all expressions, identities, keys of requirements and facts, and `once_per`. The topic must have a publisher in the model, and not be `open`: otherwise the field is the only
sign of what messages from outside can differ in. A service that equals its previous version after the removal is that version, so the plan is the parent's.

With such a field added to each topic of about 770 test models, all verdicts are equal with and without the removal, and each counterexample replays on the declared model.

Scanning only the edited services is not enough: a field can become optional while the publishers that set it stay as they are. A topic that gains its first optional field therefore scans all services.

## Left

A field that a publisher sets, or a further literal of a list, still repeats the lints of all users of its topic.
