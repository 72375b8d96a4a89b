"""The interpreter admits the histories of PostgreSQL and MySQL.

RETRYCHECK_MODEL_COUNT sets the number of schedules on each engine, and RETRYCHECK_SEED the first
seed. The test records how often the interpreter also admits a reply that the engine did not give.
"""

from collections import Counter

import pytest

from tests.databases import engines
from tests.databases.admission import check_admission, format_history
from tests.databases.engines import ENGINES
from tests.databases.schedules import Command, Schedule, Unit, generate_schedule
from tests.databases.sessions import ERROR, ScheduleRunner
from tests.support.random_slices import list_seed_batches


@pytest.fixture(scope="module", params=ENGINES)
def engine(request):
    with ENGINES[request.param]().run_server() as running_engine:
        yield running_engine


@pytest.mark.parametrize("seeds", list_seed_batches(300, batch_size=1000), ids=str)
def test_interpreter_admits_real_histories(engine, seeds, record_property):
    levels = [name for name, _ in engine.LEVELS]
    counts = Counter()
    with ScheduleRunner(engine) as runner:
        for seed in seeds:
            level = levels[seed % len(levels)]
            generated = generate_schedule(seed, level, levels)
            schedule, history = engine.translate_run(generated, runner.run_schedule(generated))
            admission = check_admission(schedule, history)
            assert admission.excluded_position is None, (
                f"seed {seed}\n{format_history(schedule, history, admission)}"
            )
            other_results = {result for _, result in admission.other_results}
            counts[level, "schedules"] += 1
            counts[level, "compared at a weaker level"] += schedule != generated
            counts[level, "engine aborts"] += any(each.result == ERROR for each in history)
            counts[level, "only the model aborts"] += ERROR in other_results
            counts[level, "the model has other results"] += bool(other_results - {ERROR})
    record_property("counts", {" ".join(key): count for key, count in sorted(counts.items())})


def test_history_of_weaker_level_is_excluded(engine):
    """Guards against a comparison that admits everything."""
    read = Command("read", "items", 1)

    def create_schedule(isolation):
        reader = Unit(0, isolation, (read, read, Command("commit")))
        writer = Unit(1, None, (Command("increment", "items", 1),))
        setup = Unit(0, None, (Command("insert", "items", 1, 0),))
        return Schedule((setup,), (reader, writer), (), (0, 1, 0, 0))

    with ScheduleRunner(engine) as runner:
        history = runner.run_schedule(create_schedule("read_committed"))
    assert [each.result for each in history if each.is_reply] == [True, 0, True, 1, True]
    assert check_admission(create_schedule("read_committed"), history).excluded_position is None
    assert check_admission(create_schedule("snapshot"), history).excluded_position == 7


@pytest.mark.parametrize(
    "engine",
    ["postgres", pytest.param("mysql", marks=pytest.mark.xfail(strict=True, reason="no snapshot"))],
    indirect=True,
)
def test_order_of_overlapping_serializable_appends_is_admitted(engine, monkeypatch):
    """On MySQL, the transaction with the older row commits last, and sees the other's write."""
    monkeypatch.setattr(engines, "_weaken_appending_unit", lambda unit: unit)
    increment, commit = Command("increment", "items", 1), Command("commit")
    read = Command("read", "items", 1)
    units = (
        Unit(0, "serializable", (Command("insert", "history", 1, 1), read, commit)),
        Unit(1, "serializable", (Command("insert", "history", 1, 2), increment, commit)),
    )
    setup = Unit(0, None, (Command("insert", "items", 1, 0),))
    audit = Unit(0, None, (Command("read", "history", 1),))
    schedule = Schedule((setup,), units, (audit,), (0, 1, 1, 1, 0, 0))
    with ScheduleRunner(engine) as runner:
        history = runner.run_schedule(schedule)
    runs = [(schedule, history), engine.translate_run(schedule, history)]
    assert any(check_admission(*run).excluded_position is None for run in runs)
