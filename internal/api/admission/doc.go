// Package admission decides which requests a gateway serves. See docs/design/gateway.md and journal/admission-control.md.
//
// A request is refused because of a wait that the gateway has measured, never because of its latency:
//
//   - A Queue keeps the excess of a remote resource, such as a partition, in the gateway, where its wait is known.
//   - A CPUGate judges the time that requests wait in their sockets for the gateway's CPU.
//
// Both leave it to a shedder to tell an overload from a backlog that will be worked off. A Limiter bounds a
// number of requests, and Memory the bytes that clients make the gateway hold.
//
// # Queues and windows
//
// A gateway measures two kinds of queue:
//
//   - The gateway's CPU. The wait is measured from the kernel's receipt of a request until the gateway reads it.
//     Admission starts only with 256 waiting requests, and over 768 outstanding ones.
//   - Each partition's writes, reads, scans and feeds, and the key lookups. The wait is measured in the gateway, behind a
//     window that bounds what is sent at once. Admission starts only with over 512 pending requests to storage, or
//     lookups.
//
// The window of key lookups is at least 1,024. A request has a cost of 1 in a window, and 1 more for each 4 KiB that
// it writes. An upload's commit and a scan's later pages pass it.
//
//  1. A window is open until the latency has exceeded 75 ms for 0.6 s, and a single stall or burst does not explain
//     that.
//  2. A trial then sends only 25 ms of work at once. If the latency stays high, it is no queue: it becomes the base
//     latency, and the window opens again. Otherwise the window holds the latency at 50 ms, or at up to 2.5 times the
//     base latency, the round trip or the wait for the gateway's CPU. All gateways repeat the trial together, at most
//     every 4 s. Pauses and jitter are no queue: the window grows while over a quarter of its requests take under
//     45 ms, up to 250 ms of work. It is at least 4, and at least 16 while one user floods another partition.
//  3. A queue is an overload once it has stood for 2 s, and arrivals lead their earlier rate by 0.75 s, or
//     completions trail it by 1.5 s beyond an initial stall. The counts do not matter if another partition is
//     overloaded, or if one is fast while requests wait 2 s longer than that stall. Any other backlog has 30 s to
//     drain, or 5 s if completions never trailed that rate. A request waits for up to 5 s meanwhile.
//  4. In an overload, requests may wait for 30 ms, and the excess gets 503. If pauses of the resource would leave it
//     idle, that time grows up to 500 ms. After 2 s of over two refusals for each completion, in this queue and in all
//     overloaded ones together, up to 512 requests may wait that long, which ends the retries of a small closed loop.
//     If refusals go on, this is not tried again for 30 s.
//  5. A user with over a quarter of a window waits behind all others. One with 128 requests in a gateway that lacks
//     CPU is refused first. If such users send most requests, but not all, a wait of 4 ms for the CPU is a queue.
//  6. The overload ends after 1 s without a refusal, once the resource has spare capacity.
//
// A partition that answers nothing for 2 s gets one request at a time, and the others get 503 at once. If all
// partitions stall together, that takes 5 s. The first refusal also fails the batches that are still unsent after 500
// ms. A partition whose base latency exceeds 500 ms beyond two round trips, while another partition is fast, gets a
// window of 64.
//
// A trial refuses nothing, but delays requests by twice the latency and 0.5 s. A latency above 2 s counts as an
// outage. A client with too few connections to form these queues keeps its backlog to itself, and gets no 503.
//
// Admin requests, and so erasures, pass none of these. They have a queue of 16,384, in which an access key is admitted
// while it holds less than remains free. Its long polls count as a separate owner, and end when their client closes
// the connection.
//
// A slow gateway lets requests wait for as long as it needs to serve 256, up to 500 ms. While storage refuses, a
// request may wait 500 ms for the CPU, so that the clients' backlog is refused quickly. A refusal costs almost half
// the CPU time of a small write. A gateway without spare CPU therefore delays its refusals, by up to 2 s, until they
// are at most one response in nine. It does not while storage refuses more than that, up to three requests for each
// served one.
//
// # Memory limits
//
// Uploads, downloads, copies, documents and responses above 65 KiB share a quarter of the memory of the machine, its
// control group or GOMEMLIMIT, and at most 8 GiB. Only the connections limit their number. A response, such as a
// listing, counts until it is sent. An XML document with over 4,096 elements and attributes counts 256 bytes more for
// each, and one with over 131,072 gets 400 MalformedXML.
//
// The behavior depends on the share of that budget which is in use:
//
//   - Under 1/8: each transfer gets up to 8 MiB at once.
//   - From 1/8: an upload's buffer grows as its bytes arrive, up to a chunk of 1 MiB. A download holds 64 to 256 KiB,
//     and reads further ahead only once its client has proved fast.
//   - From 13/16: new transfers and documents get 503 SlowDown.
//   - From 15/16: an upload that is still in its first chunk gets 503. The rest is reserved for admin requests.
//
// The kernel holds at most about 256 KiB of unsent data for each connection. Four listing scans of more than one
// storage page run at once, and others wait. The key, listing and chunk caches come in addition, and so does the
// heap's growth between collections. By default no cache exceeds an eighth of the memory of the machine or control
// group.
package admission
