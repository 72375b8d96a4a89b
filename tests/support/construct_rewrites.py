"""Rewrites a model with a construct of the language, without repairing its faults.

Each rewrite edits a `Case` in place, and returns whether it has changed something. One that merges
operations returns the new name of each that it has removed.
"""

import copy
import itertools
import json
import re

from tests.support.mutated_models import convert_to_list
from tests.support.rewrites import Case

_STATEMENTS = ("read", "insert", "update", "delete")


def _list_steps(operation):
    return Case({"services": {"": {"operations": {"": operation}}}}, {}).list_steps()


def _iter_tables(case):
    """Yield each table with its service and the statements on it."""
    for service in case.list_services():
        operations = service.get("operations", {}).values()
        steps = [step for operation in operations for step in _list_steps(operation)]
        polled = {operation["poll"]["table"] for operation in operations if "poll" in operation}
        for name, table in (service.get("tables") or {}).items():
            own = [step for step in steps if name in map(step.get, _STATEMENTS)]
            if own and name not in polled and not any("prefix" in step for step in own):
                yield table, service, own


def get_subscription(operation):
    if isinstance(operation["subscribe"], str):
        operation["subscribe"] = {"topic": operation["subscribe"]}
    return operation["subscribe"]


def _format_operand(value):
    if not isinstance(value, str):
        return json.dumps(value)
    return f"'{value}'" if re.fullmatch(r"\w+( \w+)+", value) else value


def extract_procedures(case):
    """Move the steps of each operation into a procedure, which passes them on to a second one."""
    procedures = case.document.setdefault("procedures", {})
    procedures["run_body"] = {"parameters": {"body": "steps"}, "steps": {"use": "body"}}
    for operation in case.list_operations():
        tables, name = {}, case.create_name()
        for step in _list_steps(operation):
            for kind in filter(step.__contains__, _STATEMENTS):
                step[kind] = tables.setdefault(step[kind], case.create_name())
        procedures[name] = {
            "parameters": dict.fromkeys(tables.values(), "table"),
            "steps": {"use": "run_body", "arguments": {"body": operation["steps"]}},
        }
        operation["steps"] = {"use": name, "arguments": {new: old for old, new in tables.items()}}
    return True


def add_message_types(case):
    """Give each topic a second type, which no subscriber handles."""
    topics = {
        name: topic
        for name, topic in case.document.get("topics", {}).items()
        if "message" not in topic["fields"]
    }
    for topic in topics.values():
        fields, identity = topic["fields"], convert_to_list(topic["identity"])
        own = {name: fields.pop(name) for name in list(fields) if name not in identity}
        topic["messages"] = {"handled": own, "ignored": {"remark": "string", "weight_x": "int"}}
    for step in case.list_steps():
        step.update({"message": "handled"} if step.get("publish") in topics else {})
    for operation in case.list_operations():
        if "subscribe" in operation and get_subscription(operation)["topic"] in topics:
            operation["subscribe"]["messages"] = "handled"
    return bool(topics)


def add_surrogate_keys(case):
    """Give each table that allows it a generated key, and make its key a unique index."""
    is_changed = False
    for table, _, steps in _iter_tables(case):
        key, columns = convert_to_list(table["key"]), table.get("columns") or {}
        if (
            table.get("initial") != "absent"
            or not {"unique", "retention"}.isdisjoint(table)
            or any("delete" in step or step.get("on_conflict") == "update" for step in steps)
        ):
            continue
        is_changed = True
        table.update(key="surrogate_x", unique_indexes={"natural": key})
        table["columns"] = dict.fromkeys(key, "string") | columns
        for step in steps:
            if "insert" in step:
                values = dict(zip(key, convert_to_list(step["key"]), strict=True))
                step.update(key="fresh()", values=values | (step.get("values") or {}))
            else:
                step["index"] = "natural"
    return is_changed


def add_queries_by_key(case):
    """Apply `add_surrogate_keys`, and add a request that reads each row by its generated key."""
    return _add_surrogate_users(
        case, lambda table: {"read": table, "key": "input.id", "as": "found"}
    )


def add_updates_by_key(case):
    """The rows then stay under the generated key, so each other step goes through the index."""
    return _add_surrogate_users(case, lambda table: {"update": table, "key": "input.id", "set": {}})


def _add_surrogate_users(case, build_step):
    is_changed = add_surrogate_keys(case)
    for service in case.list_services():
        for name, table in (service.get("tables") or {}).items():
            if "unique_indexes" in table:
                service["operations"][case.create_name()] = {
                    "request": {"fields": {"id": "string"}, "identity": "id"},
                    "steps": build_step(name),
                }
    return is_changed


def derive_provider_keys(case):
    steps = [s for s in case.list_steps() if s.get("key") and ("call" in s or "lookup" in s)]
    for step in steps:
        step["key"] = (
            f"derive(hash, {', '.join(map(_format_operand, convert_to_list(step['key'])))})"
        )
    return bool(steps)


def _iter_tables_with_unread_keys(case):
    """Yield those of `_iter_tables` of which no expression reads a key column."""
    for table, service, steps in _iter_tables(case):
        key, text = convert_to_list(table["key"]), json.dumps(service)
        owners = "|".join(["row", *(step["as"] for step in steps if "as" in step)])
        is_read = re.search(rf"\b({owners})\.({'|'.join(key)})\b", text)
        if not is_read and set(key).isdisjoint(table.get("columns") or ()):
            yield table, service, steps


def add_mapping_tables(case):
    """Write an index by hand: each statement first reads its key from a table of identifiers."""
    tables = list(_iter_tables_with_unread_keys(case))
    for table, service, steps in tables:
        mapping = case.create_name()
        service["tables"][mapping] = {
            "key": table["key"],
            "columns": {"row_id": "string"},
            "initial": "present",
        }
        table["key"] = "surrogate_x"
        for block in case.list_blocks():
            for index, step in reversed(list(enumerate(block))):
                if any(step is own for own in steps):
                    entry = case.create_name()
                    block.insert(index, {"read": mapping, "key": step["key"], "as": entry})
                    step["key"] = f"{entry}.row_id"
    return bool(tables)


def add_registering_calls(case):
    """Each statement first gets its key from a provider, which has one reference for each key."""
    return _add_key_calls(case, {"idempotency": "by_key", "once_per": "step"})


def add_directory_calls(case):
    """Each statement first gets its key from an external that changes nothing."""
    return _add_key_calls(case, {"idempotency": "read_only"})


def _add_key_calls(case, external):
    """The key of a call cannot be only bare words."""
    tables = [
        (table, service, steps)
        for table, service, steps in _iter_tables_with_unread_keys(case)
        if all("." in str(step["key"]) for step in steps)
    ]
    for table, _, steps in tables:
        name = case.create_name()
        case.document.setdefault("externals", {})[name] = dict(external)
        table["key"] = "surrogate_x"
        for block in case.list_blocks():
            for index, step in reversed(list(enumerate(block))):
                if any(step is own for own in steps):
                    result = case.create_name()
                    block.insert(index, {"call": name, "key": step["key"], "as": result})
                    step["key"] = f"{result}.row_id"
    return bool(tables)


def derive_row_keys(case):
    """Replace the key of each table by its hash."""
    is_changed = False
    for table, _, steps in _iter_tables_with_unread_keys(case):
        is_changed, table["key"] = True, "hash_x"
        for step in steps:
            parts = map(_format_operand, convert_to_list(step["key"]))
            step["key"] = f"derive(row_hash, {', '.join(parts)})"
    return is_changed


def add_dead_letters(case):
    """Give each subscriber a topic of dead letters, whose consumer has the same steps and facts."""
    is_changed = False
    facts = (case.document.get("runtime") or {}).get("operations") or {}
    for name, operation in case.map_operations().items():
        if "subscribe" not in operation:
            continue
        is_changed, subscription, topic = True, get_subscription(operation), case.create_name()
        topics, service = case.document["topics"], name.partition(".")[0]
        topics[topic] = {k: v for k, v in topics[subscription["topic"]].items() if k != "open"}
        consumer = {"subscribe": subscription | {"topic": topic}, "steps": operation["steps"]}
        case.document["services"][service]["operations"][topic] = copy.deepcopy(consumer)
        subscription["dead_letters"] = topic
        if name in facts:
            facts[f"{service}.{topic}"] = copy.deepcopy(facts[name])
    return is_changed


def make_durable(case):
    """This repairs some faults of retries, but no race."""
    facts = case.document.setdefault("runtime", {}).setdefault("operations", {})
    for name, operation in case.map_operations().items():
        operation["durable"] = True
        facts[name] = facts.get(name, {}) | {"restarts": "excluded"}
    return True


def make_transactional(case):
    """This repairs a publish that precedes a failure."""
    operations = [
        operation
        for operation in case.list_operations()
        if "subscribe" in operation
        and any("publish" in step and "outbox" not in step for step in _list_steps(operation))
    ]
    for operation in operations:
        get_subscription(operation)["transactional"] = True
    return bool(operations)


def add_redundant_indexes(case):
    """Give each table that allows it a unique index on a value that its key determines."""
    is_changed = False
    for table, _, steps in _iter_tables(case):
        inserts = [step for step in steps if "insert" in step]
        if (
            not inserts
            or table.get("initial") != "absent"
            or not {"unique", "retention", "unique_indexes"}.isdisjoint(table)
            or any("delete" in step or step.get("on_conflict") == "update" for step in steps)
            or any("fresh()" in str(step["key"]) for step in inserts)
        ):
            continue
        is_changed, table["unique_indexes"] = True, {"by_digest": "digest_x"}
        table["columns"] = (table.get("columns") or {}) | {"digest_x": "string"}
        for step in inserts:
            parts = ", ".join(map(_format_operand, convert_to_list(step["key"])))
            step["values"] = (step.get("values") or {}) | {"digest_x": f"derive(digest, {parts})"}
    return is_changed


def _group_compatible_topics(case):
    """Return the largest group of topics with one identity, no facts and no conflicting field."""
    facts = (case.document.get("runtime") or {}).get("topics") or {}
    groups = []
    for name, topic in case.document.get("topics", {}).items():
        is_plain = topic.keys() <= {"fields", "identity", "description"}
        is_unordered = facts.get(name, {"ordering": "none"}) == {"ordering": "none"}
        if is_plain and is_unordered and "message" not in topic["fields"]:
            for group in groups:
                if all(_can_share_topic(topic, other) for other in group.values()):
                    group[name] = topic
                    break
            else:
                groups.append({name: topic})
    return max(groups, key=len, default={})


def _can_share_topic(topic, other):
    shared = topic["fields"].keys() & other["fields"].keys()
    return convert_to_list(topic["identity"]) == convert_to_list(other["identity"]) and all(
        topic["fields"][name] == other["fields"][name] for name in shared
    )


def merge_topics(case):
    """Make several topics the types of one, whose identity includes the type."""
    topics = _group_compatible_topics(case)
    if len(topics) < 2 or "dead_letters" in json.dumps(case.document):
        return False
    first, *others = topics.values()
    common = {n: t for n, t in first["fields"].items() if all(n in o["fields"] for o in others)}
    for name in topics:
        del case.document["topics"][name]
        ((case.document.get("runtime") or {}).get("topics") or {}).pop(name, None)
    case.document["topics"]["merged_x"] = {
        "fields": common,
        "identity": [*convert_to_list(first["identity"]), "message"],
        "messages": {
            name: {field: item for field, item in topic["fields"].items() if field not in common}
            for name, topic in topics.items()
        },
    }
    for step in case.list_steps():
        if step.get("publish") in topics:
            step.update(publish="merged_x", message=step["publish"])
    for operation in case.list_operations():
        if "subscribe" in operation and get_subscription(operation)["topic"] in topics:
            subscription = operation["subscribe"]
            subscription.update(topic="merged_x", messages=subscription["topic"])
    return True


def merge_handlers(case):
    """Apply `merge_topics`, and let one operation of each service handle several types.

    The first of the merged subscribers keeps its name. Returns that name for each of the others.
    """
    renamed = {}
    if not merge_topics(case):
        return renamed
    facts = (case.document.get("runtime") or {}).get("operations") or {}
    for service_name, service in case.document["services"].items():
        operations, handlers = service.get("operations", {}), {}
        for name, operation in operations.items():
            is_plain = operation.keys() <= {"subscribe", "steps", "description"}
            if is_plain and operation.get("subscribe", {}).keys() == {"topic", "messages"}:
                handlers.setdefault(operation["subscribe"]["messages"], name)
        names = [f"{service_name}.{name}" for name in handlers.values()]
        entries = [facts.get(name, {}) for name in names]
        if len(handlers) < 2 or any(entry != entries[0] for entry in entries):
            continue
        cases = {message: operations.pop(name)["steps"] for message, name in handlers.items()}
        operations[names[0].partition(".")[2]] = {
            "subscribe": {"topic": "merged_x", "messages": list(cases)},
            "steps": {"match": "input.message", "cases": cases},
        }
        for name in names[1:]:
            facts.pop(name, None)
            renamed[name] = names[0]
    return renamed


def merge_handlers_by_field(case):
    """Like `merge_handlers`, but the type is a declared field, and the topic has all fields."""
    renamed = merge_handlers(case)
    topic = case.document.get("topics", {}).get("merged_x", {})
    own_fields = {
        name: each for own in topic.get("messages", {}).values() for name, each in own.items()
    }
    sends = [step for step in case.list_steps() if step.get("publish") == "merged_x"]
    if not renamed or (own_fields and sends):
        return {}
    types = list(topic.pop("messages"))
    topic["fields"] |= own_fields | {"kind_x": types}
    topic["identity"][-1] = "kind_x"
    for send in sends:
        send["values"]["kind_x"] = send.pop("message")
    for operation in case.list_operations():
        if "subscribe" in operation and operation["subscribe"]["topic"] == "merged_x":
            handled = operation["subscribe"].pop("messages")
            cases = {handled: operation["steps"]} if isinstance(handled, str) else None
            cases = cases or convert_to_list(operation["steps"])[0]["cases"]
            operation["steps"] = {"match": "input.kind_x", "cases": cases, "else": []}
    return renamed


def merge_requests(case):
    """Let one request with a field `kind_x` do what two of a service did, if nothing calls them."""
    renamed, called = {}, {step.get("call") for step in case.list_steps()}
    facts = (case.document.get("runtime") or {}).get("operations") or {}
    for service_name, service in case.document["services"].items():
        operations = service.get("operations", {})
        names = [
            name
            for name, operation in operations.items()
            if operation.keys() == {"request", "steps"} and f"{service_name}.{name}" not in called
        ]
        for name, other in itertools.combinations(names, 2):
            first, second = (operations[each]["request"] for each in (name, other))
            kept, removed = (f"{service_name}.{each}" for each in (name, other))
            if _can_share_topic(first, second) and facts.get(kept) == facts.get(removed):
                cases = {"one": operations[name]["steps"], "two": operations.pop(other)["steps"]}
                operations[name] = {
                    "request": {
                        "fields": first["fields"] | second["fields"] | {"kind_x": list(cases)},
                        "identity": [*convert_to_list(first["identity"]), "kind_x"],
                    },
                    "steps": {"match": "input.kind_x", "cases": cases},
                }
                facts.pop(removed, None)
                renamed[removed] = kept
                break
    return renamed


def add_finer_keys(case):
    """Key each table that requests only insert into by a new field, and make its key an index."""
    is_changed, called = False, {step.get("call") for step in case.list_steps()}
    for table, _, steps in _iter_tables(case):
        key = convert_to_list(table["key"])
        owners = {
            name: operation
            for name, operation in case.map_operations().items()
            if any(step is own for step in _list_steps(operation) for own in steps)
        }
        if (
            table.get("initial") != "absent"
            or not {"unique", "retention", "unique_indexes"}.isdisjoint(table)
            or any("insert" not in step or step.get("on_conflict") == "update" for step in steps)
            or any("request" not in each or name in called for name, each in owners.items())
            or "for_each" in json.dumps(owners)
        ):
            continue
        is_changed, table["unique_indexes"] = True, {"natural": key}
        table["key"] = [f"part{index}_x" for index in range(len(key))]
        table["columns"] = dict.fromkeys(key, "string") | (table.get("columns") or {})
        for owner in owners.values():
            owner["request"]["fields"]["receipt_x"] = "unique"
        for step in steps:
            values = dict(zip(key, convert_to_list(step["key"]), strict=True))
            step["key"] = ["input.receipt_x"] * len(key)
            step["values"] = values | (step.get("values") or {})
    return is_changed
