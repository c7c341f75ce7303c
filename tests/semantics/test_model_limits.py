"""Programs whose verdict the models get wrong. docs/users lists each as a limit."""

import pytest

from support.compiler import compile_text

HEADERS = """#include <signal.h>
    #include <sys/stat.h>
    #include "test_shared_memory.h"
"""


def explore_source(client, source):
    return client.explore_program(compile_text(HEADERS + source))


@pytest.mark.xfail(reason="a writable private mapping misses stores to a shared one")
def test_private_mapping_follows_shared_mapping(client):
    source = """int main(void) {
        create_shared_file();
        char* shared = map_second_page(1, PROT_READ | PROT_WRITE);
        volatile char* copy = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_PRIVATE, shared_file, 4096);
        *shared = 1;
        assert(*copy == 1);
      }"""
    assert explore_source(client, source).get_program()["bugs"] == []


@pytest.mark.xfail(reason="st_blocks counts mapped holes beyond 4 MiB as allocated")
def test_large_mapped_hole_has_no_blocks(client):
    source = """int main(void) {
        create_shared_file();
        struct stat status;
        assert(ftruncate(shared_file, 16 << 20) == 0);
        mmap(NULL, 16 << 20, PROT_READ | PROT_WRITE, MAP_SHARED, shared_file, 0);
        assert(fstat(shared_file, &status) == 0 && status.st_blocks == 0);
      }"""
    assert explore_source(client, source).get_program()["bugs"] == []


@pytest.mark.xfail(reason="realloc moves a block only once after its thread has moved 4 MiB")
def test_stale_pointer_after_many_reallocations(client):
    source = """int main(void) {
        char* volatile block = malloc(1 << 20);
        for (int index = 0; index < 8; ++index) block = realloc(block, 1 << 20);
        volatile char* stale_pointer = block;
        block = realloc(block, 1 << 20);
        *stale_pointer = 1;
        free(block);
      }"""
    assert explore_source(client, source).exit_code == 1


@pytest.mark.parametrize(
    ("statements", "kinds"),
    [
        ("free(buffer); write_text();", ["use_after_free"]),
        ("write_text(); free(buffer); fclose(stream);", ["use_after_free"]),
        ("RUN_THREADS(write_text, write_text); fflush(stream); free(buffer); fclose(stream);", []),
        pytest.param(
            "RUN_THREADS(write_text, change_buffer);",
            ["data_race"],
            marks=pytest.mark.xfail(reason="the first byte stands for the buffer"),
        ),
        pytest.param(
            "setvbuf(stdout, buffer = malloc(256), _IOFBF, 256); free(buffer); putc(0, stdout);",
            ["use_after_free"],
            marks=pytest.mark.xfail(reason="the buffer of stdout is not checked"),
        ),
    ],
    ids=["write", "close", "flushed", "race", "stdout"],
)
def test_supplied_buffer_of_a_stream(client, statements, kinds):
    source = f"""#include <stdio.h>
        FILE* stream;
        char* buffer;
        static void write_text(void) {{ fputs("text", stream); }}
        static void change_buffer(void) {{ buffer[2] = 0; }}
        int main(void) {{
          stream = fopen("/dev/null", "w");
          setvbuf(stream, buffer = malloc(256), _IOFBF, 256);
          {statements}
        }}"""
    assert [bug["kind"] for bug in explore_source(client, source).get_program()["bugs"]] == kinds


def test_supplied_buffer_of_the_standard_output_gives_no_false_bug(client):
    source = """#include <cstdio>
        #include <iostream>
        int main() {
          char buffer[BUFSIZ];
          setbuf(stdout, buffer);
          std::cout << "text" << std::endl;
        }"""
    assert client.explore_program(compile_text(source, "program.cpp")).exit_code == 0
