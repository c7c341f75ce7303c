"""Starts a cluster, its users and its operator, and records the history."""

import itertools
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial

from faults.cluster import FaultCluster
from faults.history import History
from faults.team_scenarios import add_user
from independent.operations import GROUP_CHANGE_INTERVAL_SECONDS, Operator
from independent.recorder import OutputStore, Recorder
from independent.suites import ENVIRONMENT_SUITE_NAME, write_suites
from independent.users import JSON_FORMAT, User
from support.client import Client
from support.worker_pool import create_pool

TEAMS_BY_USER = {"alice": "red", "amy": "red", "bob": "red-2", "carol": "blue"}
LISTED_WORKER_COUNT = 2
RETENTION_SECONDS = 86_400
MAX_GROUP_COUNT = 16


def record_references(suites, directory, history, outputs):
    """Runs each suite with each of its limits on one machine, without faults."""
    client = Client("--data-dir", directory / "reference")
    for suite in suites:
        for option in suite.limit_options:
            report = client.run_command("run", JSON_FORMAT, option, suite.path, exit_codes=(0, 1))
            listing_options = (f"--format={suite.listing_format}", _get_started_run_id(report))
            listing = client.run_command("schedules", *listing_options, exit_codes=(0,))
            history.record_event(
                "reference",
                suite=suite.name,
                report=outputs.add_text(report.stdout),
                listing=outputs.add_text(listing.stdout),
            )


def _get_started_run_id(result):
    return result.stderr.partition("started run ")[2].split()[0]


@contextmanager
def start_dashboard(client):
    """Yields the URL with its token."""
    command = client.make_command("dashboard", "--listen=127.0.0.1:0")
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process.stdout.readline().strip()
        finally:
            process.kill()


def record_history(directory, arguments):
    """`arguments` are those of the command line."""
    history, outputs = History(directory / "history.jsonl"), OutputStore(directory / "outputs")
    suites = write_suites(directory, arguments.case_count)
    if arguments.suite:
        suites = {name: suites[name] for name in (*arguments.suite, ENVIRONMENT_SUITE_NAME)}
    record_references(suites.values(), directory, history, outputs)
    group_count = min(
        2 + int(arguments.seconds) // (2 * GROUP_CHANGE_INTERVAL_SECONDS), MAX_GROUP_COUNT
    )
    cluster = FaultCluster(
        directory / "cluster", history, LISTED_WORKER_COUNT, RETENTION_SECONDS, group_count
    )
    make_recorder = partial(Recorder, history=history, outputs=outputs)
    with ExitStack() as stack:
        cluster.pools += [stack.enter_context(create_pool(cluster, name)) for name in ("a", "b")]
        clients = {name: add_user(cluster, name, team) for name, team in TEAMS_BY_USER.items()}
        clients["client"] = cluster.client
        dashboard_url = stack.enter_context(start_dashboard(clients["bob"]))
        known_runs, users = [], {}
        for name, client in clients.items():
            team = TEAMS_BY_USER.get(name, name)
            history.record_event("user", name=name, team=team, is_administrator=name == "client")
            generator = random.Random(f"{arguments.seed}/{name}")
            users[name] = User(make_recorder(name, client), generator, known_runs, dashboard_url)

        operator = Operator(
            cluster, cluster.pools[0], random.Random(arguments.seed), make_recorder, group_count
        )
        _disturb_users(operator, users, suites, cluster.pools[1], arguments)
        for run in users["client"].list_runs():
            users["client"].complete_run(run["run_id"], suites[run["label"].partition(".")[0]])
        cluster.wait_until_healthy()
        cluster.cut_power(*cluster.list_names("storage"))
        cluster.record_stored_chunks()
    for acknowledgement in cluster.list_acknowledgements():
        history.record_event("acknowledgement", **acknowledgement)


def _disturb_users(operator, users, suites, faulty_pool, arguments):
    stop_event, executor = threading.Event(), ThreadPoolExecutor(arguments.session_count + 1)
    shared_suites = [suite for name, suite in suites.items() if name != ENVIRONMENT_SUITE_NAME]
    sessions = itertools.cycle(user for name, user in users.items() if name != "carol")
    tasks = [
        executor.submit(user.use_cluster, shared_suites, stop_event)
        for user in itertools.islice(sessions, arguments.session_count)
    ]
    tasks.append(
        executor.submit(
            users["carol"].repeat_work_of_faulty_workers,
            suites[ENVIRONMENT_SUITE_NAME],
            faulty_pool,
            stop_event,
        )
    )
    end_time = time.monotonic() + arguments.seconds
    operator.operate_cluster(
        lambda: time.monotonic() > end_time or any(task.done() for task in tasks),
        arguments.fault_interval_seconds,
    )
    stop_event.set()
    for task in tasks:
        task.result()
