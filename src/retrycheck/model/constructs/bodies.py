"""Compile the steps of an operation, and apply the lowerings that its options select."""

from retrycheck.model.compiler.blocks import Block, BlockCompiler
from retrycheck.model.constructs import dead_letters, kafka_transactions, messages, workflows
from retrycheck.model.constructs.topics import read_subscription
from retrycheck.model.constructs.unique_indexes import reuse_index_keys
from retrycheck.model.syntax.nodes import Node, get_entries


def compile_body(blocks: BlockCompiler, operation: Node) -> Block:
    """Return the steps of `operation`, which is the one of `blocks` or has its dead letters."""
    entries = get_entries(operation)
    if "durable" not in entries and not get_entries(entries.get("subscribe")):
        blocks.scope.operand_types = None
        return blocks.compile_block(entries.get("steps"))
    subscription = read_subscription(blocks.reader, entries)
    is_durable = blocks.reader.read_boolean(entries.get("durable"))
    if is_durable and subscription.is_transactional:
        message = "an operation has both `durable` and `transactional`"
        hint = "let the subscriber call a `durable` operation"
        blocks.report_option(entries["durable"], "conflicting-keys", message, hint)
    steps = messages.build_filter(blocks, entries, subscription)
    last_delivery: Block = ()
    if subscription.dead_letters:
        last_delivery = dead_letters.build_last_delivery(
            blocks, entries, subscription, compile_body
        )
    blocks.scope.operand_types = {} if is_durable else None
    body = blocks.compile_block(entries.get("steps"))
    if is_durable:
        body = workflows.record_activities(blocks, reuse_index_keys(blocks, body))
    elif subscription.is_transactional:
        body = kafka_transactions.defer_publishes(blocks, entries, subscription, body)
    if last_delivery:
        dead_letters.check_required_steps(blocks, last_delivery, body)
    return steps + last_delivery + body
