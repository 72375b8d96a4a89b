"""Recomputes the proofs of a report."""

import asyncio
import glob
from collections.abc import Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from retrycheck.checker.version import get_checker_version
from retrycheck.model.loader import LoadedModel
from retrycheck.pipeline.entries import read_result
from retrycheck.pipeline.interfaces import EncodedResult, StreamExecutor
from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.pipeline.run import Pipeline
from retrycheck.premises.slicing import build_requirement_slice
from retrycheck.relations.index import ModelIndex
from retrycheck.report.reading import LazyReport
from retrycheck.schema.intent import is_intent_id
from retrycheck.schema.options import RunOptions
from retrycheck.schema.report import ObligationReport, Report
from retrycheck.schema.values import compute_digest
from retrycheck.schema.verdicts import Coverage
from retrycheck.slices.deferred_facts import list_deferred_facts
from retrycheck.slices.facts import is_replay_path, keep_facts
from retrycheck.slices.reduction import reduce_slice
from retrycheck.slices.results import CheckTask, LocalResult


@dataclass(frozen=True, slots=True)
class AuditFinding:
    is_confirmed: bool
    text: str


class CheckRunner:
    """Runs checks in one stream, whose workers get them in batches of neighbors."""

    def __init__(self, executor: StreamExecutor) -> None:
        self._stream = executor.open_stream(self._deliver_results)
        self._results: dict[bytes, asyncio.Future[bytes]] = {}

    async def run_check(self, task: CheckTask) -> LocalResult:
        """Equal tasks share one check, and its cancellation."""
        if (task_key := compute_digest(task)) not in self._results:
            self._results[task_key] = asyncio.get_running_loop().create_future()
            self._stream.submit_checks({task_key: task})
        try:
            return read_result(await self._results[task_key])
        except asyncio.CancelledError:
            self._stream.cancel_checks([task_key])
            raise

    def _deliver_results(self, results: list[EncodedResult]) -> None:
        for task_key, result in results:
            if not self._results[task_key].done():
                self._results[task_key].set_result(bytes(result))


async def audit_proofs(
    loaded: LoadedModel,
    report: Report,
    proofs: Sequence[ObligationReport],
    executor: StreamExecutor,
) -> list[AuditFinding]:
    """Audit each of `proofs`, and check its dependencies again."""
    if not proofs:
        return []
    index, runner = ModelIndex(loaded.model), CheckRunner(executor)
    # The model decides which dependencies a proof has, so the report's list is not used. The
    # obligations that no proof needs are the faulty ones, whose searches take longest.
    stored = report.options
    options = RunOptions(
        select=tuple(glob.escape(proof.id) for proof in proofs),
        bounds=stored.bounds,
        use_rules=stored.use_rules,
        use_solver=stored.use_solver,
        use_reductions=stored.use_reductions,
    )
    findings, rendered = await asyncio.gather(
        asyncio.gather(*(_audit_proof(index, report, proof, runner) for proof in proofs)),
        Pipeline().run(loaded, options, MemoryCache(), executor),
    )
    obligations = LazyReport(rendered.join_chunks()).obligations
    omissions = await _find_omitted_facts(loaded, options, proofs, executor)
    return [
        _compare_with_run(report, proof, obligations.get(proof.id))
        or omissions.get(proof.id, finding)
        if finding.is_confirmed
        else finding
        for proof, finding in zip(proofs, findings, strict=True)
    ]


async def _find_omitted_facts(
    loaded: LoadedModel,
    options: RunOptions,
    proofs: Sequence[ObligationReport],
    executor: StreamExecutor,
) -> dict[str, AuditFinding]:
    """Plan and check the proofs of externals and flows with only the facts that they list.

    Planning takes long, so they share one model, which has the facts that any of them lists.
    """
    if not (intents := [proof for proof in proofs if is_intent_id(proof.id)]):
        return {}
    paths = {fact.path for proof in intents for fact in proof.consumed_facts}
    facts = {path: value for path, value in loaded.model.facts.items() if path in paths}
    reduced = replace(loaded, model=replace(loaded.model, facts=facts))
    options = replace(options, select=tuple(glob.escape(proof.id) for proof in intents))
    rendered = await Pipeline().run(reduced, options, MemoryCache(), executor)
    obligations = LazyReport(rendered.join_chunks()).obligations
    return {
        item.id: AuditFinding(False, f"with only its facts it is {item.verdict}: {item.reason}")
        for proof in intents
        if (item := obligations.get(proof.id)) and item.verdict != "proven"
    }


def _compare_with_run(
    report: Report, proof: ObligationReport, actual: ObligationReport | None
) -> AuditFinding | None:
    """Return why `actual`, which a whole run gave, refutes `proof`."""
    if actual is None:
        return AuditFinding(False, "the model has no such requirement")
    if actual.verdict != "proven":
        return AuditFinding(False, f"with its dependencies it is {actual.verdict}: {actual.reason}")
    if is_intent_id(proof.id) and report.checker_version == get_checker_version():
        basis = {*actual.consumed_facts, *actual.assumptions}
        if not basis <= {*proof.consumed_facts, *proof.assumptions}:
            return AuditFinding(False, "the report omits a fact or an assumption that it needs")
    return None


async def _audit_proof(
    index: ModelIndex, report: Report, obligation: ObligationReport, runner: CheckRunner
) -> AuditFinding:
    """Check `obligation` again with only the facts that it consumed, and compare its coverage."""
    if is_intent_id(obligation.id):
        return AuditFinding(True, "proven again, in a run of the whole model")
    try:
        slice_ = build_requirement_slice(index, obligation.id, report.options.operation_bounds)
    except (KeyError, TypeError):
        return AuditFinding(False, "the model has no such requirement")
    if slice_.bounds != obligation.bounds:
        return AuditFinding(False, "its bounds differ from those of the model and the options")
    is_rule = obligation.method == "rule"
    paths = [f.path for f in obligation.consumed_facts] if is_rule else obligation.coverage_facts
    paths = [*paths, *(fact.path for fact in slice_.facts if is_replay_path(fact.path))]
    options = report.options
    slice_ = keep_facts(reduce_slice(slice_), paths)
    task = CheckTask(slice_, is_rule, options.use_reductions, options.use_solver)
    # The run has minimized the deferred facts only if the premise of one has failed.
    if not is_rule and list_deferred_facts(first := replace(task, use_rules=options.use_rules)):
        finding = _compare_proofs(report, obligation, await runner.run_check(first))
        if finding.is_confirmed:
            return finding
    return _compare_proofs(report, obligation, await runner.run_check(task))


def _compare_proofs(
    report: Report, obligation: ObligationReport, result: LocalResult
) -> AuditFinding:
    if result.verdict != "proven":
        return AuditFinding(False, f"it is {result.verdict}: {result.reason}")
    is_same_checker = report.checker_version == get_checker_version()
    if is_same_checker and not set(result.assumptions) <= set(obligation.assumptions):
        omitted = min(set(result.assumptions) - set(obligation.assumptions))
        return AuditFinding(False, f"the report omits the assumption that {omitted.text}")
    if obligation.method == "rule":
        is_confirmed = result.method == "rule" or not is_same_checker
        return AuditFinding(is_confirmed, f"proven again by {result.method}")
    if result.method != obligation.method and is_same_checker:
        # Without the facts that it does not need, a slice can be too large for the explicit trial.
        return AuditFinding(True, f"only the verdict is compared, as the {result.method} proved it")
    return _compare_coverage(report, obligation.coverage, result.coverage)


def _compare_coverage(
    report: Report, stored: Coverage | None, actual: Coverage | None
) -> AuditFinding:
    if stored is None or actual is None:
        return AuditFinding(False, "a proof by search has no coverage")
    if stored == replace(actual, is_partitioned=stored.is_partitioned):
        return AuditFinding(True, _describe_coverage(actual))
    if report.options.use_reductions and (stored.is_partitioned or actual.is_partitioned):
        return AuditFinding(
            True, "only the verdict is compared, as a partitioned search with reductions varies"
        )
    if report.checker_version != get_checker_version():
        return AuditFinding(True, "only the verdict is compared, as the checker version differs")
    return AuditFinding(
        False,
        f"the report has {_describe_coverage(stored)}, but the search gives "
        f"{_describe_coverage(actual)}",
    )


def _describe_coverage(coverage: Coverage) -> str:
    if not coverage.state_count:
        return f"{coverage.scenario_count:,} lists of inputs, decided by the solver"
    return (
        f"{coverage.state_count:,} states in {coverage.scenario_count:,} classes of values with "
        f"digest {coverage.digest}"
    )
