"""Models with one busy topic, and edits of a single party of it or of all."""

import json

from benchmarks.company.costly.busy_topics import build_mutual_blockers, build_two_fan_outs


def _list_steps(document, kind, target):
    operations = (o for s in document["services"].values() for o in s["operations"].values())
    return [step for o in operations for step in o["steps"] if step.get(kind) == target]


def _add_field(document, topic):
    document["topics"][topic]["fields"]["station"] = "string"
    for step in _list_steps(document, "publish", topic):
        step["values"]["station"] = "FM"


def _remove_step(document):
    del document["services"]["camera"]["operations"]["handle"]["steps"][0]


def _remove_publishes(document):
    for service in document["services"].values():
        service["operations"]["cast"]["steps"] = [{"return": "ok"}]


def _change_values(steps, member, **values):
    for step in steps:
        step[member] |= values


EDITS = {
    "step before two fan-outs": (build_two_fan_outs, _remove_step),
    "field of a fan-out": (build_two_fan_outs, lambda d: _add_field(d, "alerts")),
    "field of blocked publishers": (build_mutual_blockers, lambda d: _add_field(d, "votes")),
    "value of each publisher": (
        build_mutual_blockers,
        lambda d: _change_values(_list_steps(d, "publish", "votes"), "values", song_id="ANTHEM"),
    ),
    "value of each subscriber": (
        build_mutual_blockers,
        lambda d: _change_values(_list_steps(d, "update", "charts"), "set", votes="row.votes + 2"),
    ),
    "no publisher": (build_mutual_blockers, _remove_publishes),
}


def load_releases(edit_name, size, loader):
    """Return the base and the edit, each with one file for each service."""
    build_document, edit_document = EDITS[edit_name]
    base, edit = (json.loads(json.dumps(build_document(size))) for _ in range(2))
    edit_document(edit)

    def load_files(document):
        services = document.pop("services").items()
        files = {f"{name}.json": {"services": {name: each}} for name, each in services}
        files["shared.json"] = document
        return loader.load({name: json.dumps(each).encode() for name, each in files.items()})

    return load_files(base), load_files(edit)
