"""Reads from git which commit a publication comes from."""

import subprocess
from collections.abc import Sequence
from pathlib import Path

from retrycheck.cli.exits import CommandError, ExitCode
from retrycheck.client.limits import MAX_ANCESTOR_COUNT
from retrycheck.client.protocol import Revision
from retrycheck.paths import find_model_root


def read_revision(
    label: str | None, model_paths: Sequence[Path], *, allow_older: bool
) -> Revision | None:
    """Return the commit that `label` names, or else HEAD if it has exactly `model_paths`.

    Return `None` if there is neither. Raise `CommandError` if git cannot read the repository,
    unless `allow_older` says that the order does not matter.
    """
    directories = _list_repositories(model_paths)
    if directories and not allow_older:
        _check_repository(directories[0], has_label=bool(label))
    directories.append(Path.cwd())
    if label:
        for directory in directories:
            if revision := _read_commit(directory, label):
                return revision
    paths = [path.resolve() for path in model_paths]
    changes = _run_git(directories[0], "status", "--porcelain", "--ignored", "--", *paths)
    return _read_commit(directories[0], "HEAD") if changes == "" else None


def _list_repositories(model_paths: Sequence[Path]) -> list[Path]:
    """Return the working trees that hold the model. The first is the one whose HEAD counts.

    That is the innermost, or its superproject if the command runs outside a submodule.
    """
    root = (find_model_root(model_paths) if model_paths else Path()).resolve()
    directories = [path for path in (root, *root.parents) if (path / ".git").exists()]
    for outer, inner in zip(directories[1:], list(directories), strict=False):
        is_submodule = _run_git(inner, "rev-parse", "--show-superproject-working-tree")
        if not is_submodule or Path.cwd().is_relative_to(inner):
            break
        directories.insert(0, outer)
    return directories


def _check_repository(directory: Path, *, has_label: bool) -> None:
    """Without git and without a label, the files have no commit."""
    try:
        _call_git(directory, "rev-parse", "--git-dir")
    except (OSError, subprocess.CalledProcessError) as error:
        if isinstance(error, OSError) and not has_label:
            return
        reason = error if isinstance(error, OSError) else error.stderr.strip()
        raise CommandError(
            f"nothing was published, because git cannot read the commits of {directory}: {reason}\n"
            "  hint: without them, an earlier commit could replace a later one. Install git and "
            "let it read the repository, or give --allow-older",
            ExitCode.INVALID,
        ) from error


def _read_commit(directory: Path, name: str) -> Revision | None:
    commit = _run_git(directory, "rev-parse", "--verify", "--end-of-options", f"{name}^{{commit}}")
    if commit is None:
        return None
    # Unlike `git log`, the object names the parents that a shallow clone lacks.
    header = (_run_git(directory, "cat-file", "commit", commit) or "").partition("\n\n")[0]
    parents = [line.split()[1] for line in header.split("\n") if line.startswith("parent ")]
    options = ("--first-parent", "--timestamp", f"--max-count={MAX_ANCESTOR_COUNT}")
    if not (history := (_run_git(directory, "rev-list", *options, commit, "--") or "").split()):
        return None
    ancestors = list(dict.fromkeys([*parents, *history[3::2]]))
    return Revision(commit, int(history[0]), ancestors[:MAX_ANCESTOR_COUNT])


def _run_git(directory: Path, *arguments: str | Path) -> str | None:
    try:
        return _call_git(directory, *arguments)
    except (OSError, subprocess.CalledProcessError):
        return None


def _call_git(directory: Path, *arguments: str | Path) -> str:
    command = ["git", "--literal-pathspecs", "--no-optional-locks", *arguments]
    return subprocess.check_output(
        command, cwd=directory, stderr=subprocess.PIPE, text=True, errors="replace"
    ).strip()
