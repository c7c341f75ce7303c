"""The programs of the debugging tests."""

from dataclasses import dataclass
from pathlib import Path

from support.compiler import compile_program


@dataclass(frozen=True)
class Source:
    path: Path

    def compile_binary(self, compiler="gcc", optimization="-O0"):
        return compile_program(self.path, compiler=compiler, flags=(optimization,))

    def find_location(self, comment):
        """Returns "FILE:LINE" for the line that ends in `// comment`."""
        lines = enumerate(self.path.read_text().splitlines(), start=1)
        (number,) = (number for number, line in lines if line.endswith(f"// {comment}"))
        return f"{self.path.name}:{number}"


SCENARIOS = Source(Path(__file__).parent / "programs" / "scenarios.c")
TRANSFER = Source(Path(__file__).parent / "programs" / "transfer.cpp")

# Thread 1 is preempted after its first atomic operation or lock.
ONE_PREEMPTION = "4:2"
