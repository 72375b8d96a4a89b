"""Rewrites into common designs that have each execution of the model, and so each of its faults.

Each rewrite edits a `Case` in place, and leaves a model to which it does not apply as it is.
"""

import copy
import json

from tests.support.construct_rewrites import merge_handlers_by_field, merge_requests
from tests.support.hiding_rewrites import move_steps_into_callee
from tests.support.mutated_models import convert_to_list
from tests.support.rewrites import add_flags, add_forwarding_hops, iter_blocks

_TENANT = "org_code"
_UNSTORED = ("'messages':", "list_of")


def _prepend_part(owner, option, part):
    if isinstance(owner, dict) and option in owner:
        owner[option] = [part, *convert_to_list(owner[option])]


def _add_tenant(case, is_in_identity, is_sent_to_externals):
    text, value = json.dumps(case.document), f"input.{_TENANT}"
    excluded_words = ("flows", "counts", "procedures", "unique_indexes", _TENANT)
    if any(f'"{word}"' in text for word in excluded_words):
        return
    requests = (each["request"] for each in case.list_operations() if "request" in each)
    for message in (*case.document.get("topics", {}).values(), *requests):
        message["fields"] = message["fields"] | {_TENANT: "string"}
        if is_in_identity:
            _prepend_part(message, "identity", _TENANT)
    for service in case.list_services():
        for table in service.get("tables", {}).values():
            _prepend_part(table, "key", _TENANT)
    for operation in case.list_operations():
        for requirement in (operation.get("requires") or {}).values():
            _prepend_part(requirement, "key", _TENANT)
    for section in (case.document.get("runtime") or {}).values():
        for fact in (fact for entry in section.values() for fact in entry.values()):
            _prepend_part(fact, "key", _TENANT)
    for step in case.list_steps():
        if "lock" in step:
            step.setdefault("key", [])
        _prepend_part(step, "key", value)
        _prepend_part(step, "prefix", value)
        _prepend_part(step.get("for_each"), "prefix", value)
        if "publish" in step or ("call" in step and (is_sent_to_externals or "." in step["call"])):
            step["values"] = (step.get("values") or {}) | {_TENANT: value}


def add_tenant(case):
    """Start each identity and each key with a further field, which every send passes on."""
    _add_tenant(case, is_in_identity=True, is_sent_to_externals=False)


def add_tenant_to_calls(case):
    """Like `add_tenant`, but externals get that field too, and no identity has it."""
    _add_tenant(case, is_in_identity=False, is_sent_to_externals=True)


def _declare_job_table(service, table, fields, is_deleted):
    """Return its `poll`, the step that ends a job, and the further values of a new row."""
    columns = {field: _get_column_type(each) for field, each in fields.items()}
    columns |= {} if is_deleted else {"is_relayed": "bool"}
    declaration = {"key": "job_number", "columns": columns, "initial": "absent"}
    service.setdefault("tables", {})[table] = declaration
    if is_deleted:
        return {"table": table}, {"delete": table, "key": "input.job_number"}, {}
    ending = {"update": table, "key": "input.job_number", "set": {"is_relayed": True}}
    return {"table": table, "where": "not row.is_relayed"}, ending, {"is_relayed": False}


def _replace_outboxes(case, is_deleted):
    for name, service in case.document["services"].items():
        operations = service.get("operations", {})
        steps = [step for each in operations.values() for b in iter_blocks(each) for step in b]
        for step in (each for each in steps if "outbox" in each):
            message = case.document["topics"][step["publish"]]
            if "messages" in message or step.keys() - {"publish", "outbox", "values"}:
                continue
            topic, values, table = step["publish"], step["values"], f"jobs_of_{step['publish']}"
            fields = message["fields"]
            send = {"publish": topic, "values": {field: f"input.{field}" for field in fields}}
            poll, ending, flags = _declare_job_table(service, table, fields, is_deleted)
            operations[f"relay_{topic}"] = {"poll": poll, "steps": [send, ending]}
            step.clear()
            step.update(insert=table, key="fresh()", values=values | flags)
            facts = case.document.setdefault("runtime", {}).setdefault("operations", {})
            facts[f"{name}.relay_{topic}"] = {"routing": "round_robin"}


def _get_column_type(field_type):
    if isinstance(field_type, dict) and "namespace" in field_type:
        return field_type.get("type", "string")
    return {"unique": "string", "sequence": "int"}.get(str(field_type), field_type)


def write_outbox_with_flag(case):
    """Replace each outbox by a table of jobs, and a poller that publishes and flags each row."""
    _replace_outboxes(case, is_deleted=False)


def write_outbox_with_delete(case):
    """Like `write_outbox_with_flag`, but the poller deletes the row."""
    _replace_outboxes(case, is_deleted=True)


def _iter_forwarders(case):
    """Apply `move_steps_into_callee`, and yield each new forwarder with its names and identity."""
    declared = case.map_operations()
    move_steps_into_callee(case)
    for name in sorted(case.map_operations().keys() - declared.keys()):
        service, _, caller = name.removesuffix("_body").partition(".")
        identity = convert_to_list(case.map_operations()[name]["request"]["identity"])
        yield service, caller, declared[f"{service}.{caller}"], [f"input.{n}" for n in identity]


def _add_receipts(case, service, name, key, **options):
    table, columns = f"receipts_of_{name}", [f"key_{index}" for index in range(len(key))]
    tables = case.document["services"][service].setdefault("tables", {})
    tables[table] = {"key": columns, "initial": "absent", **options}
    return {"insert": table, "key": key, "on_conflict": "ignore"}


def forward_behind_filter(case):
    """Move the steps of each subscriber into a request, which it calls if a field says so."""
    for _, _, operation, _ in list(_iter_forwarders(case)):
        operation["steps"] = [{"if": "input.is_relevant", "then": operation["steps"]}]
        add_flags(case, ["is_relevant"])


def forward_behind_inbox(case):
    for service, name, operation, key in _iter_forwarders(case):
        mark = _add_receipts(case, service, name, key, bookkeeping=True)
        read = {"read": mark["insert"], "key": key, "as": "receipt"}
        test = {"if": "exists(receipt)", "then": {"return": "ok"}}
        operation["steps"] = [read, test, *operation["steps"], mark]


def forward_after_work(case):
    for service, name, operation, key in _iter_forwarders(case):
        operation["steps"].insert(0, _add_receipts(case, service, name, key))


def forward_from_other_service(case):
    """A requirement can join only operations of one service."""
    if '"with"' in json.dumps(case.document):
        return
    facts = (case.document.get("runtime") or {}).get("operations") or {}
    for index, (service, name, _, _) in enumerate(_iter_forwarders(case)):
        operation = case.document["services"][service]["operations"].pop(name)
        case.document["services"][f"adapter_{index}"] = {"operations": {name: operation}}
        if f"{service}.{name}" in facts:
            facts[f"adapter_{index}.{name}"] = facts.pop(f"{service}.{name}")


def merge_jobs_behind_audit(case):
    """Let one handler choose among the jobs of several by a field, after a shared insert."""
    names = set((merge_handlers_by_field(case) or merge_requests(case)).values())
    for name in sorted(names):
        operation, (service, _, short_name) = case.map_operations()[name], name.partition(".")
        message = operation.get("request") or case.document["topics"]["merged_x"]
        key = [f"input.{field}" for field in message["identity"]]
        operation["steps"] = [_add_receipts(case, service, short_name, key), operation["steps"]]


def forward_with_setting(case):
    """Like `forward_after_work`, but the request also gets a value that the subscriber reads."""
    for service, name, operation, key in _iter_forwarders(case):
        declarations, (call,) = case.document["services"][service], operation["steps"]
        table = {"key": "name", "columns": {"zone": "string"}, "initial": "present"}
        declarations.setdefault("tables", {})["zone_settings"] = table
        request = declarations["operations"][f"{name}_body"]["request"]
        request["fields"] = request["fields"] | {"zone_name": "string"}
        call["values"]["zone_name"] = "setting.zone"
        read = {"read": "zone_settings", "key": "'default'", "as": "setting"}
        operation["steps"] = [_add_receipts(case, service, name, key), read, call]


def forward_through_working_request(case):
    """Each subscriber calls a request, which does work and calls the one that has the steps."""
    for service, name, operation, key in _iter_forwarders(case):
        operations, (call,) = case.document["services"][service]["operations"], operation["steps"]
        request = dict(operations[f"{name}_body"]["request"])
        steps = [_add_receipts(case, service, name, key), call]
        operations[f"{name}_facade"] = {"request": request, "steps": steps}
        operation["steps"] = [call | {"call": f"{service}.{name}_facade"}]


def forward_through_working_subscriber(case):
    """Send each message through a service that does work, and republishes it."""
    declared = set(case.document["services"])
    add_forwarding_hops(case)
    for service in sorted(case.document["services"].keys() - declared):
        ((name, operation),) = case.document["services"][service]["operations"].items()
        identity = convert_to_list(case.document["topics"][operation["subscribe"]]["identity"])
        key = [f"input.{field}" for field in identity]
        operation["steps"] = [_add_receipts(case, service, name, key), *operation["steps"]]


def _add_job_table(case, service, name, is_deleted):
    """Add a poller with the steps of the subscriber `name`, and return the insert of one job.

    The result is `None` if one of those steps returns, and so would leave the row.
    """
    declarations = case.document["services"][service]
    operation, table = declarations["operations"][name], f"jobs_of_{name}"
    if any("return" in step for block in iter_blocks(operation) for step in block):
        return None
    fields = case.document["topics"][operation["subscribe"]]["fields"]
    poll, ending, flags = _declare_job_table(declarations, table, fields, is_deleted)
    values = {field: f"input.{field}" for field in fields} | flags
    declarations["operations"][f"run_{name}"] = {
        "poll": poll,
        "steps": [*operation["steps"], ending],
    }
    facts = case.document.setdefault("runtime", {}).setdefault("operations", {})
    facts[f"{service}.run_{name}"] = {"routing": "round_robin"}
    return {"insert": table, "key": "fresh()", "values": values}


def _list_plain_subscribers(case):
    return [
        name.split(".")
        for name, operation in case.map_operations().items()
        if operation.keys() == {"subscribe", "steps"} and isinstance(operation["subscribe"], str)
        if not any(
            word in str(case.document["topics"][operation["subscribe"]]) for word in _UNSTORED
        )
    ]


def queue_messages(case, is_deleted=True):
    """Let each subscriber store its message once in a table, whose poller has its steps."""
    for service, name in _list_plain_subscribers(case):
        operation = case.map_operations()[f"{service}.{name}"]
        if insert := _add_job_table(case, service, name, is_deleted):
            identity = convert_to_list(case.document["topics"][operation["subscribe"]]["identity"])
            key = [f"input.{field}" for field in identity]
            mark = _add_receipts(case, service, name, key, bookkeeping=True) | {"as": "is_new"}
            operation["steps"] = [{"transaction": [mark, {"if": "is_new", "then": [insert]}]}]


def queue_messages_with_flag(case):
    queue_messages(case, is_deleted=False)


def queue_requests(case):
    """Like `queue_messages`, but the poller calls a request that has the steps."""
    move_steps_into_callee(case)
    queue_messages(case)


def replace_topics_by_jobs(case):
    """Insert a job in place of each publish through an outbox to one subscriber of the service."""
    for service, name in _list_plain_subscribers(case):
        operations = case.document["services"][service]["operations"]
        topic = operations[name]["subscribe"]
        steps = [step for each in operations.values() for b in iter_blocks(each) for step in b]
        sends = [step for step in case.list_steps() if step.get("publish") == topic]
        receivers = [each for each in case.list_operations() if topic in str(each.get("subscribe"))]
        is_local = all(s in steps and s.keys() == {"publish", "outbox", "values"} for s in sends)
        if not (sends and is_local and len(receivers) == 1):
            continue
        if insert := _add_job_table(case, service, name, is_deleted=True):
            del operations[name]
            case.document["runtime"]["operations"].pop(f"{service}.{name}", None)
            case.document["runtime"].pop("outboxes", None)
            for send in sends:
                values = send["values"]
                send.clear()
                send.update(insert, values=values)


def replace_topics_by_requests(case):
    """Like `replace_topics_by_jobs`, but the poller calls a request that has the steps."""
    declared = copy.deepcopy(case.document)
    move_steps_into_callee(case)
    forwarded = copy.deepcopy(case.document)
    replace_topics_by_jobs(case)
    case.document = declared if case.document == forwarded else case.document


def merge_jobs_beside_other_selector(case):
    """Merge handlers by a field, and add a first subscriber that chooses its work by another."""
    if not merge_handlers_by_field(case):
        return
    topic = case.document["topics"]["merged_x"]
    topic["fields"] |= {"is_express": "bool"}
    for send in (step for step in case.list_steps() if step.get("publish") == "merged_x"):
        send["values"]["is_express"] = False
    case.document["services"]["AAA"] = service = {}
    key = [f"input.{field}" for field in topic["identity"]]
    express, standard = (_add_receipts(case, "AAA", name, key) for name in ("express", "standard"))
    branch = {"if": "input.is_express", "then": express, "else": standard}
    service["operations"] = {"record": {"subscribe": "merged_x", "steps": branch}}
    facts = case.document.setdefault("runtime", {}).setdefault("operations", {})
    facts["AAA.record"] = {"delivery": "at_least_once"}


def queue_messages_with_purge(case):
    """Like `queue_messages_with_flag`, with a request that deletes a finished job."""
    queue_messages_with_flag(case)
    request = {"fields": {"job_number": "string"}, "identity": "job_number"}
    for service in case.list_services():
        for table in (each for each in service.get("tables", {}) if each.startswith("jobs_of_")):
            delete = {"delete": table, "key": "input.job_number", "where": "row.is_relayed"}
            steps = [delete | {"bookkeeping": True}]
            service["operations"][f"purge_{table}"] = {"request": request, "steps": steps}


def _merge_subscribers(case):
    if not merge_handlers_by_field(case):
        return False
    for operation in case.list_operations():
        if operation.get("subscribe") == {"topic": "merged_x"}:
            operation["subscribe"] = "merged_x"
    return bool(case.list_blocks())


def forward_merged_jobs(case):
    """Like `forward_after_work`, but the request chooses among several jobs by a field."""
    if _merge_subscribers(case):
        forward_after_work(case)


def queue_merged_jobs(case):
    """Like `queue_messages`, but the poller chooses among several jobs by a column."""
    if _merge_subscribers(case):
        queue_messages(case)
