# The HTTP front end: fasthttp against net/http

## Problem

HTTP is the one cost of a small write that cannot be batched: each request takes its own read, write and goroutine wake-up. The protocol layer sees only `httpserver.Handler`, so the same code runs on both libraries. The net/http side is `experiments/nethttp`.

## Measurements

`go -C experiments run ./nethttp [-method GET] [-size 2097152 -clients 32]`: signed requests, a backend that stores nothing, a server with `GOMAXPROCS=4`, 256 clients, three alternating runs of 1 to 2 s. Other jobs shared the machine, so server CPU time per request is the figure to trust.

| Server CPU per request | fasthttp | net/http | fasthttp, TLS | net/http, TLS | net/http, HTTP/2 |
|---|---|---|---|---|---|
| 1 KiB PUT, µs | 34 to 37 | 51 to 54 | 37 to 42 | 53 to 62 | 90 to 94 |
| 1 KiB GET, µs | 33 to 34 | 53 to 55 | 36 to 37 | 56 to 59 | 95 to 102 |
| 2 MiB PUT, ms | 6.2 to 6.4 | 6.4 to 6.7 | 7.3 to 7.8 | 7.4 to 7.6 | 8.6 to 9.0 |
| 2 MiB GET, ms | 0.82 to 0.89 | 0.84 to 0.88 | 2.3 to 2.5 | 2.2 to 2.6 | 8.7 to 9.6 |

One result favors net/http: at equal CPU per request it served 7,300 to 7,400 plain 2 MiB GETs per second against 4,700 to 5,000. It used over 6 cores to do so, probably because its single 2 MiB write keeps running in the kernel after Go has handed the processor on.

| Other criteria | fasthttp | net/http |
|---|---|---|
| HTTP/2 | No. It cost 1.5 to 1.7 times HTTP/1.1 for small requests, and all five tested clients work without it. | Yes |
| `Expect: 100-continue` | Answered before the handler runs, so a refused upload is still sent. The connection discards it for up to 2 s so that a TCP reset does not destroy the error response. | Answered at the first read of the body |
| Truncated streamed body | Ends with a plain `io.EOF`; the protocol layer counts bytes itself | `io.ErrUnexpectedEOF` |
| Error log | Quotes requests, which are user data, so it is discarded | |
| Handler panic | Ends the process unless the handler recovers | Recovered |
| Client disconnect | Not noticed while the backend works; the stall timeout bounds the waste | Cancels the context |
| Request strings | Alias reused buffers; anything given to the backend is copied | Owned |

fasthttp was chosen for 0.1.0 and 0.2.0: it saves about 17 µs of each small write, and each weakness above seemed to have a bounded remedy. The last section explains why it was replaced.

## Timeouts without timers

Both libraries offer whole-request deadlines, which cannot tell a 5 GiB upload from a client that sends a byte a second. Each connection instead counts its bytes, and one goroutine samples all of them every 250 ms. That gives a minimum rate, a stall timeout and an idle timeout with no timer or context per request. The first version expired idle connections through the read deadline, which made fasthttp send a 400 to a client that had asked nothing; they are now closed.

## Further changes, each alone

| Change | Result | Kept |
|---|---|---|
| MD5 on its own goroutine within each large read | One client, 2 MiB PUTs: 139 to 155/s became 215 to 229/s, for 6 to 22% more CPU | Yes |
| `recvfrom` and `sendto` as raw system calls, bypassing the scheduler | Alone: 34.4 to 35.5 µs became 32.3 to 33.0. In a real gateway, beside an unchanged one in the same run: between 3% less and 4% more CPU over six runs. | Not then: it needs `unsafe` and gained nothing measurable. See below. |
| `GOMAXPROCS=8` in place of 32 for a gateway that shares the machine with a whole cluster | 98 to 114 µs per write became 74 to 85, side by side in three runs | A matter for whoever starts the processes |

The wrong guess was that scheduler hand-offs during system calls were the waste. A `perf` profile of a real gateway at 146,000 writes/s, 85 µs each, shows 23% in the scheduler parking and waking idle threads even with raw calls. The rest of this layer is 15% sending, 6% receiving, 6% authentication, 2.5% parsing HTTP and about 4% hashing the payload.

## A server of our own

In a real gateway fasthttp took 15% of the CPU. A connection waits 10 ms for its commit, and by then its memory has left the caches. fasthttp spreads that memory over dozens of allocations, with a copy of every header.

Commit c4ad16d serves HTTP/1.1 from two allocations per connection, with headers and small bodies read in place. Commit 1f62de0 adds its framing tests and a fuzz test against net/http, and 261f270 is the last commit that contains it. The S3 client tests passed.

| One gateway of each kind in the same run, on a busy machine | Own server | fasthttp |
|---|---|---|
| CPU per 1 KiB write, µs, two runs | 77.4; 58.8 | 92.7; 72.5 |
| Resident memory with about 8,000 connections, MB | 463; 530 | 756; 796 |

Three alternating closed-loop runs of the whole cluster, on a very busy host, showed no gain: 96,000, 23,000 and 127,000 writes/s against fasthttp's 113,000, 18,000 and 138,000.

fasthttp stayed at the time. A sixth of the gateways' CPU is about a tenth of the cluster's, and that does not pay for maintaining an HTTP parser on the public port.

| Other change | Result | Kept |
|---|---|---|
| `ReduceMemoryUsage`, over a 2 KiB read buffer | 63.5 µs against 61.1 in the same run | No |
| Raw `recvfrom` and `sendto` again, with 8 cores per gateway | Not timed by itself: the paired run mixed incompatible versions | Yes, since the transport uses the same code |
| Waiting for readiness in place of the read that returns `EAGAIN` | Rejected on paper: `RawConn.Read` clears the readiness of a pipelined request that has already arrived | No |

## Closing idle connections during a drain

`TestRollingRestartFailsNoRequest` failed once in a full test run: two requests failed, the first with a broken pipe, about when a gateway began to drain. The gateway closed connections that had been idle for 1 s as soon as the drain began. A load balancer has not noticed by then, and `Connection: close` on the busy connections moves its requests to exactly those idle ones.

Idle connections now stay open until the drain delay has passed. `TestIdleConnectionStaysOpenDuringDrainDelay` fails without that. The rolling restart test is unchanged. It passed 60 times both before and after the fix, so that this race caused its failure is inferred from the error and its time.

## Replacing fasthttp

Three faults of 0.2.0 had their cause inside fasthttp (commit cd69a77 is the last release with it):

| Fault | Remedy with fasthttp |
|---|---|
| A PUT without `Content-Length`, or with `Transfer-Encoding: identity`, reached the handler as an empty body and replaced the object. fasthttp drops the `identity` header and sets the length to 0. | Parse `RawHeaders` a second time |
| `100 Continue` was sent before authentication | Authenticate in `ExpectHandler`, and again in the handler |
| Names and bodies stayed in its pooled reader, writer, header and URI buffers | None: they are private |

The wrong guess above was that using a library spares us the responsibility for framing. The first remedy is a second parser anyway, and the third fault has no remedy. So the server of commit 261f270 came back, with its framing table and its fuzz test against net/http. It is about 400 lines, and still takes chunked decoding and the character classes from the standard library and `x/net`. It now also refuses both length headers together, closes the connection after a PUT or POST that has neither, and sends `100 Continue` at the first read of the body.

net/http would have fixed the first two faults at 17 µs more per request, and not the third.

## Slow downloads

A client that read 16 to 64 KiB/s was cut off after 4.3 MB. The server counted the bytes that `write` accepted, and Linux wakes a blocked writer only when a third of the send buffer, 4 MiB by then, has drained: 21 s at 64 KiB/s.

The sampler now reads the acknowledged bytes from `TCP_INFO` for a connection that is blocked in a write. That is not enough near 1 KiB/s, because a receiver with a full buffer reopens its window in steps of up to a sixteenth of that buffer. A download therefore also earns credit, up to 25 client timeouts, which is withdrawn when transfers near their limit. `TCP_NOTSENT_LOWAT` would also wake the writer sooner, but adds wake-ups to every fast download, and was not tried.

## Cost of the changes in 0.3.0

`BenchmarkSmallRequest` on one core, client included, in three alternating runs on a heavily loaded machine. The new figures include the zeroing of buffers and the request ID.

| 1 KiB | 0.2.0 | 0.3.0 |
|---|---|---|
| PUT | 23 to 26 µs, 6 allocations | 22 to 26 µs, 3 allocations |
| GET | 19 to 22 µs, 6 allocations | 18 to 23 µs, 4 allocations |

With one connection and warm caches the times do not differ beyond the noise. The earlier gain came from thousands of connections with cold caches, and was not measured again.
