"""The manual's examples give the output that it shows, and its links have targets."""

import os
import re
import subprocess

import pytest

from support.client import COMMAND_TIMEOUT_SECONDS
from support.paths import BINARY_DIRECTORY, SOURCE_DIRECTORY

README = SOURCE_DIRECTORY / "README.md"
PAGES = [README, *sorted((SOURCE_DIRECTORY / "docs").rglob("*.md"))]
EXAMPLE_PAGES = [page for page in PAGES if "```console" in page.read_text()]


def check_transcript(transcript, directory):
    """Runs the lines that start with "$ ". The others are the output; "..." is any text."""
    lines = transcript.splitlines(keepends=True)
    script = "".join(line.removeprefix("$ ") for line in lines if line.startswith("$ "))
    pattern = "".join(
        r"(?:.*\n)+" if line.strip() == "..." else ".+".join(map(re.escape, line.split("...")))
        for line in lines
        if not line.startswith("$ ")
    )
    result = subprocess.run(
        ["bash", "-c", script],
        cwd=directory,
        env=os.environ | {"PATH": f"{BINARY_DIRECTORY}:{os.environ['PATH']}"},
        capture_output=True,
        text=True,
        timeout=COMMAND_TIMEOUT_SECONDS,
    )
    assert re.fullmatch(pattern, result.stdout), f"{transcript}\n{result.stdout}\n{result.stderr}"


def apply_diff(diff, source):
    lines = diff.splitlines(keepends=True)
    old, new = ("".join(line[1:] for line in lines if line[0] != mark) for mark in "+-")
    text = source.read_text()
    assert text.count(old) == 1, diff
    source.write_text(text.replace(old, new))


@pytest.mark.parametrize("page", EXAMPLE_PAGES, ids=lambda page: page.stem)
def test_commands_print_the_shown_output(page, tmp_path):
    """A block that starts with "// NAME" is that source file, and a diff edits the latest one."""
    source = None
    for language, block in re.findall(r"(?ms)^```(\w*)\n(.*?)^```$", page.read_text()):
        if name := re.match(r"// (\w+\.c(?:pp)?)\n", block):
            source = tmp_path / name[1]
            source.write_text(block)
        elif language == "diff":
            apply_diff(block, source)
        elif language == "console":
            check_transcript(block, tmp_path)


def list_links(page):
    """Returns the target file and the anchor, which may be empty, of each relative link."""
    links = re.findall(r"\]\(([\w./-]*)(?:#([\w-]+))?\)", page.read_text())
    return [((page.parent / path).resolve() if path else page, anchor) for path, anchor in links]


def list_anchors(page):
    headings = re.findall(r"(?m)^#+ (.*)$", page.read_text())
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


def test_links_have_targets():
    broken_links = [
        f"{page}: {target}#{anchor}"
        for page in [*PAGES, SOURCE_DIRECTORY / "CHANGELOG.md"]
        for target, anchor in list_links(page)
        if not target.exists() or (anchor and anchor not in list_anchors(target))
    ]
    assert broken_links == []


def test_readme_and_index_link_to_every_page():
    links = [*list_links(README), *list_links(SOURCE_DIRECTORY / "docs/README.md")]
    assert set(PAGES) - {target for target, _ in links} == {README}
