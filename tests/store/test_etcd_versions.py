"""The options that each version of etcd gets. A script stands in for the program."""

import os
import tempfile
from pathlib import Path

import pytest

from retrycheck.service.replicated.directory import NodeDirectory
from retrycheck.service.replicated.etcd import start_etcd
from retrycheck.service.replicated.gate import Generation
from retrycheck.service.replicated.members import parse_members
from retrycheck.service.replicated.settings import NodeSettings

SCRIPT = """#!/bin/sh
[ "$1" = --version ] && exec echo 'etcd Version: {version}'
env | grep SAN_VERIFICATION
"""


@pytest.mark.parametrize(
    ("version", "prefix"),
    [("3.4.23", "EXPERIMENTAL_"), ("3.5.21", "EXPERIMENTAL_"), ("3.6.18", ""), ("3.40.0", "")],
)
def test_etcd_gets_only_its_own_name_of_a_renamed_option(monkeypatch, capfd, version, prefix):
    with tempfile.TemporaryDirectory() as name:
        (path := Path(name)).chmod(0o755)
        (path / "etcd").write_text(SCRIPT.format(version=version))
        (path / "etcd").chmod(0o755)
        monkeypatch.setenv("PATH", name, prepend=os.pathsep)
        members = parse_members("localhost:10,localhost:20,localhost:30")
        settings = NodeSettings(members, members[0], "localhost", NodeDirectory(path), "secret")
        start_etcd(settings, Generation((), 0), is_joining=False).wait()
    assert capfd.readouterr().out == f"ETCD_{prefix}PEER_SKIP_CLIENT_SAN_VERIFICATION=true\n"
