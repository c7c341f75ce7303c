"""Generates valid C programs with one thread that use each construct which the plugins change.

A function has few statements and reads few results, since any other access to a local variable can
keep the optimizer from acting on a wrong analysis.
"""

import random

DECLARATIONS = r"""#include <setjmp.h>
#include <stdio.h>
#include <string.h>
#include <strings.h>
#define NOINLINE __attribute__((noinline))
#define SIGN(order) ({ int sign_operand = (order); (sign_operand > 0) - (sign_operand < 0); })
typedef int Lanes __attribute__((vector_size(16), may_alias));
typedef char Bytes __attribute__((vector_size(16), may_alias));
#ifdef __clang__
#define GATHER __builtin_ia32_gatherd_d
#else
#define GATHER __builtin_ia32_gathersiv4si
#endif
struct Record { long words[5]; };
struct Record global_record = {{11, 12, 13, 14, 15}}, passed_record = {{21, 22, 23, 24, 25}};
char global_text[32] = "global";
long* volatile published;
volatile unsigned long input_size = 8;
jmp_buf jump_buffer;
NOINLINE struct Record rotate_record(struct Record old) {
  return (struct Record){{old.words[4], old.words[0], old.words[1], old.words[2], old.words[3]}};
}
NOINLINE long read_published(void) { return *published; }
NOINLINE void jump_back(void) { longjmp(jump_buffer, 1); }
"""

LOCAL_VARIABLES = """  long word = {number}, other_word = 0, words[5] = {{1, 2, {number}}};
  struct Record record = {{{{0}}}}, other_record = {{{{3, {number}, 5, 6, 7}}}};
  char text[32] = "local {number}", other_text[32] = "";
  Lanes lanes = {{1, 2, 3, {number}}}, mask = {{-1, 0, -(int)(size & 8), -1}};
  unsigned long sum = 0;"""

# `to` and `source` are the addresses of different objects with at least `size` bytes.
STATEMENTS = [
    "{prefix}memcpy({to}, {source}, {size});",
    "{prefix}memmove({to}, {source}, {size});",
    "sum += (char*){prefix}mempcpy({to}, {source}, {size}) - (char*){to};",
    "{prefix}memset({to}, {number}, {size});",
    "{prefix}bzero({to}, {size});",
    "bcopy({source}, {to}, {size});",
    "sum += SIGN({prefix}memcmp({to}, {source}, {size}));",
    "*{to} = *{source}; sum += {prefix}memcmp({to}, {source}, {size}) == 0;",
    "{prefix}strcpy({to_text}, {source_text}); sum += {to_text}[2];",
    "sum += {prefix}stpcpy({to_text}, {source_text}) - {to_text}; sum += {to_text}[1];",
    "{prefix}strncpy({to_text}, {source_text}, {text_size}); sum += {to_text}[3];",
    "{to_text}[2] = 0; {prefix}strncat({to_text}, {source_text}, 4); sum += {to_text}[3];",
    "{to_text}[{index}] = 0; sum += {prefix}strlen({to_text});",
    "sum += SIGN({prefix}strcmp({to_text}, {source_text}));",
    "{record} = rotate_record({other_record}); sum += {record}.words[{index}];",
    "{record} = {other_record}; sum += {record}.words[{index}];",
    "{record}.words[size % 5] = *{source}; sum += {record}.words[3];",
    "sum += __sync_fetch_and_add({to}, __atomic_load_n({source}, __ATOMIC_RELAXED));",
    "sum += __sync_val_compare_and_swap({to}, *{to}, __sync_xor_and_fetch({source}, 1));",
    "sum += __sync_lock_test_and_set({to}, 1); __sync_lock_release({source});",
    "while (!__atomic_compare_exchange_n({to}, {source}, {number}, 1, 5, 5)) continue;",
    "__atomic_load(&{other_record}, &{record}, 5); sum += {record}.words[{index}];",
    "__builtin_ia32_mfence(); __builtin_ia32_movnti64((long long*){to}, {number});"
    ' __asm__ volatile("" ::: "memory");',
    "sum += __builtin_ia32_maskloadd(&lanes, mask)[{index} % 4];",
    "__builtin_ia32_maskstored(&lanes, mask, mask + {number}); sum += lanes[{index} % 4];",
    "sum += GATHER(mask, (const int*)&lanes, (Lanes){{3, 2, 1, 0}}, mask, 4)[{index} % 4];",
    "sum += __builtin_ia32_lddqu({source_text})[{index}];",
    "__builtin_ia32_maskmovdqu((Bytes)lanes, (Bytes)mask, {to_text}); sum += {to_text}[12];",
    '__asm__("addq %1, %0" : "+m"(*{to}) : "r"(*{source}) : "cc");',
    '__asm__ volatile("lock xaddq %1, %0" : "+m"(*{to}), "+r"(*{source}) : : "cc");',
    '__asm__("stc; adcq %1, %0" : "+r"(sum) : "m"(*{source}) : "cc");',
    "for (unsigned long i = 0; i < {text_size}; ++i)"
    " {{ long scoped = *{source} ^ i; published = &scoped; sum += read_published(); }}",
    "{{ long first = {number}; published = &first; *{to} = read_published(); }}"
    " {{ long second; memcpy(&second, {source}, size); published = &second;"
    " sum += read_published(); }}",
    "if (setjmp(jump_buffer) == 0) jump_back();",
]

SIZES_BY_ADDRESS = {"&word": 8, "&other_word": 8, "words": 40}
RECORDS = ["record", "other_record", "global_record", "(*passed)"]
SIZES_BY_ADDRESS |= {f"{record}.words": 40 for record in RECORDS}
TEXTS = ["text", "other_text", "global_text"]


def fill_template(template, generator):
    to, source = generator.sample(sorted(SIZES_BY_ADDRESS), 2)
    size_limit = min(SIZES_BY_ADDRESS[to], SIZES_BY_ADDRESS[source])
    record, other_record = generator.sample(RECORDS, 2)
    to_text, source_text = generator.sample(TEXTS, 2)
    return template.format(
        to=to,
        source=source,
        size=generator.choice(["size", size_limit, generator.randint(1, size_limit)]),
        record=record,
        other_record=other_record,
        to_text=to_text,
        source_text=source_text,
        text_size=generator.choice(["size", 2, 20]),
        prefix=generator.choice(["", "__builtin_"]),
        number=generator.randint(1, 99),
        index=generator.randrange(5),
    )


def generate_program(seed):
    """Returns a source that prints a line per function. Each statement starts two functions."""
    generator = random.Random(seed)
    functions, calls = [], []
    for index, first_statement in enumerate(2 * STATEMENTS):
        other_count = 0 if index < len(STATEMENTS) else generator.randint(1, 2)
        templates = [first_statement, *generator.choices(STATEMENTS, k=other_count)]
        lines = [
            fill_template(f"  {text} sum = 31 * sum + *{{to}};", generator) for text in templates
        ]
        functions += [
            f"NOINLINE unsigned long compute_{index}(struct Record* passed, unsigned long size) {{",
            fill_template(LOCAL_VARIABLES, generator),
            *lines,
            "  return sum;\n}",
        ]
        calls.append(rf'  printf("{index}: %lu\n", compute_{index}(&passed_record, input_size));')
    return "\n".join([DECLARATIONS, *functions, "int main(void) {", *calls, "}\n"])
