# A moved node's key stayed valid on its former host

**Found by** independent testing of operation. The first fix removed only the bundle's copy.

**Cause.** A move issued no new key, and nothing could refuse a single certificate.

**Fix.** `cluster init` revokes each certificate that it removes from a bundle, and issues a new key. RPC servers and clients and the metrics server compare
the peer's certificate with `revoked.pem`, and etcd gets a CRL. OpenSSL's own CRL check was no option: existing authorities lack the key usage `cRLSign`.

**Cost.** A node refuses the key only after a restart with its new bundle, which the documented move includes. A caller learns the server's certificate with
the answer, so a holder of the old key who also takes over the node's address receives requests, although its answers are discarded. etcd checks only incoming connections.

**Test.** `test_the_former_keys_of_moved_nodes_are_refused`.
