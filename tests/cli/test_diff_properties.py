"""One change at a time: `diff` calls no present bug fixed, and no other bug known."""

import itertools
import json
import random
import subprocess

import pytest

from support.client import write_suite
from support.compiler import COMPILERS, compile_program, compile_text
from support.paths import BINARY_DIRECTORY

SEED = 1
# The macro BUG selects one bug. Those with adjacent numbers look alike.
SOURCE = """#include <sched.h>
#include "test_threads.h"
/*padding*/
struct Statistics { int hit_count; /*member*/ int miss_count; } statistics;
struct Atomic {
  int value;
  operator int() { return __atomic_load_n(&value, __ATOMIC_SEQ_CST); }
  void operator=(int other) { __atomic_store_n(&value, other, __ATOMIC_SEQ_CST); }
} is_ready, votes;
namespace store {
static void count_request(volatile int* count) {
  /*padding*/
  if (BUG == 0) ++*count;
}
}
struct Queue {
  volatile int size;
  void push(int) {
    ++size;
  }
  void push(const char*) {
    ++size;
  }
} queue;
static void stop_process(bool is_true) {
  if (!is_true) abort();
}
static void run_worker() {
  /*padding*/
  store::count_request(&statistics.hit_count);
  if (BUG == 1) ++statistics.miss_count;
  if (BUG == 2) queue.push(1);
  if (BUG == 3) queue.push("a");
  if (BUG == 4) votes = votes + 1;
  is_ready = 1;
}
int main(int count, char**) {
  /*padding*/
  if (count > 1 || getenv("SKIP")) return 0;
  assert(count == 1);
  if (BUG == 5) {
    start_thread(run_worker);
    int attempt = 0;
    for (; attempt < 200 && !is_ready; ++attempt) sched_yield();
    assert(attempt < 200);
    return 0;
  }
  RUN_THREADS(run_worker, run_worker);
  if (BUG == 4) stop_process(votes == 2);
}
"""
BUG_COUNT = 6
NO_BUG = -1


def make_entry(bug, edit=("", ""), flags=("-O1",), compiler="gcc", arguments=(), **settings):
    source = SOURCE.replace(*edit)
    binary = compile_text(source, "program.cpp", compiler=compiler, flags=[f"-DBUG={bug}", *flags])
    return {"command": [binary, *arguments], "bound": 1, "max_switches": 1} | settings


def classify_bugs(client, directory, entry_pairs):
    """Returns the classes that `diff` uses for each pair of an old and a new suite entry."""
    (directory / "suite").mkdir()
    run_ids = []
    for entries in zip(*entry_pairs, strict=True):
        entries = [entry | {"name": str(index)} for index, entry in enumerate(entries)]
        run_ids.append(
            client.explore_suite(write_suite(directory / "suite/a.toml", entries)).run_id
        )
    result = client.run_command("diff", "--format=json", *run_ids, exit_codes=(0,))
    return [
        {name for name in ("new", "known", "fixed", "unverified") if program[name]}
        for program in json.loads(result.stdout)["programs"]
    ]


def test_bug_stays_known_after_an_unrelated_change(client, tmp_path):
    generator = random.Random(SEED)
    changes = [(0, {"flags": ["-O0"]}), (4, {"flags": ["-O2"]})]
    changes.append((5, {"edit": ("assert(attempt < 200)", "assert(attempt<200)")}))
    changes.append((1, {"edit": ("/*member*/", "int eviction_count;")}))
    for change in (
        {"edit": ("/*padding*/", "\n\nextern int unused;")},
        {"flags": ["-O3"]},
        {"flags": ["-O1", "-falign-functions=256"]},
        {"compiler": "clang"},
        {"max_output_bytes": 100},
    ):
        changes += [(bug, change) for bug in generator.sample(range(BUG_COUNT), 2)]
    pairs = [(make_entry(bug), make_entry(bug, **change)) for bug, change in changes]
    assert classify_bugs(client, tmp_path, pairs) == [{"known"}] * len(pairs), changes


def draw_change(generator):
    """Returns the arguments of make_entry for one change that keeps the bug in the program."""
    number = generator.randrange(1, 100)
    name, values = generator.choice(
        [
            ("bound", [0, 2]),
            ("max_switches", [0, 2]),
            ("max_steps", [number, 100 * number]),
            ("max_step_accesses", [100_000 * number]),
            ("max_loop_iterations", [1, 4]),
            ("max_spurious_events", [1]),
            ("max_stall", ["1ms", "unlimited"]),
            ("memory_limit_mib", [256, 8192]),
            ("memory_model", ["sequential_consistency"]),
            ("flags", [["-Os"], ["-Og"], ["-O2", "-fno-inline"], ["-O1", "-gsplit-dwarf"]]),
            ("edit", [("/*padding*/", "\n" * number), ("/*member*/", f"char name[{number}];")]),
        ]
    )
    return {name: generator.choice(values)}


def test_random_change_fixes_no_bug_and_makes_no_other_known(client, tmp_path):
    generator = random.Random(SEED)
    cases = [(*generator.sample(range(BUG_COUNT), 2), draw_change(generator)) for _ in range(16)]
    pairs = [
        (make_entry(old_bug), make_entry(bug, **change))
        for bug, other_bug, change in cases
        for old_bug in (bug, other_bug)
    ]
    classes = classify_bugs(client, tmp_path, pairs)
    for case, kept, replaced in zip(cases, classes[::2], classes[1::2], strict=True):
        assert kept & {"known", "unverified"} and "fixed" not in kept, case
        assert "known" not in replaced, case


def test_bug_that_moves_to_another_case_name_is_not_fixed(client, tmp_path):
    def explore_cases(*bugs):
        entries = [
            make_entry(bug) | {"name": f"unit/Queue.Push/{index}"} for index, bug in enumerate(bugs)
        ]
        return client.explore_suite(write_suite(tmp_path / "suite/a.toml", entries)).run_id

    (tmp_path / "suite").mkdir()
    result = client.run_command("diff", explore_cases(0), explore_cases(NO_BUG, 0))
    assert "1 new, 1 unverified" in result.stdout


def test_present_bug_is_never_fixed(client, tmp_path):
    changes = [
        (0, {"edit": ("count_request", "note_request")}),
        (1, {"edit": ("++statistics.miss_count", "statistics.miss_count += 1")}),
        (2, {"edit": ("push(int)", "push(int value)")}),
        (5, {"flags": ["-O1", "-DNDEBUG"]}),
        (5, {"edit": ("assert(attempt < 200);", "assert(attempt < 199);\nassert(attempt < 200);")}),
    ]
    for change in (
        {"max_steps": 5000},
        {"race_check": False},
        {"bound": 0},
        {"arguments": ["--quick"]},
        {"env": {"SKIP": "1"}},
    ):
        changes += [(bug, change) for bug in range(BUG_COUNT)]
    pairs = [(make_entry(bug), make_entry(bug, **change)) for bug, change in changes]
    for change, classes in zip(changes, classify_bugs(client, tmp_path, pairs), strict=True):
        assert classes & {"known", "unverified"} and "fixed" not in classes, change


def test_replaced_bug_is_new_and_removed_bug_is_fixed(client, tmp_path):
    replacements = [
        (make_entry(bug), make_entry((bug + 1) % BUG_COUNT)) for bug in range(BUG_COUNT)
    ]
    fixes = [(make_entry(bug), make_entry(NO_BUG, max_switches=2)) for bug in range(BUG_COUNT)]
    classes = classify_bugs(client, tmp_path, replacements + fixes)
    assert [names & {"new", "known"} for names in classes[:BUG_COUNT]] == [{"new"}] * BUG_COUNT
    assert classes[BUG_COUNT:] == [{"fixed"}] * BUG_COUNT


def test_bug_in_code_that_lost_its_checks_is_unverified(client, tmp_path):
    def make_library_entry(instrument, **settings):
        library = compile_text(
            "int total;\nvoid add_to_total(void) { ++total; }",
            flags=["-O1", "-shared", "-fPIC"],
            output_name="libtotal.so",
            instrument=instrument,
        )
        source = """#include "test_threads.h"
            void add_to_total(void);
            int main(void) { RUN_THREADS(add_to_total, add_to_total); }"""
        return {"command": [compile_text(source, flags=[library])]} | settings

    pair = make_library_entry(True), make_library_entry(False, allow_uninstrumented=["libtotal.so"])
    assert classify_bugs(client, tmp_path, [pair]) == [{"unverified"}]


def test_bug_stays_known_after_a_test_case_is_inserted(client, tmp_path):
    source = """#include "test_threads.h"
        int total;
        static void TEST_CASE(void) { ++total; }
        int main(void) { RUN_THREADS(TEST_CASE, TEST_CASE); }"""
    pair = [
        {"command": [compile_text(source, flags=[f"-DTEST_CASE=DOCTEST_ANON_FUNC_{number}"])]}
        for number in (14, 16)
    ]
    assert classify_bugs(client, tmp_path, [pair]) == [{"known"}]


def test_bug_stays_known_in_another_checkout(client, tmp_path):
    (tmp_path / "library").mkdir()
    (tmp_path / "library/queue.h").write_text("int size;\nint get_size(void) { return size; }\n")

    def make_checkout_entry(directory):
        directory.mkdir()
        (directory / "queue.h").write_text("int main(void) { assert(get_size() > 0); }\n")
        headers = ("assert.h", "../library/queue.h", "queue.h")
        (directory / "test.c").write_text("".join(f'#include "{name}"\n' for name in headers))
        return {"command": [compile_program(directory / "test.c", flags=["-O0"])]}

    pair = [make_checkout_entry(tmp_path / name) for name in ("job-1", "job-2")]
    assert classify_bugs(client, tmp_path, [pair]) == [{"known"}]


def test_bug_in_a_copied_header_stays_known_in_another_checkout(client, tmp_path):
    header = "#include <assert.h>\nstatic void use_size(int size) { assert(size > 0); }\n"
    for name in ("library", "job-1", "job-2"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "queue.h").write_text(header)
    library = tmp_path / "library/library.c"
    library.write_text('#include "queue.h"\nvoid use_library(int size) { use_size(size); }')

    def make_checkout_entry(name, function):
        source = tmp_path / name / "test.c"
        source.write_text(f"""#include "queue.h"
            void use_library(int);
            int main(void) {{ use_size(1), {function}(0); }}""")
        return {"command": [compile_program(source, library, flags=["-O0"])]}

    old_entries, new_entries = (
        [make_checkout_entry(name, function) for function in ("use_size", "use_library")]
        for name in ("job-1", "job-2")
    )
    classes = classify_bugs(client, tmp_path, itertools.product(old_entries, new_entries))
    assert classes == [{"known"}, {"new", "unverified"}, {"new", "unverified"}, {"known"}]


def test_other_silent_exit_code_is_not_known(client, tmp_path):
    def make_exit_entry(expression, padding="", flag="-O1"):
        source = f"{padding}int size, capacity;\nint main(void) {{ return {expression}; }}"
        return {"command": [compile_text(source, flags=[flag])]}

    old_entry = make_exit_entry("size == 0")
    new_entries = (
        make_exit_entry("capacity == 0"),
        make_exit_entry("size == 0", "\n// Text\n", "-O0"),
    )
    classes = classify_bugs(client, tmp_path, [(old_entry, entry) for entry in new_entries])
    assert classes == [{"new", "unverified"}, {"known"}]


@pytest.mark.parametrize(("second_member", "expected_class"), [("head", "known"), ("tail", "new")])
def test_bug_in_an_unreadable_source(client, tmp_path, second_member, expected_class):
    def make_preprocessed_entry(member):
        source = tmp_path / "queue.c"
        source.write_text(f"""#include <pthread.h>
            struct Queue {{ int head, tail; }};
            void* run_worker(void* queue) {{ ++((struct Queue*)queue)->{member}; return 0; }}
            int main(void) {{
              struct Queue queue = {{0}};
              pthread_t worker;
              pthread_create(&worker, 0, run_worker, &queue);
              run_worker(&queue);
              return pthread_join(worker, 0);
            }}""")
        preprocessed = source.with_suffix(".i")
        subprocess.run(
            [BINARY_DIRECTORY / "heddle-cc", "-E", source, "-o", preprocessed], check=True
        )
        source.unlink()
        return {"command": [compile_program(preprocessed)]}

    pair = make_preprocessed_entry("head"), make_preprocessed_entry(second_member)
    (classes,) = classify_bugs(client, tmp_path, [pair])
    assert classes & {"new", "known"} == {expected_class}


def make_edited_pair(source, *edit, compiler="gcc", flags=()):
    options = {"compiler": compiler, "flags": ["-O0", *flags]}
    return [
        {"command": [compile_text(text, **options)], "max_switches": 0}
        for text in (source, source.replace(*edit))
    ]


def test_bug_that_another_one_hides_is_not_fixed(client, tmp_path):
    race = """#include "test_threads.h"
        int balance, fee;
        static void clamp_amount(int* amount) { *amount %= 100; }
        static void clamp_balance(void) { balance %= 100; }
        static void add_interest(void) {
          /*call*/
          balance += 5;
        }
        int main(void) { RUN_THREADS(add_interest, add_interest); }"""
    use_after_free = """#include "test_threads.h"
        int *header, *body;
        static void free_header(void) { free(header); }
        static void free_blocks(void) { free_header(), free(body); }
        static void write_header(void) { *header = 1; }
        static void write_body(void) {
          /*call*/
          *body = 1;
        }
        int main(void) {
          header = malloc(4), body = malloc(4);
          RUN_THREADS(free_blocks, write_body);
        }"""
    equal_lines = """#include "test_threads.h"
        int count, is_hit;
        static void count_request(void) {
          if (is_hit)
            count++;
          else
            count++;
        }
        int main(void) {
          for (; is_hit < 2; ++is_hit) RUN_THREADS(count_request, count_request);
        }"""
    pairs = [
        make_edited_pair(race, "/*call*/", "clamp_balance();"),
        make_edited_pair(race, "/*call*/", "clamp_amount(&fee), clamp_amount(&balance);"),
        make_edited_pair(use_after_free, "/*call*/", "write_header();"),
        make_edited_pair(equal_lines, "count++", "", 1),
    ]
    assert classify_bugs(client, tmp_path, pairs) == [
        {"new", "unverified"},
        {"new", "unverified"},
        {"new", "unverified"},
        {"known", "unverified"},
    ]


def test_known_race_may_hide_another_if_it_has_several_variables(client, tmp_path):
    source = """#include "test_threads.h"
        int balance, fee;
        atomic_int is_started;
        static void reset_amount(int* amount) { *amount = 0; }
        static void run_worker(void) {
          is_started = 1;
          fee = balance = 1;
        }
        int main(void) {
          const pthread_t worker = start_thread(run_worker);
          const int is_late = is_started;
          reset_amount(&fee);
          if (is_late) balance = 2;
          pthread_join(worker, NULL);
        }"""
    edits = [
        ("(&fee);", "(&fee), reset_amount(&balance);"),
        ("(&fee);", "(is_late ? &balance : &fee);"),  # Each schedule has only one of the two.
        ("if (is_late) balance = 2;", ""),
    ]
    pairs = [
        [entry | {"max_switches": 1} for entry in make_edited_pair(source, *edit)] for edit in edits
    ]
    # Here the baseline's helper already races on both variables.
    both_source = source.replace("balance = 2;", "balance = 2;\nelse reset_amount(&balance);")
    pairs.append(
        [entry | {"max_switches": 1} for entry in make_edited_pair(both_source, *edits[0])]
    )
    assert classify_bugs(client, tmp_path, pairs) == [
        {"new", "unverified"},
        {"new", "unverified"},
        {"known", "fixed"},
        {"known", "unverified"},
    ]


def test_race_is_known_if_the_baseline_has_all_its_variables(client, tmp_path):
    source = """#include "test_threads.h"
        int fee, balance;
        atomic_int is_started;
        static void reset_amount(int* amount) { *amount = 0; }
        static void run_worker(void) { is_started = 1, fee = balance = 1; }
        int main(void) {
          const pthread_t worker = start_thread(run_worker);
          reset_amount(is_started ? &balance : &fee);
          pthread_join(worker, NULL);
        }"""
    entries = make_edited_pair(source, "(is_started", "(!is_started")
    pairs = [(entry | {"max_switches": 1}, entry) for entry in entries]
    pairs += [pair[::-1] for pair in pairs]
    assert classify_bugs(client, tmp_path, pairs) == [{"known"}] * 2 + [{"new"}] * 2


def test_race_on_two_variables_stays_known_in_another_order(client, tmp_path):
    source = """#include "test_threads.h"
        int fee, balance;
        static void reset_amount(int* amount) { *amount = 0; }
        static void run_worker(void) { reset_amount(&fee), reset_amount(&balance); }
        int main(void) { RUN_THREADS(run_worker, run_worker); }"""
    pair = make_edited_pair(source, "fee), reset_amount(&balance", "balance), reset_amount(&fee")
    assert classify_bugs(client, tmp_path, [pair]) == [{"known"}]


def test_assertion_that_one_file_compiles_out_is_not_fixed(client, tmp_path):
    library = compile_text(
        "#include <assert.h>\nvoid check_size(int size) { assert(size); }",
        flags=["-c"],
        output_name="library.o",
    )
    source = "#include <assert.h>\nint size;\nint main(void) { assert(size); }"
    pair = [
        {"command": [compile_text(source, flags=[library, flag])]}
        for flag in ("-UNDEBUG", "-DNDEBUG")
    ]
    assert classify_bugs(client, tmp_path, [pair]) == [{"unverified"}]


@pytest.mark.parametrize("compiler", COMPILERS)
def test_only_a_change_of_ndebug_prevents_a_fix(client, tmp_path, compiler):
    def make_mixed_entry(statement, flag="-UNDEBUG", prologue="", object_count=2):
        objects = [
            compile_text(
                f"#include <assert.h>\nvoid check_{index}(int size) {{ assert(size); }}",
                f"library_{index}.c",
                flags=["-c", "-DNDEBUG" if index else "-UNDEBUG"],
                output_name="library.o",
            )
            for index in range(object_count)
        ]
        source = f"""#include <stdlib.h>
            {prologue}
            #include <assert.h>
            int size;
            int main(void) {{
              {statement}
            }}"""
        return {"command": [compile_text(source, compiler=compiler, flags=[*objects, flag])]}

    check = "assert(size);"
    own_check = "#ifndef NDEBUG\nif (!size) abort();\n#endif"
    pairs = [
        (make_mixed_entry(own_check), make_mixed_entry(own_check, "-DNDEBUG")),
        (make_mixed_entry(check), make_mixed_entry(check, prologue="#define NDEBUG")),
        (make_mixed_entry(check, "-DNDEBUG", "#undef NDEBUG"), make_mixed_entry(check, "-DNDEBUG")),
        (
            make_mixed_entry(check, object_count=4),
            make_mixed_entry(f"size = 1;\n{check}", object_count=5),
        ),
    ]
    assert classify_bugs(client, tmp_path, pairs) == [{"unverified"}] * 3 + [{"fixed"}]


@pytest.mark.parametrize(
    ("flags", "later_library_flag"),
    [
        (["-pedantic-errors"], "-DNDEBUG"),
        (["-include", "stdint.h"], "-DNDEBUG"),
        (["-include", "stdint.h"], "-UNDEBUG"),
    ],
)
def test_clang_records_ndebug_under_any_option(client, tmp_path, flags, later_library_flag):
    def compile_object(name, function, flag):
        options = {"compiler": "clang", "flags": ["-c", *flags, flag], "output_name": "file.o"}
        return compile_text(f"#include <assert.h>\n{function}\n", name, **options)

    def make_mixed_entry(main_flag, library_flag):
        objects = [
            compile_object("main.c", "int size;\nint main(void) { assert(size); }", main_flag),
            compile_object("library.c", "int get_size(void) { return 0; }", library_flag),
            compile_object("check.c", "void check_size(int size) { assert(size); }", "-UNDEBUG"),
        ]
        return {"command": [compile_program(*objects, compiler="clang")]}

    pair = (
        make_mixed_entry("-UNDEBUG", "-DNDEBUG"),
        make_mixed_entry("-DNDEBUG", later_library_flag),
    )
    assert classify_bugs(client, tmp_path, [pair]) == [{"unverified"}]


SEES_NO_MACROS = pytest.mark.xfail(reason="the plugin sees no macros")


@pytest.mark.parametrize(
    ("compiler", "flags"),
    [
        ("gcc", []),
        # GCC then collects garbage, as it does in a large file.
        ("gcc", ["--param=ggc-min-heapsize=0", "--param=ggc-min-expand=0"]),
        pytest.param("gcc", ["-no-integrated-cpp"], marks=SEES_NO_MACROS),
        ("clang", []),
    ],
)
def test_ndebug_after_the_last_header_prevents_a_fix(client, tmp_path, compiler, flags):
    source = """#include <stdlib.h>
        /*definition*/
        int main(void) {
        #ifndef NDEBUG
          abort();
        #endif
        }"""
    pair = make_edited_pair(
        source, "/*definition*/", "#define NDEBUG", compiler=compiler, flags=flags
    )
    assert classify_bugs(client, tmp_path, [pair]) == [{"unverified"}]


@pytest.mark.parametrize("compiler", COMPILERS)
def test_ndebug_without_a_libc_header_prevents_a_fix(client, tmp_path, compiler):
    source = """/*definition*/
        int main(void) {
        #ifndef NDEBUG
          __builtin_abort();
        #endif
        }
        /*end*/"""
    defining_pair = make_edited_pair(source, "/*definition*/", "#define NDEBUG", compiler=compiler)
    later_entries = [
        defining_pair[1],
        make_edited_pair(source, "", "", compiler=compiler, flags=["-DNDEBUG"])[1],
        make_edited_pair(source, "/*end*/", "#undef NDEBUG", compiler=compiler, flags=["-DNDEBUG"])[
            1
        ],
    ]
    pairs = [(defining_pair[0], entry) for entry in later_entries]
    assert classify_bugs(client, tmp_path, pairs) == [{"unverified"}] * 3


NEEDS_FILE_SCOPE = pytest.mark.xfail(reason="the record of NDEBUG is an asm declaration")


@pytest.mark.parametrize(
    ("compiler", "flags"),
    [
        ("clang", ["-fno-gnu-inline-asm"]),
        ("gcc", ["-DHEDDLE_NO_ASSERTION_MODES"]),
        pytest.param("gcc", [], marks=NEEDS_FILE_SCOPE),
    ],
)
def test_change_of_ndebug_inside_a_class_compiles(compiler, flags):
    source = "#include <assert.h>\nstruct Queue {\n#define NDEBUG\n#include <assert.h>\n};"
    assert compile_text(source, "queue.cpp", compiler=compiler, flags=["-c", *flags]).exists()
