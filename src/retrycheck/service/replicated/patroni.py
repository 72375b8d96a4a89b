"""Configures and starts a node's Patroni."""

import json
import shlex
import signal
import subprocess
import sys
from pathlib import Path

import yaml

from retrycheck.service.replicated import patroni_launcher, promotion_hook
from retrycheck.service.replicated.database import (
    ACCESS_RULES,
    SHARED_PARAMETERS,
    build_local_parameters,
    build_tls_parameters,
)
from retrycheck.service.replicated.fences import SCOPE
from retrycheck.service.replicated.identity import SUPERUSER
from retrycheck.service.replicated.members import Port
from retrycheck.service.replicated.postgres_log import PostgresLog
from retrycheck.service.replicated.settings import NodeSettings
from retrycheck.service.replicated.wal_relay import WalRelay

# The value of Patroni's key `config`.
DYNAMIC_CONFIGURATION = json.dumps(
    {
        "ttl": 20,
        "loop_wait": 1,
        # The largest value that `ttl` allows. The primary then outlasts an election in etcd.
        "retry_timeout": 9,
        "primary_start_timeout": 0,
        "check_timeline": True,
        # The standbys are fixed below, and `pre_promote` counts the votes. Patroni's own record of
        # the quorum trails a standby's start by seconds, and would block a failover meanwhile.
        "synchronous_mode": False,
        # A standby may lag by any amount of WAL that was never confirmed.
        "maximum_lag_on_failover": 2**62,
        "postgresql": {"use_pg_rewind": True, "use_slots": True, "parameters": SHARED_PARAMETERS},
    }
)
# An interrupted pg_rewind or pg_basebackup leaves data that looks valid. The marker outlives it,
# and killing Patroni makes the supervisor discard that data.
_REBUILD_SCRIPT = """#!/bin/sh
[ "$1" = --help ] && exec {program} "$@"
{hook} || exit 1
touch {marker} && sync {parent} && {program} "$@" && rm {marker} && sync {parent} && exit
kill -KILL $PPID
exit 1
"""
# PostgreSQL logs FATAL for each probe that comes during its start, or without a certificate. The
# PID file gets its line of status only after the port is open. 2 means no response, and 1 rejects.
_READINESS_SCRIPT = """#!/bin/sh
[ -e {pid_file} ] || exit 2
grep -qsE '^(ready|standby|stopping)' {pid_file} || exit 1
PGSSLMODE=require PGSSLCERT={identity} PGSSLKEY={identity} exec {program} --quiet "$@"
"""


def start_patroni(
    settings: NodeSettings, relay: WalRelay, log: PostgresLog, can_lead: bool
) -> subprocess.Popen[bytes]:
    path = _write_configuration(settings, can_lead)
    environment = {patroni_launcher.UPSTREAMS_VARIABLE: json.dumps(relay.upstreams)}
    programs = settings.directory.programs
    return programs.start_python(
        patroni_launcher.__name__, path, environment=environment, stderr=log.descriptor
    )


def allow_leadership(settings: NodeSettings, process: subprocess.Popen[bytes]) -> None:
    _write_configuration(settings, can_lead=True)
    process.send_signal(signal.SIGHUP)


def _write_configuration(settings: NodeSettings, can_lead: bool) -> Path:
    directory, member = settings.directory, settings.member
    authority, identity = str(directory.authority_path), str(directory.identity_path)
    # Without a `bootstrap` section, Patroni never runs initdb on an empty disk.
    configuration = {
        "scope": SCOPE,
        "name": member.name,
        "tags": {"nofailover": not can_lead},
        "log": {"level": "INFO", "deduplicate_heartbeat_logs": True},
        "watchdog": {"mode": "off"},
        "restapi": {
            "listen": settings.get_bind_address(Port.PATRONI),
            "connect_address": member.get_address(Port.PATRONI),
            "cafile": authority,
            "certfile": identity,
            "verify_client": "required",
        },
        "ctl": {"cacert": authority, "certfile": identity},
        "etcd3": {
            "hosts": [member.get_address(Port.ETCD_CLIENT)],
            "use_proxies": True,
            "protocol": "https",
            "cacert": authority,
            "cert": identity,
            "key": identity,
        },
        "postgresql": _build_postgres_section(settings),
    }
    return directory.write_run_file("patroni.yaml", yaml.safe_dump(configuration).encode())


def _build_postgres_section(settings: NodeSettings) -> dict[str, object]:
    directory = settings.directory
    superuser = {"username": SUPERUSER, **build_tls_parameters(directory)}
    standby_names = ", ".join(peer.name for peer in settings.peers)
    return {
        "listen": settings.get_bind_address(Port.POSTGRES),
        "connect_address": settings.member.get_address(Port.POSTGRES),
        "data_dir": str(directory.data_path),
        "pgpass": str(directory.state_path / "pgpass"),
        "bin_dir": str(directory.programs.postgres_directory),
        "bin_name": _write_wrappers(settings),
        "authentication": {"superuser": superuser, "replication": dict(superuser)},
        "parameters": {
            **build_local_parameters(directory),
            "synchronous_standby_names": f"ANY 1 ({standby_names})",
        },
        "pg_hba": list(ACCESS_RULES),
        # A flipped bit in a file that nothing reads, such as one of `template0`, would fail every
        # clone. The new standby verifies its data itself.
        "basebackup": [{"checkpoint": "fast"}, "no-verify-checksums"],
        "pre_promote": _build_hook_command(settings, promotion_hook.PROMOTION_ROUTE),
    }


def _build_hook_command(settings: NodeSettings, route: str) -> str:
    directory = settings.directory
    hook_command = [
        *(sys.executable, "-I", "-S", promotion_hook.__file__),
        *(settings.local_member.host, settings.member.get_port(Port.STATUS)),
        *(directory.authority_path, directory.identity_path, route),
    ]
    return shlex.join(map(str, hook_command))


def _write_wrappers(settings: NodeSettings) -> dict[str, str]:
    directory = settings.directory
    programs = directory.programs
    postgres_command = programs.build_restricted_command(programs.postgres_directory / "postgres")
    scripts = {"postgres": f'#!/bin/sh\nexec {shlex.join(postgres_command)} "$@"\n'}
    scripts["pg_isready"] = _READINESS_SCRIPT.format(
        program=shlex.quote(str(programs.postgres_directory / "pg_isready")),
        pid_file=shlex.quote(str(directory.pid_path)),
        identity=shlex.quote(str(directory.identity_path)),
    )
    rewind_hook = _build_hook_command(settings, promotion_hook.REWIND_ROUTE)
    for name, hook in (("pg_rewind", rewind_hook), ("pg_basebackup", "true")):
        scripts[name] = _REBUILD_SCRIPT.format(
            hook=hook,
            program=shlex.quote(str(programs.postgres_directory / name)),
            marker=shlex.quote(str(directory.incomplete_marker)),
            parent=shlex.quote(str(directory.state_path)),
        )
    return {
        name: str(directory.write_run_file(name, script.encode(), mode=0o755))
        for name, script in scripts.items()
    }
