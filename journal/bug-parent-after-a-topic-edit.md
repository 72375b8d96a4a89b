# After an edit of a topic, runs undid each other

A planner derives a plan from the kept one whose model is closest. It compared topics by identity, and the loader creates an equal topic anew when it undoes an edit of it.
So the base seemed one declaration further away for good, and a run could start from the previous pull request. On the independent company, a comment took 11.7 CPU-seconds after an edit of a wide handler, all to undo that edit.
Results were right, as any parent gives the same plan. Topics are now compared by value.

The benchmark of the planner missed it, as it ran the base between two edits. A service does not.

Preferring the edit to the base as the parent of a rollout saved nothing: the merged operation differs from both.
