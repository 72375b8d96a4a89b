"""Lower `dead_letters`: any delivery may be the last, and the message then goes to another topic.

The only consumer in the service runs in place of that delivery, so its work is compared with that
of the source. `runtime_facts` weakens the facts of the source to those that hold for both. Without
such a consumer, the input is published and abandoned, which needs a flow that states what is still
owed.
"""

from collections.abc import Callable

from retrycheck.model.compiler.arguments import Entries
from retrycheck.model.compiler.blocks import Block, BlockCompiler
from retrycheck.model.compiler.contexts import ServiceContext
from retrycheck.model.compiler.frames import build_frame
from retrycheck.model.constructs.topics import Subscription, get_topic_name, read_subscription
from retrycheck.model.declarations import Message
from retrycheck.model.expressions import Constant, Expired, Expression, InputField
from retrycheck.model.lists import resize_lists
from retrycheck.model.steps import If, Publish, Return, Step, get_step_target, iter_steps
from retrycheck.model.syntax.nodes import Node, get_entries
from retrycheck.model.syntax.reader import NodeReader

_STATUS = "dead_lettered"
_NOTE = "the message is a dead letter of "


def is_last_delivery(step: Step) -> bool:
    """Tell whether `step` is the branch that `build_last_delivery` has added."""
    return isinstance(step, If) and (step.note or "").startswith(_NOTE)


def find_consumer(context: ServiceContext, topic: str) -> str | None:
    """Return the subscriber of `topic` in the service, if it is the only one."""
    names = [
        name
        for name, node in context.operations.items()
        if get_topic_name(get_entries(node)) == topic
    ]
    return names[0] if len(names) == 1 else None


def collect_merged_consumers(context: ServiceContext) -> set[str]:
    """Return the operations that get only dead letters, and so are parts of their sources."""
    merged = set()
    for node in context.operations.values():
        if "dead_letters" not in get_entries(get_entries(node).get("subscribe")):
            continue
        topic = read_subscription(NodeReader(), get_entries(node)).dead_letters
        consumer = find_consumer(context, topic)
        if consumer and not context.imports.get_topic(topic).get_options().has_other_senders:
            merged.add(consumer)
    # The operations of a cycle have no source. Compiling them reports that.
    return {name for name in merged if not _reaches_itself(context, name)}


def check_merged_consumer(context: ServiceContext, name: str) -> None:
    entries = get_entries(context.operations[name])
    for option in ("requires", "bounds"):
        if option in entries:
            message = f"`{name}` is checked as a part of each operation whose dead letters it gets"
            hint = f"move `{option}` to that operation"
            location = entries[option].get_key_location()
            context.reader.report(location, "conflicting-keys", message, hint)


def build_last_delivery(
    blocks: BlockCompiler,
    operation: Entries,
    subscription: Subscription,
    compile_body: Callable[[BlockCompiler, Node], Block],
) -> Block:
    context, topic = blocks.context, subscription.dead_letters
    node = get_entries(operation["subscribe"])["dead_letters"]
    export = context.imports.find_export(blocks.reader, "topic", topic, node)
    source = context.imports.get_topic(subscription.topic)
    if export.topic is None or source.topic is None:
        return ()
    if (resize_lists(export.topic, 1), export.get_options().messages) != (
        resize_lists(source.topic, 1),
        source.get_options().messages,
    ):
        message = f"`{topic}` gets the messages of `{subscription.topic}`, but differs from it"
        hint = "give both topics the same `fields`, `identity` and `messages`"
        blocks.reader.report(node, "type-mismatch", message, hint)
        return ()
    consumer = find_consumer(context, topic)
    if topic == subscription.topic or consumer in (blocks.operation_name, *blocks.consumers):
        message = f"the dead letters of `{subscription.topic}` come back to it"
        hint = "remove `dead_letters`; a message that is sent again is a retry"
        blocks.reader.report(node, "unsupported-construct", message, hint)
        return ()
    location, steps = node.get_key_location(), list[Step]()
    if consumer is None or export.get_options().is_shared:
        values = _copy_fields(export.topic, blocks.scope.item_count)
        steps.append(Publish(blocks.add_generated_step(location), topic, values, bookkeeping=True))
    if consumer is None:
        blocks.abandoned_at = node
        steps.append(Return(blocks.add_step(location), _STATUS, abandoned=True))
    else:
        body = _inline_consumer(blocks, consumer, compile_body)
        steps += body
        steps.append(Return(blocks.add_generated_step(location), _STATUS))
    note = _NOTE + topic
    note += f", and {context.name}.{consumer} handles it" if consumer else ""
    return (If(blocks.add_generated_step(location), Expired(), tuple(steps), note=note),)


def check_required_steps(blocks: BlockCompiler, last_delivery: Block, body: Block) -> None:
    """An input executes the step of the source or that of the consumer, so neither is `required`.

    If only the source has such a step, a dead letter rightly violates that.
    """
    consumer_steps = list(filter(blocks.context.is_work, iter_steps(last_delivery)))
    targets = set(map(get_step_target, consumer_steps))
    shared = [step for step in iter_steps(body) if get_step_target(step) in targets]
    for step in (step for step in consumer_steps + shared if getattr(step, "required", False)):
        message = "a step cannot be `required` if the consumer of dead letters has its target"
        hint = "remove `required`; a `final_state` of a table or a flow can state what is owed"
        blocks.reader.report(blocks.locations[step.index], "unsupported-construct", message, hint)


def check_owed_work(blocks: BlockCompiler) -> None:
    """Only a `final_state` can tell whether consumers that no slice holds finish the work."""
    if blocks.abandoned_at is None:
        return
    flows = (blocks.context.imports.get_flow(c.flow) for c in blocks.counts.build_counts().counts)
    if all(flow and not flow.final_state for flow in flows):
        message = "the dead letters need one subscriber in this service, or a flow"
        hint = (
            "give this operation `counts` for a flow whose `final_state` says what is owed; "
            "if nothing handles them, remove `dead_letters` and declare `delivery: best_effort`"
        )
        blocks.reader.report(blocks.abandoned_at, "unsupported-construct", message, hint)


def _inline_consumer(
    blocks: BlockCompiler, name: str, compile_body: Callable[[BlockCompiler, Node], Block]
) -> Block:
    node, start = blocks.context.operations[name], blocks.save_path()
    entries = get_entries(node)
    if "counts" in entries:
        message = f"`{name}` gets dead letters, so it cannot have `counts` itself"
        hint = "put `counts` on one of its steps"
        blocks.report_option(entries["counts"], "unsupported-construct", message, hint)
    blocks.consumers[name] = True
    frame = build_frame(node, blocks.frame, prefix=blocks.number_use(name))
    blocks.start_path(start.bindings)
    source, blocks.operation_name = blocks.operation_name, name
    with blocks.enter_frame(frame, entries):
        body = compile_body(blocks, node)
    blocks.operation_name = source
    blocks.end_iteration(start, blocks.scope.core_names)
    blocks.consumers[name] = any(
        blocks.context.is_work(step) or getattr(step, "abandoned", False)
        for step in iter_steps(body)
    )
    return body


def _copy_fields(topic: Message, item_count: int) -> dict[str, Expression]:
    """An element that only the bound of `topic` has is `null`."""
    own = resize_lists(topic, item_count).fields
    return {name: InputField(name) if name in own else Constant(None) for name in topic.fields}


def _reaches_itself(context: ServiceContext, name: str) -> bool:
    current: str | None = name
    for _ in context.operations:
        entries = get_entries(context.operations[current]) if current else {}
        topic = read_subscription(NodeReader(), entries).dead_letters
        if not topic or (current := find_consumer(context, topic)) is None:
            return False
        if current == name:
            return True
    return False
