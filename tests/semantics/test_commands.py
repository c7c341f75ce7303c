"""Commands of system and popen: agreement with the real kernel, shipping, limits and reuse."""

import os
import shutil
import signal
import subprocess
import tempfile
from contextlib import suppress
from pathlib import Path

import pytest

from support.client import write_suite
from support.compiler import compile_program, compile_text
from support.executors import explore_with_both_executors
from support.local_cluster import start_cluster

SOURCE = "fixtures/run_commands.c"

# The output of each is independent of the time, the user and the order of a directory.
SCRIPTS = {
    "files": [
        "mkdir -p a/b && echo x > a/b/c && echo y >> a/b/c; ls -R; cat a/*/c",
        "cp -R a d; cp -a a e; mv e f; ln -s a l; ln a/b/c h; readlink l; stat -c '%h %s %a' h",
        "find . -type f | sort | xargs md5sum",
        "rm -f srv*.log 2> /dev/null; rm missing; rmdir a; rm -rf a d*; ls",
        "umask 027; touch m; install -m 600 h i; truncate -s 3 h; stat -c '%n %a %s' m i h",
        "touch -d '2 days ago' old; find . -name old -mtime +1; ulimit -c 0; rm old",
        "touch -d 2020-01-02 m; date -u -r m +%F; cd f/b && ls && cd ../.. && cmp f/b/c i",
    ],
    "archives": [
        "mkdir a u; seq 30000 > a/n; tar zcf t.tgz a && tar -C u -zxvf t.tgz && diff -r a u/a",
        "gzip a/n; zcat a/n.gz | tail -n 2; gunzip a/n.gz; sed -i s/1/one/ a/n; head -n 1 a/n",
        "dd if=/dev/zero of=z bs=1k count=300 status=none; sha256sum z; od -c z",
    ],
    "pipelines": [
        "seq 40000 | sort -r | head -n 3; yes | head -n 2",
        "printf 'a b\\nc d\\n' | awk '{print $2}' | tr a-z A-Z | tee copy | wc -l; grep -c . copy",
        'echo "$(echo a; echo b >&2)" > /dev/stdout; cat <<END\ntext\nEND',
        "bash -c 'cat <(echo a) - <<< b; echo {1..3}'",
        "(exit 2) || false && echo no; echo $?; exec 5> five; echo 5 >&5; cat five",
    ],
    "statuses": [
        "exit 7",
        "heddle_has_no_such_command",
        "kill -9 $$",
        "kill $$",
        "trap 'echo trapped' USR1; kill -USR1 $$; echo after",
        "sleep 100 & kill -9 $!; wait $! 2> /dev/null; echo $?",
        "timeout 0.05 sleep 100; echo $?; timeout 100 sh -c 'exit 4'",
        "sleep 0.02 & sleep 0.01 & wait; echo waited",
        "printf '#!/bin/sh -e\\necho $0 $1\\n' > s; ./s; chmod +x s; ./s 1; echo echo 2 > s; ./s",
    ],
}


def run_commands(client, directory, *commands, options=()):
    """Returns the program's report. Its only schedule fails, so that it has the output."""
    command = [compile_program(SOURCE), *commands]
    entry = {"command": command} | dict(options)
    return explore_with_both_executors(client, directory, entry).get_program()


def get_output(program):
    assert program["status"] == "complete", program["blocked"]
    (bug,) = program["bugs"]
    return bug["output"]


def list_command_processes(directory):
    """Returns the processes whose working directory is a command's image below `directory`."""
    links = []
    for link in (path / "cwd" for path in Path("/proc").iterdir() if path.name.isdigit()):
        with suppress(FileNotFoundError, ProcessLookupError):  # Any process may end meanwhile.
            if os.path.exists(link / "lib/ld.so") and link.readlink().is_relative_to(directory):
                links.append(link)
    return links


@pytest.mark.parametrize("name", SCRIPTS)
def test_commands_agree_with_kernel(client, tmp_path, name):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        expected = subprocess.run(
            [compile_program(SOURCE, instrument=False), *SCRIPTS[name]],
            cwd=directory,
            env={},
            umask=0o022,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        ).stdout
    assert expected.count("status of command") == len(SCRIPTS[name])
    (tmp_path / "empty").mkdir()
    entry = {"name": name, "command": [compile_program(SOURCE), *SCRIPTS[name]]}
    run = client.explore_suite(
        write_suite(tmp_path / "suite.toml", [entry | {"working_directory": "empty"}])
    )
    assert get_output(run.get_program()) == expected


def test_command_sees_virtual_machine(client, tmp_path):
    script = "whoami; hostname; nproc; date +%Y; test $(mktemp -u) != $(mktemp -u)"
    output = get_output(run_commands(client, tmp_path, script, options={"cpu_count": 3}))
    assert output == "heddle\nheddle\n3\n2027\nstatus of command 1: 0\n"


def test_command_reads_no_real_file(client, tmp_path):
    (tmp_path / "secret").write_text("content")
    command = [compile_program(SOURCE), f"cat {tmp_path}/secret"]
    program = client.explore_program(*command).get_program()
    assert program["blocked"] or "No such file" in get_output(program)


def test_command_changes_no_real_file(client, tmp_path):
    (tmp_path / "input").write_text("kept\n")
    script = "cat input && rm input && touch output"
    program = run_commands(client, tmp_path, script, options={"files": ["input"]})
    assert get_output(program) == "kept\nstatus of command 1: 0\n"
    assert (tmp_path / "input").exists() and not (tmp_path / "output").exists()


@pytest.mark.parametrize(
    ("script", "cause"),
    [
        ("cat secret", "an undeclared file"),
        ("cat /opt/heddle-test/data", "a file outside the sandbox"),
        ("ldd --version", "the undeclared command ldd (name it in `commands`)"),
        ("cp /bin/true copy; ./copy", "the undeclared executable ./copy"),
        ("kill 0", "a signal to the program's process group"),
        ("kill $PPID", "a process outside the command"),
        ("while :; do sleep 9 & done", "more than 64 processes"),
        ("while :; do :; done", "more CPU time than step_cpu_limit_ms"),
        ("dd if=/dev/zero of=/dev/null bs=300M count=1", "memory_limit_mib"),
    ],
)
def test_command_is_refused(client, tmp_path, script, cause):
    (tmp_path / "secret").write_text("secret\n")
    options = ["--step-cpu-limit-ms", 1000, "--memory-limit-mib", 200, "--format", "json"]
    command = [compile_program(SOURCE), script]
    result = client.run_command("run", *options, "--", *command, cwd=tmp_path, exit_codes=(3,))
    assert cause in result.stdout and "run_commands.c:7" in result.stdout
    assert list_command_processes(tmp_path) == []


def test_declared_command_is_shipped(client, tmp_path):
    text = "#include <stdio.h>\nint main(int, char** words) { puts(words[1]); return 5; }\n"
    (tmp_path / "tools").mkdir()
    shutil.copy(compile_text(text, "tool.cpp", instrument=False), tmp_path / "tools/tool")
    scripts = ["tool by-name", "tools/tool by-path"]
    entry = {"command": [compile_program(SOURCE), *scripts], "commands": ["tools/tool"]}
    run = explore_with_both_executors(client, tmp_path, entry)
    expected = "by-name\nstatus of command 1: 0x500\nby-path\nstatus of command 2: 0x500\n"
    assert get_output(run.get_program()) == expected

    shutil.rmtree(tmp_path / "tools")
    replay = client.run_command("replay", run.run_id, "--prefix", "root", exit_codes=(1,))
    assert "by-path" in replay.stdout
    export = client.run_command("export", run.run_id, tmp_path / "export", exit_codes=(0,))
    assert f"--command={tmp_path}/export/commands/tool" in export.stdout


def test_executable_input_file_is_a_command(client, tmp_path):
    text = '#include <stdio.h>\nint main(void) { return puts("text") < 0; }\n'
    shutil.copy(compile_text(text, "tool.c", instrument=False), tmp_path / "tool")
    program = run_commands(client, tmp_path, "./tool", options={"files": ["tool"]})
    assert get_output(program) == "text\nstatus of command 1: 0\n"


def test_worker_runs_the_shipped_command(tmp_path):
    tool = tmp_path / "tool"
    tool.write_text("#!/bin/sh\necho shipped | tr a-z A-Z\n")
    with start_cluster(tmp_path / "cluster", "--workers", 1) as cluster:
        cluster.signal_node("worker-0", signal.SIGSTOP)
        command = [compile_program(SOURCE), "tool"]
        options = ["--detach", "--command", tool]
        run_id = cluster.client.run_command(
            "run", *options, "--", *command, exit_codes=(0,)
        ).stdout.strip()
        tool.unlink()
        cluster.signal_node("worker-0", signal.SIGCONT)
        program = cluster.client.read_report("wait", run_id).get_program()
    assert get_output(program) == "SHIPPED\nstatus of command 1: 0\n"


def test_command_does_not_outlive_its_schedule(client, tmp_path):
    program = run_commands(client, tmp_path, "sleep 1000 &")
    assert get_output(program) == "status of command 1: 0\n"
    assert list_command_processes(tmp_path) == []


def test_missing_declared_command_is_rejected(client):
    options = ["--command", "heddle_has_no_such_command"]
    result = client.run_command("run", *options, "--", compile_program(SOURCE), exit_codes=(2,))
    assert '"heddle_has_no_such_command" of `commands` was not found' in result.stderr


def test_command_gets_no_fault_and_its_changes_need_a_sync(client, tmp_path):
    text = """
        #include <assert.h>
        #include <stdio.h>
        #include <stdlib.h>
        #include <unistd.h>
        int main(int argument_count, char** arguments) {
          if (argument_count == 3) {
            assert(getchar() == EOF || system("grep -q data file") == 0);
            return 0;
          }
          assert(system(arguments[1]) == 0);
          assert(write(1, "saved", 5) == 5);
        }"""
    settings = {"faults": ["write", "metadata", "power_loss"], "recovery_arguments": ["a", "b"]}
    for script, bug_count in [("echo data > file", 1), ("echo data > file; sync", 0)]:
        entry = {"command": [compile_text(text), script], **settings}
        program = explore_with_both_executors(client, tmp_path, entry).get_program()
        assert (program["status"], len(program["bugs"])) == ("complete", bug_count)
        assert all("program.c:11" in str(bug["deviations"]) for bug in program["bugs"])


@pytest.mark.usefixtures("unconditional_memoization")
def test_schedules_with_commands_are_memoized(client, tmp_path):
    text = """
        #include <assert.h>
        #include <pthread.h>
        #include <stdio.h>
        #include <stdlib.h>
        static _Atomic int count;
        static void* add_lines(void* unused) {
          for (int index = 0; index < 3; ++index) ++count;
          assert(system("echo line >> log") == 0);
          ++count;
          return unused;
        }
        int main(void) {
          pthread_t threads[3];
          for (int index = 0; index < 3; ++index) pthread_create(threads + index, 0, add_lines, 0);
          for (int index = 0; index < 3; ++index) pthread_join(threads[index], 0);
          assert(system("test $(wc -l < log) = 3 && rm log") == 0);
        }"""
    entry = {"command": [compile_text(text)], "bound": 1}
    program = explore_with_both_executors(client, tmp_path, entry).get_program()
    assert (program["status"], program["bugs"]) == ("complete", [])
    assert program["schedule_count"] > 100
    assert program["statistics"]["fallback_reasons"] == []


@pytest.mark.usefixtures("unconditional_memoization")
def test_background_command_does_not_depend_on_the_pages_of_its_thread(client, tmp_path):
    """Some schedules query the executor before any code has read the new thread's descriptor."""
    binary = compile_program("correct/commands/sleeping_commands.c")
    entry = {"command": [binary], "faults": ["crash"], "recovery_arguments": ["recover"]}
    suite = write_suite(tmp_path / "suite.toml", [entry | {"max_switches": 2}])
    program = client.explore_suite(suite, ["--jobs", 1]).get_program()
    assert (program["status"], program["divergences"]) == ("complete", [])
    assert program["statistics"]["fallback_reasons"] == []
