// Package transport carries RPCs and one-way messages between nodes as batched
// frames over mutual TLS 1.3. Each method is authorized by the role in the
// caller's certificate.
//
// A sent payload is copied before the sending function returns, except by
// Request.ReplyWithoutCopy. A received payload belongs to the receiver, who may
// pass it to bufferpool.Put. Neither this package nor crypto/tls wipes its
// buffers, so a payload must not contain an unwrapped erasable key.
//
// # Roles and their RPCs
//
// A credential gives its holder this role:
//
//   - A gateway or storage token: that role, under any name that is not removed or another role's.
//   - A key token: candidate. It can join only while the token is valid.
//   - A member's seal store: key.
//   - A certificate or identity key: its role, and renewals of its own name and role. A candidate's renewal needs the
//     token.
//   - A revoked, expired or used-up token; a certificate made with the key.token from init (for 0.2.0, after "token
//     retire-legacy"): none.
//   - The certificate of a replaced key node: candidate, without a token.
//   - The certificate of a removed node: key and storage nodes close the connection. To a storage node, key nodes
//     instead answer every call with the reason.
//
// Key nodes serve these RPCs, to the roles named after each:
//
//   - Discovery and enrollment: every caller.
//   - Joining the key service, probes and reports: candidate, key.
//   - Raft, shares, removals, approval of an admin key, backup tags, the list of holds, the controller's archived
//     state, recording a mirror generation, a verified mark: key.
//   - User keys, leases, users, erasures, receipts, reading events: gateway.
//   - Access keys, tokens, the authority, cluster administration: gateway.
//   - Listing users, looking up their states, recording an event: gateway, key.
//   - Placement, status, the trust file, erased storage IDs: storage, gateway, key.
//   - Registration of stores and disks, heartbeats, the fences and holds of a range, observed log positions: storage.
//   - The list of gateways: storage, gateway.
//
// Every node serves these RPCs, to the roles named after each:
//
//   - Health probes, whose votes can move leaderships and make gateways unready: storage, gateway, key.
//
// Storage nodes serve these RPCs, to the roles named after each:
//
//   - Reading and writing records, finding chunks: storage, gateway, key.
//   - Reading and writing chunks in volumes: storage, gateway.
//   - Reading and watching a user's changes, finding changed users, reading usage: gateway.
//   - Raft and repair: storage.
//   - The generation of the default rules, checking an observed entry: gateway.
//   - The splits that created a partition: gateway, key.
//   - Listing a volume's uploads: storage, key.
//   - Backup tasks, listing fences, split keys, describing replicas, reading returned records, finding unknown
//     uploads: key.
//   - Writing the key archive's mirror: key.
//   - Reading that mirror, with the signature of a member's seal store unless the caller is a key node: every caller.
//
// Gateways serve these RPCs, to the roles named after each:
//
//   - The observed log position of a partition: storage. A false answer can delay an election while a voter is missing.
//   - Traces and the busiest users, by subject: gateway. A query can name a user ID.
//
// Among writes of records, only a key node can fence a user or set a hold. A partition's leader also commits those
// that the key service lists for it.
package transport
