// Package s3api implements the S3 protocol and the signed admin API on top of a
// Backend. It parses, authenticates, authorizes, admits and answers requests,
// and stores nothing.
//
// # Event loops
//
// A gateway has one event loop for each processor, and each connection belongs to one loop. A PUT, GET, HEAD or DELETE
// of an object that has arrived whole, within 16 KiB, needs no goroutine. The loop runs it in steps
// (internal/sys/steps):
//
//  1. The first step authenticates, plans and encrypts, adds the read or the commit to its partition's batch, and
//     returns.
//  2. When the batch is answered, the loop calls the same operation again, which finds the outcome and responds. A
//     versioned or conditional write takes three steps.
//  3. Any other wait, such as for a key, a retry or a slow client, ends the step before it has an effect. A worker
//     goroutine then continues the request, with the same code.
//
// Workers also serve all other requests. Code that a step reaches may therefore wait only on its context, or after
// steps.RequireBlocking. A loop with 48 requests in flight polls once or twice a millisecond instead of waking for
// each packet.
//
// # Plaintext in memory
//
// Names, metadata and bodies stay in buffers that one request owns: its head, its arena (internal/sys/wipe) and the
// records that it has decrypted. Strings alias those buffers, which are zeroed after the response, so code must copy
// any string that it keeps. docs/design/threat-model.md lists the exceptions.
package s3api
