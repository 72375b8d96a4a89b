"""Finds the programs of a node, and runs them without privileges."""

import importlib.util
import os
import platform
import pwd
import shutil
import subprocess
import sys
from collections.abc import Mapping
from pathlib import Path

from retrycheck.service.errors import ConfigurationError

_POSTGRES_DIRECTORIES = ("usr/lib/postgresql/*/bin", "usr/pgsql-*/bin", "usr/local/pgsql/bin")
_ACCOUNT_NAMES = ("postgres", "nobody")
# No other variable is passed on: it could hold a secret, or reconfigure one of the programs.
_INHERITED_VARIABLES = ("PATH", "PYTHONPATH", "PYTHONUSERBASE", "HOME", "LD_LIBRARY_PATH", "TZ")
_READ_CAPABILITY_OPTIONS = ("--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search")

Argument = str | Path


class Programs:
    """`account` is the user of every child process, or None for the current, unprivileged user.

    `data_version` is the major version of existing data, whose PostgreSQL is preferred.
    """

    def __init__(self, data_version: str | None = None) -> None:
        if sys.platform != "linux":
            raise ConfigurationError("the replicated store runs only on Linux")
        self.postgres_directory = _find_postgres_directory(data_version)
        self.etcd = _find_program("etcd", "etcd-server")
        self.setpriv = _find_program("setpriv", "util-linux")
        self.account = _find_account() if os.geteuid() == 0 else None
        patroni = importlib.util.find_spec("patroni")
        if patroni is None or patroni.origin is None:
            raise ConfigurationError(
                "the replicated store needs Patroni: pip install 'patroni[etcd3]>=4.1,<5'"
            )
        python_paths = (sys.executable, os.__file__, patroni.origin, __file__)
        self._is_python_readable = all(map(self.can_read, python_paths))

    def can_read(self, path: Argument) -> bool:
        return self.run_program("sh", "-c", 'test -r "$0" && echo yes', path).stdout == "yes\n"

    def transfer_ownership(self, path: Path) -> None:
        if self.account is not None:
            os.chown(path, self.account.pw_uid, self.account.pw_gid, follow_symlinks=False)

    def run_program(self, *command: Argument) -> subprocess.CompletedProcess[str]:
        """Run `command` to its end. In a node, the reaper may take the exit code first."""
        return subprocess.run(
            self._drop_privileges(*command),
            env=_build_environment({}),
            cwd="/",
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            errors="replace",
            check=False,
        )

    def start_program(
        self,
        *command: Argument,
        environment: Mapping[str, str] | None = None,
        stderr: int | None = None,
    ) -> subprocess.Popen[bytes]:
        return subprocess.Popen(
            self._drop_privileges(*command),
            env=_build_environment(environment or {}),
            cwd="/",
            stdin=subprocess.DEVNULL,
            stderr=stderr,
        )

    def start_python(
        self, module: str, *arguments: Argument, environment: Mapping[str, str], stderr: int
    ) -> subprocess.Popen[bytes]:
        """Start a module of this installation, which may lie in root's home directory.

        The process then keeps the capability to read files. `build_restricted_command` removes it.
        """
        options = () if self._is_python_readable else _READ_CAPABILITY_OPTIONS
        command = (*options, sys.executable, "-P", "-m", module, *arguments)
        return self.start_program(*command, environment=environment, stderr=stderr)

    def build_restricted_command(self, program: Path) -> list[str]:
        return [str(self.setpriv), "--inh-caps=-all", "--ambient-caps=-all", str(program)]

    def _drop_privileges(self, *command: Argument) -> list[Argument]:
        options = ["--pdeathsig=KILL"]
        if account := self.account:
            options += [f"--reuid={account.pw_uid}", f"--regid={account.pw_gid}", "--clear-groups"]
        return [self.setpriv, *options, *command]


def _build_environment(variables: Mapping[str, str]) -> dict[str, str]:
    inherited = {name: os.environ[name] for name in _INHERITED_VARIABLES if name in os.environ}
    if platform.machine() == "aarch64":
        # etcd 3.4 exits there without it.
        inherited["ETCD_UNSUPPORTED_ARCH"] = "arm64"
    return {**inherited, "LC_ALL": "C", "PYTHONUTF8": "1", **variables}


def _find_program(name: str, package: str) -> Path:
    if path := shutil.which(name) or shutil.which(name, path="/usr/local/bin:/usr/bin:/usr/sbin"):
        return Path(path).absolute()
    raise ConfigurationError(
        f"the replicated store needs `{name}` on PATH; on Debian, install the package {package}"
    )


def _find_postgres_directory(data_version: str | None) -> Path:
    installed = [path for pattern in _POSTGRES_DIRECTORIES for path in Path("/").glob(pattern)]
    candidates = sorted((path for path in installed if (path / "initdb").exists()), reverse=True)
    if initdb := shutil.which("initdb"):
        candidates.insert(0, Path(initdb).resolve().parent)
    if not candidates:
        raise ConfigurationError(
            "the replicated store needs PostgreSQL's `initdb` on PATH; "
            "on Debian, install the package postgresql"
        )
    if data_version is None:
        return candidates[0]
    for directory in candidates:
        version_text = subprocess.check_output([directory / "postgres", "--version"], text=True)
        if f"(PostgreSQL) {data_version}." in version_text:
            return directory
    raise ConfigurationError(f"the data needs PostgreSQL {data_version}, which is not installed")


def _find_account() -> pwd.struct_passwd:
    for name in _ACCOUNT_NAMES:
        try:
            return pwd.getpwnam(name)
        except KeyError:
            continue
    raise ConfigurationError(
        f"PostgreSQL does not run as root, and none of the users {_ACCOUNT_NAMES} exists"
    )
