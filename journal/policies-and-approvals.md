# The server enforces a project's policy

## Problem

With its own token, a component published a double charge with three requirements set to `false`. `publish` exited 0, and another component lost four
proofs. `--allow-weakened` was the client's choice, and nobody's approval was recorded. Any remedy must leave the wait of a pull request as it is.

## Where the rules run

| Option | Result |
|---|---|
| On the two loaded models, in a planner | Not built. A pull request would wait for a planner a second time, and formats that the client renders would need another path |
| On the two reports, after their comparison | Chosen. A summary already had opt-outs, acceptances and uses, and gained `owner` and `tier`. Only services whose chunks differ are decoded. The same function serves the renderer, the client, the page, `publish` and `approve` |

A run stores its policy, from the head that admission reads anyway. A project without one pays nothing, and one with a policy pays one indexed read of its approvals.

## When a publication is decided

| Option | Result |
|---|---|
| Save it as pending, and let a background loop promote it | Not built. Every harmless merge would be pending for a moment, and a pending component makes the edits of its neighbours weakenings. Older clients would exit 2 for each merge |
| Check within the request | Chosen. A reply still means "decided". The client repeats a request after 6 s, so the server waits 4 s and then answers 503; the key of the check's run derives from the request, so the retry finds it. The project's lock is held only that long, so a slow check delays no other merge by more |

The check ignores the publisher's options: `select` or `bounds` would have been the simplest way past it. It also ignores pending components, since otherwise one team
could make its neighbours need approvals by leaving a broken file pending. Each pending component is judged when it enters.

Without a policy, a publication takes along every pending component that it makes valid. Under one, that would let a weakening ride in with another team's merge, or
hold that merge for it. So a publication enters only with those that it needs, and each other one is then published by itself.

## What an approval covers

The files alone were the first idea. They would let an approved weakening replace any later content, and cover regressions that appear only against a later head. An
approval therefore names the files, the files that they replace, and a digest of each change. The causes of a worse verdict are not in that digest, as they list
other teams' edits, and would void an approval with every merge.

Tiers have no order in the file. Comparing their rules gives one. Comparing only a service's old and new `tier` missed a renamed service, which the gate accepts as a rename.
Looking only at services whose summaries differ missed a deleted entry of `requires`, which changes the obligations alone.

## Storage

The policy is a column of `projects`, and setting it makes a version. It is thereby in the log, in each server's verified memory and in the compare-and-set of a publication,
with no new code. A table of its own could be hidden by a stale page, and a project would then seem to have no policy. Approvals have a table, since losing sight of one only holds a publication.

## `expires`

| Option | Result |
|---|---|
| The date as an option of the run | Not built. Options key the planner's memos and the reuse of reports, so every model would be planned from nothing each day |
| Apply it when a report is shown | Not built. A JSON report's `effective_summary` would be wrong, or its exit code would change |
| The loader marks expired entries | Chosen. Only a service with such an entry gets another digest. A report has a `date`, and is reused only that day, if the model has any `expires` |

A base is checked on the day of its edit, so an expiry appears in both and fails no pull request. It shows in `status`, and in `check` without a base.

## Cost

The flows company (420 services, no wide handler), one planner and three workers, on a machine with a load of 50. Each edit adds a comment line, which moves a service. The two
settings alternate three times. Seconds are those of the whole command.

| Command | Without a policy: median, worst | With one |
|---|---|---|
| `submit`, 30 times | 0.26, 0.52 | 0.24, 0.34 |
| `publish`, 9 times | 0.32, 0.47 | 0.42, 0.70 |

A held publication took 0.8 s. A review found that a publisher could compute the key of the check, and submit a run without the policy under it first. The check now has a request digest that no submission has.

## The view of a project

Counts and gate outcomes are derived from stored reports on request and kept in memory. Storing them would add a write to each run. Two further renderer processes do that work, and start
on first use. The trend samples ten heads at fixed multiples of its interval, so that later requests find them cached. On that company `status` takes 3.3 s at first, 1.2 s after a
publication and 0.1 s otherwise. It decodes the whole report; counts by chunk would follow the edit, and were left out as no pull request waits for them.

## `check --project`

It compares with the head, as `submit` does: a company always has findings, and without a base every local check would exit 1. It checks the whole model, since an edit can cost
another component its proofs. On that company the first run takes 289 s on three busy cores, and each of three later ones, after a comment, 0.36 to 0.41 s. Results of the
service's cache would shorten the first run, but the API has no route for them.
