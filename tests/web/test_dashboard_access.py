"""The dashboard's authentication and input checks."""

import http.client
import json
import shutil
import ssl
import subprocess
from urllib.parse import urlsplit

import pytest

from support.client import run_heddle
from support.local_cluster import start_cluster
from web.synthetic import SYNTHETIC_REPORTS

ROUTES = (
    "/?",
    "/api/runs?",
    "/api/nodes?",
    "/api/run?run=complete&",
    "/api/trace?prefix=root&",
    *(f"/api/{name}?run=complete&" for name in ("view", "totals", "version")),
)


def send_request(connection, path):
    """Returns the status and the body of the response to GET `path`."""
    # The server would close a persistent connection after a delay between two requests.
    connection.request("GET", path, headers={"Connection": "close"})
    with connection.getresponse() as response:
        return response.status, response.read()


def test_every_route_requires_the_token(start_dashboard):
    url = urlsplit(start_dashboard(SYNTHETIC_REPORTS, "text", "serve"))
    other_url = urlsplit(start_dashboard(SYNTHETIC_REPORTS, "text", "serve"))
    connection = http.client.HTTPConnection(url.netloc)
    for route in ROUTES:
        assert send_request(connection, route + url.query)[0] == 200
        for query in ("", "token=", url.query[:-1], other_url.query):
            assert send_request(connection, route + query)[0] == 403
    assert send_request(connection, f"/api/trace?prefix=7:&{url.query}")[0] == 400
    assert send_request(connection, f"/api/run?run=unknown&{url.query}")[0] == 404


@pytest.mark.parametrize(
    ("address", "message"),
    [("0.0.0.0:0", "--tls-certificate"), ("127.0.0.1:65536", "expected HOST:PORT")],
)
def test_invalid_listen_address_is_refused(client, address, message):
    assert message in client.run_command("dashboard", "--listen", address, exit_codes=(2,)).stderr


@pytest.fixture
def cluster(tmp_path):
    node_counts = ("--storage", 1, "--coordinators", 1, "--workers", 1)
    with start_cluster(tmp_path / "cluster", *node_counts) as started_cluster:
        yield started_cluster


def test_tls_requires_a_certificate_with_the_client_role(cluster, start_dashboard, tmp_path):
    certificate, key = tmp_path / "server.crt", tmp_path / "server.key"
    openssl_command = ["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes"]
    openssl_command += ["-subj", "/CN=test", "-addext", "subjectAltName=IP:127.0.0.1"]
    subprocess.run([*openssl_command, "-out", certificate, "-keyout", key], check=True)
    command = cluster.client.make_command("dashboard", "--listen", "127.0.0.1:0")
    other_key = cluster.directory / "certificates/client.key"
    mismatch = [*command[1:], "--tls-certificate", certificate, "--tls-key", other_key]
    assert "expected matching PEM files" in run_heddle(*mismatch, exit_codes=(2,)).stderr
    url = urlsplit(start_dashboard(*command, "--tls-certificate", certificate, "--tls-key", key))

    def request_nodes(holder_name):
        context = ssl.create_default_context(cafile=certificate)
        if holder_name is not None:
            (path,) = cluster.directory.glob(f"*/{holder_name}.crt")
            context.load_cert_chain(path, path.with_suffix(".key"))
        return send_request(http.client.HTTPSConnection(url.netloc, context=context), "/api/nodes")

    with pytest.raises((ssl.SSLError, ConnectionError)):
        request_nodes(None)
    assert request_nodes("worker-0")[0] == 403
    status, body = request_nodes("client")
    assert status == 200
    assert [worker["name"] for worker in json.loads(body)["workers"]] == ["worker-0"]

    shutil.copy(other_key.with_suffix(".crt"), other_key.with_name("revoked.pem"))
    url = urlsplit(start_dashboard(*command, "--tls-certificate", certificate, "--tls-key", key))
    assert request_nodes("client")[0] == 403
