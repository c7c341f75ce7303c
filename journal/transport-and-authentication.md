# gRPC without stubs, and a separate authority for etcd

## Problem

Protocol logic must run over a network, in one process and in a simulation. Every connection needs mutual TLS with a role's
permissions, etcd's too, and the whole project must build and test in 25 minutes on 2 cores.

## Transport

Generated gRPC stubs would put gRPC's headers into every component and tie the logic to its threads. With the generic API, two
translation units include gRPC, and the rest sees `Transport`: a path, bytes and a callback. Roles, the protocol version and the size
limits are each checked in one place.

- `Server::Shutdown` waits until every call object is destroyed, and a long poll keeps its callback for seconds. So the server
  owns the calls and handlers hold only IDs.
- A client verifies the node's name instead of its host. Certificates then survive a move, NAT and the proxies of a fault test.
- gRPC's default reconnection backoff grows to 120 s. It is capped at 1 s, so that a restarted node is in use again quickly.

## etcd

| Option | Verdict |
|---|---|
| etcd's users and roles, by certificate common name | Not built. It needs a bootstrap step after the first start, before which every certificate has full access, and 1,000 workers would hold etcd connections |
| Only coordinators connect, and etcd trusts its own authority | Chosen. No state to bootstrap, and a test checks it at the TLS handshake |

The price is that `cluster status` cannot show single etcd members.

Debian has no C++ client for etcd. The six RPCs that we need fit in a 99-line `.proto`. `LeaseKeepAlive` is a stream, but with one message each way it
works as a unary call. A watch that ends for any reason, compaction included, starts again from a new snapshot, so callers have one
recovery path. Reads and lease calls fail over to the next member. Transactions do not: a repeat of an applied transaction would report
that its condition failed, and the caller would conclude that nothing was written.

## Local clusters

Ports come from below the ephemeral range. Otherwise an outgoing connection could take the port of a killed node before it restarts.
A node's liveness is a lock on its `pid` file, so `cluster down` never signals a process that merely reuses an ID.

## Name resolution

Loopback tests could not show this one. On hosts named only in `/etc/hosts`, with no DNS server, every call timed out in gRPC's
default resolver, c-ares: `cluster status` gave up after 3 s. With the system's resolver it took 0.1 s, so that is the default.
