# The targets of lost work

## Problem

A search closes the target of each loss and runs again. Two orders of discovery gave different sets in 4 of 29 wide checks, so a harmless
edit could show new findings. The kernel, the solver and the search without reductions agreed on all 108 small faulty models, which hid it.
A simulation then followed every order of discovery on random handlers, in which a run without faults can also do no work: 46 of 174 had several sets.

## Options

| Option | Result |
|---|---|
| Let closed work still need its complete total, as under `atomic` | 37 of 174. Alternatives remain: closing either of two branches, or the observations, excuses one loss. |
| Report each target that any execution is blamed on | Needs the blame inside the kernel and the solver. Not built. |
| Close all targets, and open each in a fixed order unless that admits a violation | A function of the executions alone. By itself it would blame the work that was done as often as the lost one. |
| The first and the third (chosen) | Closing work that was done no longer excuses other work, so the targets that stay closed are the lost ones. It still excuses an observation, as before: work that follows the wrong answer is blamed itself. |

The third needs no search for each target. The known traces decide which targets stay closed, and one search confirms the rest or adds a trace.
If each trace violates with all other targets closed, as most do, there is no further search.

With four random orders for each of 80 handlers, the discovered sets differed for 2, and the selected ones for none.

## Dropped inputs and surplus work

The same selection now covers both kinds, also if all findings of a kind are only possible, as those of a dropped input usually are. Its confirming search
starts from later rows and includes the longer lists, as the first search does: on the declared rows alone, it could have opened a target whose violation needs later ones.

The first version opened the targets of surplus work in the order of their steps. Of two exclusive steps, a single execution blames the first by name, so that would have
changed findings that an `accept` names. They are opened in the order of their names.

With four random orders for each of 80 handlers, neither the discovered nor the selected targets of these two kinds differed. So that test shows only that the selection does no harm to them.

## Limits

The discovered set stands if only some findings of a kind need an absent fact, or a search reaches a limit.
