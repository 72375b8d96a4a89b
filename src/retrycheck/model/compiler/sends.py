"""Compile the steps that leave the service: publishes, calls and lookups."""

from typing import Literal

from retrycheck.model.compiler.arguments import Entries
from retrycheck.model.compiler.blocks import BlockCompiler
from retrycheck.model.compiler.scopes import Definition
from retrycheck.model.compiler.value_types import (
    build_list_type,
)
from retrycheck.model.constructs.messages import compile_typed_values
from retrycheck.model.declarations import Message
from retrycheck.model.expressions import (
    Expression,
)
from retrycheck.model.lists import (
    resize_lists,
)
from retrycheck.model.steps import (
    Call,
    Lookup,
    Publish,
    Step,
)
from retrycheck.model.syntax.nodes import is_null
from retrycheck.model.syntax.references import get_call_namespace


def compile_publish(blocks: BlockCompiler, index: int, entries: Entries) -> Step:
    reader, context = blocks.reader, blocks.context
    start = blocks.start_statement(entries)
    name = reader.read_name(entries["publish"])
    export = context.imports.find_export(reader, "topic", name, entries["publish"])
    message, options = export.topic if "values" in entries else None, export.get_options()
    outbox = None
    if outbox_name := reader.read_name(entries.get("outbox")):
        reader.check_name(outbox_name, entries["outbox"], "an outbox")
        outbox = f"{context.name}.{outbox_name}"
    if message is not None and (options.messages or "message" in entries):
        values = compile_typed_values(blocks, index, entries, message, options)
    else:
        location = blocks.locations[index]
        values = blocks.arguments.compile_message(location, entries.get("values"), name, message)
    marks = blocks.read_marks(index, entries, None)
    blocks.counts.add_step(index, entries)
    return Publish(index, name, values, outbox, *marks, blocks.compile_handler(entries, start))


def compile_call(blocks: BlockCompiler, index: int, entries: Entries) -> Step:
    target = blocks.reader.read_name(entries["call"])
    request, outcomes = _find_callee(blocks, target, entries)
    key = _compile_call_key(blocks, target, entries)
    values = blocks.arguments.compile_message(
        blocks.locations[index], entries.get("values"), target, request
    )
    marks = blocks.read_marks(index, entries, None)
    return Call(
        index,
        target,
        key,
        values,
        *_compile_reply(blocks, index, "call", outcomes, entries),
        *marks,
    )


def compile_lookup(blocks: BlockCompiler, index: int, entries: Entries) -> Step:
    reader, node = blocks.reader, entries["lookup"]
    target = reader.read_name(node)
    external = blocks.context.imports.find_export(reader, "external", target, node).external
    if blocks.context.imports.is_read_only(target):
        message = f"no call of the `read_only` external `{target}` is applied, so none can be found"
        hint = "use `call` for a query, or look up the external that the calls go to"
        reader.report(node, "conflicting-keys", message, hint)
    key = _compile_call_key(blocks, target, entries)
    if "key" in entries and not key and not is_null(entries["key"]):
        message, hint = "the `key` of a `lookup` is empty", "write the `key` of the call"
        reader.report(entries["key"], "invalid-value", message, hint)
    outcomes = external.outcomes if external else ()
    return Lookup(index, target, key, *_compile_reply(blocks, index, "lookup", outcomes, entries))


def _compile_call_key(
    blocks: BlockCompiler, target: str, entries: Entries
) -> tuple[Expression, ...]:
    terms = blocks.arguments.compile_key(entries.get("key"), "call", target)
    return tuple([term.expression for term in terms])


def _compile_reply(
    blocks: BlockCompiler,
    index: int,
    kind: Literal["call", "lookup"],
    outcomes: tuple[str, ...],
    entries: Entries,
) -> tuple[bool, tuple[Step, ...] | None, bool, str | None]:
    """Return `retry`, `on_timeout`, `reconciles` and the binding."""
    if outcomes and "on_timeout" in entries:
        outcomes += ("timeout",)
    binding = blocks.bind_result(entries, Definition(kind, build_list_type(outcomes)))
    if kind == "call":
        blocks.counts.add_step(index, entries)
    return (
        blocks.reader.read_boolean(entries.get("retry")),
        blocks.compile_branches(entries["on_timeout"], None)[0]
        if "on_timeout" in entries
        else None,
        blocks.reader.read_boolean(entries.get("reconciles")),
        binding,
    )


def _find_callee(
    blocks: BlockCompiler, target: str, entries: Entries
) -> tuple[Message | None, tuple[str, ...]]:
    """Return the request and the outcomes of `target`, where they are known."""
    reader, context = blocks.reader, blocks.context
    export = context.imports.find_export(
        reader, get_call_namespace(target), target, entries["call"]
    )
    if external := export.external:
        on_duplicate = (external.on_duplicate,) if external.on_duplicate else ()
        return None, (*external.outcomes, *external.transient_outcomes, *on_duplicate)
    if (signature := export.signature) is None:
        return None, ()
    if "key" in entries:
        message = "a call of an operation takes no `key`"
        hint = "pass the key in `values`, as the identity of the request"
        blocks.report_option(entries["key"], "conflicting-keys", message, hint)
    if signature.kind != "request":
        message = f"`{target}` is a {signature.kind}, and only a request can be called"
        hint = "write a row that it polls instead"
        if signature.topic is not None:
            hint = f"publish to `{signature.topic}` instead"
        reader.report(entries["call"], "request-only", message, hint)
    elif signature.input is not None:
        item_count = signature.item_count or context.item_count
        return resize_lists(signature.input, item_count), signature.statuses
    return None, signature.statuses
