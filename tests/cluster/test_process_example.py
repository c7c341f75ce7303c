"""The example with three replica processes, on a cluster."""

from support.local_cluster import start_cluster
from support.paths import BUILD_DIRECTORY, SOURCE_DIRECTORY


def test_seeded_bug_needs_a_preemption_and_the_fix_completes(tmp_path):
    text = (SOURCE_DIRECTORY / "examples/processes.toml").read_text()
    suite = tmp_path / "processes.toml"
    suite.write_text(text.replace("../build/", f"{BUILD_DIRECTORY}/"))
    with start_cluster(tmp_path, "--workers=2", "--coordinators=1", "--storage=1") as cluster:
        run = cluster.client.explore_suite(suite, ["--bound", 1])
        (bug,) = run.get_program("failover_early_acknowledgement")["bugs"]
        assert (bug["kind"], bug["preemption_count"]) == ("assertion", 1)
        assert "is_acknowledged" in bug["message"]
        assert run.get_program("failover_fixed")["bugs"] == []
        assert run.report["status"] == "complete"
