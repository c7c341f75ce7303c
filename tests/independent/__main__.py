"""Records what users send and get back while nodes fail, and checks it against the promises."""

import argparse
import os
import sys
import traceback
from pathlib import Path

from independent.checker import count_evidence, list_violations, load_history
from independent.recording import record_history


def parse_arguments():
    parser = argparse.ArgumentParser(prog="scripts/check_promises.sh", description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the logs and the history")
    parser.add_argument("--seed", type=int, default=1, help="selects the faults and the commands")
    parser.add_argument("--seconds", type=float, default=600, help="how long faults are started")
    parser.add_argument("--fault-interval-seconds", type=float, default=2, help="on average")
    parser.add_argument("--case-count", type=int, default=300, help="of the suite of small cases")
    parser.add_argument("--suite", action="append", help="submit only this suite; repeatable")
    parser.add_argument("--session-count", type=int, default=8, help="concurrent users")
    parser.add_argument("--check-only", action="store_true", help="read an existing directory")
    arguments = parser.parse_args()
    if os.getpid() != 1:
        parser.error("this changes the network and the mounts, so it needs private namespaces")
    return arguments


def main(arguments):
    directory = arguments.directory.resolve()
    if not arguments.check_only:
        directory.mkdir(parents=True)
        record_history(directory, arguments)
    model = load_history(directory)
    for title, counts in count_evidence(model).items():
        print(f"{title}: {dict(counts.most_common())}")
    violations = list_violations(model)
    for check_name, text in violations:
        print(f"{check_name}: {text}")
    print(f"{len(violations)} violations")
    return int(bool(violations))


try:
    exit_code = main(parse_arguments())
except Exception:
    traceback.print_exc()
    exit_code = 2
sys.stdout.flush()
os._exit(exit_code)  # A normal exit would wait for the users' threads.
