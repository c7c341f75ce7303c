"""Reads and writes the data directory of a stopped etcd member."""

import json
import subprocess
import urllib.request
from contextlib import contextmanager, suppress

from support.background_run import wait_until


@contextmanager
def open_etcd_data(cluster):
    """Yields a function that calls etcd's JSON API, such as "kv/put", on the cluster's only member.

    The API takes and returns keys and values in Base64.
    """
    (node,) = (node for node in cluster.list_nodes() if node["role"] == "etcd")
    client_url, peer_url = (f"http://{node[key]}" for key in ("address", "peer_address"))
    command = [
        "etcd",
        f"--name={node['name']}",
        f"--data-dir={cluster.directory / node['name'] / 'data'}",
        f"--listen-client-urls={client_url}",
        f"--advertise-client-urls={client_url}",
        f"--listen-peer-urls={peer_url}",
    ]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def call_method(path, **request):
        def send_request():
            assert process.poll() is None
            with suppress(OSError):
                return json.load(
                    opener.open(f"{client_url}/v3/{path}", json.dumps(request).encode())
                )

        return wait_until(send_request)

    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
        try:
            yield call_method
        finally:
            process.terminate()
