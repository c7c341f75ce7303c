# Users and teams

All users shared one certificate, so anyone could delete any run, and a departure needed a rotation.

**The certificate carries the team.** A table in the catalog would allow a change of team without a new bundle, but `add-user` would need a running cluster, and each storage node would need the table to refuse a user.
The common name stays the role, so a certificate of e407710 is simply one without a user: an administrator's.

**Revocation follows the file.** Nodes read `revoked.pem` only at their start, so removing a user would have meant restarting every storage node. They now check it with one `stat` per call. The set only grows, so
an old or half-copied bundle admits nobody. Sending revocations through the catalog would save the copying, but only coordinators decode it.

**A refusal is not stored.** Other outcomes are, so that a delayed attempt agrees with the first. A run's team never changes, so all attempts agree anyway, and a stored refusal would let any user push the owner's outcomes out of the record.

**Shares are nested.** Dividing each priority by the team's sum is one line, but a team with a large run and a small one would then lose the part that the small one cannot use.
The placement compares teams first, and then the runs of a team.

Users lost the right to delete on the storage nodes, which no command used.

## Enforcement in the storage nodes

A user's certificate could store a chunk in any run, and one wrong record makes that run incomplete or wrong. Users write for three reasons: a program's files, a baseline's copies, and a reader's write-backs.

| Question | Chosen | Rejected |
|---|---|---|
| How does a node know a run's team? | The run's ID ends with it | The catalog: further groups lack it, and the uploads precede the record. The first writer: another user can be the first in a further group. A hash in the ID's 40 random bits: too few for both |
| How does a user write a chunk back? | It does not: the node drops the content, and acknowledges once repair has brought the chunk | Asking the peers whether they have it: a second copy protocol, to save at most 2 s while a node is down |

Administrators keep their IDs and rights, so the bundle `client` of e407710 works as before.

A team can still falsify its own run, by copying one program's chunks to another or by claiming a wrong program ID. `--baseline latest` would have spread that to other teams, so it omits their users' runs.
The index of a file above 1 MiB cannot be checked without its blocks. A wrong one makes the download fail, and gives no wrong answer.
