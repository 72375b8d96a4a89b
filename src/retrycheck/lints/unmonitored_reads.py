"""Reads of one operation whose staleness no search judges."""

from collections.abc import Iterator
from itertools import product
from typing import NamedTuple

from retrycheck.analysis.cell_accesses import (
    can_share_row,
    collect_sources,
    get_assignments,
    order_write,
)
from retrycheck.analysis.data_flows import DataFlow, Use, is_marked_as_work
from retrycheck.lints.chains import Chains, InvocationWrite
from retrycheck.lints.projections import Projection, is_isolated
from retrycheck.model.expressions import InputField, RowColumn, iter_nodes
from retrycheck.model.steps import (
    Call,
    If,
    Lookup,
    PrefixRead,
    Publish,
    Read,
    Write,
    get_expressions,
    get_step_target,
)
from retrycheck.relations.profiles import ServiceProfile


class ReadBack(NamedTuple):
    """`work` sends what `read` finds in the cell in which `write` has stored a field."""

    write: InvocationWrite
    read: Read
    work: Call | Publish


def iter_unmonitored_reads(
    chains: Chains, profile: ServiceProfile, name: str
) -> Iterator[Projection]:
    """Yield each read with a later write that takes it to be current, without depending on it."""
    steps = profile.footprints[name].steps
    start = next((s.index for s in steps if isinstance(s, Read | PrefixRead)), len(steps))
    works = [step for step in steps[start:] if isinstance(step, Write)]
    if not works:
        return
    flow = profile.get_data_flow(name)
    for is_copy, pairs in ((False, _iter_queries(flow, works)), (True, _iter_copies(flow, works))):
        for use, work in pairs:
            analysis, reader = chains.get_first_invocation(name).analysis, steps[use.step_index]
            if isinstance(reader, Read | PrefixRead) and not is_isolated(analysis, reader, work):
                cells = sorted((cell for cell in analysis.list_cells(use) if cell.column), key=repr)
                writes = sorted(analysis.iter_writes(work, reader.index + 1), key=order_write)
                for cell, write in product(cells, writes):
                    # A copy of a cell conflicts with every change of that cell.
                    conflicting = write._replace(cell=cell, kind="set") if is_copy else write
                    yield Projection(reader, cell, work, conflicting)


def _iter_queries(flow: DataFlow, works: list[Write]) -> Iterator[tuple[Use, Write]]:
    """Pair each argument of a call whose answer skips work with the marks on that path.

    A search judges the argument at each write that is work, or that shares a path with that work.
    """
    for branch in (step for step in flow.steps if isinstance(step, If)):
        answers = (flow.steps[use.step_index] for use in flow.collect_uses([branch.condition]))
        queries = [step for step in answers if isinstance(step, Call | Lookup)]
        uses = flow.collect_uses(
            expression for query in queries for expression in get_expressions(query)
        )
        for mark in (work for work in works if uses and work.bookkeeping):
            skipped = [s for s in flow.steps if is_marked_as_work(s) and flow.depends_on(s, branch)]
            is_alone = not any(flow.can_both_run(step, mark) for step in skipped)
            if skipped and is_alone and flow.depends_on(mark, branch):
                yield from ((use, mark) for use in sorted(uses))


def _iter_copies(flow: DataFlow, works: list[Write]) -> Iterator[tuple[Use, Write]]:
    """Pair each column that work has sent with a later write that copies it anew from `row`."""
    for write in works:
        for column, value in get_assignments(write).items():
            names = {node.name for node in iter_nodes([value]) if isinstance(node, RowColumn)}
            for step in filter(is_marked_as_work, flow.steps if names - {column} else ()):
                for use in sorted(flow.collect_uses(get_expressions(step))):
                    if (
                        use.member in names - {column}
                        and isinstance(read := flow.steps[use.step_index], Read)
                        and (read.table, read.key) == (write.table, write.key)
                        and read.index < write.index
                        and flow.can_both_run(step, write)
                    ):
                        yield use, write


def iter_read_backs(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[ReadBack]:
    """Only an amount counts that is sent without the rest of its row, and is so no mirror of it."""
    steps, input_ = profile.footprints[name].steps, profile.service.operations[name].input
    for read in (step for step in steps if isinstance(step, Read)):
        if not any(isinstance(s, Write) and s.table == read.table for s in steps[: read.index]):
            continue
        analysis = chains.get_first_invocation(name).analysis
        for write in chains.list_writes(name):
            cell, value = write.write.cell, write.write.value
            if (
                write.step.index < read.index
                and isinstance(value, InputField)
                and input_.fields[value.name].kind == "int"
                and cell == analysis.create_cell(read, cell.column)
                and can_share_row(input_.identity, cell, cell)
                and not write.step.where
                and not analysis.flow.share_transaction(write.step, read)
            ):
                for work in iter_sends(chains, analysis.flow, Use(read.index, cell.column)):
                    yield ReadBack(write, read, work)


def is_only_source(flow: DataFlow, use: Use, sources: set[Use]) -> bool:
    """Several branches can each read the column of `use` under one name."""
    cells = {(get_step_target(flow.steps[index]), member) for index, member in sources}
    return use in sources and len(cells) == 1


def iter_sends(chains: Chains, flow: DataFlow, use: Use) -> Iterator[Call | Publish]:
    """Yield the work that sends `use`, other than a mirror of its row."""
    for step in filter(is_marked_as_work, flow.steps):
        if isinstance(step, Call | Publish):
            sources = collect_sources(flow, step.values.values())
            if isinstance(step, Call) and not step.calls_operation:
                if chains.relations.externals[step.target].idempotency in ("none", "by_key"):
                    yield from [step] * (use in sources)
            elif is_only_source(flow, use, sources):
                yield step
