"""Runs synthetic_reports.cpp."""

import subprocess

from support.paths import BUILD_DIRECTORY

SYNTHETIC_REPORTS = BUILD_DIRECTORY / "tests" / "synthetic_reports"

# Text that has a meaning in HTML, XML, JavaScript or a shell.
MARKUP_TEXT = (
    "</script><!--<script>window.injected=1</script><img id=injected src=x "
    "onerror='window.injected=1'>\"]]>&amp; ${1} `echo` $(echo) \\ {0} ü名"
)


def format_report(report_format, run_id, text="sample text"):
    command = [SYNTHETIC_REPORTS, text, report_format, run_id]
    return subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout.decode()
