"""Counts work in a way that does not depend on the load of the machine."""

import cProfile


def count_calls(function, *arguments):
    """Return the number of calls, of Python and of C functions, that `function` makes."""
    profile = cProfile.Profile()
    profile.runcall(function, *arguments)
    return sum(entry.callcount for entry in profile.getstats())
