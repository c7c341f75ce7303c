"""An access outside an array is a buffer overflow. Valid uses of the end of an array are not."""

import pytest

from semantics.finding_lines import check_finding_lines
from support.compiler import COMPILERS, compile_text
from support.executors import explore_with_both_executors

C_SOURCE = """#include <string.h>
#include "test_threads.h"
struct Pair { int first, second; };
struct Ring { int slots[4]; struct Pair pairs[4]; int padding[8]; } ring;
struct Flexible { int length; int items[]; };
struct Trailing { int length; int items[1]; };
struct Nested { int tag; struct Trailing trailing; };
struct __attribute__((aligned(16))) Aligned { int length; char items[2]; };
struct Variant { int tag; union { char items[1]; long words[1]; }; };
union { char items[1]; long word; } overlay;
struct Flagged { int tail; int slots[4]; bool is_closed; };
struct Entry { char key[16]; char value[16]; };
struct __attribute__((packed)) Packed { char tag; short slots[4]; unsigned is_closed : 1; };
int values[4], sparse_values[64] = {1}, matrix[4][4];
volatile int four = 4, result;
void* volatile address;
static void access_valid_elements(void) {
  void* block = address = calloc(1, 256);
  ((struct Flexible*)block)->items[four] = 1;
  ((struct Trailing*)block)->items[four] = 1;
  ((struct Nested*)block)->trailing.items[four] = 1;
  ((struct Aligned*)block)->items[four] = 1;
  ((struct Variant*)block)->items[four] = 1;
  overlay.items[four] = 1;
  int* end = &values[four];
  end[-1] = 1;
  memcpy(&values[four], block, four - 4);
  address = &matrix[four][0];
  address = &ring.pairs[four].first;
  int* cells = &matrix[0][0];
  result = cells[four] + cells[5] + ((char*)&ring)[8 * four];
  ((struct Pair*)((char*)&values[four - 4] - sizeof(int)))->second = 1;
  memset(((struct Entry*)block)->key, 0, 8 * four);
  memset(matrix[0], 0, 16 * four);
  memcpy(&matrix[1][0], &ring, 12 * four);
  memset(values + 2 * four, 0, four - 4);
  memmove(values + 1, values, 3 * four);
  strcpy(((struct Entry*)block)->key + four, "eleven byte");
}
static void access_invalid_elements(void) {
  int local_values[4] = {four};
  struct Ring* volatile pointer = &ring;
  result = values[four];  // finding
  result = values[3 - four];  // finding
  result = sparse_values[16 * four];  // finding
  result = local_values[four];  // finding
  matrix[0][four] = 1;  // finding
  ring.slots[four] = 1;  // finding
  ((struct Flagged*)pointer)->slots[four] = 1;  // finding
  ((struct Entry*)pointer)->key[4 * four] = 1;  // finding
  ((struct Packed*)pointer)->slots[four] = 1;  // finding
  pointer->slots[four] = 1;  // finding
  pointer->pairs[four].second = 1;  // finding
  pointer->pairs[four] = ring.pairs[0];  // finding
  __atomic_fetch_add(&pointer->slots[four], 1, __ATOMIC_SEQ_CST);  // finding
  struct Pair* pair = &pointer->pairs[four];
  pair->second = 1;  // finding
  result = *(values + four);  // finding
  int* cursor = local_values;
  result = cursor[3 - four];  // finding
  (pointer->pairs + four)->first = 1;  // finding
  memset(values, 0, 4 * four + 1);  // finding
  memmove(pointer->slots, address, 4 * four + 1);  // finding
  memcpy(address, local_values + 1, 4 * four);  // finding
  result = memcmp(address, values, 5 * four);  // finding
  strcpy(((struct Entry*)pointer)->key + four, "twelve bytes");  // finding
}
int main(void) {
  RUN_THREADS(access_valid_elements);
  RUN_THREADS(access_invalid_elements);
}
"""
CPP_SOURCE = """#include <array>
#include <atomic>
#include <memory>
#include <utility>
#include "test_threads.h"
struct Ring {
  std::array<int, 4> values;
  std::atomic<int> flags[4];
  int slots[4];
  int bytes[256];
  int padding[4];
  int& operator[](int index) { return slots[index]; }
  int& get_value(long index) { return values[index]; }
  int& get_byte(unsigned char index) { return bytes[index]; }
  int& get_wrapped_byte(int index) { return bytes[static_cast<unsigned char>(index)]; }
  int& get_by_short(unsigned short index) { return slots[index]; }
  int& get_by_reference(const int& index) { return slots[index]; }
  int& find_slot(int index) {
    if (index < 4) return slots[index];
    return padding[0];
  }
  int& find_next_slot(int index) {
    if (index < 4) return slots[index + 1];  // finding
    return padding[0];
  }
} ring;
static void clear_slot(int& slot) { slot = 0; }
volatile int four = 4;
void* volatile address;
struct Message { Message() {} long length; char data[1]; };
static void access_elements() {
  Message* message = new (malloc(32)) Message;
  int first = four, last = 1;
  [message, first, last] { message->data[first] = last; }();
  address = &ring.get_by_short(four);
  address = &ring.get_by_reference(first);
  ring.get_by_short(four) = 1;  // finding
  address = &ring.values[four];
  address = std::addressof(ring.slots[four]);
  for (int& slot : ring.slots) slot = 1;
  address = &ring[four];
  ring.find_slot(four) = ring.get_byte(60 * four) + ring.get_wrapped_byte(100 * four);
  ring.find_next_slot(four - 1) = 1;
  ring[four] = 1;  // finding
  ring.get_value(four) = 1;  // finding
  (void)std::exchange(ring.slots[four], 1);  // finding
  clear_slot(ring.slots[four]);  // finding
  clear_slot(ring[four]);  // finding
  ring.values[four] = 1;  // finding
  ring.flags[four].store(1);  // finding
  int& slot = ring.slots[four];
  slot = 1;  // finding
}
int main() { RUN_THREADS(access_elements); }
"""
RED_ZONE_SOURCE = """#include <stdio.h>
#include <string.h>
#include "test_threads.h"
struct Name { int length; char text[8]; };
struct { struct Name name; volatile long canary; } copy = {.canary = 7};
char zeros[10];
static struct Name initialized = {3, "abc"};
char* volatile cursor;
volatile int eight = 8, result;
__attribute__((noinline)) char* hide_bounds(char* array) { cursor = array; return cursor; }
static void overflow_array_of_main(void) {
  memset(cursor, 0, eight);
  memset(cursor, 0, eight + 1);  // finding
}
int main(void) {
  char text[8];
  struct Name name = {0};
  hide_bounds(text);
  RUN_THREADS(overflow_array_of_main);
  memset(hide_bounds(name.text), 1, eight);
  copy.name = name;
  assert(copy.canary == 7 && copy.name.text[7] == 1);
  snprintf(hide_bounds(text), 2 * eight, "%7d", eight);
  snprintf(hide_bounds(text), 2 * eight, "%8d", eight);  // finding
  result = hide_bounds(name.text)[eight];  // finding
  result = hide_bounds(zeros)[eight + 1];
  result = hide_bounds(zeros)[eight + 2];  // finding
  strcat(hide_bounds(initialized.text), "defg");
  strcat(hide_bounds(initialized.text), "h");  // finding
}
"""
RING_SOURCE = """#include "test_threads.h"
struct { int slots[1]; int padding; atomic_int count; } ring;
static void push_value(void) {
  if (ring.count < 1) ring.slots[ring.count++] = 1;
}
int main(void) { RUN_THREADS(push_value, push_value); }
"""


@pytest.mark.parametrize("compiler", COMPILERS)
@pytest.mark.parametrize("level", ["-O0", "-O2"])
@pytest.mark.parametrize("file_name", ["indexes.c", "indexes.cpp"])
def test_exactly_the_invalid_indexes_are_reported(client, tmp_path, compiler, level, file_name):
    source = C_SOURCE if file_name.endswith(".c") else CPP_SOURCE
    binary = compile_text(source, file_name, compiler=compiler, flags=[level, "-Wall", "-Werror"])
    entry = {"command": [binary], "bound": 0, "leak_check": False}
    run = explore_with_both_executors(client, tmp_path, entry)
    check_finding_lines(run, source, "buffer_overflow")


@pytest.mark.parametrize("compiler", COMPILERS)
@pytest.mark.parametrize("level", ["-O0", "-O2"])
def test_red_zones_of_global_and_local_arrays(client, tmp_path, compiler, level):
    binary = compile_text(RED_ZONE_SOURCE, compiler=compiler, flags=[level, "-Wall", "-Werror"])
    run = explore_with_both_executors(client, tmp_path, {"command": [binary], "bound": 0})
    check_finding_lines(run, RED_ZONE_SOURCE, "buffer_overflow")


@pytest.mark.parametrize("compiler", COMPILERS)
def test_preemption_moves_an_index_past_the_end(client, tmp_path, compiler):
    binary = compile_text(RING_SOURCE, compiler=compiler)
    run = explore_with_both_executors(client, tmp_path, {"command": [binary], "bound": 2})
    (bug,) = run.get_program()["bugs"]
    assert (bug["kind"], bug["preemption_count"]) == ("buffer_overflow", 1)
    assert "index 1 is outside an array of length 1" in bug["message"]


@pytest.mark.xfail(reason="the access reaches valid memory through a pointer without known bounds")
@pytest.mark.parametrize(
    "statements",
    [
        "static struct { char key[8]; long value; } record;"
        " char* volatile cursor = record.key; cursor[7 + excess] = 1;",
        "struct { long count; char flags[4]; }* trailer = escaped = malloc(sizeof *trailer);"
        " trailer->flags[3 + excess] = 1;",
        "char* first = escaped = malloc(64); escaped = malloc(64); first[63 + 65 * excess] = 1;",
    ],
    ids=["stored_pointer", "last_member", "past_red_zone"],
)
def test_overflow_into_valid_memory(client, statements):
    declarations = "#include <stdlib.h>\nvolatile int excess = 1;\nvoid* volatile escaped;\n"
    binary = compile_text(f"{declarations}int main(void) {{ {statements} }}")
    bugs = client.explore_program(binary).get_program()["bugs"]
    assert [bug["kind"] for bug in bugs] == ["buffer_overflow"]
