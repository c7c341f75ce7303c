"""A node's data directory as an ext4 file system on a loop device."""

import fcntl
import os
import shutil
import struct
import subprocess

from support.background_run import wait_until

DISK_BYTES = 4 << 30
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


class Disk:
    """A method that remounts the disk waits until no process uses it."""

    def __init__(self, directory):
        self.directory = directory
        self._image_path = directory.with_suffix(".image")
        self._backup_path = directory.with_suffix(".backup")
        directory.mkdir(parents=True, exist_ok=True)
        self._format_image()
        self._image_path.replace(self._backup_path)
        self._format_image()
        self._mount_image()

    def cut_power(self):
        """Fails all further I/O. The next remount discards everything that was not synced."""
        self.has_power = False
        descriptor = os.open(self.directory, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)

    def remount_image(self, change_image=lambda: None):
        # Test processes exit after their killed worker, and keep the mount busy until then.
        wait_until(lambda: subprocess.run(["umount", self.directory], check=False).returncode == 0)
        change_image()
        self._mount_image()

    def wipe_contents(self):
        self.remount_image(self._format_image)

    def swap_with_backup(self):
        """Restores the contents that the disk had at the previous call, or at its creation."""

        def swap_images():
            current_path = self._image_path.replace(self.directory.with_suffix(".swap"))
            self._backup_path.replace(self._image_path)
            current_path.replace(self._backup_path)

        self.remount_image(swap_images)

    def fill_space(self):
        """Allocates all free blocks, so that even a small write fails with ENOSPC."""
        command = ["fallocate", "--length", str(DISK_BYTES), self.directory / "filler"]

        def try_allocation():
            subprocess.run(command, capture_output=True, check=False)
            return shutil.disk_usage(self.directory).free < DISK_BYTES // 100

        wait_until(try_allocation)  # The node may delete a file just after an allocation.

    def fill_space_to_reserve(self):
        """Leaves half of a storage node's reserve, so that it refuses only new objects."""
        length = shutil.disk_usage(self.directory).free - (128 << 20)
        subprocess.run(
            ["fallocate", "--length", str(length), self.directory / "filler"], check=True
        )

    def release_space(self):
        """Frees the blocks durably, so that a later power loss does not fill the disk again."""
        (self.directory / "filler").unlink()
        subprocess.run(["sync", self.directory], check=True)

    def _format_image(self):
        self._image_path.unlink(missing_ok=True)
        with self._image_path.open("wb") as image:
            image.truncate(DISK_BYTES)
        options = ["-q", "-m0", "-Elazy_journal_init"]
        subprocess.run(["mkfs.ext4", *options, self._image_path], check=True)

    def _mount_image(self):
        command = ["mount", "-o", "loop,noinit_itable", self._image_path, self.directory]
        subprocess.run(command, check=True)
        self.directory.chmod(0o700)
        self.has_power = True
