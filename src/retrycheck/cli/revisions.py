"""Reads from git which commit a publication comes from."""

import subprocess
from collections.abc import Sequence
from pathlib import Path

from retrycheck.client.limits import MAX_ANCESTOR_COUNT
from retrycheck.client.protocol import Revision


def read_revision(label: str | None, model_paths: Sequence[Path]) -> Revision | None:
    """Return the commit that `label` names, or else HEAD if it has exactly `model_paths`.

    Return `None` if the working directory is in no repository, or git is not installed.
    """
    commit = _resolve_commit(label) if label else None
    if commit is None and _run_git("status", "--porcelain", "--ignored", "--", *model_paths) == "":
        commit = _resolve_commit("HEAD")
    if commit is None:
        return None
    # Unlike `git log`, the object names the parents that a shallow clone lacks.
    header = (_run_git("cat-file", "commit", commit) or "").partition("\n\n")[0]
    parents = [line.split()[1] for line in header.split("\n") if line.startswith("parent ")]
    options = ("--first-parent", "--timestamp", f"--max-count={MAX_ANCESTOR_COUNT}")
    if not (history := (_run_git("rev-list", *options, commit, "--") or "").split()):
        return None
    ancestors = list(dict.fromkeys([*parents, *history[3::2]]))
    return Revision(commit, int(history[0]), ancestors[:MAX_ANCESTOR_COUNT])


def _resolve_commit(name: str) -> str | None:
    return _run_git("rev-parse", "--verify", "--end-of-options", f"{name}^{{commit}}")


def _run_git(*arguments: str | Path) -> str | None:
    try:
        return subprocess.check_output(
            ["git", "--literal-pathspecs", "--no-optional-locks", *arguments],
            stderr=subprocess.DEVNULL,
            text=True,
            errors="replace",
        ).strip()
    except (OSError, subprocess.CalledProcessError):
        return None
