"""Amounts that a publisher pays from one read, and that its subscriber records from another."""

from collections.abc import Iterator, Mapping

from retrycheck.analysis.cell_accesses import AccessAnalysis, Cell, can_overlap
from retrycheck.analysis.data_flows import DataFlow
from retrycheck.model.declarations import External
from retrycheck.model.steps import Call, Publish, Read, Write
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.relays import list_relayed_topics
from retrycheck.relations.skipped_work import can_do_work
from retrycheck.slices.values import Hazard


def iter_reread_amounts(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    externals = relations.externals
    for publish in (step for step in profile.footprints[name].steps if isinstance(step, Publish)):
        topics = list_relayed_topics(relations, publish.topic)
        for subscriber in (s for topic in topics for s in profile.subscribers.get(topic, ())):
            own, other = (analyze_operation(profile, each) for each in (name, subscriber))
            for table, cell in _iter_paid_cells(externals, profile, own, publish, other):
                is_recorded = any(
                    can_overlap(cell, stored)
                    for step in other.flow.steps
                    if isinstance(step, Write) and not step.bookkeeping
                    for _, stored in other.iter_copied_cells(step)
                )
                writers = {each for each, _ in profile.table_writers.get(table, ())}
                for writer in sorted(writers - {name, subscriber}) if is_recorded else ():
                    if can_change_later(own, analyze_operation(profile, writer), cell):
                        reason = (
                            f"It reads {table}.{cell.column} for a call, and {subscriber} reads "
                            f"that again to store it, although {writer} can change it in between. "
                            "Put the value into the message, and store that."
                        )
                        yield Hazard(name, "keeps_values", publish.topic, reason)
                        if "recoverability" in own.operation.opt_outs:
                            yield Hazard(name, "repeats_test", publish.topic, reason)
                        break


def analyze_operation(profile: ServiceProfile, name: str) -> AccessAnalysis:
    service = profile.service
    return AccessAnalysis(service.operations[name], profile.get_data_flow(name), service.tables, {})


def _list_calls(externals: Mapping[str, External], flow: DataFlow) -> list[Call]:
    return [step for step in flow.steps if isinstance(step, Call) and can_do_work(step, externals)]


def _iter_paid_cells(
    externals: Mapping[str, External],
    profile: ServiceProfile,
    publisher: AccessAnalysis,
    publish: Publish,
    receiver: AccessAnalysis,
) -> Iterator[tuple[str, Cell]]:
    """Yield the `int` cells that reach a call from a read of `publisher`, and their tables."""
    flow, subscriber = publisher.flow, receiver.flow
    sent = [value for call in _list_calls(externals, flow) for value in call.values.values()]
    for call in _list_calls(externals, subscriber):
        fields = subscriber.collect_fields(call.values.values())
        is_relayed = receiver.operation.topic != publish.topic  # A relay can rename the fields.
        sent += (v for n, v in publish.values.items() if n in fields or (is_relayed and fields))
    for use in sorted(flow.collect_uses(sent)):
        if isinstance(read := flow.steps[use.step_index], Read):
            type_ = profile.service.tables[read.table].columns.get(use.member)
            if type_ is not None and type_.kind == "int":
                yield read.table, publisher.create_cell(read, use.member)


def can_change_later(publisher: AccessAnalysis, writer: AccessAnalysis, cell: Cell) -> bool:
    """A write that tests what `publisher` writes, such as a status, is taken to stop after it."""
    claimed = [write.cell for write in publisher.accesses.writes]
    return any(
        can_overlap(write.cell, cell)
        and not any(
            tested.column and can_overlap(tested, each)
            for tested in write.tested
            for each in claimed
        )
        for write in writer.accesses.writes
    )
