"""Rewrites that add something unrelated to a model, or widen it, and so keep each of its faults.

Each rewrite edits a `Case` in place. A new table, external or field has a name that no model uses.
"""

import json
import re
import zlib

from tests.support.mutated_models import convert_to_list
from tests.support.rewrites import add_flags, iter_blocks, read_case

_STATEMENT_KINDS = ("read", "insert", "update", "delete", "transaction", "publish")
# One more than the conditions whose valuations an analysis enumerated when it passed on a limit.
_FLAG_COUNT = 7


def _iter_handlers(case):
    """Yield the service, the name, the declaration and the identity of each operation."""
    for service in case.list_services():
        for name, operation in service.get("operations", {}).items():
            operation["steps"] = convert_to_list(operation["steps"])
            if poll := operation.get("poll"):
                names = convert_to_list(service["tables"][poll["table"]]["key"])
                names = [*names, *convert_to_list(poll.get("identity", []))]
            else:
                names = convert_to_list(_get_message(case, operation)["identity"])
            yield service, name, operation, [f"input.{each}" for each in dict.fromkeys(names)]


def _get_message(case, operation):
    topic = operation.get("subscribe")
    topic = topic["topic"] if isinstance(topic, dict) else topic
    return operation.get("request") or case.document["topics"][topic]


def _add_table(service, name, key, **options):
    columns = [f"key_{index}" for index in range(len(key))]
    service.setdefault("tables", {})[name] = {"key": columns, **options}


def _add_external(case, name, **options):
    case.document["externals"] = {**(case.document.get("externals") or {}), name: options}


def _prepend_steps(operation, *steps):
    operation["steps"][:0] = steps


def _append_steps(operation, *steps):
    """Put `steps` before a final `return` or `fail`."""
    block = operation["steps"]
    index = len(block) - (bool(block) and not block[-1].keys().isdisjoint(("return", "fail")))
    block[index:index] = steps


def _add_inserts(case, add_steps):
    for service, name, operation, key in _iter_handlers(case):
        _add_table(service, table := f"timeline_of_{name}", key, initial="absent")
        add_steps(operation, {"insert": table, "key": key, "on_conflict": "ignore"})


def _add_calls(case, add_steps):
    for index, (_, _, operation, key) in enumerate(_iter_handlers(case)):
        _add_external(case, target := f"archive_{index}", idempotency="by_key", once_per="step")
        add_steps(operation, {"call": target, "key": key})


def prepend_insert(case):
    _add_inserts(case, _prepend_steps)


def append_insert(case):
    _add_inserts(case, _append_steps)


def prepend_keyed_call(case):
    _add_calls(case, _prepend_steps)


def append_keyed_call(case):
    _add_calls(case, _append_steps)


def prepend_read_only_call(case):
    _add_external(case, "feature_switches", idempotency="read_only")
    for _, _, operation, _ in _iter_handlers(case):
        _prepend_steps(operation, {"call": "feature_switches"})


def add_test_of_row(case):
    """Run each operation only if a row that no step writes says so."""
    for service, _, operation, _ in _iter_handlers(case):
        columns = {"is_switched_on": "bool"}
        _add_table(service, "switches", ["name"], columns=columns, initial="present")
        read = {"read": "switches", "key": "'main'", "as": "main_switch"}
        operation["steps"] = [
            read,
            {"if": "main_switch.is_switched_on", "then": operation["steps"]},
        ]


def add_pause_switch(case):
    """Let each attempt fail while a row says so, which starts false and which no step writes."""
    for service, _, operation, _ in _iter_handlers(case):
        columns, initial = {"is_paused": "bool"}, {"is_paused": False}
        _add_table(service, "pauses", ["name"], columns=columns, initial=initial)
        read = {"read": "pauses", "key": "'main'", "as": "main_pause"}
        _prepend_steps(operation, read, {"if": "main_pause.is_paused", "then": {"fail": "paused"}})


def add_test_of_call(case):
    """Let each attempt fail unless a `read_only` external permits it."""
    options = {"outcomes": ["ok", "denied"], "failed_outcomes": "denied"}
    _add_external(case, "access_control", idempotency="read_only", **options)
    for _, _, operation, _ in _iter_handlers(case):
        test = {"if": "access_answer.outcome == denied", "then": {"fail": "denied"}}
        _prepend_steps(operation, {"call": "access_control", "as": "access_answer"}, test)


def add_test_of_changing_row(case):
    """Like `add_test_of_row`, with a request that changes the row."""
    add_test_of_row(case)
    for service in (each for each in case.list_services() if "switches" in each.get("tables", ())):
        update = {"update": "switches", "key": "'main'", "set": {"is_switched_on": False}}
        request = {"fields": {"switch_request_id": "string"}, "identity": "switch_request_id"}
        service["operations"]["switch_off"] = {"request": request, "steps": update}


def add_test_of_call_with_identity(case):
    """Like `add_test_of_call`, with the identity of the input in the call."""
    add_test_of_call(case)
    for _, _, operation, key in _iter_handlers(case):
        operation["steps"][0]["values"] = {f"part_{index}": part for index, part in enumerate(key)}


def add_age_limit(case):
    for _, _, operation, _ in _iter_handlers(case):
        ending = {"return": "too_old", "abandoned": True}
        if not operation.get("durable"):
            _prepend_steps(operation, {"if": "expired()", "then": ending})


def add_audit_message(case):
    """Start each operation with a message that nothing in the model receives."""
    for index, (_, _, operation, key) in enumerate(_iter_handlers(case)):
        fields = {"audit_id": "string"}
        topics = case.document.setdefault("topics", {})
        topics[f"audit_{index}"] = {"fields": fields, "identity": "audit_id"}
        values = {"audit_id": f"derive(audit, {', '.join(key)})"}
        _prepend_steps(operation, {"publish": f"audit_{index}", "values": values})


def add_shared_statistics(case):
    """Let each operation count its inputs, behind an inbox, in one row that a query returns."""
    for service, name, operation, key in list(_iter_handlers(case)):
        _add_table(service, "statistics", ["name"], columns={"total": "int"}, initial="present")
        _add_table(service, inbox := f"counted_by_{name}", key, initial="absent", bookkeeping=True)
        mark = {"insert": inbox, "key": key, "on_conflict": "ignore", "as": "is_uncounted"}
        update = {"update": "statistics", "key": "'main'", "set": {"total": "row.total + 1"}}
        update["as"] = "is_counted"
        _prepend_steps(operation, {"transaction": [mark, {"if": "is_uncounted", "then": update}]})


def _add_inserts_to_branches(case, is_selected):
    for service, name, operation, key in _iter_handlers(case):
        branches = [step for block in iter_blocks(operation) for step in block if "if" in step]
        blocks = [step.setdefault(part, []) for step in branches for part in ("then", "else")]
        for index, block in enumerate(filter(is_selected, blocks)):
            _add_table(service, table := f"notes_{index}_of_{name}", key, initial="absent")
            block.insert(0, {"insert": table, "key": key, "on_conflict": "ignore"})


def _has_work(block):
    kinds = ("insert", "update", "delete", "publish", "call", "transaction")
    return any(not step.keys().isdisjoint(kinds) for step in block)


def add_insert_beside_work(case):
    _add_inserts_to_branches(case, _has_work)


def move_steps_into_callee(case):
    """Let each subscriber only call a request of its service, which has its steps."""
    for service, name, operation, _ in list(_iter_handlers(case)):
        message = "subscribe" in operation and _get_message(case, operation)
        if message and operation.keys() == {"subscribe", "steps"} and "messages" not in message:
            request = {"fields": message["fields"], "identity": message["identity"]}
            service["operations"][f"{name}_body"] = {
                "request": request,
                "steps": operation["steps"],
            }
            (owner,) = (n for n, each in case.document["services"].items() if each is service)
            values = {field: f"input.{field}" for field in message["fields"]}
            operation["steps"] = [{"call": f"{owner}.{name}_body", "values": values}]


def join_bindings(case):
    """Repeat each read in both branches of a test, so that two steps bind its name."""
    add_flags(case, ["is_urgent"])
    for _, _, operation, _ in _iter_handlers(case):
        for block in list(iter_blocks(operation)) if "poll" not in operation else ():
            block[:] = [
                {"if": "input.is_urgent", "then": [step], "else": [dict(step)]}
                if "read" in step and "as" in step
                else step
                for step in block
            ]


def _expand_updates(case, expand):
    """Replace each plain update by `expand(step, read)`, where `read` binds its row."""
    for service, _, operation, _ in _iter_handlers(case):
        is_plain = "isolation" not in json.dumps(operation)
        for block in list(iter_blocks(operation)) if is_plain else ():
            steps, block[:] = block[:], []
            for step in steps:
                table = service["tables"][step["update"]] if "update" in step else {"unique": False}
                if table.get("unique", True) and step.keys().isdisjoint(("index", "on_error")):
                    read = {"read": step["update"], "key": step["key"], "as": case.create_name()}
                    block += [step] if "fresh" in str(step["key"]) else expand(step, read)
                else:
                    block.append(step)


def read_before_update(case):
    def expand_update(step, read):
        return [step] if "as" in step else [read, {"if": f"exists({read['as']})", "then": [step]}]

    _expand_updates(case, expand_update)


def compare_locked_rows(case):
    """Write the `where` and the `row` of each update as a locked read and an `if`."""
    transactions = ({"steps": s["transaction"]} for s in case.list_steps() if "transaction" in s)
    inner = {id(s) for each in transactions for block in iter_blocks(each) for s in block}

    def expand_update(step, read):
        if "row." not in (text := json.dumps(step)):
            return [step]
        update = json.loads(re.sub(r"\brow\.", f"{read['as']}.", text))
        condition = f"exists({read['as']}) and ({update.pop('where', 'true')})"
        branch = {"if": condition.removesuffix(" and (true)"), "then": [update]}
        branch["else"] = [{"let": {step["as"]: False}}] if "as" in step else []
        steps = [read | {"for_update": True}, branch]
        return steps if id(step) in inner else [{"transaction": steps}]

    _expand_updates(case, expand_update)


def skip_unchanged_rows(case):
    for step in case.list_steps():
        values = step.get("set") if "update" in step and not step.keys() & {"where", "as"} else None
        if values and not re.search(r"row\.|fresh", json.dumps(values)):
            texts = {n: v if isinstance(v, str) else json.dumps(v) for n, v in values.items()}
            step["where"] = " or ".join(f"row.{name} != ({text})" for name, text in texts.items())


def add_soft_deletion(case):
    """Let each update test a flag that no step sets."""
    for table in _list_tables(case):
        table["columns"] = {**(table.get("columns") or {}), "is_purged": "bool"}
        if isinstance(table.get("initial"), dict):
            table["initial"]["is_purged"] = False
    for step in case.list_steps():
        if "insert" in step:
            step["values"] = {**(step.get("values") or {}), "is_purged": False}
        elif "update" in step:
            step["where"] = f"({step.get('where', 'true')}) and not row.is_purged".removeprefix(
                "(true) and "
            )


def _accept_target(operation, target, requirements):
    entries = [{"requirement": r, "target": target, "reason": "Harmless."} for r in requirements]
    operation["accept"] = [*convert_to_list(operation.get("accept", [])), *entries]


def accept_repeated_email(case):
    for index, (_, _, operation, _) in enumerate(_iter_handlers(case)):
        _add_external(case, target := f"newsletter_{index}", idempotency="none", once_per="step")
        _prepend_steps(operation, {"call": target})
        _accept_target(operation, target, ["idempotency"])


def accept_lost_email(case):
    for index, (service, name, operation, key) in enumerate(_iter_handlers(case)):
        _add_external(case, target := f"newsletter_{index}", idempotency="none", once_per="step")
        _add_table(service, table := f"emails_of_{name}", key, initial="absent", bookkeeping=True)
        mark = {"insert": table, "key": key, "on_conflict": "ignore", "as": "is_first_email"}
        _prepend_steps(operation, mark, {"if": "is_first_email", "then": {"call": target}})
        _accept_target(operation, target, ["recoverability"])


def add_logging_flags(case):
    """Start each handler with tests of further Boolean fields, which only select log entries."""
    add_flags(case, flags := [f"logs_detail_{index}" for index in range(_FLAG_COUNT)])
    _add_external(case, "detail_logger", idempotency="none")
    for _, _, operation, _ in _iter_handlers(case):
        if "poll" not in operation:
            condition = " and ".join(f"input.{flag}" for flag in flags)
            entry = {"call": "detail_logger", "bookkeeping": True}
            _prepend_steps(operation, {"if": condition, "then": entry})


def spell_default_handlers(case):
    """Give each step that may have a handler one that fails, as the attempt does without it."""
    for operation in case.list_operations():
        steps = [step for block in iter_blocks(operation) for step in block]
        transactions = ({"steps": step["transaction"]} for step in steps if "transaction" in step)
        inner = {id(s) for each in transactions for block in iter_blocks(each) for s in block}
        for step in steps:
            if "call" in step or "lookup" in step:
                step.setdefault("on_timeout", [{"fail": "timed_out"}])
            elif id(step) not in inner and not step.keys().isdisjoint(_STATEMENT_KINDS):
                step.setdefault("on_error", [{"fail": "errored"}])


def _list_tables(case):
    return [table for each in case.list_services() for table in each.get("tables", {}).values()]


def widen_list_columns(case):
    for table in (each for each in _list_tables(case) if "transitions" not in each):
        for name, type_ in (table.get("columns") or {}).items():
            if isinstance(type_, list) and all(isinstance(value, str) for value in type_):
                table["columns"][name] = "string"


def widen_initial_values(case):
    for table in _list_tables(case):
        if isinstance(table.get("initial"), dict):
            table["initial"] = "present"


def remove_initial_rows(case):
    for table in _list_tables(case):
        table.pop("initial", None)


def add_retention(case):
    externals = (case.document.get("externals") or {}).values()
    for each in (*_list_tables(case), *(e for e in externals if e["idempotency"] == "by_key")):
        if "unique_indexes" not in each:
            each.setdefault("retention", "30d")


def scale_amounts(case):
    """Double each `int` field that an external gets or an update adds, and add a fee of 1."""
    for _, _, operation, key in _iter_handlers(case):
        fields = {} if "poll" in operation else _get_message(case, operation)["fields"]
        names = [name for name, type_ in fields.items() if type_ == "int" or "int" in [*type_][:1]]
        if not (names := [name for name in names if f"input.{name}" not in key]):
            continue
        pattern = re.compile(rf"\binput\.({'|'.join(names)})\b")
        for step in (step for block in iter_blocks(operation) for step in block):
            is_external = "." not in step.get("call", ".")
            values = step.get("values" if is_external else "set") or {}
            for name, value in values.items():
                if isinstance(value, str) and (is_external or f"row.{name}" in value):
                    values[name] = pattern.sub(r"(2 * \g<0> + 1)", value)


def reuse_binding_names(case):
    """Give each handler a branch that no sender selects, and that binds the names of its reads."""
    add_flags(case, ["is_real"])
    for service, _, operation, _ in _iter_handlers(case):
        steps = (step for block in iter_blocks(operation) for step in block)
        reads = {s["as"]: s["read"] for s in steps if "read" in s and "key" in s and "as" in s}
        others = []
        for name, table in reads.items() if "poll" not in operation else ():
            columns = service["tables"][table].get("columns") or {}
            _add_table(service, f"samples_of_{table}", ["name"], columns=columns)
            others.append({"read": f"samples_of_{table}", "key": "'main'", "as": name})
        if others:
            operation["steps"] = [
                {"if": "input.is_real", "then": operation["steps"], "else": others}
            ]


def delete_all_facts(case):
    case.document.pop("runtime", None)


def delete_one_fact(case):
    """The text of the model selects the fact."""
    sections = (case.document.get("runtime") or {}).values()
    facts = [(entry, name) for each in sections for entry in each.values() for name in entry]
    if facts:
        entry, name = facts[zlib.crc32(json.dumps(case.document).encode()) % len(facts)]
        del entry[name]


HIDING_REWRITES = {
    rewrite.__name__: rewrite
    for rewrite in (
        prepend_insert,
        append_insert,
        prepend_keyed_call,
        append_keyed_call,
        prepend_read_only_call,
        add_test_of_row,
        add_pause_switch,
        add_test_of_call,
        add_test_of_changing_row,
        add_test_of_call_with_identity,
        add_age_limit,
        add_audit_message,
        add_shared_statistics,
        add_insert_beside_work,
        move_steps_into_callee,
        join_bindings,
        read_before_update,
        compare_locked_rows,
        skip_unchanged_rows,
        add_soft_deletion,
        accept_repeated_email,
        accept_lost_email,
        add_logging_flags,
        spell_default_handlers,
        widen_list_columns,
        widen_initial_values,
        remove_initial_rows,
        add_retention,
        scale_amounts,
        reuse_binding_names,
        delete_all_facts,
        delete_one_fact,
    )
}


def rewrite_faulty_case(path, name):
    """Return the case at `path` after the rewrite `name`, or `None` if that leaves it as it is."""
    case = read_case(path)
    list(_iter_handlers(case))
    case.list_blocks()
    text = json.dumps(case.document)
    HIDING_REWRITES[name](case)
    return None if json.dumps(case.document) == text else case
