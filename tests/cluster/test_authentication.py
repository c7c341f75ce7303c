"""Every port of a cluster requires a certificate, and each host gets only its own keys."""

import shutil
import signal
import socket
import ssl
import subprocess
import tomllib

import pytest

from support.background_run import start_run, wait_until
from support.client import COMMAND_TIMEOUT_SECONDS, Client, run_heddle
from support.local_cluster import start_cluster
from support.paths import BINARY_DIRECTORY

HTTP2_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + bytes.fromhex("000000040000000000")
HTTP_REQUEST = b"GET /metrics HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n"
PORT_KEYS = ("listen", "peer_listen", "metrics_listen")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = ("--storage", 1, "--coordinators", 1, "--workers", 1)
    with start_cluster(tmp_path_factory.mktemp("cluster"), *options) as started_cluster:
        yield started_cluster


def make_tls_context(certificate_stem=None):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    if certificate_stem:
        context.load_cert_chain(f"{certificate_stem}.crt", f"{certificate_stem}.key")
    return context


def fetch_response(node, port_key, context):
    """Returns the server's answer to the opening request of its protocol; empty if refused."""
    host, port = node[port_key].split(":")
    assert host == "127.0.0.1"
    is_grpc = port_key == "listen"
    context.set_alpn_protocols(["h2" if is_grpc else "http/1.1"])
    with socket.create_connection((host, int(port)), timeout=120) as connection:
        try:
            with context.wrap_socket(connection) as stream, stream.makefile("rb") as reader:
                stream.sendall(HTTP2_PREFACE if is_grpc else HTTP_REQUEST)
                return reader.read(1) if is_grpc else reader.read()
        except (ssl.SSLError, ConnectionError):
            return b""


def list_ports(cluster):
    return [(node, key) for node in cluster.list_nodes() for key in PORT_KEYS if key in node]


def test_every_port_requires_a_certificate_of_its_authority(cluster):
    client_context = make_tls_context(cluster.directory / "certificates/client")
    worker_context = make_tls_context(cluster.directory / "certificates/worker-0")
    etcd_context = make_tls_context(cluster.directory / "certificates/etcd/coordinator-0")
    ports = list_ports(cluster)
    assert len(ports) == 7
    for node, key in ports:
        is_etcd = node["role"] == "etcd"
        contexts = (make_tls_context(), client_context, worker_context, etcd_context)
        accepted = [bool(fetch_response(node, key, context)) for context in contexts]
        assert accepted == [False, not is_etcd, not is_etcd, is_etcd], (node["name"], key)


def test_metrics_count_calls(cluster):
    (node,) = (node for node in cluster.list_nodes() if node["role"] == "coordinator")
    context = make_tls_context(cluster.directory / "certificates/client")
    metrics = fetch_response(node, "metrics_listen", context).split()
    assert float(metrics[metrics.index(b"heddle_rpc_duration_seconds_count") + 1]) > 0


def test_command_without_a_certificate_is_refused(cluster, tmp_path):
    cluster_file = tmp_path / "cluster.toml"
    cluster_file.write_text(cluster.cluster_file.read_text())
    result = run_heddle("list", "--cluster", cluster_file, exit_codes=(4,))
    assert "requires the certificate of client" in result.stderr


def list_keys(bundle):
    paths = list((bundle / "certificates").rglob("*.key"))
    assert all(path.stat().st_mode & 0o777 == 0o600 for path in paths)
    return {str(path.relative_to(bundle / "certificates").with_suffix("")) for path in paths}


def test_init_gives_each_host_only_its_own_keys(tmp_path):
    hosts = ("a.invalid", "b.invalid", "c.invalid", "--workers", "d.invalid,e.invalid")
    run_heddle("cluster", "init", tmp_path, *hosts, exit_codes=(0,))
    assert list_keys(tmp_path / "client") == {"client"}
    assert list_keys(tmp_path / "hosts/c.invalid") == {"storage-2", "etcd/etcd-2"}
    assert list_keys(tmp_path / "hosts/e.invalid") == {"worker-1"}

    authority = (tmp_path / "certificates/ca.crt").read_text()
    run_heddle("cluster", "init", tmp_path, *hosts, exit_codes=(2,))
    with (tmp_path / "cluster.toml").open("a") as cluster_file:
        cluster_file.write('[[node]]\nname = "worker-2"\nrole = "worker"\nhost = "f.invalid"\n')
    run_heddle("cluster", "init", tmp_path, exit_codes=(0,))
    assert list_keys(tmp_path / "hosts/f.invalid") == {"worker-2"}
    assert (tmp_path / "hosts/f.invalid/certificates/ca.crt").read_text() == authority


def move_storage_node(directory, host, removed_path=None):
    """Moves storage-2 of a new cluster from db3 to `host`, and returns the result of `init`."""
    run_heddle("cluster", "init", directory, "db1", "db2", "db3", exit_codes=(0,))
    if removed_path:
        shutil.rmtree(directory / removed_path)
    cluster_file = directory / "cluster.toml"
    sections = [
        text.replace("db3", host).replace(":740", ":750") if '"storage-2"' in text else text
        for text in cluster_file.read_text().split("[[node]]")
    ]
    cluster_file.write_text("[[node]]".join(sections))
    return run_heddle("cluster", "init", directory)


def test_init_removes_the_key_of_a_moved_node_from_its_former_bundle(tmp_path):
    assert "revoked" in move_storage_node(tmp_path, "db4").stderr
    assert list_keys(tmp_path / "hosts/db3") == {"etcd/etcd-2", "worker-2"}
    assert list_keys(tmp_path / "hosts/db4") == {"storage-2"}


# Earlier releases wrote no certificates/exported.
@pytest.mark.parametrize("removed_path", ["hosts/db3", "certificates/exported"])
def test_init_revokes_a_moved_key_without_its_bundle_or_its_record(tmp_path, removed_path):
    assert move_storage_node(tmp_path, "db4", removed_path).stderr.count("revoked") == 1
    revoked = (tmp_path / "client/certificates/revoked.pem").read_text()
    assert b"storage-2" in ssl.PEM_cert_to_DER_cert(revoked)
    assert revoked != (tmp_path / "hosts/db4/certificates/storage-2.crt").read_text()
    assert "revoked" not in run_heddle("cluster", "init", tmp_path, exit_codes=(0,)).stderr


@pytest.mark.parametrize("has_record", [True, False])
def test_init_revokes_no_key_of_a_copied_bundle(tmp_path, has_record):
    run_heddle("cluster", "init", tmp_path, "db1", "db2", "db3", exit_codes=(0,))
    copy = shutil.copytree(tmp_path / "hosts/db1", tmp_path / "hosts/db1.backup")
    if not has_record:
        shutil.rmtree(tmp_path / "certificates/exported", ignore_errors=True)
    run_heddle("cluster", "init", tmp_path, exit_codes=(0,))
    assert not list(tmp_path.rglob("revoked.pem"))
    assert list_keys(copy) == list_keys(tmp_path / "hosts/db1")


def test_init_refuses_a_move_to_the_host_of_another_replica(tmp_path):
    result = move_storage_node(tmp_path, "db1")
    assert result.returncode == 2
    assert "two replicas" in result.stderr


@pytest.mark.parametrize("setting", ["private/keys", "keys/", "../keys", "{}/cluster/keys"])
def test_bundles_contain_their_certificate_directory(tmp_path, setting):
    directory = tmp_path / "cluster"
    run_heddle("cluster", "init", directory, "db1", exit_codes=(0,))
    cluster_file = directory / "cluster.toml"
    line = f'certificate_directory = "{setting.format(tmp_path)}"\n'
    cluster_file.write_text("# Comment\n" + line + cluster_file.read_text())
    run_heddle("cluster", "init", directory, exit_codes=(0,))
    for bundle, name in ((directory / "client", "client"), (directory / "hosts/db1", "storage-0")):
        config = tomllib.loads((bundle / "cluster.toml").read_text())
        key_path = (bundle / config["certificate_directory"] / f"{name}.key").resolve(strict=True)
        assert key_path.is_relative_to(bundle)


def test_init_reissues_only_the_certificate_of_a_moved_etcd_member(tmp_path):
    def read_certificates():
        run_heddle("cluster", "init", tmp_path, exit_codes=(0,))
        return {path: path.read_text() for path in tmp_path.glob("certificates/**/*.crt")}

    run_heddle("cluster", "init", tmp_path, "a.invalid", exit_codes=(0,))
    old_certificates = read_certificates()
    cluster_file = tmp_path / "cluster.toml"
    cluster_file.write_text(cluster_file.read_text().replace("a.invalid:", "b.invalid:"))
    ((path, text),) = read_certificates().items() - old_certificates.items()
    assert path.name == "etcd-0.crt"
    assert b"b.invalid" in ssl.PEM_cert_to_DER_cert(text)


def test_rotation_refuses_the_old_certificates_and_keeps_the_runs(cluster, counter_program):
    certificates = cluster.directory / "certificates"
    stems = (certificates / "client", certificates / "worker-0", certificates / "etcd/etcd-0")
    old_contexts = [make_tls_context(stem) for stem in stems]
    foreign_certificate = shutil.copy(certificates / "etcd/ca.crt", certificates / "dashboard.crt")
    cluster.signal_node("worker-0", signal.SIGSTOP)
    run_id = start_run(cluster.client, "--", counter_program, 2, 2)

    run_heddle("cluster", "rotate", cluster.directory, exit_codes=(0,))
    cluster.stop_nodes()
    cluster.start_nodes()

    for node, key in list_ports(cluster):
        assert not any(fetch_response(node, key, context) for context in old_contexts)
    bundle_client = Client("--cluster", cluster.directory / "client/cluster.toml")
    assert bundle_client.read_report("wait", run_id).get_program()["schedule_count"] == 32
    assert foreign_certificate.exists()


def test_rotation_ends_a_waiting_command(cluster, counter_program):
    cluster.signal_node("worker-0", signal.SIGSTOP)
    command = [BINARY_DIRECTORY / "heddle", "run", "--cluster", cluster.cluster_file]
    with subprocess.Popen(
        [*command, "--", counter_program, "2", "2"], stderr=subprocess.PIPE, text=True
    ) as process:
        try:
            assert any("started run" in line for line in process.stderr)
            run_heddle("cluster", "rotate", cluster.directory, exit_codes=(0,))
            cluster.stop_nodes()
            cluster.start_nodes()
            assert process.wait(COMMAND_TIMEOUT_SECONDS) == 4
            assert "certificate" in process.stderr.read()
        finally:
            process.kill()


def test_rotation_leaves_a_bundle_unchanged(tmp_path):
    run_heddle("cluster", "init", tmp_path, "a.invalid", exit_codes=(0,))
    result = run_heddle("cluster", "rotate", tmp_path / "client", exit_codes=(2,))
    assert "not a bundle" in result.stderr
    assert list_keys(tmp_path / "client") == {"client"}


def test_the_former_keys_of_moved_nodes_are_refused(cluster, tmp_path):
    cluster.stop_nodes()
    text = cluster.cluster_file.read_text()
    for host in ("former", "current"):
        cluster.cluster_file.write_text(text.replace("[[node]]", f'[[node]]\nhost = "{host}"'))
        run_heddle("cluster", "init", cluster.directory, exit_codes=(0,))
        shutil.copytree(cluster.directory / "hosts" / host, tmp_path / host)
    for path in (cluster.directory / "certificates").rglob("revoked.pem"):
        path.write_bytes(path.read_bytes().replace(b"\n", b"\r\n"))
    cluster.start_nodes()

    for node, key in list_ports(cluster):
        is_etcd = node["role"] == "etcd"
        if key == "listen" and not is_etcd:
            continue  # An RPC port refuses the calls, and not the connection.
        for host in ("former", "current"):
            stem = tmp_path / host / "certificates" / ("etcd/etcd-0" if is_etcd else "worker-0")
            response = fetch_response(node, key, make_tls_context(stem))
            is_accepted = bool(response) and not response.startswith(b"HTTP/1.1 403")
            assert is_accepted == (host == "current"), (node["name"], key, host)

    former_file = tmp_path / "former/cluster.toml"
    for path in list(tmp_path.glob("former/certificates/worker-0.*")):
        shutil.copy(path, path.with_stem("client"))
    assert "is revoked" in run_heddle("list", "--cluster", former_file, exit_codes=(4,)).stderr

    cluster.stop_nodes()
    command = [BINARY_DIRECTORY / "heddle", "node", "--cluster", former_file, "--name", "storage-0"]
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: "of storage-0 is revoked" in str(cluster.get_status()))
        finally:
            process.kill()


def test_init_revokes_a_moved_key_that_an_earlier_release_rotated(tmp_path):
    run_heddle("cluster", "init", tmp_path, "db1", "--workers=w1", exit_codes=(0,))
    record_path = tmp_path / "certificates/exported"
    old_record_path = shutil.copytree(record_path, tmp_path / "old_record")
    run_heddle("cluster", "rotate", tmp_path, exit_codes=(0,))
    shutil.rmtree(record_path)
    old_record_path.rename(record_path)  # An earlier release does not update the record.
    old_key = (tmp_path / "hosts/w1/certificates/worker-0.key").read_text()
    cluster_file = tmp_path / "cluster.toml"
    cluster_file.write_text(cluster_file.read_text().replace('"w1', '"w2'))
    run_heddle("cluster", "init", tmp_path, exit_codes=(0,))
    assert (tmp_path / "hosts/w2/certificates/worker-0.key").read_text() != old_key
    assert "revoked" not in run_heddle("cluster", "init", tmp_path, exit_codes=(0,)).stderr


def test_init_revokes_the_etcd_key_in_a_renamed_bundle_of_an_earlier_release(tmp_path):
    run_heddle("cluster", "init", tmp_path, "db1", "db2", "db3", "--workers=w1", exit_codes=(0,))
    shutil.rmtree(tmp_path / "certificates/exported")
    (tmp_path / "hosts/db1").rename(tmp_path / "hosts/db9")
    cluster_file = tmp_path / "cluster.toml"
    cluster_file.write_text(cluster_file.read_text().replace('"db1', '"db9'))
    assert "etcd-0 on db1" in run_heddle("cluster", "init", tmp_path, exit_codes=(0,)).stderr
    assert "revoked" not in run_heddle("cluster", "init", tmp_path, exit_codes=(0,)).stderr


def test_init_names_a_damaged_certificate_that_it_cannot_revoke(tmp_path):
    run_heddle("cluster", "init", tmp_path, "db1", "--workers=w1", exit_codes=(0,))
    damaged_path = tmp_path / "certificates/exported/w0/0/worker-0.pem"
    damaged_path.parent.mkdir(parents=True)
    damaged_path.touch()
    assert str(damaged_path) in run_heddle("cluster", "init", tmp_path, exit_codes=(2,)).stderr
    damaged_path.unlink()
    run_heddle("cluster", "init", tmp_path, exit_codes=(0,))


@pytest.mark.parametrize("bundle_name", ["w2", "w1.old"])
def test_init_revokes_a_moved_key_in_a_renamed_bundle_of_an_earlier_release(tmp_path, bundle_name):
    run_heddle("cluster", "init", tmp_path, "db1", "--workers=w1", exit_codes=(0,))
    shutil.rmtree(tmp_path / "certificates/exported")
    old_key = (tmp_path / "hosts/w1/certificates/worker-0.key").read_text()
    (tmp_path / "hosts/w1").rename(tmp_path / "hosts" / bundle_name)
    cluster_file = tmp_path / "cluster.toml"
    cluster_file.write_text(cluster_file.read_text().replace('"w1', '"w2'))
    assert "worker-0 on w1" in run_heddle("cluster", "init", tmp_path, exit_codes=(0,)).stderr
    assert (tmp_path / "hosts/w2/certificates/worker-0.key").read_text() != old_key
    assert "revoked" not in run_heddle("cluster", "init", tmp_path, exit_codes=(0,)).stderr


def test_init_extends_a_converted_revocation_list_and_refuses_a_damaged_one(tmp_path):
    def move_worker(host, new_host):
        cluster_file = tmp_path / "cluster.toml"
        cluster_file.write_text(cluster_file.read_text().replace(f'"{host}', f'"{new_host}'))
        return run_heddle("cluster", "init", tmp_path)

    run_heddle("cluster", "init", tmp_path, "db1", "--workers=w1", exit_codes=(0,))
    assert move_worker("w1", "w2").returncode == 0
    for path in (tmp_path / "certificates").rglob("*.pem"):
        path.write_bytes(path.read_bytes().replace(b"\n", b"\r\n").rstrip())
    old_key = (tmp_path / "hosts/w2/certificates/worker-0.key").read_text()
    assert move_worker("w2", "w3").returncode == 0
    assert (tmp_path / "hosts/w3/certificates/worker-0.key").read_text() != old_key

    list_path = tmp_path / "certificates/revoked.pem"
    list_path.write_bytes(list_path.read_bytes()[:-100])
    assert str(list_path) in move_worker("w3", "w4").stderr
    result = run_heddle("list", "--cluster", tmp_path / "cluster.toml", exit_codes=(2,))
    assert str(list_path) in result.stderr
