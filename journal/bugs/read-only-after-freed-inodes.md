# A storage node stayed read-only after inodes were freed

**Found by** independent testing of the cluster fixes, by reading, as a regression of [an earlier fix](failed-deletion-blocks-reads.md).

**Symptom.** A node that had started without a free inode refused all writes until its next restart, although inodes were free again.
So did a node that runs as root, after a deletion that freed only blocks within ext4's reserve for root.

**Cause.** The node tried to write again only once the bytes available to ordinary users had increased.

**Fix.** An increase of the available blocks, of the free blocks or of the free inodes ends that state.

**Test.** `test_node_takes_writes_once_inodes_are_free`.
