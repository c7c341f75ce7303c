# The random fault run no longer had shared segments

The coverage line of a 30-minute `random` run at 58e1f7b showed that none of its 190 faults hit a worker that shared segments.

Since [silent-worker-damage.md](silent-worker-damage.md), executors share segments only if their work files are hard links of each other. Each worker of the harness has a file system of its own.

Workers after the second now keep only the spool and the artifact cache on that disk. The first two keep everything there, so their work files still meet full and failing disks.
That did not suffice: at f264df3 and d87c889, none of 423 faults hit a worker while it shared segments with another. The cause was not examined.
The manual now says that a shared directory on another file system ends all sharing, which costs only time.
