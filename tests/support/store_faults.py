"""Faults of the files and the file system of a RocksDB store."""

import os
import shutil
import subprocess
from contextlib import contextmanager

import pytest

RECORD_HEADER_BYTES = 7  # A checksum of 4 bytes, a length of 2, and a type.
LENGTH_OFFSET = 5
PAYLOAD_OFFSET = 20


def flip_bit(path, offset):
    """In a record's length, the bit adds 32 KiB, so the record ends after any small file."""
    content = bytearray(path.read_bytes())
    content[offset] ^= 0x80
    path.write_bytes(content)


def list_record_offsets(path):
    """Covers the first 32 KiB of a MANIFEST or a write-ahead log."""
    content = path.read_bytes()[: 32 << 10]
    offsets = [0]
    while (offset := offsets[-1]) < len(content):
        length = int.from_bytes(content[offset + 4 : offset + 6], "little")
        offsets.append(offset + RECORD_HEADER_BYTES + length)
    return offsets[:-1]


def damage_manifest_length(store_directory):
    """RocksDB takes the record that adds the newest table file for a torn write."""
    (path,) = store_directory.glob("MANIFEST-*")
    flip_bit(path, list_record_offsets(path)[-2] + LENGTH_OFFSET)


def damage_log_record(store_directory, offset=LENGTH_OFFSET):
    (path,) = store_directory.glob("*.log")
    flip_bit(path, list_record_offsets(path)[1] + offset)


def remove_log(store_directory):
    (path,) = store_directory.glob("*.log")
    path.unlink()


def damage_table(store_directory):
    flip_bit(max(store_directory.glob("*.sst")), 100)


def require_root(purpose):
    if os.geteuid() != 0 and "CI" not in os.environ:
        pytest.skip(f"needs root, for {purpose}")


@contextmanager
def mount_file_system(directory, size_mib):
    require_root("a tmpfs")
    directory.mkdir(parents=True)
    options = f"size={size_mib}m,mode=700"
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", directory], check=True)
    try:
        yield directory
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


def fill_file_system(directory, spare_bytes=0):
    """Leaves `spare_bytes` above a store's reserve; a negative value takes a part of that."""
    usage = shutil.disk_usage(directory)
    size = usage.free - min(usage.total // 8, 256 << 20) - spare_bytes
    subprocess.run(["fallocate", "--length", str(size), directory / "filler"], check=True)
