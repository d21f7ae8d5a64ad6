# ERASE-32: admin routes, temporary credentials and error messages left user text in memory

- **Found by:** an independent tester of holds, and a design review.
- **Symptom:** 150 s after the receipt, a gateway's memory had 6 MB of what `hold export` had read, and 40 of 40 names and captions. So it had the names in temporary credentials, tag keys that an error quoted,
  and references. The key leader had the references too.
- **Cause:** wiping was opt-in, and these paths had not opted in. `keymem.Protect` alone is not enough, because encoding/json and fmt write into pooled buffers that may predate it.
- **Fix:**
  - The wrapper of all admin routes runs under `Protect`, and encodes the response with `wipe.MarshalJSON`, which uses no pool for text. Busy routes without user text opt out in `routeRules`.
  - `WithMessage` formats with `wipe.Sprintf` under `Protect`, which covers every error that quotes a client.
  - AssumeRole runs under `Protect`, and a session token is decoded into the request's arena.
  - From cluster version 6, references cross RPCs only under an ephemeral key (`keyapi.SealedMethods`), because the buffers of TLS and the transport cannot be wiped.
- **Test:** `TestAdminRoutesLeaveNoUserText` scans the gateway and the key nodes, with a marker for each route and a refused request. `TestEveryAdminRouteIsScannedOrHasNoUserText` fails for a route
  without a row. Also `TestTemporaryCredentialsAndErrorMessagesLeaveNoNames`.
- **Cost:** seven RPC methods. A gateway fetches the leader's ephemeral key once a minute, and after a change of leader. An erasure request with a reference allocates under a process-wide lock; that was not measured.
- **Rejected:** clearing the buffer that `json.Encoder` passes to its writer, because it has by then outgrown smaller ones. Quoting no client text, because each new message would have to remember it.
- **Not scanned:** the export of a returned replica and the names of damaged objects, which need a damaged cluster. Both go through the same wrapper.

An independent tester of the fix measured 5 to 8 times the gateway CPU for large schedule responses, because each allocation under `keymem.Protect` is registered with the collector. The encoder now caches its types and allocates nothing for each element (`TestMarshalJSONAllocatesNothingForEachElement`). That left 2.3 s for a hold of 10,000 users, against 1.3 s in 0.6.0.
