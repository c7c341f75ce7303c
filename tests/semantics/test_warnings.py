"""The wrappers give no warning that the plain compiler does not give."""

import os
import re
import subprocess

import pytest

from support.paths import BINARY_DIRECTORY
from support.toolchains import get_compiler_variables

C_SOURCE = """struct Cluster { unsigned count; int* servers[8]; int term; };
void connect_servers(int* first, int* second);
static void connect_to_all(struct Cluster* cluster, unsigned index) {
  for (unsigned peer_index = 0; peer_index < cluster->count; ++peer_index) {
    int *server = cluster->servers[index], *peer = cluster->servers[peer_index];
    if (index != peer_index) connect_servers(server, peer);
  }
}
void add_server(struct Cluster* cluster, int* server) {
  int unused;
  unsigned index = cluster->count++;
  cluster->servers[index] = server;
  connect_to_all(cluster, index);
}
int read_small_frame(int index) {
  int values[40];
  connect_servers(values, values);
  return values[index];
}
int compare_with_constant(unsigned index) { const int limit = 4; return index < limit; }
char narrow_constant(void) { const int value = 3; return value; }
int return_under_constant(void) { const int is_enabled = 1; if (is_enabled) return 1; }
long update_word(long* word, long expected) {
  return __atomic_compare_exchange_n(word, &expected, 1, 1, 5, 5) + __sync_fetch_and_add(word, 1);
}
void scale_values(float* values) {
#ifdef __clang__
#pragma clang loop vectorize(enable)
#endif
  for (int index = 0; index < 100; ++index) values[index] *= 2;
}
"""
COMMON_FLAGS = ["-Wall", "-Wextra", "-Wconversion", "-Wshadow", "-Wframe-larger-than=192"]


def list_warnings(command, toolchain, language, level):
    flags = [*COMMON_FLAGS, *(["-Weverything"] if "clang" in toolchain else [])]
    result = subprocess.run(
        [command, *flags, level, "-c", f"-x{language}", "-", "-o", os.devnull],
        input=C_SOURCE,
        env=os.environ | get_compiler_variables(toolchain),
        capture_output=True,
        text=True,
        check=True,
    )
    return set(re.findall(r":(\d+):\d+: warning: .*\[(-W[^]]+)\]", result.stderr))


@pytest.mark.parametrize("level", ["-O0", "-O2"])
@pytest.mark.parametrize("language", ["c", "c++"])
@pytest.mark.parametrize("toolchain", ["gcc", "gcc-16", "clang", "clang-19"])
def test_wrapper_adds_no_warning(toolchain, language, level):
    options = toolchain, language, level
    warnings = list_warnings(BINARY_DIRECTORY / "heddle-cc", *options)
    assert warnings <= list_warnings(get_compiler_variables(toolchain)["HEDDLE_CC"], *options)
    assert ("10", "-Wunused-variable") in warnings
