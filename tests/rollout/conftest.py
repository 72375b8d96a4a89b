from tests.report.conftest import cluster

__all__ = ["cluster"]
