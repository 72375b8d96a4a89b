"""Applies to the text of a model what its report advises, as a user would."""

import json

import yaml

from retrycheck.report.formats.wording import iter_notes
from retrycheck.report.view import create_view
from tests.support.reports import render_files
from tests.support.rewrites import parse_document


def check_text(text, name):
    """Return the JSON report of the obligation `name`, and its items."""
    report_json = render_files({"model.yaml": text.encode()}, select=(name,))
    view = create_view(report_json, None)
    return report_json, view, [item for item in view.all_items if item.id == name]


def _find_path(node, location):
    """Return the keys that lead to the innermost mapping that starts at `location`."""
    if isinstance(node, yaml.ScalarNode):
        return None
    is_mapping = isinstance(node, yaml.MappingNode)
    children = [(k.value, v) for k, v in node.value] if is_mapping else enumerate(node.value)
    for key, child in children:
        if (path := _find_path(child, location)) is not None:
            return (key, *path)
    position = (node.start_mark.line + 1, node.start_mark.column + 1)
    return () if is_mapping and position == (location.line, location.column) else None


def apply_edits(text, obligation):
    document = parse_document(text)
    for edit in obligation.edits:
        path = edit.path
        if edit.step is not None:
            location = obligation.step_locations[f"{edit.step.operation}#{edit.step.index}"]
            path = (*_find_path(yaml.compose(text), location), *path)
        parent = document
        for key in path[:-1]:
            if isinstance(parent, dict) and not isinstance(parent.get(key), dict | list):
                parent[key] = {}
            parent = parent[key]
        parent[path[-1]] = yaml.safe_load(edit.value)
    return json.dumps(document, indent=1)


def apply_acceptances(text, view, items):
    document = parse_document(text)
    for item in items:
        service, _, name = item.id.rpartition("/")[0].partition(".")
        entries = document["services"][service]["operations"][name].setdefault("accept", [])
        for note in (each for each in iter_notes(view, item) if each.label == "accept"):
            entries += yaml.safe_load("\n".join(note.yaml_lines))["accept"]
    return json.dumps(document, indent=1)
