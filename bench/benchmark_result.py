"""The figures of a benchmark run. docs/contributors/workload.md defines them."""

from dataclasses import dataclass, fields

COLUMNS = (
    ("program", "name", "{}"),
    ("schedules", "schedule_count", "{:,}"),
    ("wall s", "wall_seconds", "{:.1f}"),
    ("CPU s", "cpu_seconds", "{:.1f}"),
    ("native ms", "native_ms", "{:.1f}"),
    ("core-ms", "core_ms_per_schedule", "{:.3f}"),
    ("ratio", "ratio", "{:.2f}"),
    ("utilization", "utilization", "{:.1%}"),
    ("repeated", "repeated_fraction", "{:.2%}"),
    ("ancestors", "ancestor_replay_fraction", "{:.2%}"),
    ("bytes", "bytes_per_schedule", "{:.1f}"),
)

Row = dict[str, str | float | None]


def compute_quotient(numerator: float, denominator: float) -> float | None:
    return numerator / denominator if denominator else None


@dataclass
class Measurement:
    """Additive totals. A program that shares its run with others has no wall or core seconds."""

    schedule_count: int
    repeated_count: int
    ancestor_replay_count: int
    stored_bytes: int
    native_seconds: float  # Of schedule_count native runs.
    cpu_seconds: float
    useful_seconds: float  # Worker core time spent on schedules that count once.
    wall_seconds: float = 0
    core_seconds: float = 0  # wall_seconds times the number of worker cores.

    def build_row(self, name: str) -> Row:
        count = self.schedule_count
        return {
            "name": name,
            "schedule_count": count,
            "wall_seconds": self.wall_seconds or None,
            "cpu_seconds": self.cpu_seconds,
            "native_ms": compute_quotient(1000 * self.native_seconds, count),
            "core_ms_per_schedule": compute_quotient(1000 * self.cpu_seconds, count),
            "ratio": compute_quotient(self.native_seconds, self.cpu_seconds),
            "utilization": compute_quotient(self.useful_seconds, self.core_seconds),
            "repeated_fraction": compute_quotient(self.repeated_count, count),
            "ancestor_replay_fraction": compute_quotient(self.ancestor_replay_count, count),
            "bytes_per_schedule": compute_quotient(self.stored_bytes, count),
        }


def sum_measurements(measurements: list[Measurement]) -> Measurement:
    names = [field.name for field in fields(Measurement)]
    return Measurement(*(sum(getattr(entry, name) for entry in measurements) for name in names))


def format_table(rows: list[Row]) -> str:
    lines = [[heading for heading, _, _ in COLUMNS]]
    for row in rows:
        lines.append(
            ["-" if row[key] is None else form.format(row[key]) for _, key, form in COLUMNS]
        )
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    return "\n".join(
        "  ".join([cells[0].ljust(widths[0]), *map(str.rjust, cells[1:], widths[1:])])
        for cells in lines
    )
