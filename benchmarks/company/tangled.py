"""The tangled company: a first rollout, before any team has acted on a report.

Most handlers publish, and nearly all of them pass the identity of their input on, to topics that
are drawn by popularity. So one identifier reaches a receiver on many routes, and returns to the
topic that it came from. Some teams omit the name of their service from provider keys. A few bugs
at the busiest topics block most obligations.
"""

import random

from benchmarks.company.bugs import get_applicable_bugs
from benchmarks.company.designs import Service, Topic

# The share of services whose provider keys begin with the name of the service.
KEY_PREFIX_SHARE = 0.7
# A subscriber with this bug does not absorb duplicates, which blocks every publisher upstream.
BLOCKING_BUG = "inbox_key_is_generated"


def seed_blocking_bugs(topics: list[Topic], services: list[Service], rng: random.Random) -> None:
    """Give `BLOCKING_BUG` to one subscriber of each of `topics`, if it applies to one."""
    handlers = [handler for service in services for handler in service.handlers]
    for topic in topics:
        subscribers = [handler for handler in handlers if handler.topic == topic.name]
        if candidates := [h for h in subscribers if BLOCKING_BUG in get_applicable_bugs(h)]:
            rng.choice(candidates).bug = BLOCKING_BUG
