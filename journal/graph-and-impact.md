# The graph of a model, and the impact of a change

## Problem

Nothing listed the publishers and subscribers of a topic, so the owner of a topic could not tell whom to ask before an edit.

## Options

| Option | Result |
|---|---|
| Read the relations of the planner | Rejected without a prototype. They need the plan of every service, which takes tens of seconds for a company, and lack positions. |
| Read a report, and list the proofs that consumed a fact | The web report does that already. It needs a run, and says nothing of a fact that no proof has consumed yet. |
| Walk the steps of the loaded model (chosen) | On the flows company of seed 3, on a busy machine: `impact` 1.8 s, and 1.0 s with the cached load; `graph` 1.0 s. |

The whole graph has 4,167 edges even with services in place of operations, and Mermaid draws 500 by default. So `graph` has `--from` and
`--depth`, and says so when it passes that limit.

`impact` follows sends in both directions, since a publisher's proof depends on its subscribers, and a subscriber's on the values that it is sent.
It does not follow shared tables or alternate directions: through the busy topics, that closure is most of the company for any name.
