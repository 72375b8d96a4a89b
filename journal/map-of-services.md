# The map draws the edges of one node at a time

## Problem

The web report had no picture of who sends to whom. The flows company has 420 services, 405 topics, 24 flows and 137 externals, and one topic has 271 subscribers.

## Options

| Option | Result |
|---|---|
| One graph, with a force or a layered layout | Not built. The edges of the busy topics cross the whole picture, and the page may load no library. `graph` already writes DOT for those who want it |
| A named chip for each node | Kept up to 80 nodes. 986 names would fill several screens |
| A tile for each node, grouped by owner, and the neighbours of the selection with their edges | Chosen. All services fit 550 pixels of height at a width of 1,400, and each edge that is drawn can be followed |

The nodes are entries of the report's list, so its filter, its keys and its addresses work for them, and the 986 tiles add no tab stop. A symbol repeats each colour.
The edges come from the `targets` of the summaries, so the page carries no further data, and the report of an earlier run has a map too.

On a machine with a load of 50, the page of the company (47 MB) opens on the map in 1.9 s, and a key selects the next node in 0.1 s. The 563 tiles with obligations of their own had the worst verdicts of the JSON.
