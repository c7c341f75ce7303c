"""Summarizes a log of miss_probe.patch by the code positions at which segments start and end.

Usage: summarize_misses.py LOG [EXAMPLE_COUNT]
"""

import sys
from collections import Counter, defaultdict
from pathlib import Path

# A miss has the first cause whose hash an earlier miss had too.
CAUSES = ["evicted", "own stack", "addresses", "new"]


def main() -> None:
    known_hashes: list[set[int]] = [set(), set(), set()]
    ticks_by_site: dict[str, Counter[str]] = defaultdict(Counter)
    examples_by_site: dict[str, list[str]] = defaultdict(list)
    for words in map(str.split, Path(sys.argv[1]).read_text().splitlines()):
        if len(words) < 10:
            continue
        schedule, begin, end, _, ticks, access_count, *hashes = (int(w, 16) for w in words[1:10])
        level = next((n for n in range(3) if hashes[n] in known_hashes[n]), 3)
        for known, value in zip(known_hashes, hashes, strict=True):
            known.add(value)
        if schedule != 0:
            site = f"{begin:x} to {end:x}, about 8^{access_count.bit_length() // 3} accesses"
            ticks_by_site[site][CAUSES[level]] += ticks
            if words[11:] and level < 3:
                examples_by_site[site].append(" ".join(words[11:]))
    total = sum(counts.total() for counts in ticks_by_site.values())
    example_count = int(sys.argv[2]) if len(sys.argv) > 2 else 3
    for site, counts in sorted(ticks_by_site.items(), key=lambda item: -item[1].total())[:10]:
        print(site, {cause: f"{counts[cause] / total:.0%}" for cause in CAUSES})
        for example in examples_by_site[site][-example_count:]:
            print("   ", example)


main()
