"""What the storage nodes accept from a user's own software; see docs/operators/security.md.

curl sends the gRPC requests, so that none of the client's own checks apply.
"""

import hashlib
import re
import subprocess

import pytest

from faults.team_scenarios import add_user
from support.background_run import wait_until
from support.client import run_heddle
from support.local_cluster import start_cluster

OK, INVALID_ARGUMENT, PERMISSION_DENIED, UNAVAILABLE = 0, 3, 7, 14  # gRPC's status codes.
CHUNK_KIND, BLOCK_KIND = 0, 1
GRPC_FRAME_HEADER_BYTES = 5
# The small run is only in group 0, so this node of group 1 lacks its chunks.
FURTHER_NODE_NAME = "storage-1"


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value % 128 | 128]) + encode_varint(value >> 7)


def encode_message(*fields):
    """Takes (number, value) pairs of a message of proto/storage.proto."""
    message = b""
    for number, value in fields:
        if isinstance(value, int):
            message += encode_varint(number << 3) + encode_varint(value)
        else:
            content = value.encode() if isinstance(value, str) else value
            message += encode_varint(number << 3 | 2) + encode_varint(len(content)) + content
    return message


def encode_object(kind, content):
    return encode_message((1, kind), (2, hashlib.sha256(content).hexdigest()), (3, content))


class StorageCaller:
    def __init__(self, cluster, bundle_path, certificate_name):
        self._addresses = {node["name"]: node.get("address") for node in cluster.list_nodes()}
        self._certificate_directory = cluster.directory / bundle_path / "certificates"
        self._certificate_name = certificate_name
        self._protocol_version = re.search(r"protocol (\d+)", run_heddle("--version").stdout)[1]

    def call_method(self, method, *fields, **options):
        """Returns the status code and the response."""

        def get_answer():
            answer = self.try_method(method, *fields, **options)
            return None if answer[0] is None else answer

        return wait_until(get_answer)

    def try_method(self, method, *fields, node_name="storage-0"):
        """The status is None if the answer precedes the request's end: curl then sees a reset."""
        request = encode_message(*fields)
        command = ["curl", "--silent", "--http2", "--noproxy", "*", "--data-binary", "@-"]
        command += ["--dump-header", "/dev/stderr", "--cacert", "ca.crt"]
        command += [
            "--cert",
            f"{self._certificate_name}.crt",
            "--key",
            f"{self._certificate_name}.key",
        ]
        command += ["--connect-to", f"{node_name}:443:{self._addresses[node_name]}"]
        headers = ("content-type: application/grpc", "te: trailers")
        for header in (*headers, f"heddle-protocol-version: {self._protocol_version}"):
            command += ["--header", header]
        result = subprocess.run(
            [*command, f"https://{node_name}/heddle.v1.Storage/{method}"],
            input=b"\0" + len(request).to_bytes(4) + request,
            capture_output=True,
            cwd=self._certificate_directory,
            check=False,
        )
        status = re.search(rb"grpc-status: (\d+)", result.stderr)
        return status and int(status[1]), result.stdout[GRPC_FRAME_HEADER_BYTES:]

    def list_chunk_ids(self, run_id, node_name="storage-0"):
        status, response = self.call_method("ListChunks", (1, run_id), node_name=node_name)
        assert status == OK
        return re.findall(rb"\x12@([0-9a-f]{64})", response)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = ("--storage=1", "--storage-groups=2", "--coordinators=1", "--workers=1")
    with start_cluster(tmp_path_factory.mktemp("access"), *options) as started_cluster:
        yield started_cluster


@pytest.fixture(scope="module")
def run_id(cluster, counter_program):
    """A run of the team red-blue, whose ID also ends with the name of bob's team."""
    return add_user(cluster, "alice", "red-blue").explore_program(counter_program, 2, 1).run_id


@pytest.fixture(scope="module")
def bob(cluster):
    add_user(cluster, "bob", "blue")
    return StorageCaller(cluster, "users/bob", "user.bob")


# The IDs have a future date, since a new leader deletes the uploads under an old one.
@pytest.mark.parametrize(
    ("target_id", "expected_status"),
    [
        ("29990101-0123456789-blue", OK),
        ("29990101-0123456789-red-blue", PERMISSION_DENIED),
        ("29990101-0123456789-blue-2", PERMISSION_DENIED),
        ("29990101-0123456789", PERMISSION_DENIED),
        ("29990101-blue", PERMISSION_DENIED),
    ],
)
def test_user_uploads_and_copies_only_to_the_runs_of_its_team(
    bob, run_id, target_id, expected_status
):
    block = encode_object(BLOCK_KIND, b"input file")
    for flags in ((), ((4, True),)):  # is_write_back
        assert bob.call_method("PutBlock", (1, target_id), (2, block), *flags)[0] == expected_status
    chunk_id = bob.list_chunk_ids(run_id)[0]
    status, _ = bob.call_method("CopyChunks", (1, run_id), (2, chunk_id), (3, target_id))
    assert status == expected_status
    assert len(bob.list_chunk_ids(target_id)) == (expected_status == OK)


def test_user_stores_no_chunk(cluster, bob, run_id):
    administrator = StorageCaller(cluster, "client", "client")
    chunk_id = bob.list_chunk_ids(run_id)[0]
    _, response = bob.call_method("GetChunks", (1, run_id), (2, chunk_id))
    # The response is one object, and then is_caught_up.
    chunk = response[response.index(b"\x12@" + chunk_id) : -2]
    block = encode_object(BLOCK_KIND, b"input file")
    target, write_back = (1, run_id), (4, True)
    for method, fields, expected_status in (
        ("PutChunk", [(2, chunk)], PERMISSION_DENIED),
        ("PutChunk", [(2, chunk), write_back], UNAVAILABLE),
        ("PutChunk", [(2, chunk), write_back, (5, chunk)], UNAVAILABLE),
        ("PutChunk", [(2, block), (5, chunk)], PERMISSION_DENIED),
        ("PutBlock", [(2, chunk), write_back], INVALID_ARGUMENT),
    ):
        status, _ = bob.call_method(method, target, *fields, node_name=FURTHER_NODE_NAME)
        assert status == expected_status, (method, fields)
    assert bob.list_chunk_ids(run_id, FURTHER_NODE_NAME) == []

    assert bob.call_method("PutChunk", target, (2, chunk), write_back)[0] == OK
    administrator.call_method("PutChunk", target, (2, chunk), node_name=FURTHER_NODE_NAME)
    assert bob.list_chunk_ids(run_id, FURTHER_NODE_NAME) == [chunk_id]


def test_user_hides_no_block_behind_a_write_back(bob, run_id):
    chunk = encode_message((1, CHUNK_KIND), (2, bob.list_chunk_ids(run_id)[0]))
    block = encode_object(BLOCK_KIND, b"hidden")
    status, _ = bob.call_method("PutChunk", (1, run_id), (2, chunk), (4, True), (5, block))
    assert status == INVALID_ARGUMENT


@pytest.mark.parametrize("method", ["DeleteRun", "PutCatalog", "ExchangeEpoch"])
def test_user_may_not_call_the_methods_of_nodes(bob, run_id, method):
    assert bob.call_method(method, (1, run_id))[0] == PERMISSION_DENIED
    assert bob.list_chunk_ids(run_id)


def test_removed_user_reads_nothing_from_any_group(cluster, run_id, tmp_path):
    add_user(cluster, "carol", "red-blue")
    bundle_path = (cluster.directory / "users/carol").rename(tmp_path / "carol")
    carol = StorageCaller(cluster, bundle_path, "user.carol")
    assert carol.list_chunk_ids(run_id)
    run_heddle("cluster", "remove-user", cluster.directory, "carol", exit_codes=(0,))
    for name in ("storage-0", FURTHER_NODE_NAME):
        status, _ = carol.try_method("ListChunks", (1, run_id), node_name=name)
        assert status in (PERMISSION_DENIED, None)
