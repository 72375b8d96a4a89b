"""The promises about reports, checked against a run with an empty cache in this process."""

import collections
import contextlib
import hashlib

import msgspec

from retrycheck.checker.local import run_check
from retrycheck.checker.version import get_checker_version
from retrycheck.client.limits import DEFAULT_DEADLINE_SECONDS
from retrycheck.model.loader import ModelLoader
from retrycheck.premises.slicing import iter_obligation_ids
from retrycheck.relations.index import ModelIndex
from retrycheck.report.comparison.compare import compare_reports
from retrycheck.report.reading import InvalidReportError, LazyReport, decode_report
from retrycheck.report.verification import replay_counterexample
from retrycheck.schema.verdicts import TRANSIENT_CAUSES
from retrycheck.semantics.traces.replay import ReplayError
from retrycheck.slices.engines import SearchBudget
from retrycheck.slices.results import LocalResult
from tests.promises.history import History
from tests.promises.violations import Promise, Violation
from tests.support.executors import TaskExecutor
from tests.support.runs import get_obligations, render_model

_REFERENCE_BUDGET = SearchBudget(seconds=3600.0, memory_bytes=12 * 2**30)


class _ReferenceExecutor:
    """Reuses a result only for the very same task, so it shares no key with the result cache."""

    def __init__(self, history):
        self._history = history

    async def run_check(self, task_key, task):
        digest = hashlib.sha256(msgspec.msgpack.encode(task)).hexdigest()
        name = f"result {get_checker_version()} {digest}"
        if self._history.read_blob(name) is None:
            result = run_check(task, {}, _REFERENCE_BUDGET)
            assert isinstance(result, LocalResult), f"{task.slice.goal} exceeds {_REFERENCE_BUDGET}"
            assert result.is_cacheable, result.reason
            self._history.add_blob(msgspec.msgpack.encode(result), name)
        return msgspec.msgpack.decode(self._history.read_blob(name), type=LocalResult)


class _Expectation(msgspec.Struct):
    """What the service must say about one obligation."""

    verdict: str
    cause: str | None
    coverage: str | None
    declaration: str
    findings: list[str]


class _Reference(msgspec.Struct):
    obligations: dict[str, _Expectation]
    summaries_digest: bytes
    report_digest: str


def _describe_coverage(coverage):
    if coverage is None:
        return None
    return f"{coverage.scenario_count} scenarios, {coverage.state_count} states, {coverage.digest}"


def _describe_declaration(obligation):
    return msgspec.json.encode(
        (obligation.requirement, obligation.location, obligation.bounds)
    ).decode()


def _describe_findings(obligation):
    return sorted(f"{item.semantics} {item.kind} on {item.target}" for item in obligation.findings)


def _digest_summaries(report):
    """Hash the members on which the comparison with a base rests, apart from the verdicts."""
    services = {
        n: msgspec.structs.replace(s, blocking_checks=(), hazard_steps={})
        for n, s in report.services.items()
    }
    content = msgspec.json.encode((report.digests, services), order="sorted")
    return hashlib.sha256(content).digest()


def _list_blocking_checks(report):
    return [check for service in report.services.values() for check in service.blocking_checks]


def _list_hazard_steps(report):
    return [service.hazard_steps for service in report.services.values()]


def _collect_finding_keys(report):
    checks = [(check.goal, check.findings) for check in _list_blocking_checks(report)]
    checks += ((obligation.id, obligation.findings) for obligation in report.obligations)
    return {(goal, finding.key) for goal, findings in checks for finding in findings}


def _is_interrupted(report):
    causes = {cause for o in report.obligations for cause in (o.cause, o.check_cause)}
    causes.update(blocker.cause for o in report.obligations for blocker in o.blockers)
    return not TRANSIENT_CAUSES.isdisjoint(causes)


def load_reference(history, digest):
    """Return the `_Reference` of a submission. It is stored, so that a check can be repeated."""
    name = f"reference {get_checker_version()} {digest}"
    if history.read_blob(name) is None:
        submission = history.read_submission(digest)
        loaded = ModelLoader().load(history.read_files(submission))
        options = msgspec.structs.asdict(submission.options)
        executor = TaskExecutor(_ReferenceExecutor(history))
        content = render_model(loaded, executor=executor, **options).join_chunks()
        report = decode_report(content)
        expectations = {
            o.id: _Expectation(
                o.verdict,
                o.cause,
                _describe_coverage(o.coverage),
                _describe_declaration(o),
                _describe_findings(o),
            )
            for o in report.obligations
        }
        reference = _Reference(expectations, _digest_summaries(report), history.add_blob(content))
        history.add_blob(msgspec.json.encode(reference), name)
    return msgspec.json.decode(history.read_blob(name), type=_Reference)


def check_reports(history_path, digest, runs):
    """Return the violations in the reports of the `runs` of one submission, and verdict counts."""
    with contextlib.closing(History(history_path)) as history:
        checker = _ReportChecker(history, digest)
        violations = [
            Violation(promise, f"{run.id} ({checker.submission.kind}): {message}")
            for run in runs
            for report_digest in run.list_report_digests()
            for promise, message in checker.check_report(run, history.read_blob(report_digest))
        ]
        return violations, checker.counts


class _ReportChecker:
    def __init__(self, history, digest):
        self.submission = history.read_submission(digest)
        self.counts = collections.Counter()
        self._model = ModelLoader().load(history.read_files(self.submission)).model
        self._index = ModelIndex(self._model)
        self._reference = load_reference(history, self.submission.reference or digest)
        self._reference_content = history.read_blob(self._reference.report_digest)
        with_facts, base = self.submission.with_facts, self.submission.base
        self._base_content = base and history.read_blob(load_reference(history, base).report_digest)
        self._reference_with_facts = load_reference(history, with_facts) if with_facts else None

    def check_report(self, run, content):
        try:
            report = decode_report(content)
        except InvalidReportError as error:
            yield Promise.REPORT_MATCHES_ITS_MODEL, str(error)
            return
        self.counts[f"reports of kind {self.submission.kind}"] += 1
        statuses = [status for _, status in run.list_statuses() if status["state"] == "finished"]
        hashes = {report.model_hash, *(status.get("model_hash") for status in statuses)}
        options, expected_options = map(
            msgspec.structs.asdict, (report.options, self.submission.options)
        )
        if (hashes, options) != ({self._model.content_hash}, expected_options):
            yield Promise.REPORT_MATCHES_ITS_MODEL, f"it has {hashes} and {report.options}"
            return
        expectations = self._reference.obligations
        all_ids = {
            *expectations,
            *(() if report.options.select else iter_obligation_ids(self._model)),
        }
        ids, expected_ids = [obligation.id for obligation in report.obligations], sorted(all_ids)
        totals = collections.Counter(obligation.verdict for obligation in report.obligations)
        if ids != expected_ids or totals != collections.Counter(report.summary):
            difference = sorted(set(ids) ^ set(expected_ids))
            yield Promise.REPORT_HAS_EVERY_OBLIGATION, f"{report.summary}, differs in {difference}"
            return
        if self.submission.reference is None:
            yield from self._check_declarations(run, report)
            yield from self._check_gate(content)
        if self._base_content is not None:
            yield from self._check_regressions(content)
        for id_, obligation in get_obligations(report).items():
            for promise, message in self._check_obligation(run, report, obligation):
                yield promise, f"{id_} {message}"

    def _check_declarations(self, run, report):
        """A planner reuses parts of earlier reports, and none of them may be stale."""
        for obligation in report.obligations:
            declaration = _describe_declaration(obligation)
            if declaration != self._reference.obligations[obligation.id].declaration:
                yield Promise.REPORT_MATCHES_ITS_MODEL, f"{obligation.id} has {declaration}"
        # A run that kept failing, or that ended before it was planned, has no summaries or proofs.
        # Overload alone excuses no run that has the default deadline.
        may_be_unplanned = (
            self.submission.deadline_seconds < DEFAULT_DEADLINE_SECONDS
            or run.has_cancellation_request()
            or all(obligation.cause == "fault" for obligation in report.obligations)
        )
        is_unplanned = (
            may_be_unplanned
            and not report.services
            and _is_interrupted(report)
            and all(
                o.verdict == "disproven" or o.cause in TRANSIENT_CAUSES for o in report.obligations
            )
        )
        if not is_unplanned and _digest_summaries(report) != self._reference.summaries_digest:
            message = f"its `digests` or its {len(report.services)} `services` differ"
            yield Promise.REPORT_MATCHES_ITS_MODEL, message
        # These are results of checks, so an interruption can remove some, but add none.
        reference = decode_report(self._reference_content)
        if _is_interrupted(report):
            has_difference = not _collect_finding_keys(report) <= _collect_finding_keys(reference)
        else:
            has_difference = _list_blocking_checks(report) != _list_blocking_checks(reference)
            has_difference |= _list_hazard_steps(report) != _list_hazard_steps(reference)
        if has_difference:
            yield Promise.REPORT_MATCHES_ITS_MODEL, "its `blocking_checks` differ"

    def _check_gate(self, content):
        """The reference has the same model, so neither report is a regression against the other."""
        reports = LazyReport(self._reference_content), LazyReport(content)
        for role, pair in (("pull request", reports), ("base", reports[::-1])):
            for change in compare_reports(*pair).changes:
                self.counts[f"changes of kind {change.kind}"] += 1
                if change.is_regression:
                    yield Promise.FAULT_IS_NO_REGRESSION, f"as the {role}, it gives {change}"

    def _check_regressions(self, content):
        """Against its base, a pull request has no regression that its reference lacks."""
        self.counts["reports of pull requests with a base"] += 1
        base = LazyReport(self._base_content)
        actual, expected = (
            {change.id for change in compare_reports(base, LazyReport(each)).regressions}
            for each in (content, self._reference_content)
        )
        self.counts["regressions"] += len(actual)
        if actual - expected:
            yield Promise.FAULT_IS_NO_REGRESSION, f"against its base, it has {actual - expected}"

    def _check_obligation(self, run, report, obligation):
        reference = self._reference.obligations[obligation.id]
        outcome = f"is {obligation.verdict} ({obligation.cause}): {obligation.reason}"
        allowed = {"fault", "deadline", *(["cancelled"] if run.has_cancellation_request() else [])}
        causes = {obligation.cause, obligation.check_cause, *(b.cause for b in obligation.blockers)}
        findings = _describe_findings(obligation)
        if obligation.verdict != "proven" and (interruptions := sorted(causes & allowed)):
            self.counts[f"unknown by {interruptions[0]}"] += 1
            if run.acknowledgement.is_after_faults:
                yield Promise.INTERRUPTION_IS_NOT_CACHED, outcome
            # An interruption can hide a finding, and leave one of the may semantics unconfirmed.
            possible = {
                *reference.findings,
                *(f.replace("must", "may", 1) for f in reference.findings),
            }
            expected_findings = [finding for finding in findings if finding in possible]
        else:
            self.counts[obligation.verdict] += 1
            expected_findings = reference.findings
            if (obligation.verdict, obligation.cause) != (reference.verdict, reference.cause):
                yield Promise.VERDICT_EQUALS_THE_REFERENCE, f"{outcome} Expected {reference}"
        self.counts["findings"] += len(findings)
        if findings != expected_findings:
            yield Promise.FINDINGS_EQUAL_THE_REFERENCE, f"has {findings}, not {reference.findings}"
        if obligation.verdict == "proven":
            yield from self._check_proof(obligation, reference)
        try:
            replay_counterexample(self._index, report, obligation)
        except ReplayError as error:
            yield Promise.TRACE_REPLAYS, str(error)
        if obligation.verdict == "disproven":
            before = self._reference_with_facts
            if before is not None and before.obligations[obligation.id].verdict != "disproven":
                yield Promise.FACT_REMOVAL_NEVER_DISPROVES, outcome

    def _check_proof(self, obligation, reference):
        for fact in obligation.consumed_facts:
            if self._model.facts.get(fact.path) != fact.value:
                yield Promise.PROOF_RESTS_ON_DECLARED_FACTS, f"consumed {fact}"
        if obligation.method == "rule":
            return
        coverage = _describe_coverage(obligation.coverage)
        # With reductions, the explored states can depend on the order of exploration.
        is_exact = not self.submission.options.use_reductions or self.submission.kind == "solver"
        if coverage is None or (is_exact and coverage != reference.coverage):
            yield Promise.PROOF_COVERS_EVERY_STATE, f"has {coverage}; expected {reference.coverage}"
        elif obligation.coverage.is_partitioned:
            self.counts["proven by a partitioned search"] += 1
        elif obligation.method == "solver":
            self.counts["proven by the solver"] += 1
