"""Bad input gets exit code 2 and a message with the cause, and starts nothing."""

import pytest

from support.client import run_heddle
from support.compiler import compile_program


def expect_refusal(directory, arguments, expected_message):
    result = run_heddle(*arguments, cwd=directory, exit_codes=(2,))
    assert expected_message in result.stderr
    assert result.stdout == ""
    assert not (directory / ".heddle").exists()


@pytest.mark.parametrize(
    ("command_line", "expected_message"),
    [
        ("", "subcommand is required"),
        ("cluster", "subcommand is required"),
        ("explore", "explore"),
        ("run", "either a suite file or -- PROGRAM"),
        ("run suite.toml -- counter", "either a suite file or -- PROGRAM"),
        ("run absent.toml", "absent.toml: No such file"),
        ("run counter", "put -- before"),
        ("run -- absent", "absent does not exist"),
        ("run --bonud=1 -- counter", "--bonud"),
        ("run --bound -1 -- counter", '--bound: "-1" is not an integer from 0'),
        ("run --jobs 0 -- counter", '--jobs: "0" is not an integer from 1'),
        ("run --deadline 90 -- counter", '--deadline: invalid duration "90"'),
        ("run --executor fast -- counter", "--executor: fast"),
        ("run --format yaml -- counter", "--format: yaml"),
        ("run --env NAME -- counter", "is not NAME=VALUE"),
        ("run --data-dir a --cluster b -- counter", "excludes"),
        ("run --cluster absent.toml -- counter 2 1", "absent.toml: No such file"),
        ("replay --prefix 3:x -- counter 2 1", "3:x"),
        ("replay --prefix 5:1,2:2 -- counter 2 1", "5:1,2:2"),
        ("replay --prefix root", "either a run ID or -- PROGRAM"),
        ("replay --prefix root --no-race-check some-run", "keeps the settings of its run"),
        ("status some-run", '"some-run" does not exist'),
        ("list -- counter", "counter"),
        ("cluster up local --storage 0", "--storage"),
        ("cluster init production host:7400", "without a port"),
        ("cluster init production a b a", 'host "a" is listed twice'),
        ("cluster init production a --storage b,c,b", 'host "b" is listed twice'),
        ("run --deadline 36501d -- counter", "between 1ms and 36500d"),
    ],
)
def test_invalid_command_line(tmp_path, counter_program, command_line, expected_message):
    (tmp_path / "counter").symlink_to(counter_program)
    expect_refusal(tmp_path, command_line.split(), expected_message)


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("", "suite.toml:1: the suite has no programs"),
        ("bound = 2\n[[program]\n", "suite.toml:2: invalid TOML"),
        ("\nbonud = 2", 'suite.toml:2: unknown key "bonud"'),
        ('[[program]]\ncommand = ["a"]\ndeadline = "1h"', 'suite.toml:3: unknown key "deadline"'),
        ('bound = "2"', 'suite.toml:1: "bound" must be an integer'),
        ("bound = -1", 'suite.toml:1: "bound" must be from 0'),
        ('deadline = "soon"', 'suite.toml:1: "deadline": invalid duration'),
        ('[program]\ncommand = ["a"]', "each headed [[program]]"),
        ('[[program]]\nname = "a"', "suite.toml:1: a program needs command"),
        ('[[program]]\ncommand = ["a", 4]', 'suite.toml:2: "command" must be an array of strings'),
        ('[[program]]\ncommand = ["a"]\n' * 2, 'suite.toml:3: duplicate program name "a"'),
        ('[[program]]\ncommand = ["a"]', 'suite.toml:2: program "a": a does not exist'),
        ('"\\u001b[2J" = 1', 'unknown key "\\x1b[2J"'),
    ],
)
def test_invalid_suite_file(tmp_path, text, expected_message):
    (tmp_path / "suite.toml").write_text(text)
    expect_refusal(tmp_path, ["run", "suite.toml"], expected_message)


def test_uninstrumented_binary(tmp_path):
    program = compile_program("fixtures/counter.c", instrument=False)
    expect_refusal(tmp_path, ["run", "--", program], "has no Heddle runtime; rebuild it")


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("format_version = 2", 'cluster.toml:1: "format_version"'),
        ('[[node]]\nname = "a"\nrole = "storage"', "cluster.toml:1: this node needs address"),
        ('[[node]]\nname = "../a"\nrole = "worker"', 'cluster.toml:2: "name" must have'),
        ('[[node]]\nname = "a"\nrole = "worker"', 'needs a [[node]] with role = "etcd"'),
        (
            '[[node]]\nname = "a"\nrole = "etcd"\naddress = "h:1"\npeer_address = "h:1"',
            "cluster.toml:5: the address h:1 is used twice",
        ),
    ],
)
def test_invalid_cluster_file(tmp_path, text, expected_message):
    (tmp_path / "cluster.toml").write_text(text)
    expect_refusal(tmp_path, ["list", "--cluster", "cluster.toml"], expected_message)


@pytest.mark.parametrize("template", ["{} = 1", "[{}]", "env = {{ {} = 1 }}"])
@pytest.mark.parametrize("key_part", ["a", ' "a" '])
def test_dotted_key_with_too_many_parts(tmp_path, template, key_part):
    (tmp_path / "suite.toml").write_text(template.format(".".join([key_part] * 100_000)))
    expect_refusal(tmp_path, ["run", "suite.toml"], "suite.toml:1: a dotted key has more than 16")
