# Three faults of `cluster init` on an edited cluster file

**Found by** independent testing of operation.

| Symptom | Cause | Fix |
|---|---|---|
| A moved node's key stayed in its former host's bundle | The export only added files | It removes the keys of nodes that are not on the bundle's host, and says so |
| Two storage nodes on one host were accepted | Only a new file was checked | Every `init` checks the file |
| Bundles lacked the directory that `certificate_directory` names | They used the path's last name, but kept the setting | A bundle keeps the relative path. A path outside the cluster's directory moves inside, and the bundle's setting names it |

The copy on the former host is [revoked](moved-node-key.md).

**Tests.** `test_init_removes_*`, `test_init_refuses_*` and `test_bundles_contain_their_certificate_directory` in tests/cluster/test_authentication.py.
