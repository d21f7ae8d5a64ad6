# Load generator

## Problem

The generator shares 32 cores with the cluster, so its CPU time is taken from the headline figure. It must still sign every request and check every answer.

## I/O driver

Method: 150,000 signed 1 KiB PUTs/s, open loop, 1 million users, against a stub server that computes the ETag and answers after 5 ms. Each run had 2 s of warm-up and 3 s of measurement, and the variants alternated. The CPU figures include the warm-up's dials. Builds and tests shared the machine. In a third round, at a load average of 200, no variant reached the rate (101,000 to 115,000/s, in 3.0 to 4.7 cores), so these are two usable runs each, not three.

| Driver | Cores | Median latency |
|---|---|---|
| A goroutine per connection, pre-encoded requests | 9.7, 10.0 | 5.8, 6.0 ms |
| 10 epoll loops that wake for each event | 5.6, 6.0 | 5.5, 5.6 ms |
| 10 epoll loops that wake every 250 µs (chosen) | 4.6, 5.2 | 6.2, 5.9 ms |
| 10 epoll loops that wake every 1 ms | 7.1, 7.6 | 6.8, 7.0 ms |

Epoll alone saves about 4 cores, and the tick 0.9 more. The tick's latency counts against the server. The goroutine driver remains for TLS, for bodies above 64 KiB and for etcd.

A profile of the epoll driver: 41% in `sendto`, which on loopback includes the server's TCP receive path; 10% in `recvfrom` and `epoll_wait`; 13% in MD5 and SHA-256; 9% in the version model.

Wrong guesses:

- The estimate was 12 µs per request, and a worker was sized for 40,000 requests/s. The cost was 26 µs: four workers used 4.0 cores with or without the tick, because they were saturated. That was cheaper than ten workers, but had no headroom, and the generator's own backlog would have counted as server latency. A worker now takes 16,000/s.
- The 1 ms tick should have been the cheapest. It always ran right after the goroutine driver, which left thousands of ports in `TIME_WAIT`, and `perf` shows up to 9% in `__inet_hash_connect` when ports are scarce. That is the likely cause, but it was not measured again. All connections now close without linger, and the reported cores exclude the warm-up.
- Counting completions alone reported 181,680/s for a run scheduled at 150,000/s, which was draining its warm-up's backlog. Throughput is now the lower of scheduled and completed successes.

Rejected without building: unsigned payloads, pipelining, and precomputed hash states for values with a common prefix. The first two change what the server does, and the third gives deduplicating peers less work.

## Freshness without a history

Recording 9 million operations for a linearizability checker costs too much. Each value encodes its object and version. For each object the model keeps only the writes that no later acknowledged write or completed read has superseded, which for an idle object is one integer. A read may return a version of that set as of its start, any version begun later, or any write with an unknown outcome. This never rejects a linearizable history. It does not notice reads that alternate between two overlapping writes.

## Choosing users to erase

Drawing them from the traffic distribution fails on paper. The top user has 6.5% of the traffic, so the most popular ranks would always be under erasure and much of the load would be cheap 410s. Drawing them uniformly rarely races a write. The wave draws 95% uniformly and 5% by traffic outside the top 100, and hands an erased user's rank to the least popular user. Measured: 0.5% to 0.7% of writes got a 410.

## Search

One stall of 80 ms fails a 3 s trial, and would cap a plain bisection. etcd, for example, gave a p99 of 52 ms and then 39 ms at the same 16,105/s. So a near miss gets a second trial. Trials only choose the rate; the result is one full-length run, and a failed one is never repeated at the same rate.

The first search lowered the rate by 7%, then 14%, after a full run missed, and never raised it. It reported 83,000/s where a fixed 110,000 held. Full runs now search in both directions, in steps that start at 5%, and the fastest one that held is reported.

Failed trials also failed in their first seconds. Each phase opened about 9,000 connections at the full rate, fell behind, opened all 16,384, and needed seconds to drain that backlog: 180,000/s still got 503s after a warm-up of 4 s. The rate now rises over two thirds of the warm-up. That was not timed by itself.

## Peers

Checked with `strace` in a network namespace without a route:

- SeaweedFS 4.18 made no `fsync` call on a volume's data file during S3 writes, even with `fs.configure -fsync`. The output marks this.
- Garage made 4,163 sync calls in a run of 76 writes, start-up included.
- Neither bound or connected to an address outside loopback.

In a container, MinIO refuses peers in 127.0.0.0/8, and `MINIO_CI_CD=1` does not change that. The namespace's loopback interface therefore has a second address for it.

## The cost of mixed traffic

At 125,000 requests/s of the app workload the generator took 5.9 of the cluster's 32 cores. Runs of 20 s:

| Change | Cores |
|---|---|
| None | 5.8; 5.9; 5.9 |
| Buffers reused for listings that arrive in parts, and raw system calls for the tick and the poll. Not timed apart | 5.6 |
| Also 10 workers in place of 16, with a tick of 500 µs in place of 250 (chosen) | 4.8 to 4.9 in six runs |
| 8 workers with that tick | 4.6. Not kept: a burst would load each to three quarters of a core |

The cost of a listing had been estimated at eight times its real share, so each worker woke for only two requests. The longer tick adds up to 1 ms to the latency that is reported.
A ballast of 512 MiB makes the generator's own collections rarer; it was not timed by itself.
