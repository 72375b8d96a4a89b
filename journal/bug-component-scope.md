# Bug: component scope

- Found by an independent test of the gate, by a model.
- A component's token could declare facts, operations and bounds for others (K27).
- Only extensions of declarations were refused. `ownership.py` now compares with the other components and the head. Files that are already in a head stay until their component is published again.
- Tests: tests/service/test_projects.py.
