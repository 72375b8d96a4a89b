# Advice as data

All labels are model-labelled.

## The problem

A reason was prose, so nothing tested it. One advised a mark that the call already had, and one a change of identity that paid twice. `explain` knew
none of the 82 codes with which a lint's reason ends, a hazard pointed only at its operation, and a reason that said "`accept` this" did not
say how: the entry needs the kind `repeats-test` under the requirement `race_freedom`, which no output showed.

## Options

| Option | Result |
|---|---|
| A patch for every advice | Not built. Most advice for a faulty design moves steps, and the lint does not know which order the code can have. |
| Parse the sentence in the test | Not built. It has no step, and tests the parser. |
| **One key and value, where a correct design needs only a declaration** | An `Edit` holds its sentence, so the reason and the data cannot differ. |

An edit addresses a step by its index, which the report locates, and any other declaration by its path. A position of a table or an external would
make a section depend on more files. For the same reason, an obligation cites no step of another operation's blocker: each edit of that service would
build the sections of all that it blocks again. The `accept` entry is derived when a report is rendered, and costs no bytes.

## Results

`tests/report/test_advice.py` takes each correct model of `tests/bugs` that is not labelled proven today, and applies what the report prints.

| Settled by | Models |
|---|---|
| its edits, which give a proof (one needs a second round, at the sender) | 19 |
| the printed `accept`, which gives `accepted` and no proof | 12 |

The 12 have advice in prose only: other steps, a `compensates` whose step the checker cannot choose, or names for namespaces. Nothing tests that prose.
Most of the lints have no edit, since no correct model in the tests reaches them.

Applying the edits to faulty models found two faults:

- `ignored-miss` advised to bind the result of the update and return it. That is no mark, so it would hide a real fault from the proof's list and from
  the gate. It now advises `bookkeeping`. The lint still takes a returned result as a test.
- The advice to give `idempotency` the key of a coarse inbox proved a lost deposit, and the gate said "1 better". It counted that key as a weakening only beside a
  keyed call or a `required` step. Now an insert or a conditional update without the identity counts too, and so does a callee.

Of 880 faulty obligations that are labelled `unknown` or `not_proven`, 95 have an edit. It proves 92, each time by a trusted declaration that the gate shows.

## Facts that a construct drops

Under `durable` or `dead_letters`, a reason asked for a `routing` that was declared. Setting the weakest value in its place would disprove a consumer that waits for
its workflow. So the fact stays absent, and the report says which construct ignores it, and gives the fix. The sentence of the reason still calls it undeclared.

## A test for one kind of input

`deferred-write` asked whether a change can end a test for *some* input, and whether it can follow the test for *some* input. A handler of
several commands met the two with different commands. Both are now asked for each value of the one list field that the condition compares.
