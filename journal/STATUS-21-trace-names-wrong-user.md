# STATUS-21: `top` blamed the wrong user, and `trace --user` omitted API requests

- **Found by:** independent testers of request guards and of the operator's procedures.
- **Symptom:** one user's temporary credentials made another look busy with refused requests. A failed `GET usage/USER` was missing from that user's traces.
- **Cause:** a request counted for the bucket in its URL, and one of the HTTP API for nobody.
- **Fix:** a request counts for the user of its temporary credentials, or else for the user in its path. `top` still omits the HTTP API, whose long polls are no load.
- **Test:** `TestTraceNamesTheUserOfTheCredentialsOrOfThePath`.
- **Cost:** none. A request that lists users in its body still names none.
