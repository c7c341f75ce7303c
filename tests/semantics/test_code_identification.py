"""Submission monitors exactly the code that the wrappers did not compile."""

import shutil

import pytest

from support.compiler import COMPILERS, compile_program, compile_text

MAIN_SOURCE = """#include "test_threads.h"
    void call_library(void);
    __attribute__((used)) static void increment_count(void) {}
    int main(void) { RUN_THREADS(call_library, call_library); }"""
LIBRARY_SOURCE = """static volatile int count;
    __attribute__((noipa)) static void NAME(void) { count = count + 1; }
    void call_library(void) { NAME(); }"""
INLINE_FUNCTION = """inline int count;
    [[gnu::noipa]] inline void increment_count() { ++count; }
"""


def compile_library(source, *flags, file_name="library.c", output_name="library.o"):
    options = {"flags": ("-O2", *flags), "output_name": output_name, "instrument": False}
    return compile_text(source, file_name, **options)


def check_conflict(client, binary, options=()):
    (blocked,) = client.explore_program(binary, options=options).get_program()["blocked"]
    assert "threads share memory through it" in blocked["cause"]


def test_static_function_with_name_of_instrumented_function(client):
    library = compile_library(LIBRARY_SOURCE, "-c", "-DNAME=increment_count")
    check_conflict(client, compile_text(MAIN_SOURCE, flags=(library,)))


def test_static_function_without_symbol(client):
    library = compile_library(LIBRARY_SOURCE, "-c")
    check_conflict(client, compile_text(MAIN_SOURCE, flags=(library, "-Wl,--discard-all")))


def test_inline_function_that_linker_takes_from_uninstrumented_object(client):
    source = INLINE_FUNCTION + "void call_library() { increment_count(); }"
    library = compile_library(source, "-c", file_name="library.cpp")
    main_source = f"""#include "test_threads.h"\n{INLINE_FUNCTION}
        int main() {{ RUN_THREADS(increment_count, increment_count); }}"""
    main = compile_text(main_source, "main.cpp", flags=("-c",), output_name="main.o")
    check_conflict(client, compile_text("", "empty.cpp", flags=(library, main)))


def test_library_that_contains_google_test(client):
    source = LIBRARY_SOURCE + "void _ZN7testing8UnitTest3RunEv(void) {}"
    library = compile_library(
        source, "-shared", "-fPIC", "-Wl,-soname,libtests.so", output_name="libtests.so"
    )
    # Like the executable of a library of tests, this one imports none of the library's functions.
    main_source = """#include <dlfcn.h>
        #include "test_threads.h"
        int main(void) {
          const ThreadFunction function = dlsym(RTLD_DEFAULT, "call_library");
          RUN_THREADS(function, function);
        }"""
    flags = ("-Wl,--no-as-needed", library, f"-Wl,-rpath,{library.parent}")
    check_conflict(client, compile_text(main_source, flags=flags))


def test_library_among_input_files_is_not_monitored(client, tmp_path):
    library = compile_library(LIBRARY_SOURCE, "-shared", "-fPIC", output_name="libinput.so")
    shutil.copy(library, tmp_path)
    arguments = ("--file", library.name, "--", compile_text("int main(void) { return 0; }"))
    client.run_command("run", *arguments, exit_codes=(0,), cwd=tmp_path)


def test_inline_assembly_in_object_with_only_sanitizer_instrumentation(client):
    """Without the plugin, no function has a marker and the assembly has no hook."""
    source = """#include "test_threads.h"
        static int flag;
        static void set_flag(void) { __asm__ volatile("movl $1, %0" : "=m"(flag)); }
        int main(void) { RUN_THREADS(set_flag, set_flag); }"""
    binary = compile_program(compile_library(source, "-c", "-fsanitize=thread"))
    check_conflict(client, binary)


@pytest.mark.parametrize("compiler", COMPILERS)
@pytest.mark.parametrize("linker", ["bfd", "gold"])
def test_instrumented_binary_is_not_monitored(client, compiler, linker):
    # The monitor would block pushfq. GCC would move the call of abort into a cold part.
    source = """#include "test_threads.h"
        static void read_flags(void) { if (__builtin_ia32_readeflags_u64() == 0) abort(); }
        int value;
        int main(int count, char** arguments) {
          if (count == 0) { value = **arguments; abort(); }
          RUN_THREADS(read_flags);
        }"""
    flags = ("-O2", "-ffunction-sections", f"-fuse-ld={linker}")
    binary = compile_text(source, compiler=compiler, flags=flags)
    assert client.explore_program(binary).exit_code == 0


@pytest.mark.parametrize("compiler", COMPILERS)
def test_overridden_weak_function_is_not_monitored(client, compiler):
    """The linker keeps its body, without a symbol. The monitor would block pushfq."""
    default = compile_text(
        "int count;\n__attribute__((weak)) void read_flags(void) { ++count; }",
        compiler=compiler,
        flags=("-c",),
        output_name="default.o",
    )
    source = """#include "test_threads.h"
        void read_flags(void) { if (__builtin_ia32_readeflags_u64() == 0) abort(); }
        int main(void) { RUN_THREADS(read_flags); }"""
    binary = compile_text(source, compiler=compiler, flags=(default,))
    assert client.explore_program(binary).exit_code == 0


def test_clang_may_override_functions_of_a_prebuilt_google_test(client):
    """The library's own destructors of Matcher stay in the binary, with a `lock sub`."""
    source = '#include <gtest/gtest.h>\nTEST(Death, Abort) { EXPECT_DEATH(abort(), ""); }'
    flags = ["-lgtest_main", "-lgtest"]
    run = client.explore_program(compile_text(source, "cases.cpp", compiler="clang", flags=flags))
    assert run.exit_code == 0
