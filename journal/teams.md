# Users and teams

All users shared one certificate, so anyone could delete any run, and a departure needed a rotation.

**The certificate carries the team.** A table in the catalog would allow a change of team without a new bundle, but `add-user` would need a running cluster, and each storage node would need the table to refuse a user.
The common name stays the role, so a certificate of e407710 is simply one without a user: an administrator's.

**Revocation follows the file.** Nodes read `revoked.pem` only at their start, so removing a user would have meant restarting every storage node. They now check it with one `stat` per call. The set only grows, so
an old or half-copied bundle admits nobody. Sending revocations through the catalog would save the copying, but only coordinators decode it.

**A refusal is not stored.** Other outcomes are, so that a delayed attempt agrees with the first. A run's team never changes, so all attempts agree anyway, and a stored refusal would let any user push the owner's outcomes out of the record.

**Shares are nested.** Dividing each priority by the team's sum is one line, but a team with a large run and a small one would then lose the part that the small one cannot use.
The placement compares teams first, and then the runs of a team.

Storage nodes cannot tell teams apart, and readers must write chunks back. Users lost the right to delete there, which no command used, but a user's own software can still add chunks to any run.
