import subprocess
import tempfile
from pathlib import Path

import pytest

from retrycheck.cli.main import main
from tests.conformance.support import Result
from tests.databases.engines import Mysql
from tests.support.cluster import wait_until
from tests.support.postgres import PostgresServer


@pytest.fixture
def conform(tmp_path, monkeypatch, capsys):
    """Write the files, and run `conform` on model.yaml with the option for each other file."""
    monkeypatch.chdir(tmp_path)
    names = {"sql": "schema.sql", "asyncapi": "api.yml", "traces": "t.jsonl", "bindings": "b.yml"}

    def run_conform(model, *arguments, **sources):
        Path("model.yaml").write_text(model)
        for option, text in sources.items():
            Path(names[option]).write_text(text)
            arguments += (f"--{option}", names[option])
        exit_code = main(["conform", "model.yaml", "--format", "json", *map(str, arguments)])
        return Result(exit_code, *capsys.readouterr())

    return run_conform


@pytest.fixture(scope="session")
def database_server():
    with PostgresServer() as server:
        yield server


@pytest.fixture(scope="session")
def mysql_server():
    with Mysql().run_server() as server:
        yield server


@pytest.fixture
def redis_url():
    # The path of a socket has at most 107 bytes, which pytest's directories can exceed.
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "socket")
        options = ["--port", "0", "--unixsocket", path, "--save", "", "--dir", directory]
        command = ["setpriv", "--pdeathsig=KILL", "redis-server", *options]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                wait_until(lambda: "ready to accept" in process.stdout.readline().lower())
                yield f"unix://{path}"
            finally:
                process.kill()
