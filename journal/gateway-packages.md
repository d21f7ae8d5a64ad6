# The packages of the gateway

## Problem

`internal/gateway` had 7,072 lines, and two types held 232 of its methods, so any function could reach any other. `s3api` had 6,535 lines, and
174 methods on `exchange`. A second request path, such as an event loop, could reuse neither authentication nor commit planning without all the rest.

## Boundaries

The first proposal was `admin`, `transfer`, `sweeper`, `bucket` and `objects`, and `model`, `auth`, `payload` and `xml`. These parts of it did not hold:

| Proposal | Problem | Choice |
|---|---|---|
| Extract `admin` first | Its handlers decrypt records, and the root registers its routes. That is a cycle, or an interface with most methods of the request. | Extract the shared code first, as `cluster` and `userdata`. The backend was therefore split in one commit. |
| `bucket` holds the config, closures and migration | Every commit checks all three, and each of them commits. `bucket` and `objects` would import each other. | The checks and the config record are in `userdata`, below both. `buckets` has only S3 operations. |
| Expiry on a read is part of `objects` | `buckets`, `sweeper` and `admin` expire records too, and the sweeper needs nothing else of `objects`. | A package `lifecycle`. The rule cache stays in `userdata`, because it is state of the store. |
| The backend imports only `model` | It parses the bucket defaults, and confirms the version ID of a slow copy. | `validation` and `longwrite` are packages too. The backend imports no handler. |
| `auth` and `payload` take the exchange through an interface | Both call back for admission, and each header lookup would be a dynamic call. | `exchange` embeds `auth.SignedRequest`, which embeds `incoming.Request`, by value. `payload.Reader.Open` returns before anything waits for the client. |
| `xml` | The handlers also import `encoding/xml`. | `s3xml` |

`auth` still takes one callback, for a client that does not declare the hash of its body: the access key must be looked up before that body is read.
The policy of a POST form is still checked in the root, because it rewrites the request. `objects.Service` holds the `userdata.Store` by value, so a PUT follows no further pointer.

## Result

| Package | Lines | Package | Lines |
|---|---|---|---|
| root | 216 | `s3api` | 4,016 |
| `admin` | 2,075 | `model` | 802 |
| `userdata` | 1,447 | `payload` | 681 |
| `objects` | 1,241 | `validation` | 516 |
| `lifecycle` | 843 | `auth` | 327 |
| `transfer` | 670 | `s3xml` | 319 |
| `buckets` | 395 | `incoming` | 174 |
| `cluster` | 325 | `longwrite` | 110 |
| `sweeper` | 264 | | |

The three commits added 7,878 lines and deleted 7,013. The growth is mostly imports and the comments of exported names. `userdata.Request` has 45 methods.
`exchange` still has 150, most of them the handlers of operations. `userdata` exports the fields of `Request`, `Record` and `Transaction`, which is a wide boundary:
it orders the dependencies, but does not hide that state.

`BenchmarkSmallRequest` has 3 allocations for a PUT and 4 for a GET, before and after. It covers only the protocol layer. In the backend, `-gcflags=-m` moves the same variables
to the heap as before. Throughput was not measured, because the machine was busy.

## A hazard of exporting

`encoding/json` stores exported fields. Exporting `RuleHistory` and `CachedFlags` would have added them to every stored bucket configuration, without a compiler error.
They have the tag `json:"-"`, and `TestStoredConfigOmitsDerivedFields` checks it.

## Names

Two proposed names were not taken, because they would have been wrong. `settleClock` is `RefreshTimeAfterClockStep`: `refreshClusterTime` is the unconditional fetch that it calls.
`relieveExhaustedDisk` is `evacuateExhaustedDisk`: the planner has another, higher threshold for a *full* disk.
The type `storageapi.Fill` is `RecoveryState`. The process that copies a backup into a partition is still a *fill*, so commands and fields keep that word; some of the fields are stored by name.
