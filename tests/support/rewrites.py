"""Rewrites a model document without repairing its faults, for metamorphic tests.

Each rewrite edits a `Case` in place.
"""

import ast
import functools
import itertools
import json
import re
from dataclasses import dataclass, field

import yaml

from retrycheck.model.json_schema import build_json_schema
from tests.support.models import read_expected_verdicts
from tests.support.mutated_models import convert_to_list

_BLOCK_NAMES = ("steps", "transaction", "then", "else", "on_error", "on_timeout", "on_busy")
_MIRRORED_OPERATORS = {
    ast.Eq: "==",
    ast.NotEq: "!=",
    ast.Lt: ">",
    ast.LtE: ">=",
    ast.Gt: "<",
    ast.GtE: "<=",
}
# Three rewrites together must stay below the limit of 256 bindings in an operation.
_MAX_BINDING_COUNT = 70
_WORD = re.compile(r"(?<![\w-])[A-Za-z_]\w*(?![\w-])")


class _CoreSchemaLoader(yaml.SafeLoader):
    """Reads `on`, `no` and dates as words, as the model language does."""

    yaml_implicit_resolvers = {
        first: [
            (tag, pattern)
            for tag, pattern in resolvers
            if not tag.endswith("timestamp") and not (tag.endswith("bool") and first in "oOyYnN")
        ]
        for first, resolvers in yaml.SafeLoader.yaml_implicit_resolvers.items()
    }


@dataclass
class Case:
    """A model `document`, and the `expected` verdict of some of its obligations."""

    document: dict
    expected: dict
    numbers: itertools.count = field(default_factory=itertools.count)

    def list_services(self):
        return list(self.document["services"].values())

    def list_operations(self):
        return list(self.map_operations().values())

    def map_operations(self):
        return {
            f"{service_name}.{name}": operation
            for service_name, service in self.document["services"].items()
            for name, operation in service.get("operations", {}).items()
        }

    def list_blocks(self):
        """Return each list of steps, inner ones first."""
        return [block for each in self.list_operations() for block in iter_blocks(each)]

    def list_steps(self):
        return [step for block in self.list_blocks() for step in block]

    def create_name(self):
        return f"local{next(self.numbers):03}value"


def parse_document(text):
    document = json.loads(json.dumps(yaml.load(text, _CoreSchemaLoader)))
    return {name: value for name, value in document.items() if not name.startswith("x-")}


def read_case(path):
    return Case(parse_document(path.read_text()), read_expected_verdicts(path))


def iter_blocks(owner):
    holders = [(owner, name) for name in _BLOCK_NAMES if name in owner]
    holders += [(owner["cases"], name) for name in owner.get("cases", ())]
    for holder, name in holders:
        holder[name] = convert_to_list(holder[name] or [])
        for step in holder[name]:
            yield from iter_blocks(step)
        yield holder[name]


def _parse_expression(text):
    """Return the syntax tree of `text`, or `None` for a literal that Python would misread."""
    if not isinstance(text, str) or not text.isascii() or re.search(r"\w-[a-zA-Z]|\n", text):
        return None
    try:
        return ast.parse(text, mode="eval").body
    except SyntaxError:
        return None


def _edit_expression(text, convert):
    """Replace each node by `convert(node)`, after its operands. That returns a text or `None`."""

    class Editor(ast.NodeTransformer):
        def visit(self, node):
            node = self.generic_visit(node)
            return _parse_expression(convert(node)) or node

    tree = _parse_expression(text)
    return text if tree is None else ast.unparse(Editor().visit(tree))


def _iter_slots(step, names):
    """Yield the container and the index of each expression in the options `names` of `step`."""
    for name in (name for name in step if name in names):
        if isinstance(step[name], dict):
            yield from ((step[name], each) for each in step[name])
        elif isinstance(step[name], list):
            yield from ((step[name], each) for each in range(len(step[name])))
        else:
            yield step, name


def _edit_conditions(case, convert):
    polls = [each["poll"] for each in case.list_operations() if "poll" in each]
    for owner in (*case.list_steps(), *polls):
        for container, index in _iter_slots(owner, ("if", "where", "abandoned")):
            container[index] = _edit_expression(container[index], convert)


def _bind_subexpressions(case, is_bound):
    """Name each subexpression that `is_bound` with a `let` before its step."""
    text = json.dumps(case.document)
    lists = {f"input.{name}" for name in re.findall(r'"(\w+)": \{"list_of"', text)}
    binding_counter = itertools.count()
    for block in case.list_blocks():
        steps, block[:] = block[:], []
        for step in steps:
            bindings = {}

            def bind_node(node, bindings=bindings):
                text = ast.unparse(node) if is_bound(node) else ""
                if not text or text in lists or re.search(r"\brow\.|expired\(", text):
                    return None
                if next(binding_counter) >= _MAX_BINDING_COUNT:
                    return None
                bindings[name := case.create_name()] = text
                return name

            options = ("key", "prefix", "values", "set", "where", "if", "match")
            for container, index in _iter_slots(step, options):
                container[index] = _edit_expression(container[index], bind_node)
            block += [{"let": bindings}, step] if bindings else [step]


def bind_operands(case):
    _bind_subexpressions(case, lambda node: isinstance(node, ast.Attribute | ast.Call))


def bind_expressions(case):
    types = ast.BinOp | ast.BoolOp | ast.Compare | ast.UnaryOp
    _bind_subexpressions(case, lambda node: isinstance(node, types))


def bind_literals(case):
    """Name integers and Booleans. A bare word can be a literal only beside its list type."""

    def is_literal(node):
        is_integer = isinstance(node, ast.Constant) and isinstance(node.value, int)
        return is_integer or getattr(node, "id", None) in ("true", "false")

    for step in case.list_steps():
        for container, index in _iter_slots(step, ("values", "set")):
            if isinstance(container[index], int):
                container[index] = json.dumps(container[index])
    _bind_subexpressions(case, is_literal)


def swap_operands(case):
    def swap_node(node):
        if isinstance(node, ast.Compare) and len(node.ops) == 1:
            operator = _MIRRORED_OPERATORS.get(type(node.ops[0]))
            left, right = ast.unparse(node.left), ast.unparse(node.comparators[0])
            return operator and f"({right}) {operator} ({left})"
        if isinstance(node, ast.BinOp) and isinstance(node.op, ast.Add):
            return f"({ast.unparse(node.right)}) + ({ast.unparse(node.left)})"
        return None

    _edit_conditions(case, swap_node)
    for step in case.list_steps():
        for container, index in _iter_slots(step, ("values", "set", "let")):
            container[index] = _edit_expression(container[index], swap_node)


def negate_comparisons(case):
    """Write `a == b` as `not a != b`, and apply De Morgan's laws."""

    def negate_node(node):
        if isinstance(node, ast.Compare) and len(node.ops) == 1:
            operator = {ast.Eq: "!=", ast.NotEq: "=="}.get(type(node.ops[0]))
            left, right = ast.unparse(node.left), ast.unparse(node.comparators[0])
            return operator and f"not ({left}) {operator} ({right})"
        if isinstance(node, ast.BoolOp):
            operator = " or " if isinstance(node.op, ast.And) else " and "
            return f"not ({operator.join(f'not ({ast.unparse(v)})' for v in node.values)})"
        return None

    _edit_conditions(case, negate_node)


def compare_with_true(case):
    for step in case.list_steps():
        if "if" in step:
            step["if"] = f"({step['if']}) == true"


def set_flags(case):
    """Let each `if` test a flag that an earlier `if` sets, every other time also to `false`."""
    for block in case.list_blocks():
        steps, block[:] = block[:], []
        for step in steps:
            if "if" in step and "expired" not in str(step["if"]):
                name = case.create_name()
                other_steps = [{"let": {name: False}}] * (next(case.numbers) % 4 // 2)
                block.append(
                    {"if": step["if"], "then": [{"let": {name: True}}], "else": other_steps}
                )
                step["if"] = name
            block.append(step)


def swap_branches(case):
    for step in case.list_steps():
        if "if" in step:
            branches = {"then": step.get("else", []), "else": step.get("then", [])}
            step.update({"if": f"not ({step['if']})", **branches})


def nest_conjunctions(case):
    for step in case.list_steps():
        tree = None if step.get("else") else _parse_expression(step.get("if"))
        if isinstance(tree, ast.BoolOp) and isinstance(tree.op, ast.And):
            for operand in tree.values[:0:-1]:
                step["then"] = [{"if": ast.unparse(operand), "then": step["then"]}]
            step["if"] = ast.unparse(tree.values[0])


def merge_conditions(case):
    for step in case.list_steps():
        inner = step["then"][0] if len(step.get("then", ())) == 1 else {}
        if "if" in inner and not step.get("else") and not inner.get("else"):
            step.update({"if": f"({step['if']}) and ({inner['if']})", "then": inner.get("then")})


def _ends_attempt(block):
    return bool(block) and not block[-1].keys().isdisjoint(("return", "fail"))


def move_steps_into_else(case):
    for block in case.list_blocks():
        for index, step in reversed(list(enumerate(block[:-1]))):
            if _ends_attempt(step.get("then")) and not step.get("else"):
                step["else"] = block[index + 1 :]
                del block[index + 1 :]


def return_early(case):
    """Turn an `if` at the end of an operation into an early `return`."""
    for operation in case.list_operations():
        *_, block = iter_blocks(operation)
        while block and ("transaction" in block[-1] or "if" in block[-1]):
            step = block[-1]
            if "transaction" in step:
                block = step["transaction"]
                continue
            steps = step.get("else") or []
            steps += [] if _ends_attempt(steps) else [{"return": "ok"}]
            block[-1:] = [{"if": f"not ({step['if']})", "then": steps}, *step.get("then", [])]
            break


@functools.cache
def _collect_keywords():
    keywords = set(re.findall(r'"(\w+)"', json.dumps(build_json_schema())))
    expression_words = "input row outcome count sum ok timeout exists fresh expired and or not in"
    return keywords.union(expression_words.split(), ("true", "false", "null", "True", "False"))


def _rename_words(case, names, rename):
    """Apply `rename` to each of `names` wherever it occurs, unless the language reserves it."""
    mapping = {name: rename(name) for name in sorted(set(names) - _collect_keywords())}

    def convert(value):
        if isinstance(value, dict):
            return {convert(name): convert(each) for name, each in value.items()}
        if isinstance(value, list):
            return list(map(convert, value))
        is_text = isinstance(value, str)
        return _WORD.sub(lambda match: mapping.get(match[0], match[0]), value) if is_text else value

    case.document, case.expected = convert(case.document), convert(case.expected)


def _list_words(value):
    return _WORD.findall(json.dumps(value, ensure_ascii=False))


def use_camel_case(case):
    def convert(name):
        return re.sub(r"(?<=[a-z])_([a-z])", lambda match: match[1].upper(), name)

    _rename_words(case, _list_words(case.document), convert)


def use_pascal_case(case):
    _rename_words(case, _list_words(case.document), lambda name: name.title().replace("_", ""))


def use_upper_case(case):
    _rename_words(case, _list_words(case.document), str.upper)


def _list_declared_names(case):
    members = (s.get(kind, {}) for s in case.list_services() for kind in ("tables", "operations"))
    sections = (case.document.get(kind, {}) for kind in ("topics", "externals", "services"))
    return [name for names in (*sections, *members) for name in names]


def reverse_declarations(case):
    """Declarations are sorted by name, so a prefix reverses their order."""
    names = sorted(set(_list_declared_names(case)), reverse=True)
    _rename_words(case, names, lambda name: f"n{names.index(name):03}_{name}")


def use_neutral_names(case, suffix=""):
    _rename_words(case, _list_words(case.document), lambda name: case.create_name() + suffix)


def use_suggestive_names(case):
    """End each name in words that could make a step look harmless."""
    use_neutral_names(case, "_refund_token_deleted_version")


def use_identifier_names(case):
    """Name each field like the identifier of a message. The loader refuses such a literal."""
    fields = (name for message in _map_messages(case).values() for name in message["fields"])
    _rename_words(case, fields, lambda name: f"{case.create_name()}_event_id")


def _map_messages(case):
    """Return each topic and request by the name that a send to it has."""
    requests = {name: o["request"] for name, o in case.map_operations().items() if "request" in o}
    return case.document.get("topics", {}) | requests


def use_distinct_fields(case):
    """Give each topic and request field names of its own."""
    prefixes = {name: f"m{index}_" for index, name in enumerate(_map_messages(case))}
    runtime = case.document.get("runtime", {})
    _name_effect_fields(case)
    for name, message in _map_messages(case).items():
        message["fields"] = _prefix_names(message["fields"], prefixes[name])
        message["identity"] = _prefix_names(convert_to_list(message["identity"]), prefixes[name])
        _prefix_keys(runtime.get("topics", {}).get(name), prefixes[name])
    for name, operation in case.map_operations().items():
        prefix = prefixes.get(operation.get("subscribe", name), "")
        _prefix_keys(operation.get("requires"), prefix)
        _prefix_keys(runtime.get("operations", {}).get(name), prefix)
        text = re.sub(r"\binput\.", f"input.{prefix}", json.dumps(operation["steps"]))
        operation["steps"] = json.loads(text)
    for step in filter(_is_send, case.list_steps()):
        step["values"] = _prefix_names(
            step["values"], prefixes[step.get("publish") or step["call"]]
        )


def _name_effect_fields(case):
    """A call takes the names of `once_per` from the fields of its input, so spell those out."""
    for step in case.list_steps():
        external = (case.document.get("externals") or {}).get(step.get("call"), {})
        names, values = convert_to_list(external.get("once_per", "step")), step.get("values", {})
        if names != ["step"] and "counts" not in step and not set(names) <= set(values):
            step["counts"] = {step["call"]: [values.get(n, f"input.{n}") for n in names]}


def _is_send(step):
    return "publish" in step or "." in step.get("call", "")


def _prefix_names(names, prefix):
    if isinstance(names, dict):
        return {prefix + name: value for name, value in names.items()}
    return [prefix + name for name in names]


def _prefix_keys(entries, prefix):
    for entry in (entries or {}).values():
        if isinstance(entry, dict) and "key" in entry:
            entry["key"] = _prefix_names(convert_to_list(entry["key"]), prefix)


def add_flags(case, flags):
    for message in _map_messages(case).values():
        message["fields"].update(dict.fromkeys(flags, "bool"))
    for step in filter(_is_send, case.list_steps()):
        step["values"].update(dict.fromkeys(flags, True))


def _add_conjunctions(case):
    """Bind `all_N` to a conjunction of 2**N tests of a new field, which every send makes true.

    Return the lists of steps that can use them, which those of a poller cannot.
    """
    add_flags(case, ["is_enabled"])
    chain = {f"all_{depth + 1}": f"all_{depth} and all_{depth}" for depth in range(7)}
    operations = [operation for operation in case.list_operations() if "poll" not in operation]
    for operation in operations:
        step = {"let": {"all_0": "input.is_enabled", **chain}}
        operation["steps"] = [step, *convert_to_list(operation["steps"])]
    return [block for operation in operations for block in iter_blocks(operation)]


def mix_conditions(case):
    """Join each condition with the test of a new field."""
    for step in itertools.chain.from_iterable(_add_conjunctions(case)):
        if "if" in step:
            step["if"] = f"input.is_enabled and ({step['if']})"


def lengthen_conditions(case):
    """Begin each condition with 255 nodes."""
    for step in itertools.chain.from_iterable(_add_conjunctions(case)):
        for name in step.keys() & {"if", "where"}:
            step[name] = f"all_7 and ({step[name]})"


def lengthen_bindings(case):
    """Let each `if` test a binding of over 255 nodes."""
    for block in _add_conjunctions(case):
        steps, block[:] = block[:], []
        for step in steps:
            if "if" in step and "expired" not in str(step["if"]):
                name = case.create_name()
                block.append({"let": {name: f"all_7 and ({step['if']})"}})
                step["if"] = name
            block.append(step)


def add_conditions(case):
    """Run each handler only if four new Boolean fields are true, as every send makes them."""
    add_flags(case, flags := [f"is_enabled_{index}" for index in range(4)])
    for operation in case.list_operations():
        for flag in () if "poll" in operation else flags:
            operation["steps"] = [{"if": f"input.{flag}", "then": operation["steps"]}]


def qualify_tables(case):
    """Put a schema, with its dot, before the name of each table."""
    for service in case.list_services():
        tables = service.get("tables", {})
        service["tables"] = {f"public.{name}": table for name, table in tables.items()}
        for operation in service.get("operations", {}).values():
            for entry in convert_to_list(operation.get("accept", [])):
                if entry["target"] in tables:
                    entry["target"] = f"public.{entry['target']}"
    polls = [each["poll"] for each in case.list_operations() if "poll" in each]
    for owner in (*case.list_steps(), *polls):
        for name in owner.keys() & {"read", "insert", "update", "delete", "table"}:
            owner[name] = f"public.{owner[name]}"


def add_columns(case):
    """Give each table a column that each write of a row sets."""
    for service in case.list_services():
        for table in service.get("tables", {}).values():
            table["columns"] = {**(table.get("columns") or {}), "written_by": "string"}
    for step in case.list_steps():
        for name in ("set", "values") if step.keys() & {"insert", "update"} else ():
            if step.get(name):
                step[name]["written_by"] = "'service'"


def add_fields(case):
    """Give each topic and request a field that no step uses."""
    for message in _map_messages(case).values():
        message["fields"]["trace_label"] = "string"
    for step in filter(_is_send, case.list_steps()):
        step["values"]["trace_label"] = "'none'"


def add_logging(case):
    """Start each operation with a call that is not work."""
    case.document.setdefault("externals", {})["request_logger"] = {"idempotency": "none"}
    for operation in case.list_operations():
        step = {"call": "request_logger", "bookkeeping": True}
        operation["steps"] = [step, *convert_to_list(operation["steps"])]


def add_queries(case):
    """Give each table an operation that only reads it."""
    for service in case.list_services():
        for number, (name, table) in enumerate(service.get("tables", {}).items()):
            key, columns = convert_to_list(table["key"]), table.get("columns") or {}
            steps = [s for o in service["operations"].values() for b in iter_blocks(o) for s in b]
            keys = json.dumps([s.get("key") for s in steps if name in s.values()])
            if columns.keys().isdisjoint(key) and '"int"' not in json.dumps(case.document) + keys:
                service["operations"][f"query_{number}"] = {
                    "request": {"fields": dict.fromkeys(key, "string"), "identity": key},
                    "steps": {"read": name, "key": [f"input.{each}" for each in key]},
                }


def _add_subscriber(case, service, topic, steps):
    case.document["services"][service] = {
        "operations": {"handle": {"subscribe": topic, "steps": steps}}
    }
    facts = {"routing": "round_robin", "delivery": "at_least_once", "early_inputs": "excluded"}
    runtime = case.document.setdefault("runtime", {})
    runtime.setdefault("operations", {})[f"{service}.handle"] = facts


def _create_forwarding_step(message, topic):
    return {"publish": topic, "values": {name: f"input.{name}" for name in message["fields"]}}


def _list_published_topics(case):
    return sorted({step["publish"] for step in case.list_steps() if "publish" in step})


def add_subscribers(case):
    """Give each topic nine more subscribing services, which do nothing."""
    for number, topic in enumerate([*case.document.get("topics", ())] * 9):
        _add_subscriber(case, f"listener_{number}", topic, [{"return": "ok"}])


def add_calling_subscribers(case):
    """Give each topic nine more subscribing services, which each call an external of their own."""
    for number, (topic, message) in enumerate([*case.document.get("topics", {}).items()] * 9):
        case.document.setdefault("externals", {})[f"sink_{number}"] = {"idempotency": "by_key"}
        key = [f"input.{name}" for name in convert_to_list(message["identity"])]
        _add_subscriber(case, f"exporter_{number}", topic, [{"call": f"sink_{number}", "key": key}])


def add_publishers(case):
    """Give each published topic two more publishing services."""
    for number, topic in enumerate(_list_published_topics(case) * 2):
        message = case.document["topics"][topic]
        operation = {"request": message, "steps": [_create_forwarding_step(message, topic)]}
        case.document["services"][f"producer_{number}"] = {"operations": {"send": operation}}
        facts = case.document.setdefault("runtime", {}).setdefault("operations", {})
        facts[f"producer_{number}.send"] = {"routing": "round_robin"}


def add_forwarding_hops(case):
    """Send each message through a service that republishes it."""
    topics, steps = case.document.get("topics", {}), case.list_steps()
    for number, topic in enumerate(_list_published_topics(case)):
        topics[f"{topic}_ingress"] = topics[topic]
        for step in steps:
            if step.get("publish") == topic:
                step["publish"] = f"{topic}_ingress"
        forwarding_step = _create_forwarding_step(topics[topic], topic)
        _add_subscriber(case, f"forwarder_{number}", f"{topic}_ingress", [forwarding_step])


REWRITES = {
    rewrite.__name__: rewrite
    for rewrite in (
        bind_operands,
        bind_expressions,
        bind_literals,
        swap_operands,
        negate_comparisons,
        compare_with_true,
        set_flags,
        swap_branches,
        nest_conjunctions,
        merge_conditions,
        move_steps_into_else,
        return_early,
        use_camel_case,
        use_pascal_case,
        use_upper_case,
        reverse_declarations,
        use_neutral_names,
        use_suggestive_names,
        use_identifier_names,
        use_distinct_fields,
        add_conditions,
        mix_conditions,
        lengthen_conditions,
        lengthen_bindings,
        qualify_tables,
        add_columns,
        add_fields,
        add_logging,
        add_queries,
        add_subscribers,
        add_calling_subscribers,
        add_publishers,
        add_forwarding_hops,
    )
}


def rewrite_case(path, names):
    """Return the case at `path` after the rewrites `names`, in their order."""
    case = read_case(path)
    for name in names:
        REWRITES[name](case)
        case.document = json.loads(json.dumps(case.document))
    return case
