"""Operations at the bounds 4, 4, 3, 2 that no engine decides quickly."""

from pathlib import Path

import pytest

from tests.support.models import load_path
from tests.support.runs import InlineExecutor, run_model

CHECK_SECONDS = 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it takes over 245 CPU-seconds")
def test_race_on_a_balance_that_several_amounts_share_is_decided():
    loaded = load_path(Path(__file__).with_name("gift_card.yaml"))
    executor = InlineExecutor(CHECK_SECONDS)
    report = run_model(loaded, select=("tender.pay/race_freedom",), executor=executor)
    (obligation,) = report.obligations
    assert obligation.cause != "limit"
