"""Races are found in the accesses that the compilers' default instrumentation omits."""

import re
from pathlib import Path

import pytest

from support.client import write_suite
from support.compiler import COMPILERS, compile_program, compile_text
from support.paths import PROGRAMS_DIRECTORY

SOURCE = PROGRAMS_DIRECTORY / "fixtures/access_forms.cpp"


@pytest.mark.parametrize("compiler", COMPILERS)
@pytest.mark.parametrize("flags", ["-O0", "-Os", "-O2 -Wp,-D_FORTIFY_SOURCE=2"])
def test_each_access_form_is_checked(client, tmp_path, compiler, flags):
    binary = compile_program(SOURCE, compiler=compiler, flags=["-rdynamic", *flags.split()])
    names = re.findall(r"^DEFINE_RACE\(\s*(\w+)", SOURCE.read_text(), re.MULTILINE)
    entries = [{"name": name, "command": [binary, name], "bound": 0} for name in names]
    run = client.explore_suite(write_suite(tmp_path / "suite.toml", entries))
    bug_kinds = {name: {bug["kind"] for bug in run.get_program(name)["bugs"]} for name in names}
    assert {name: kinds for name, kinds in bug_kinds.items() if kinds != {"data_race"}} == {}


@pytest.mark.parametrize("compiler", COMPILERS)
@pytest.mark.parametrize("optimization", ["-O0", "-O2"])
def test_vector_and_assembly_accesses_have_exact_extents(client, tmp_path, compiler, optimization):
    source = PROGRAMS_DIRECTORY / "fixtures/vector_accesses.c"
    binary = compile_program(source, compiler=compiler, flags=["-rdynamic", "-mavx2", optimization])
    has_avx512 = "avx512f" in Path("/proc/cpuinfo").read_text()
    expected = {}
    for name, accessed, other in re.findall(r"_ACCESS\((\w+), (\d+), (\d+)", source.read_text()):
        if has_avx512 or not name.startswith("avx512"):
            expected |= {f"{name}-{accessed}": {"data_race"}, f"{name}-{other}": set()}
    entries = [{"name": key, "command": [binary, *key.split("-")], "bound": 0} for key in expected]
    run = client.explore_suite(write_suite(tmp_path / "suite.toml", entries))
    bug_kinds = {key: {bug["kind"] for bug in run.get_program(key)["bugs"]} for key in expected}
    assert bug_kinds == expected


@pytest.mark.parametrize("compiler", COMPILERS)
@pytest.mark.parametrize("call", ["fxsave(state)", "xsave(state, 3)"])
def test_race_on_saved_processor_state(client, compiler, call):
    source = f"""#include "test_threads.h"
        _Alignas(64) char state[576];
        static void save_state(void) {{ __builtin_ia32_{call}; }}
        int main(void) {{ RUN_THREADS(save_state, save_state); }}"""
    binary = compile_text(source, compiler=compiler, flags=["-O1", "-mxsave"])
    bugs = client.explore_program(binary).get_program()["bugs"]
    assert [bug["kind"] for bug in bugs] == ["data_race"]


@pytest.mark.parametrize(
    ("compiler", "call"),
    [
        ("gcc", "aesenc128kl_u8(output, input[0], state + 16)"),
        ("gcc", "aesdecwide256kl_u8(output, input, state)"),
        ("gcc", "encodekey256_u32(0, input[0], input[1], state)"),
        ("clang", "aesenc128kl_u8(output, input[0], state + 16)"),
        ("clang", "aesdecwide256kl_u8(output, input, state)"),
        ("clang", "tile_loadconfig(state)"),
        ("clang", "tile_storeconfig(state)"),
    ],
)
def test_race_on_key_handle_or_tile_configuration(client, compiler, call):
    """The program exits between the check and the instruction, which the CPU may lack."""
    source = f"""#include "test_threads.h"
        char state[64];
        long long __attribute__((vector_size(16))) input[8], output[8];
        #define EXIT_AFTER(check) void __real_##check(char*, size_t); \
          void __wrap_##check(char* address, size_t size) {{ \
            __real_##check(address, size); \
            if ((size_t)address - (size_t)state < sizeof state) exit(0); \
          }}
        EXIT_AFTER(__tsan_read_range)
        EXIT_AFTER(__tsan_write_range)
        static void write_last_byte(void) {{ state[63] = 0; }}
        static void use_state(void) {{ __builtin_ia32_{call}; }}
        int main(void) {{ RUN_THREADS(write_last_byte, use_state); }}"""
    flags = ["-mwidekl", "-mamx-tile", "-Wl,--wrap=__tsan_read_range,--wrap=__tsan_write_range"]
    binary = compile_text(source, compiler=compiler, flags=flags)
    result = client.run_command("run", "--bound=0", "--", binary, exit_codes=(1,))
    assert "data race" in result.stdout


@pytest.mark.parametrize(
    ("file_name", "standard"),
    [
        ("program.c", "c11"),
        ("program.cpp", "c++14"),
        ("program.cpp", "c++11"),
        pytest.param("program.cpp", "c++98", marks=pytest.mark.xfail(reason="no lambda")),
    ],
)
def test_weak_exchange_with_a_comma_in_an_argument(client, file_name, standard):
    desired = "&(Triple){1, 2}" if standard == "c11" else "get_triple<1, 2>()"
    source = f"""typedef struct {{ int first, second, third; }} Triple;
        Triple object, expected;
        #ifdef __cplusplus
        template <int kFirst, int kSecond> Triple* get_triple() {{ return &expected; }}
        #endif
        int main(int argc, char** argv) {{
          return !__atomic_compare_exchange(&object, &expected, {desired}, argc > 1, 5, 5);
        }}"""
    binary = compile_text(source, file_name, flags=["-O1", f"-std={standard}"])
    assert client.explore_program(binary).exit_code == 0
    assert client.explore_program(binary, "weak").exit_code == 1


def test_race_through_assembly_relative_to_the_thread_pointer(client):
    binary = compile_text("""#include "test_threads.h"
        _Thread_local int value;
        int* volatile pointer;
        static void write_value(void) { *pointer = 1; }
        int main(void) {
          pointer = &value;
          const pthread_t thread = start_thread(write_value);
          asm volatile("incl %fs:value@tpoff");
          join_thread(thread);
        }""")
    assert client.explore_program(binary).exit_code == 1


@pytest.mark.parametrize(
    ("address", "operand"),
    [
        pytest.param(
            "mov %%rsp, %0", "(%rsp)", marks=pytest.mark.xfail(reason="a hook uses the stack")
        ),
        ("mov %%fs:0, %0; sub $4, %0", "%fs:-4"),
    ],
    ids=["stack_pointer", "thread_pointer"],
)
def test_race_through_assembly_with_a_numeric_offset(client, address, operand):
    binary = compile_text(f"""#include "test_threads.h"
        _Thread_local int value;
        volatile int* volatile pointer;
        static void rewrite_value(void) {{ *pointer = *pointer; }}
        int main(void) {{
          asm volatile("{address}" : "=r"(pointer));
          const pthread_t thread = start_thread(rewrite_value);
          asm volatile("orl $0, {operand}");
          join_thread(thread);
        }}""")
    bugs = client.explore_program(binary).get_program()["bugs"]
    assert [bug["kind"] for bug in bugs] == ["data_race"]


@pytest.mark.parametrize(
    "address",
    [
        "&array",
        pytest.param(
            "(Array*[]){&array, 0}[0]", marks=pytest.mark.xfail(reason="the macro splits it")
        ),
    ],
)
def test_exchange_of_an_array_with_a_comma_compiles(address):
    compile_text(f"""typedef char Array[4];
        Array array, expected;
        int main(void) {{
          return __atomic_compare_exchange({address}, &expected, &(Array){{1, 2}}, 0, 5, 5);
        }}""")
