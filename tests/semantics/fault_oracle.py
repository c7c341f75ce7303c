"""Enumerates the schedules of fixtures/file_script.c under faults, from docs/users/faults.md alone.

Unlike the runtime, it keeps whole byte strings, builds each state by replaying the changes of
directories that remain, and compares the states themselves.
"""

import copy
import itertools
import os
from dataclasses import dataclass, field

PAGE_SIZE = 4096
FILE_NAMES = ["a", "b", "d/a", "input"]
INPUT_CONTENT = b"i" * 5000
ROOT = 0


@dataclass
class File:
    content: bytes = b""
    durable: bytes = b""
    lowest_size: int = 0  # Since the last sync.
    dirty_pages: set = field(default_factory=set)
    failed_pages: set = field(default_factory=set)


@dataclass
class DirectoryChange:
    assignments: list  # Of (directory, name, inode or None).
    is_durable: bool = False

    def depends_on(self, earlier):
        directories = {directory for directory, _, _ in self.assignments}
        return any(
            own_assignment[:2] == other[:2] or (len(directories) == 2 and other[2] in directories)
            for own_assignment, other in itertools.product(self.assignments, earlier.assignments)
        )


def resize(content, size):
    return content[:size].ljust(size, b"\0")


def replace_page(content, page, source):
    begin, end = page * PAGE_SIZE, (page + 1) * PAGE_SIZE
    return resize(content[:begin] + resize(source, end)[begin:] + content[end:], len(content))


def format_runs(content):
    runs = itertools.groupby(content.replace(b"\0", b"."))
    return "".join(f"{len(list(run))}{chr(byte)}" for byte, run in runs)


class FileSystem:
    def __init__(self, model):
        self.model = model
        size = len(INPUT_CONTENT)
        self.inodes = [None, File(INPUT_CONTENT, INPUT_CONTENT, size)]  # None is a directory.
        self.changes = [DirectoryChange([(ROOT, "input", 1)], is_durable=True)]

    def list_entries(self, lost_changes=()):
        return {
            (directory, name): inode
            for index, change in enumerate(self.changes)
            if index not in lost_changes
            for directory, name, inode in change.assignments
        }

    def resolve_path(self, path, lost_changes=()):
        """Returns the directory and the inode, each None if it is missing, and the name."""
        if path == ".":
            return ROOT, path, ROOT
        entries = self.list_entries(lost_changes)
        parent, name = os.path.split(path)
        directory = entries.get((ROOT, parent)) if parent else ROOT
        return directory, name, entries.get((directory, name))

    def synchronize_inode(self, inode):
        if file := self.inodes[inode]:
            durable = resize(file.durable[: file.lowest_size], len(file.content))
            for page in file.dirty_pages:
                durable = replace_page(durable, page, file.content)
            file.durable, file.lowest_size, file.dirty_pages = durable, len(durable), set()
        synced = []
        for change in reversed(self.changes):
            touches_inode = any(directory == inode for directory, _, _ in change.assignments)
            is_needed = any(later.depends_on(change) for later in synced)
            if not change.is_durable and (self.model == "ordered" or touches_inode or is_needed):
                change.is_durable = True
                synced.append(change)

    def format_state(self, lost_changes=(), contents=None):
        text = ""
        for path in sorted([*FILE_NAMES, "d"]):
            inode = self.resolve_path(path, lost_changes)[2]
            if inode is not None and (file := self.inodes[inode]):
                text += f" {path}={format_runs((contents or {}).get(inode, file.content))}"
            elif inode is not None:
                text += f" {path}=directory"
        return text

    def remove_page(self, file, page):
        if self.model == "ordered" and (page + 1) * PAGE_SIZE > file.lowest_size:
            content = file.content[: max(file.lowest_size, page * PAGE_SIZE)]
        else:
            content = file.content
        return replace_page(content, page, file.durable[: file.lowest_size])

    def list_power_loss_states(self):
        files = {inode: file for inode, file in enumerate(self.inodes) if file}
        pending = [index for index, change in enumerate(self.changes) if not change.is_durable]
        durable_contents = {inode: file.durable for inode, file in files.items()}
        states = {
            self.format_state(pending, durable_contents),
            self.format_state((), durable_contents),
            self.format_state(),
        }
        for inode, file in files.items():
            for page in file.dirty_pages | file.failed_pages:
                states.add(self.format_state((), {inode: self.remove_page(file, page)}))
        for position, first in enumerate(pending):
            lost = [first]
            for index in pending[position + 1 :]:
                is_dependent = any(self.changes[index].depends_on(self.changes[i]) for i in lost)
                if self.model == "ordered" or is_dependent:
                    lost.append(index)
            states.add(self.format_state(lost))
        return states


class Call:
    """A valid call that changes or syncs a file. `apply` takes the index of a fault, or None."""

    def __init__(self, apply, kind=None, fault_count=1):
        self.apply, self.kind, self.fault_count = apply, kind, fault_count


def prepare_call(system, descriptors, operation):
    """Returns a Call, or else whether the operation has succeeded."""
    verb, *arguments = operation.split()

    def change_metadata(apply):
        return Call(lambda fault: fault is None and apply() is None, "metadata")

    def change_entries(*assignments):
        system.changes.append(DirectoryChange(list(assignments)))

    def truncate_file(file, size):
        file.content = resize(file.content, size)
        file.lowest_size = min(file.lowest_size, size)
        for pages in (file.dirty_pages, file.failed_pages):
            pages -= {page for page in pages if page * PAGE_SIZE >= size}

    def create_inode(directory, name, inode):
        system.inodes.append(inode)
        change_entries((directory, name, len(system.inodes) - 1))

    if verb == "sync":

        def synchronize_all(_):
            for inode in range(len(system.inodes)):
                system.synchronize_inode(inode)
            return True

        return Call(synchronize_all)
    if verb == "open":
        slot, flags = arguments[0], int(arguments[2])
        directory, name, inode = system.resolve_path(arguments[1])
        descriptors[slot] = None

        def open_file():
            if inode is None:
                create_inode(directory, name, File())
            elif flags & os.O_TRUNC:
                truncate_file(system.inodes[inode], 0)
            descriptors[slot] = system.resolve_path(arguments[1])[2]

        if inode is None and (directory is None or not flags & os.O_CREAT):
            return False
        if inode is None or flags & os.O_TRUNC:
            return change_metadata(open_file)
        return open_file() is None
    if verb in ("pwrite", "ftruncate", "fsync"):
        inode = descriptors.get(arguments[0])
        if inode is None:
            return False
        file = system.inodes[inode]

        def write_bytes(fault):
            if fault in (0, 1):
                return False
            offset, size = int(arguments[1]), int(arguments[2]) // (2 if fault == 2 else 1)
            data = arguments[3].encode() * size
            file.content = resize(file.content, offset) + data + file.content[offset + size :]
            pages = set(range(offset // PAGE_SIZE, (offset + size - 1) // PAGE_SIZE + 1))
            file.dirty_pages |= pages
            file.failed_pages -= pages
            return True

        def synchronize_file(fault):
            if fault is None:
                system.synchronize_inode(inode)
            elif file:
                file.failed_pages |= file.dirty_pages
                file.dirty_pages = set()
            return fault is None

        if verb == "fsync":
            return Call(synchronize_file, "sync")
        if verb == "pwrite":
            return Call(write_bytes, "write", 3 if int(arguments[2]) > 1 else 2)
        return change_metadata(lambda: truncate_file(file, int(arguments[1])))
    directory, name, inode = system.resolve_path(arguments[0])
    if verb == "mkdir":
        return inode is None and change_metadata(lambda: create_inode(directory, name, None))
    if inode is None:
        return False
    if verb == "unlink":
        return change_metadata(lambda: change_entries((directory, name, None)))
    *target, target_inode = system.resolve_path(arguments[1])
    if target[0] is None or (verb == "link" and target_inode is not None):
        return False
    removals = [(directory, name, None)] if verb == "rename" else []
    return target_inode == inode or change_metadata(
        lambda: change_entries((*target, inode), *removals)
    )


@dataclass
class Execution:
    system: FileSystem
    scripts: list  # The remaining operations of each thread.
    descriptors: list = field(default_factory=lambda: [{}, {}])
    output: bytes = b""
    has_child: bool = False

    def list_enabled_threads(self):
        is_main_blocked = self.scripts[0][0] == "join" and self.scripts[1]
        is_child_enabled = self.has_child and self.scripts[1]
        return [0] * (not is_main_blocked) + [1] * bool(is_child_enabled)


def enumerate_schedules(scripts, faults, model, bound):
    """Returns the prefixes without a crash, and the states by the prefix up to a crash's index."""
    setup, child, main = scripts
    prefixes, states = set(), {}

    def run_steps(execution, step, previous, entries, cost):
        enabled = execution.list_enabled_threads()
        default = previous if previous in enabled else enabled[0]
        for thread in enabled:
            switch_cost = cost + (thread != default and previous in enabled)
            if switch_cost <= bound:
                switch = [f"{step}:{thread}"] * (thread != default)
                run_step(copy.deepcopy(execution), step, thread, entries + switch, switch_cost)

    def offer_crashes(execution, step, entries):
        system, output = execution.system, format_runs(execution.output)
        for kind in {"crash", "power_loss"} & set(faults):
            files = {system.format_state()} if kind == "crash" else system.list_power_loss_states()
            states[",".join([*entries, f"{step}:{kind}"])] = sorted(output + text for text in files)

    def run_step(execution, step, thread, entries, cost, fault=None):
        original = copy.deepcopy(execution)
        operation = execution.scripts[thread].pop(0)
        if operation == "exit":
            prefixes.add(",".join(entries) or "root")
            if cost < bound:
                offer_crashes(execution, step, entries)
            return
        if operation == "create":
            execution.has_child, execution.descriptors[0] = True, {}
        elif operation not in ("start", "join"):
            result = prepare_call(execution.system, execution.descriptors[thread], operation)
            if isinstance(result, Call) and fault is None and cost < bound:
                offer_crashes(execution, step, entries)
                for index in range(result.fault_count if result.kind in faults else 0):
                    faulty_entries = [*entries, f"{step}:{result.kind}{index}"]
                    run_step(copy.deepcopy(original), step, thread, faulty_entries, cost + 1, index)
            if isinstance(result, Call):
                result = result.apply(fault)
            execution.output += b"s" if result else b"f"
        run_steps(execution, step + 1, thread, entries, cost)

    threads = [[*setup, "create", *main, "join", "exit"], ["start", *child]]
    run_steps(Execution(FileSystem(model), threads), 0, 0, [], 0)
    return prefixes, states


def generate_script(random, group_count):
    """Returns operations, most of which are valid. Slot 2 is for directories."""
    script = []
    for _ in range(group_count):
        name, other_name = random.sample(FILE_NAMES, 2)
        flags = os.O_RDWR | os.O_CREAT | random.choice([0, 0, os.O_TRUNC])

        def generate_file_operation():
            offset = random.choice([0, 100, 4096, 5000, 9000])
            write = f"pwrite 0 {offset} {random.choice([1, 50, 6000])} {random.choice('xyi')}"
            return random.choice([write, write, write, "fsync 0", f"ftruncate 0 {offset}"])

        file_operations = [generate_file_operation() for _ in range(random.randint(1, 4))]
        script += random.choice(
            [
                *[[f"open 0 {name} {flags}", *file_operations]] * 5,
                *[[f"rename {name} {other_name}"]] * 3,
                [f"link {name} {other_name}"],
                [f"unlink {name}"],
                ["mkdir d"],
                [f"open 2 {random.choice('.d')} {os.O_RDONLY}", "fsync 2"],
                ["sync"],
            ]
        )
    return script
