import json
import shutil
import subprocess

import pytest

from support.background_run import make_endless_run_arguments, start_run
from support.client import Client, run_heddle
from support.local_cluster import start_cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = ("--storage", 1, "--coordinators", 1, "--workers", 0)
    with start_cluster(tmp_path_factory.mktemp("users"), *options) as started_cluster:
        yield started_cluster


def add_user(cluster, name, *options):
    run_heddle("cluster", "add-user", cluster.directory, name, *options, exit_codes=(0,))
    return Client("--cluster", cluster.directory / "users" / name / "cluster.toml")


def copy_bundle(cluster, name, directory):
    shutil.copytree(cluster.directory / "users" / name, directory)
    return Client("--cluster", directory / "cluster.toml")


def test_only_the_team_and_administrators_change_a_run(cluster, counter_program):
    alice, bob = (add_user(cluster, name, "--team", "storage") for name in ("alice", "bob"))
    carol, root = add_user(cluster, "carol"), add_user(cluster, "root", "--admin")
    bundle = cluster.directory / "users/alice"
    assert [path.name for path in bundle.rglob("*.key")] == ["user.alice.key"]
    run_id = start_run(alice, *make_endless_run_arguments(counter_program))

    (run,) = json.loads(carol.run_command("list", "--format=json", exit_codes=(0,)).stdout)["runs"]
    assert (run["owner"], run["team"]) == ("alice", "storage")
    assert carol.run_command("list").stdout.split()[-2:] == ["alice", "storage"]
    for command in (["cancel"], ["resume", "--detach"], ["delete"]):
        message = carol.run_command(*command, run_id, exit_codes=(4,)).stderr
        assert "belongs to alice of team storage, but user carol is in team carol" in message
        assert "unknown" not in message
    assert carol.read_report("status", run_id).report["status"] == "running"

    bob.run_command("cancel", run_id, exit_codes=(0,))
    root.run_command("resume", "--detach", run_id, exit_codes=(0,))
    cluster.client.run_command("cancel", run_id, exit_codes=(0,))
    alice.run_command("delete", run_id, exit_codes=(0,))


def test_only_administrators_drain(cluster):
    cluster.start_nodes("--workers", 1)
    refusal = add_user(cluster, "dave").run_command("drain", "worker-0", exit_codes=(4,))
    assert "only an administrator may drain a worker" in refusal.stderr
    refusal = add_user(cluster, "dave").run_command("drain", "--storage-group", 1, exit_codes=(4,))
    assert "only an administrator may drain a storage group" in refusal.stderr
    add_user(cluster, "dave", "--admin").run_command("drain", "worker-0", exit_codes=(0,))


def test_latest_baseline_is_not_the_run_of_another_team(cluster, counter_program):
    cluster.start_nodes("--workers", 2)
    heidi, ivan = add_user(cluster, "heidi"), add_user(cluster, "ivan")

    def run_program(client, baseline):
        arguments = ("--baseline", baseline, "--", counter_program, 2, 1)
        return client.read_report("run", *arguments)

    first = run_program(heidi, "latest")
    assert first.run_id.endswith("-heidi")
    assert run_program(ivan, "latest").get_program()["reused_from"] is None
    assert run_program(ivan, first.run_id).get_program()["reused_from"] == first.run_id
    assert run_program(heidi, "latest").get_program()["reused_from"] == first.run_id


def test_running_nodes_refuse_a_removed_user_and_no_other(cluster, tmp_path):
    add_user(cluster, "erin")
    erin, frank = copy_bundle(cluster, "erin", tmp_path / "erin"), add_user(cluster, "frank")
    erin.run_command("list", exit_codes=(0,))
    run_heddle("cluster", "remove-user", cluster.directory, "erin", exit_codes=(0,))
    assert not (cluster.directory / "users/erin").exists()
    assert "revoked" in erin.run_command("list", exit_codes=(4,)).stderr
    frank.run_command("list", exit_codes=(0,))

    add_user(cluster, "erin").run_command("list", exit_codes=(0,))
    revoked_path = cluster.directory / "certificates/revoked.pem"
    revoked_text = revoked_path.read_text()
    for content in ("damaged", "", revoked_text):
        revoked_path.write_text(content)
        erin.run_command("list", exit_codes=(4,))
        frank.run_command("list", exit_codes=(0,))


def test_change_of_rights_revokes_the_former_bundle(cluster, tmp_path):
    add_user(cluster, "grace", "--admin")
    former = copy_bundle(cluster, "grace", tmp_path / "grace")
    add_user(cluster, "grace", "--admin")
    former.run_command("list", exit_codes=(0,))
    add_user(cluster, "grace").run_command("list", exit_codes=(0,))
    former.run_command("list", exit_codes=(4,))


def test_rotation_keeps_the_users_and_their_rights(tmp_path):
    run_heddle("cluster", "init", tmp_path, "db1", exit_codes=(0,))
    run_heddle("cluster", "add-user", tmp_path, "alice", "--team", "a", "--admin", exit_codes=(0,))
    path = tmp_path / "users/alice/certificates/user.alice.crt"
    certificate = path.read_text()
    run_heddle("cluster", "rotate", tmp_path, exit_codes=(0,))
    assert path.read_text() != certificate
    subject = subprocess.check_output(
        ["openssl", "x509", "-noout", "-subject", "-nameopt", "RFC2253", "-in", path], text=True
    )
    assert subject == "subject=CN=client,title=administrator,OU=a,UID=alice\n"


@pytest.mark.parametrize(
    ("subcommand", "bundle", "arguments", "message"),
    [
        ("add-user", ".", ["../x"], 'invalid user name "../x"'),
        ("add-user", ".", ["x", "--team", "A B"], 'invalid team name "A B"'),
        ("add-user", ".", ["client"], "choose another name"),
        ("add-user", "client", ["x"], "not a bundle"),
        ("remove-user", ".", ["x"], 'there is no user "x"'),
    ],
)
def test_invalid_user_arguments_are_refused(tmp_path, subcommand, bundle, arguments, message):
    run_heddle("cluster", "init", tmp_path, "db1", exit_codes=(0,))
    result = run_heddle("cluster", subcommand, tmp_path / bundle, *arguments, exit_codes=(2,))
    assert message in result.stderr
    assert not list(tmp_path.rglob("users"))
