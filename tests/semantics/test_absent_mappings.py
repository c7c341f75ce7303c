"""Accesses to a mapping that the process lacks, although another one has it."""

import pytest

from support.compiler import compile_text
from support.executors import explore_with_both_executors

SOURCE = """#include <fcntl.h>
#include "test_processes.h"
static int file, to_parent[2];
static char* volatile* published;
static volatile char* pages;
static char* map_file(int flags, size_t size) {
  return mmap(NULL, size, PROT_READ | PROT_WRITE, flags, file, 0);
}
static void run_child(void) { CHILD send_byte(to_parent[1]); pause(); }
int main(void) {
  published = map_shared_memory(4096);
  file = open("data", O_RDWR | O_CREAT, 0600);
  assert(ftruncate(file, 8192) == 0 && pipe(to_parent) == 0);
  SETUP
  start_child(run_child);
  receive_byte(to_parent[0]);
  PARENT
}"""
MAP_SHARED = "pages = map_file(MAP_SHARED, 4096);"
UNMAP = "munmap((void*)pages, 4096);"
READ_PUBLISHED = "assert(**published == 0);"


@pytest.mark.parametrize(
    "setup, child, parent, has_bug",
    [
        pytest.param(
            "", "*published = map_file(MAP_PRIVATE, 4096);", READ_PUBLISHED, True, id="private"
        ),
        pytest.param(
            "", "*published = map_file(MAP_SHARED, 4096);", READ_PUBLISHED, True, id="shared"
        ),
        pytest.param(MAP_SHARED, "", UNMAP + "*pages = 1;", True, id="unmapped_file"),
        pytest.param(
            "pages = map_shared_memory(4096);",
            "",
            UNMAP + "*pages = 1;",
            True,
            id="unmapped_anonymous",
        ),
        pytest.param(MAP_SHARED, UNMAP, "*pages = 1;", False, id="unmapped_by_other"),
        pytest.param(MAP_SHARED, "", UNMAP + MAP_SHARED + "*pages = 1;", False, id="mapped_again"),
        pytest.param("", MAP_SHARED, MAP_SHARED + "*pages = 1;", False, id="joined"),
        pytest.param("", MAP_SHARED, "*map_file(MAP_SHARED, 8192) = 1;", False, id="aliased"),
        pytest.param("", MAP_SHARED, 'assert(write(file, "x", 1) == 1);', False, id="written"),
    ],
)
def test_access_needs_a_mapping_of_the_own_process(client, tmp_path, setup, child, parent, has_bug):
    source = SOURCE.replace("SETUP", setup).replace("CHILD", child).replace("PARENT", parent)
    run = explore_with_both_executors(client, tmp_path, {"command": [compile_text(source)]})
    program = run.get_program()
    assert program["status"] == "complete"
    assert [bug["message"].splitlines()[0] for bug in program["bugs"]] == [
        "access to a mapping of another process"
    ] * has_bug
