"""Users who submit runs, and who read and try to change each other's runs at the same time."""

import filecmp
import itertools
import json
import shutil
import tempfile
import time
import tomllib
from pathlib import Path

from faults.faulty_worker_scenarios import make_faulty_environment
from independent.model import get_team_suffix
from independent.suites import LARGE_SUITE_NAME
from support.background_run import wait_until

JSON_FORMAT = "--format=json"
DEADLINES = ("50ms", "200ms", "500ms", "1s", "3s")
RECENT_RUN_COUNT = 8


class User:
    def __init__(self, recorder, generator, known_runs, dashboard_url):
        """`known_runs` has a (run ID, Suite) pair for each run, and all users share it."""
        self._recorder = recorder
        self._generator = generator
        self._known_runs = known_runs
        self._dashboard_url = dashboard_url
        self._submission_numbers = itertools.count()

    def use_cluster(self, suites, stop_event):
        """Takes run after run from its submission to its complete report."""
        while not stop_event.is_set():
            suite = self._generator.choice(suites)
            if suite.name == LARGE_SUITE_NAME and self._draw_boolean(0.4):
                run_id = self._continue_oversized_run(suite)
            else:
                options = self._draw_run_options(suite)
                run_id = self._submit_run(suite, *options, timeout=self._draw_kill_time())
            if run_id is None:
                continue
            self._known_runs.append((run_id, suite))
            self._change_run_of_other_team(get_team_suffix(run_id))
            if self._draw_boolean(0.3):
                time.sleep(self._generator.uniform(0, 1.5))
                self._cancel_run(run_id, suite)
                self._read_listings(run_id, suite)
            for _ in range(self._generator.randint(0, 14)):
                runs = self._generator.choice(
                    [[(run_id, suite)], self._known_runs[-RECENT_RUN_COUNT:]] * 4
                    + [self._known_runs]
                )
                self._draw_action()(*self._generator.choice(runs))
                time.sleep(self._generator.uniform(0, 0.4))
            if self._draw_boolean(0.8):
                self._raise_limit(run_id, suite)
            self.complete_run(run_id, suite)
            if self._draw_boolean(0.5):
                self._delete_run(run_id, suite)

    def repeat_work_of_faulty_workers(self, suite, pool, stop_event):
        """Starts a faulty worker, lets it take part in runs, and sets its results aside."""
        while not stop_event.is_set():
            with tempfile.TemporaryDirectory(dir=suite.path.parent) as directory:
                worker_id = pool.start_worker(
                    f"--directory={directory}", environment=make_faulty_environment()
                )
                self._recorder.history.record_event("faulty_worker", name=worker_id)
                run_ids, options = [], ["--executor=replay"]
                for _ in range(self._generator.randint(1, 3)):
                    if run_id := self._submit_run(suite, *options):
                        self._repeat_command("wait", run_id, JSON_FORMAT)
                        run_ids.append(run_id)
                        if self._draw_boolean(0.5):
                            options[1:] = [f"--baseline={run_id}"]
                for run_id in run_ids:
                    self._repeat_command(
                        "resume", run_id, "--detach", f"--without-worker={worker_id}"
                    )
                    self.complete_run(run_id, suite)
                pool.processes[worker_id].kill()
                pool.processes[worker_id].wait()
            stop_event.wait(self._generator.uniform(5, 20))

    def complete_run(self, run_id, suite):
        """Resumes the run until it is complete, unless it is deleted or cannot complete."""
        while (result := self._repeat_command("wait", run_id, JSON_FORMAT)).returncode != 2:
            self._read_listings(run_id, suite)
            if json.loads(result.stdout)["stop_reason"] is None:
                return
            self._resume_run(run_id, suite)

    def list_runs(self):
        return json.loads(self._repeat_command("list", None, JSON_FORMAT).stdout)["runs"]

    def _submit_run(self, suite, *options, timeout=None):
        """Returns the run ID or None. The name of a copy of the suite file labels the run."""
        label = f"{suite.name}.{self._recorder.user_name}.{next(self._submission_numbers)}.toml"
        path = shutil.copy(suite.path, suite.path.with_name(label))
        is_attached = self._draw_boolean(0.15)
        result = self._recorder.run_command(
            "run",
            None,
            *options,
            *((JSON_FORMAT, "--quiet") if is_attached else ("--detach",)),
            path,
            timeout=timeout,
            label=label,
        )
        path.unlink()
        if result.returncode not in (0, 1, 3):
            time.sleep(0.3)
            return None
        return json.loads(result.stdout)["run_id"] if is_attached else result.stdout.strip()

    def _continue_oversized_run(self, suite):
        """Returns a run whose baseline was too slow for its deadline, and so has taken samples."""
        limit = suite.limit_options[-1]
        slow_id = self._submit_run(suite, limit, "--executor=replay", "--deadline=6s")
        if slow_id is None:
            return None
        self._repeat_command("wait", slow_id, JSON_FORMAT)
        self._read_listings(slow_id, suite)
        self._replay_bug(slow_id, suite)
        run_id = self._submit_run(suite, limit, f"--baseline={slow_id}")
        self._repeat_command("delete", slow_id)
        return run_id

    def _change_run_of_other_team(self, own_suffix):
        runs = self._known_runs[-RECENT_RUN_COUNT:]
        other_runs = [run for run in runs if get_team_suffix(run[0]) != own_suffix]
        if own_suffix and other_runs:
            change_run = self._generator.choice(
                (self._cancel_run, self._resume_run, self._delete_run)
            )
            change_run(*self._generator.choice(other_runs))

    def _draw_run_options(self, suite):
        choose = self._generator.choice
        earlier_ids = [run_id for run_id, other in self._known_runs if other is suite][-2:]
        optional = [
            (0.5, f"--deadline={choose(DEADLINES)}"),
            (0.1, "--fail-fast"),
            (0.3, f"--priority={choose((2, 100))}"),
            (0.5, f"--baseline={choose(['latest', *earlier_ids])}"),
        ]
        return [
            choose([*suite.limit_options, suite.limit_options[-1]]),
            f"--executor={choose(suite.executors)}",
            *(option for probability, option in optional if self._draw_boolean(probability)),
        ]

    def _draw_action(self):
        weights = {
            self._read_status: 6,
            self._read_schedules: 2,
            self._read_listings: 1,
            self._query_dashboard: 3,
            self._replay_bug: 2,
            self._compare_runs: 1,
            self._export_program: 0.5,
            self._cancel_run: 2.5,
            self._resume_run: 2,
            self._raise_limit: 0.5,
            self._delete_run: 0.7,
            self._drain_node: 0.3,
            lambda *_: self._recorder.run_command("list", None, JSON_FORMAT): 1,
        }
        return self._generator.choices(list(weights), weights.values())[0]

    def _read_status(self, run_id, _suite):
        subcommand, *options = self._generator.choice(
            [
                ("status", JSON_FORMAT),
                ("status", JSON_FORMAT),
                ("report", JSON_FORMAT),
                ("report", "--timing"),
                ("wait", JSON_FORMAT, "--fail-on=new"),
            ]
        )
        timeout = 3 if subcommand == "wait" else None
        self._recorder.run_command(subcommand, run_id, *options, timeout=timeout)

    def _read_schedules(self, run_id, suite):
        self._recorder.run_command("schedules", run_id, f"--format={suite.listing_format}")

    def _read_listings(self, run_id, suite):
        """The checker assigns the listings to a generation if both reports have it."""
        self._repeat_command("report", run_id, JSON_FORMAT)
        self._repeat_command("schedules", run_id, f"--format={suite.listing_format}")
        self._repeat_command("unexplored", run_id, JSON_FORMAT)
        self._repeat_command("unexplored", run_id, JSON_FORMAT, "--ranges")
        self._repeat_command("status", run_id, JSON_FORMAT)

    def _query_dashboard(self, run_id, _suite):
        if self._draw_boolean(0.25):
            self._recorder.query_dashboard(self._dashboard_url, "/api/runs", "list")
        else:
            self._recorder.query_dashboard(self._dashboard_url, "/api/run", "status", run_id)

    def _replay_bug(self, run_id, _suite):
        result = self._recorder.run_command("status", run_id, JSON_FORMAT)
        programs = json.loads(result.stdout)["programs"] if result.returncode == 0 else []
        bugs = [
            (program["name"], bug["prefix"])
            for program in programs
            for bug in program["bugs"] + program["sampled_bugs"]
        ]
        if not bugs:
            return
        name, prefix = self._generator.choice(bugs)
        if self._draw_boolean(0.3):
            self._recorder.query_dashboard(
                self._dashboard_url, "/api/trace", "replay", run_id, program=name, prefix=prefix
            )
        else:
            options = (JSON_FORMAT, f"--program={name}", f"--prefix={prefix}")
            self._recorder.run_command("replay", run_id, *options)

    def _compare_runs(self, run_id, suite):
        other_ids = [other_id for other_id, other in self._known_runs if other is suite]
        self._recorder.run_command("diff", run_id, self._generator.choice(other_ids), JSON_FORMAT)

    def _export_program(self, run_id, suite):
        program = self._generator.choice(tomllib.loads(suite.path.read_text())["program"])
        original = Path(program["command"][0])
        with tempfile.TemporaryDirectory(dir=suite.path.parent) as directory:
            options = (f"--program={program['name']}", Path(directory, "exported"))
            if self._recorder.run_command("export", run_id, *options).returncode == 0:
                copies = list(Path(directory).rglob(original.name))
                is_equal = bool(copies) and filecmp.cmp(original, copies[0], shallow=False)
                self._recorder.history.record_event("export", run_id=run_id, is_equal=is_equal)

    def _cancel_run(self, run_id, _suite):
        self._recorder.run_command("cancel", run_id, JSON_FORMAT, timeout=self._draw_kill_time())

    def _resume_run(self, run_id, _suite):
        deadline = f"--deadline={self._generator.choice(DEADLINES)}"
        options = ["--detach", deadline] if self._draw_boolean(0.4) else ["--detach"]
        self._recorder.run_command("resume", run_id, *options, timeout=self._draw_kill_time())

    def _raise_limit(self, run_id, suite):
        self._recorder.run_command("resume", run_id, "--detach", suite.limit_options[-1])

    def _delete_run(self, run_id, _suite):
        self._recorder.run_command("delete", run_id, timeout=self._draw_kill_time())

    def _drain_node(self, _run_id, _suite):
        """Only an administrator's request could have an effect, and this one has none."""
        self._recorder.run_command("drain", None, "--undo", "worker-0")

    def _repeat_command(self, *arguments):
        """Returns the first result whose exit code is not 4."""

        def try_command():
            result = self._recorder.run_command(*arguments)
            return result if result.returncode != 4 else time.sleep(0.3)

        return wait_until(try_command)

    def _draw_kill_time(self):
        return self._generator.uniform(0.01, 0.5) if self._draw_boolean(0.08) else None

    def _draw_boolean(self, probability):
        return self._generator.random() < probability
