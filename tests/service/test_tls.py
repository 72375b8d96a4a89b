"""TLS for the API, and the refusal to expose a node without it."""

from retrycheck.client.service import ServiceClient
from retrycheck.client.transport import Transport
from tests.support.certificates import write_certificate
from tests.support.cluster import run_command, wait_until
from tests.support.nodes import PROVEN_MODEL, create_unique_files


def test_client_verifies_the_certificate(sqlite_deployment, tmp_path):
    path = tmp_path / "server.pem"
    write_certificate(path)
    options = (f"--tls-certificate={path}", f"--tls-key={path}")
    server = sqlite_deployment.start_server(*options, should_wait=False)
    wait_until(server.is_listening)
    arguments = ("submit", PROVEN_MODEL, "--no-wait", f"--server=https://127.0.0.1:{server.port}")
    environment = {"RETRYCHECK_TOKEN": sqlite_deployment.token}
    untrusted = run_command(*arguments, environment=environment)
    assert (untrusted.returncode, b"cannot verify" in untrusted.stderr) == (4, True)
    trusted = run_command(*arguments, environment=environment | {"SSL_CERT_FILE": str(path)})
    assert (trusted.returncode, trusted.stdout[:4]) == (0, b"run-")


def test_client_passes_over_a_server_with_an_invalid_certificate(
    sqlite_deployment, tmp_path, monkeypatch
):
    urls = []
    for path in (tmp_path / "untrusted.pem", tmp_path / "trusted.pem"):
        write_certificate(path)
        options = (f"--tls-certificate={path}", f"--tls-key={path}")
        server = sqlite_deployment.start_server(*options, should_wait=False)
        wait_until(server.is_listening)
        urls.append(f"https://127.0.0.1:{server.port}")
    monkeypatch.setenv("SSL_CERT_FILE", str(path))
    monkeypatch.setattr("random.sample", lambda items, _: list(items))
    causes = []
    with ServiceClient(Transport(urls, sqlite_deployment.token, 120, causes.append)) as client:
        assert client.submit_run(create_unique_files()).id.startswith("run-")
    assert "cannot verify" in causes[0]


def test_server_does_not_listen_beyond_loopback_without_protection(tmp_path):
    for api_host, worker_host, expected in (
        ("0.0.0.0", "127.0.0.1", b"would expose tokens"),
        ("127.0.0.1", "0.0.0.0", b"requires a cluster secret"),
    ):
        addresses = (f"--listen={api_host}:0", f"--worker-listen={worker_host}:0")
        result = run_command("server", f"--store=sqlite:{tmp_path / 'store'}", *addresses)
        assert (result.returncode, expected in result.stderr) == (2, True)
