# Bug: finding hides finding

- Found by an independent test of the gate, by a model.
- A known finding hid a second call, a target of the same name, or a loss behind an observation.
- A key had only a kind and a bare name. It gains a namespace and a part. Each further finding costs a search.
- Tests: tests/bugs/gate.
