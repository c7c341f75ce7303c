"""An existing project gets its first bug report from each package."""

import json
import re
import shlex
import shutil
import subprocess
from pathlib import Path

import pytest

from support.paths import BUILD_DIRECTORY, SOURCE_DIRECTORY

ADDED_CMAKE_LINES = "find_package(Heddle REQUIRED)\nheddle_add_test(ticket_test)\n"
CTEST_FAILURE_EXIT_CODE = 8


@pytest.fixture(scope="module")
def binary_directories(user):
    """Unpacks both packages in the user's home, and maps their kinds to their bin directories."""
    script = SOURCE_DIRECTORY / "packaging" / "create_packages.sh"
    listing = subprocess.check_output([script, BUILD_DIRECTORY, user.home / "dist"], text=True)
    tarball, debian_package = listing.splitlines()
    user.run_command("tar", "--extract", "--file", tarball)
    user.run_command("dpkg-deb", "--extract", debian_package, "debian")
    (prefix,) = user.home.glob("heddle-*")
    return {"tarball": prefix / "bin", "deb": user.home / "debian/usr/bin"}


def test_tarball_needs_only_glibc_and_libgcc(user, binary_directories):
    prefix = binary_directories["tarball"].parent
    listing = user.run_command("ldd", *prefix.glob("bin/*"), prefix / "lib/libheddle_runtime.so")
    dependencies = re.findall(r"(\S+)\.so\S* => (.*)", listing)
    external = {name for name, path in dependencies if not path.startswith(str(prefix))}
    assert {"libc"} <= external <= {"libc", "libm", "libgcc_s", "libpthread", "libresolv"}
    assert "etcd Version" in user.run_command(prefix / "libexec/heddle/etcd", "--version")


@pytest.mark.parametrize("kind", ["tarball", "deb"])
def test_first_bug_report(user, binary_directories, kind):
    def run_command(*command, exit_code=0):
        directory = binary_directories[kind]
        return user.run_command(*command, binary_directory=directory, exit_code=exit_code)

    project = shutil.copytree(Path(__file__).parent / "project", user.home / f"{kind} project")
    with open(project / "tests/CMakeLists.txt", "a") as cmake_file:
        cmake_file.write(ADDED_CMAKE_LINES)
    build = user.home / f"{kind} build"
    run_command("cmake", "-S", project, "-B", build)
    run_command("cmake", "--build", build, "--target", "ticket_test_heddle")

    ctest = ("ctest", "--test-dir", build, "-L", "heddle", "--output-on-failure")
    output = run_command(*ctest, exit_code=CTEST_FAILURE_EXIT_CODE)
    assert "exit_code at ticket_test.cpp:19" in output
    assert "Expected: (own_ticket) != (other_ticket)" in output

    replay_command = re.search(r"replay: +(.* replay .*)", output, re.IGNORECASE).group(1)
    assert "ticket_counter.cpp:6" in run_command(*shlex.split(replay_command), exit_code=1)

    report = run_command("heddle", "run", "--format", "json", build / "heddle.toml", exit_code=1)
    assert {entry["name"]: len(entry["bugs"]) for entry in json.loads(report)["programs"]} == {
        "ticket_test/TicketTest.TicketsAscend": 0,
        "ticket_test/TicketTest.ConcurrentTicketsDiffer": 1,
    }


def test_run_without_root_leaves_no_work_files(user, binary_directories):
    source = '#include <sys/stat.h>\nint main() { return mkdir("a", 0300) || mkdir("a/b", 0); }'
    (user.home / "modes.c").write_text(source)
    directory = binary_directories["tarball"]
    user.run_command(directory / "heddle-cc", "modes.c", "-o", "modes")
    user.run_command(directory / "heddle", "run", "--executor=replay", "--", "./modes")
    work_directory = user.home / ".heddle/worker/work"
    assert list(work_directory.iterdir()) == [work_directory / "files"]
    # The pool may keep only links to the cached libraries, which take no space.
    assert [path for path in work_directory.glob("files/*") if path.stat().st_nlink == 1] == []
