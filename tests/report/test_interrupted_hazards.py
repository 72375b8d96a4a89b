"""The hazards of a cancelled run leave its comparison incomplete, and are no weakening."""

import gzip
from pathlib import Path

from retrycheck.report.comparison.compare import compare_reports
from retrycheck.report.reading import LazyReport

REPORT_DIRECTORY = Path(__file__).with_name("cancelled_run")


def read_report(name):
    return LazyReport(gzip.decompress((REPORT_DIRECTORY / f"{name}.json.gz").read_bytes()))


def test_hazard_of_a_cancelled_run_is_incomplete_and_no_regression():
    """The recorded edit adds a peer of `relabel_driver`, which its complete run does not blame."""
    comparison = compare_reports(read_report("base"), read_report("edit"))
    assert "express_api.relabel_driver" not in {change.id for change in comparison.regressions}
    causes = [cause for c in comparison.changes if c.kind == "incomplete" for cause in c.causes]
    assert any("takes part in a fault" in cause for cause in causes)
