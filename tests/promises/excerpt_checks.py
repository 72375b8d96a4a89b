"""The promise that an excerpt says what the whole reports say. It needs no model."""

import functools
import json

from tests.promises.violations import Promise, Violation

_CACHED_REPORT_COUNT = 64
# An excerpt has only some entries of these members. The value is the depth of an entry.
_ENTRY_DEPTHS = {
    **dict.fromkeys(("exposed_steps", "exempt_steps", "unchecked_steps"), 2),
    **dict.fromkeys(("blocker_set_ids", "blocker_sets"), 1),
}


def check_excerpts(history, runs):
    """Compare each excerpt with the recorded reports, if the history has them yet."""
    report_digests = {run.id: digest for run in runs for digest in run.list_report_digests()}

    @functools.lru_cache(_CACHED_REPORT_COUNT)
    def read_report(run_id):
        return json.loads(history.read_blob(report_digests[run_id]))

    for exchange in (e for run in runs for e in run.exchanges if e.excerpt):
        run_ids = {"report": exchange.run_id, "base": exchange.selection.get("base")}
        if set(run_ids.values()) - {None} <= report_digests.keys():
            reports = {member: read_report(id_) for member, id_ in run_ids.items() if id_}
            excerpt = json.loads(history.read_blob(exchange.excerpt))
            for error in list_excerpt_errors(exchange.selection, excerpt, reports):
                message = f"{exchange.run_id} with {exchange.selection}: {error}"
                yield Violation(Promise.EXCERPT_EQUALS_THE_REPORT, message)


def _get_service(obligation):
    return obligation["id"].partition(".")[0]


def _select_services(report, is_selected):
    return {
        "obligations": [o for o in report["obligations"] if is_selected(_get_service(o))],
        "services": {name: item for name, item in report["services"].items() if is_selected(name)},
    }


def _split_entries(report):
    """Return `report` with its innermost objects of entries emptied, and the entries by path."""
    entries = {}

    def remove_entries(value, path, depth):
        if depth > 1:
            return {key: remove_entries(v, (*path, key), depth - 1) for key, v in value.items()}
        entries.update(((*path, name), entry) for name, entry in value.items())
        return {}

    members = report.keys() & _ENTRY_DEPTHS.keys()
    emptied = {name: remove_entries(report[name], (name,), _ENTRY_DEPTHS[name]) for name in members}
    return report | emptied, entries


def _list_entry_errors(entries, whole, other, covered):
    """`entries` are those of an excerpt, `whole` those of its report, `other` those of the pair."""
    for path, entry in entries.items():
        if whole.get(path) != entry:
            yield f"has another {path} than the whole one"
        elif path[0] == "blocker_set_ids" and ("blocker_sets", *entry) not in entries:
            yield f"omits the set that {path} cites"
    for path in whole.keys() - entries.keys():
        is_covered = path[-1].partition(".")[0] in covered
        if is_covered or other.get(path) != whole[path]:
            yield f"omits {path}"


def list_excerpt_errors(selection, excerpt, reports):
    """`reports` maps the members `report` and `base` of `excerpt` to the whole reports."""
    covered = set(excerpt["services"])
    wholes = {member: _split_entries(report) for member, report in reports.items()}
    included_paths = []
    for (member, (report, whole)), (_, other) in zip(
        wholes.items(), reversed(wholes.values()), strict=True
    ):
        # The check of a deployment depends on the base, and so is in no whole report.
        content = dict(excerpt.get(member) or {})
        content.pop("rollout", None)
        content, entries = _split_entries(content)
        included_paths.append({path for path in entries if other.get(path) == whole.get(path)})
        if content != report | _select_services(report, covered.__contains__):
            yield f"its {member} is not the whole one restricted to {sorted(covered)}"
        for error in _list_entry_errors(entries, whole, other, covered):
            yield f"its {member} {error}"
    # The gate would take an equal entry that only one excerpt has for a change.
    for path in sorted(included_paths[0] ^ included_paths[-1]):
        if path[0] != "blocker_sets":
            yield f"only one of its reports has the unchanged {path}"
    omitted = [_select_services(r, lambda name: name not in covered) for r in reports.values()]
    if omitted[0] != omitted[-1]:
        yield f"the reports differ outside {sorted(covered)}"
    if selection.get("include_unproven"):
        for obligation in omitted[0]["obligations"]:
            if obligation["verdict"] != "proven":
                yield f"it omits {obligation['id']}, which is {obligation['verdict']}"
