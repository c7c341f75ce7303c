"""A snapshot must not hide a value that differs between processes, wherever main has stored it."""

import pytest

from support.compiler import compile_text

SOURCE = """#include <sys/mman.h>
    #include "test_entropy.h"
    #include "test_threads.h"
    static atomic_uint phase, value;
    static _Thread_local unsigned thread_local_seed;
    static unsigned* seed;
    static void advance_phase(void) { phase = 1; phase = 2; }
    static void check_phase(void) {
      const unsigned current_phase = phase;
      if (current_phase == 1) value = *seed;
      if (current_phase == 2 && REPLAYS_ROOT) __asm__ volatile("std; cld");
      ++value;
      ++value;
    }
    static void* map_page(int flags) {
      return mmap(NULL, 4096, PROT_READ | PROT_WRITE, flags | MAP_ANONYMOUS, -1, 0);
    }
    static void* map_behind_hole(void) {
      const int flags = MAP_PRIVATE | MAP_ANONYMOUS;
      char* pages = mmap(NULL, 20 << 20, PROT_READ | PROT_WRITE, flags, -1, 0);
      munmap(pages + (18 << 20), 1 << 20);
      return pages + (19 << 20);
    }
    int main(void) {
      seed = ADDRESS;
      *seed = read_entropy();
      RUN_THREADS(advance_phase, check_phase);
    }"""
STOPS_AT_HOLE = pytest.mark.xfail(reason="mincore stops at an unmapped page")


@pytest.mark.parametrize(
    ("address", "replays_root"),
    [
        ("&(unsigned){0}", False),
        ("&thread_local_seed", False),
        ("map_page(MAP_PRIVATE)", False),
        ("map_page(MAP_SHARED)", False),
        ("malloc(8<<20)", False),
        ("({static unsigned table[1<<27]; table + (1<<27) - 1;})", False),
        pytest.param("map_behind_hole()", False, marks=STOPS_AT_HOLE),
        ("malloc(4)", True),
    ],
)
def test_seed_of_main_is_a_divergence(client, address, replays_root):
    flags = ["-O2", f"-DADDRESS={address}", f"-DREPLAYS_ROOT={int(replays_root)}"]
    run = client.explore_program(compile_text(SOURCE, flags=flags), options=["--jobs", 1])
    assert run.exit_code == 3
    assert run.get_program()["divergences"]


def test_seed_before_a_moved_snapshot_is_a_divergence(client):
    """A fault of mkdir moves the snapshot, which then precedes the first thread creation."""
    source = "#include <sys/stat.h>\n" + SOURCE.replace("RUN_THREADS", 'mkdir("d", 0); RUN_THREADS')
    program = compile_text(source, flags=["-O2", "-DADDRESS=malloc(4)", "-DREPLAYS_ROOT=0"])
    run = client.explore_program(program, options=["--jobs", 1, "--faults", "metadata"])
    assert run.exit_code == 3
    assert run.get_program()["divergences"]
