import pytest
from msgspec.structs import replace

from retrycheck.schema.facts import Fact
from retrycheck.semantics.execution.runtime import Transitions, resolve_facts
from retrycheck.slices.facts import add_facts
from retrycheck.slices.slices import TopicSources
from tests.support.tiny_models import Driver, build_slice, explore_slice, replace_goal

STEPS = "[{read: counters, key: input.id}]"
SERIAL_POOL = "pools: {w: {concurrency: 1, handoff: %s}}"
TWO_INPUTS = 1


def build_subscriber(facts="", runtime="", sources=None, **bounds):
    slice_ = build_slice(STEPS, is_request=False, facts=facts, runtime=runtime, **bounds)
    return replace(slice_, topic_sources={"events": sources or TopicSources()})


def get_transitions(slice_, semantics):
    return resolve_facts(slice_, semantics)["shop.run"].transitions


@pytest.mark.parametrize(
    ("facts", "semantics", "expected"),
    [
        ("delivery: at_least_once", "must", (True, True, True, False)),
        ("delivery: until_acknowledged", "may", (True, True, False, False)),
        ("delivery: at_most_once", "may", (False, False, False, True)),
        ("delivery: best_effort", "must", (True, True, True, True)),
        ("", "may", (True, True, True, True)),
        ("", "must", (False, False, False, False)),
    ],
)
def test_delivery_selects_the_transitions(facts, semantics, expected):
    slice_ = build_subscriber(f"routing: round_robin, {facts}")
    driver = Driver(slice_, "deliver 0", semantics)
    can_redeliver_running = driver.is_enabled("redeliver 0")
    driver.run("crash 0")
    can_retry, can_drop = driver.is_enabled("retry 0"), driver.is_enabled("drop 0")
    settled = Driver(slice_, "deliver 0, 0, 0", semantics)
    assert (
        can_retry,
        can_redeliver_running,
        settled.is_enabled("redeliver 0"),
        can_drop,
    ) == expected


def test_request_can_always_be_retried_and_redelivered():
    slice_ = build_slice(STEPS, facts="delivery: at_most_once")
    assert get_transitions(slice_, "must") == Transitions(True, True, True, True)
    assert get_transitions(build_slice(STEPS), "must") == Transitions(True, True, True, False)


@pytest.mark.parametrize(
    ("sources", "expected"),
    [(TopicSources(("a.o",)), (True, True)), (TopicSources((), True), (True, False))],
)
def test_publishers_admit_redelivery(sources, expected):
    slice_ = build_subscriber("delivery: at_most_once", sources=sources)
    admitted = tuple(get_transitions(slice_, s).can_redeliver_settled for s in ("may", "must"))
    assert admitted == expected


@pytest.mark.parametrize(
    ("value", "expected"),
    [("possible", (True, True)), ("excluded", (False, False)), (None, (True, False))],
)
def test_redelivery_after_a_drop(value, expected):
    slice_ = build_subscriber("delivery: best_effort")
    if value is not None:
        slice_ = add_facts(
            slice_, [Fact(("operations", "shop.run", "redelivery_after_drop"), value)]
        )
    drivers = [Driver(slice_, "deliver 0, crash 0, drop 0", s) for s in ("may", "must")]
    assert tuple(driver.is_enabled("redeliver 0") for driver in drivers) == expected
    assert Driver(slice_, "deliver 0, 0, 0", "must").is_enabled("redeliver 0")


@pytest.mark.parametrize(("value", "is_ordered"), [("preserved", True), ("none", False)])
def test_declared_publish_order_decides_for_direct_publishers(value, is_ordered):
    slice_ = build_subscriber(
        runtime="topics: {events: {ordering: total}}", sources=TopicSources((), True)
    )
    slice_ = add_facts(slice_, [Fact(("topics", "events", "publish_order"), value)])
    for semantics in ("may", "must"):
        condition = resolve_facts(slice_, semantics)["shop.run"].ordering.condition
        assert (condition is not None) == is_ordered


def test_goals_override_the_delivery():
    slice_ = build_subscriber("delivery: at_most_once")
    absorbing = replace_goal(slice_, property="absorbs_duplicates")
    assert get_transitions(absorbing, "must") == Transitions(False, True, True, True)
    resumable = replace_goal(slice_, property="recoverability", level="resumable")
    assert get_transitions(resumable, "may") == Transitions(True, False, False, False)


def test_budgets_and_concurrency_limit_the_starts():
    assert not Driver(build_subscriber(concurrency=1), "deliver 0").is_enabled("redeliver 0")
    driver = Driver(build_subscriber(), "deliver 0, redeliver 0, crash 1")
    assert not driver.is_enabled("redeliver 0")
    assert not driver.run("crash 0, retry 0, crash 0").is_enabled("retry 0")


def test_input_that_is_dropped_before_its_start_never_runs():
    driver = Driver(build_subscriber(), "drop 0")
    assert list(driver.interpreter.iter_actions(driver.state)) == []


@pytest.mark.parametrize(
    ("facts", "expected_may", "expected_must"),
    [
        ("", False, True),
        ("pool: w", False, True),
        ("routing: single_member", False, True),
        ("pool: w, routing: single_member", True, True),
        ("pool: w, routing: {key: id}", False, False),
        ("pool: w, routing: round_robin", False, False),
    ],
)
def test_two_inputs_wait_for_a_shared_member(facts, expected_may, expected_must):
    slice_ = build_subscriber(facts, SERIAL_POOL % "exclusive", inputs=2)
    slice_ = replace(slice_, facts=(*slice_.facts, Fact(("topics", "events", "ordering"), "none")))
    for semantics, is_shared in (("may", expected_may), ("must", expected_must)):
        driver = Driver(slice_, "deliver 0", semantics, TWO_INPUTS)
        assert driver.is_enabled("deliver 1") != is_shared


@pytest.mark.parametrize("handoff", ["exclusive", "overlapping"])
def test_stale_attempt_frees_its_member(handoff):
    slice_ = build_subscriber("pool: w, routing: {key: id}", SERIAL_POOL % handoff)
    driver = Driver(slice_, "deliver 0")
    assert not driver.is_enabled("redeliver 0")
    assert driver.is_enabled("stale 0") == (handoff == "overlapping")
    if handoff == "overlapping":
        assert driver.run("stale 0").is_enabled("redeliver 0")


@pytest.mark.parametrize("after_failure", ["block", "requeue"])
def test_later_input_waits_for_the_earlier_one(after_failure):
    runtime = "topics: {events: {publish_order: preserved, ordering: total}}"
    runtime += ", pools: {workers: {handoff: exclusive}}"
    facts = f"pool: workers, after_failure: {after_failure}"
    slice_ = build_subscriber(facts, runtime, inputs=2)
    driver = Driver(slice_, scenario_index=TWO_INPUTS)
    assert not driver.is_enabled("deliver 1")
    assert driver.run("deliver 0").is_enabled("deliver 1")
    assert driver.run("crash 0").is_enabled("deliver 1") == (after_failure == "requeue")
    assert driver.run("drop 0").is_enabled("deliver 1")


@pytest.mark.parametrize(
    ("sources", "outbox_order", "expected"),
    [
        (TopicSources(("a.o",)), "preserved", (True, True)),
        (TopicSources(("a.o",)), "none", (False, False)),
        (TopicSources(("a.o",)), None, (False, True)),
        (TopicSources(("a.o",), True), "preserved", (False, True)),
        (TopicSources((), True), None, (False, True)),
        (TopicSources(), None, (False, True)),
    ],
)
def test_sources_decide_the_order_and_the_waiting_test_inverts_it(sources, outbox_order, expected):
    slice_ = build_subscriber(runtime="topics: {events: {ordering: total}}", sources=sources)
    if outbox_order is not None:
        fact = Fact(("outboxes", "a.o", "ordering"), outbox_order)
        slice_ = replace(slice_, facts=(*slice_.facts, fact))
    may, must = (resolve_facts(slice_, semantics)["shop.run"] for semantics in ("may", "must"))
    assert (may.ordering.condition is not None, must.ordering.condition is not None) == expected
    assert must.waiting == may.ordering
    # A blocked topic holds back later messages even if they reached it out of order.
    assert may.waiting == must.ordering._replace(condition=())
    published = resolve_facts(replace_goal(slice_, order="published"), "may")["shop.run"]
    assert published.ordering.condition == ()


@pytest.mark.parametrize(
    ("facts", "bounds", "expected_count"),
    [
        # New, at the read, at the return, returned, crashed.
        ("", {}, 5),
        # The same five, and dropped before the start. A drop after a crash equals a return.
        ("delivery: at_most_once", {}, 6),
        # New, and the other four with one retry left and with none.
        ("delivery: at_least_once", {"redeliveries": 0}, 9),
    ],
)
def test_state_counts_of_one_read(facts, bounds, expected_count):
    (record,) = explore_slice(build_subscriber(facts, **bounds), "must").records
    assert record.state_count == expected_count
