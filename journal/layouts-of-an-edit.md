# The loader solved all derived values for each edit

## Problem

An independently written company derives keys in 403 of its 420 services. Each load took 0.65 s, even for a comment: it unified 12,208 pairs of slots, and listed all 1,198 tags again after each union at an external. A changed layout then widened all services again, for 0.4 s more.
The generated companies have no `derive`, so no benchmark showed it.

## Changes

| Change | Seconds of a load |
|---|---|
| Before | 0.64 to 1.27 |
| The tags of a class are merged with it, and containment is searched from the argument. A service is widened again only if a layout that it has read changes | 0.09 to 0.15 for a changed interface; 0.39 for a field of a topic |
| A service is reduced to the slots that others can name. The solution is kept by the digests of those interfaces | 0.015 to 0.05, if the edit keeps the interface, as 8 of 12 did |

8,000 random edits of five services gave the same models and the same diagnostics as before, with one warm loader.

## Left

A changed interface solves all again. The unions at externals depend on their order, so an incremental solution would have to reproduce that order.
