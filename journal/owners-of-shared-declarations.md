# The head holds no copy of another component's declaration

## Problem

A component may repeat a topic or an external, so that `check` works in its repository. Copies must agree, so one copy kept the first declarer from ever changing
the declaration. With two declarers, neither could declare its runtime facts.

## Options

| Option | Result |
|---|---|
| Record owners in the store, and let the linker prefer the owner's copy | Not built. A model would no longer be its files: `pull` and `check` of a head would give another result than the service |
| Record owners, and drop a copy when the owner's change conflicts with it | Not built. The owner's pull request would be invalid, unless each submission parsed its files before admission |
| Drop a copy as it enters the head | Chosen. The owner stays the only declarer, so nothing has to be recorded, and the rules for an only declarer apply as they are |

A copy is validated first, so its component still learns when it is outdated. It is then replaced with spaces and a comment, which keeps every line number. The
test of safety is the hash of the model: if it changes, as when the copy adds a field or holds an anchor that is used elsewhere, the copy stays. Groups of copies are bisected to find those.

Preferring the publisher of a topic to its first declarer looked right, but any component can add a publisher, and could so take a topic. A publisher's copy now stays beside that of
an earlier subscriber, and only the `owners` of a policy moves a name.
