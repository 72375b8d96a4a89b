"""The layouts of derived values cost an edit nothing unless it changes an interface."""

import json
from unittest import mock

from retrycheck.model.constructs import derived_constraints, derived_layouts, widening
from retrycheck.model.loader import ModelLoader

MESSAGE = {"fields": {"id": "string", "note": "string"}, "identity": "id"}


def build_files(count, stored="input.id", sent="input.note"):
    """Each service derives a key for one external, and sends it to a topic of its own."""
    files = {"externals.json": {"externals": {"psp": {"idempotency": "by_key"}}}}
    for index in range(count):
        key = f"derive(charge{index}, input.id)"
        steps = [
            {"insert": "rows", "key": "input.id", "values": {"note": stored}},
            {"call": "psp", "key": key},
            {"publish": f"topic{index}", "values": {"id": key, "note": sent}},
        ]
        stored, sent = "input.id", "input.note"
        service = {
            "tables": {"rows": {"key": "id", "columns": {"note": "string"}}},
            "operations": {"charge": {"request": MESSAGE, "steps": steps}},
        }
        files[f"{index}.json"] = {
            "topics": {f"topic{index}": MESSAGE},
            "services": {f"service{index}": service},
        }
    return {name: json.dumps(document).encode() for name, document in files.items()}


def spy_on(owner, name):
    return mock.patch.object(owner, name, autospec=True, side_effect=getattr(owner, name))


def test_work_of_a_first_load_is_linear():
    counts = []
    for count in (20, 80):
        with spy_on(derived_constraints.SlotClasses, "find_root") as spy:
            ModelLoader().load(build_files(count))
        counts.append(spy.call_count)
    assert 0 < counts[1] < 5 * counts[0]


def test_edit_solves_and_widens_only_what_it_changes():
    loader = ModelLoader()
    base = loader.load(build_files(20)).model
    for edit, is_solved in (
        ({"stored": "input.note"}, False),
        ({"sent": "derive(a, input.id)"}, True),
    ):
        files = build_files(20, **edit)
        with (
            spy_on(derived_layouts._Solver, "__init__") as solver,
            spy_on(widening, "widen_service") as widened,
        ):
            loaded = loader.load(files)
        assert (solver.called, widened.call_count) == (is_solved, 1)
        assert loaded == ModelLoader().load(files)
        undone = loader.load(build_files(20)).model
        assert all(service is base.services[name] for name, service in undone.services.items())
