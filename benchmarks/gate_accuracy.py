"""Count the harmless edits that the gate blocks, and the seeded bugs that it passes.

Run `python -m benchmarks.gate_accuracy [--seed 1] [--scale 0.25] [--edits 200]`. Each edit of the
company with flows is checked against the base in this process, as `check --base` does. An edit is
harmless if it seeds no bug, and changes no fact or requirement. It can still add a trusted mark, or
steps that lack a fact or repeat other work, so the blocked ones are counted by their cause.
"""

import argparse
import asyncio
import itertools
from collections import Counter

from benchmarks.company import Company, Edit, generate_company, iter_edits
from benchmarks.company.assembly import remove_handlers
from benchmarks.layers import measure_check
from retrycheck.model.loader import LoadedModel, ModelLoader
from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.pipeline.rollouts import add_rollout, check_rollout
from retrycheck.pipeline.run import Pipeline
from retrycheck.report.build import RenderedReport
from retrycheck.report.comparison.compare import compare_reports
from retrycheck.report.reading import LazyReport, get_operation_name
from retrycheck.schema.changes import WEAKENING_KINDS, Change
from retrycheck.schema.options import RunOptions
from retrycheck.slices.results import CheckTask, LocalResult
from tests.support.executors import TaskExecutor

OPTIONS = RunOptions()
# These can weaken the model on purpose, or repeat an earlier edit.
UNLABELLED_KINDS = ("runtime_fact", "requirement", "revert", "busiest_topic")
SLOW_CHECK_SECONDS = 2


class Gate:
    def __init__(self, company: Company, seconds: float) -> None:
        self._files, self._seconds = company.files, seconds
        self._loader, self._pipeline, self._cache = ModelLoader(), Pipeline(), MemoryCache()

    async def run_check(self, task_key: bytes, task: CheckTask) -> LocalResult:
        result, seconds = measure_check(task, self._seconds)
        if seconds >= SLOW_CHECK_SECONDS:
            goal, count = task.slice.goal, len(task.slice.continuations)
            print(f"  {seconds:.1f} s: {goal.operation}/{goal.property}, {count} continuations")
        return result

    async def run_model(self, loaded: LoadedModel, is_base: bool = False) -> RenderedReport:
        executor = TaskExecutor(self)
        return await self._pipeline.run(loaded, OPTIONS, self._cache, executor, is_base=is_base)

    async def run_base(self) -> set[str]:
        """Return the operations that keep an obligation from being proven."""
        self._base = self._loader.load(self._files, is_base=True)
        self._base_report = await self.run_model(self._base, is_base=True)
        print(f"the base: {self._base_report.summary}")
        obligations = LazyReport(self._base_report.join_chunks()).unproven_obligations.values()
        goals = (goal for o in obligations for goal in [b.goal for b in o.blockers] or [o.id])
        return set(map(get_operation_name, goals))

    async def list_regressions(self, edit: Edit) -> list[Change]:
        loaded, base_report = self._loader.load(self._files | edit.changed_files), self._base_report
        report = await self.run_model(loaded)
        rollout = await check_rollout(
            self.run_model, self._base, loaded, OPTIONS, report, base_report
        )
        old, new = (
            LazyReport(r.join_chunks()) for r in (base_report, add_rollout(report, rollout))
        )
        return compare_reports(old, new).regressions


async def measure_gate(arguments: argparse.Namespace) -> None:
    company = generate_company(
        arguments.seed,
        arguments.scale,
        wide_share=arguments.wide_share,
        has_flows=True,
        has_all_facts=arguments.correct_base,
        has_bugs=not arguments.correct_base,
    )
    gate, outcomes = Gate(company, arguments.seconds), Counter[str]()
    # The generator also writes hazards that it has not seeded.
    while (names := await gate.run_base()) and arguments.correct_base:
        if not remove_handlers(company, names):
            break
    edits = (e for e in iter_edits(company, arguments.seed) if e.kind not in UNLABELLED_KINDS)
    for index, edit in enumerate(itertools.islice(edits, arguments.edits)):
        new_bugs = dict(edit.seeded_bugs.items() - company.seeded_bugs.items())
        regressions = await gate.list_regressions(edit)
        if new_bugs:
            outcomes["faulty: blocked" if regressions else "faulty: passed"] += 1
        else:
            outcomes[f"harmless: {classify_regressions(regressions)}"] += 1
        if bool(new_bugs) != bool(regressions):
            print(f"edit {index}, {edit.kind} of {', '.join(edit.services[:3])}: {new_bugs}")
            for change in regressions[:3]:
                print(f"  {change.id} is {change.kind}: {'; '.join(change.causes)}")
    for outcome, count in sorted(outcomes.items()):
        print(f"{count:4} {outcome}")


def classify_regressions(regressions: list[Change]) -> str:
    """Return the first cause that applies, from the one that is hardest to settle."""
    if any(change.is_disproof for change in regressions):
        return "blocked by a new counterexample"
    if any(change.kind not in WEAKENING_KINDS for change in regressions):
        return "blocked by a new unknown"
    causes = [cause for change in regressions for cause in change.causes]
    if not all(" mark" in cause or "opts out" in cause for cause in causes):
        return "blocked beside a known finding, or by another weakening"
    return "blocked for the review of a mark" if regressions else "passed"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=float, default=0.25)
    parser.add_argument("--wide-share", type=float, default=0.1)
    parser.add_argument("--edits", type=int, default=200)
    parser.add_argument("--correct-base", action="store_true", help="remove what is not proven")
    parser.add_argument("--seconds", type=float, default=120, help="the budget of each check")
    asyncio.run(measure_gate(parser.parse_args()))


if __name__ == "__main__":
    main()
