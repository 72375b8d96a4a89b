"""Reports that stay on the service. Only the services that a reader asks for are downloaded."""

from collections.abc import Iterable, Iterator

import msgspec

from retrycheck.client.errors import RefusalError, ServiceError
from retrycheck.client.protocol import ExcerptRequest
from retrycheck.client.service import ServiceClient
from retrycheck.report.reading import LazyReport, attribute_errors_to_base
from retrycheck.schema.report import ObligationReport
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.summaries import ServiceSummary


class InvalidBaseError(ServiceError):
    """The model of the base is invalid. The message holds its diagnostics."""


class RemoteReport(LazyReport):
    """A report of which `encoded_obligations` and `encoded_services` cover only `services`.

    Every other member answers for the whole report, and can raise `ServiceError`.
    """

    def __init__(
        self, client: ServiceClient, run_id: str, excerpt: msgspec.Raw, services: Iterable[str]
    ) -> None:
        super().__init__(excerpt)
        self._client, self._run_id = client, run_id
        self._excerpts: dict[str, LazyReport] = dict.fromkeys(
            (*services, *self.encoded_services), self
        )
        self._whole_report: LazyReport | None = None

    def _read_unproven_obligations(self) -> dict[str, ObligationReport]:
        if sum(self.header.summary.values()) == self.header.summary["proven"]:
            return {}
        return self._fetch_excerpt(ExcerptRequest(include_unproven=True)).unproven_obligations

    def get_whole_report(self) -> LazyReport:
        if self._whole_report is None:
            self._whole_report = LazyReport(self._client.wait_for_report(self._run_id))
        return self._whole_report

    def iter_content(self) -> Iterator[bytes]:
        if self._whole_report is not None:
            return self._whole_report.iter_content()
        return self._client.stream_report(self._run_id)

    def load_services(self, names: Iterable[str]) -> None:
        if missing_names := sorted({name for name in names if name not in self._excerpts}):
            self._fetch_excerpt(ExcerptRequest(services=missing_names))

    def get_service(self, name: str) -> ServiceSummary | None:
        self.load_services([name])
        return LazyReport.get_service(self._excerpts[name], name)

    def find_obligations(self, operation_name: str) -> dict[str, ObligationReport]:
        service_name = get_service_name(operation_name)
        self.load_services([service_name])
        obligations = LazyReport.find_obligations(self._excerpts[service_name], operation_name)
        self._decoded_obligations |= obligations
        return obligations

    def _fetch_excerpt(self, request: ExcerptRequest) -> LazyReport:
        """Return a report that covers `request`: the whole one, if it is here."""
        report, services = self._whole_report, request.services
        if report is None:
            excerpt = self._client.wait_for_excerpt(self._run_id, request)
            report, services = LazyReport(excerpt.report), excerpt.services
        for name in services:
            self._excerpts.setdefault(name, report)
        return report


def open_reports(
    client: ServiceClient, run_id: str, base_id: str | None
) -> tuple[LazyReport, LazyReport | None]:
    """Wait for a run, and return its report and that of its base, ready to be compared."""
    request = ExcerptRequest(base=base_id)
    try:
        excerpt = client.wait_for_excerpt(run_id, request)
    except RefusalError as error:
        if base_id is None or error.reply.code != "invalid_base":
            raise
        _wait_for_base(client, base_id)
        excerpt = client.wait_for_excerpt(run_id, request)
    report = RemoteReport(client, run_id, excerpt.report, excerpt.services)
    if base_id is None:
        return report, None
    with attribute_errors_to_base():
        return report, RemoteReport(
            client, excerpt.base_id or base_id, excerpt.base, excerpt.services
        )


def _wait_for_base(client: ServiceClient, base_id: str) -> None:
    try:
        client.wait_for_run(base_id)
    except RefusalError as error:
        if error.reply.code == "invalid_model":
            raise InvalidBaseError(error.reply.message) from error
        error.args = (f"the base {base_id} has no report:\n{error}",)
        raise
