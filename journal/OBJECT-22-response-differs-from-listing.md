# OBJECT-22: `migrate` stored a truncated read, or an error page with status 200

- **Found by** an independent tester of clients and connectors.
- **Cause:** no read was compared with the listing, and the second of two reads was cut to the length of the first.
- **Fix:** each copy must have the listed size. A first attempt also compared the ETag, which refused the supported sources that list another ETag than they send.
- **Test:** `TestResponseThatContradictsTheListingIsNotCommitted` in test/migration.
- **Cost:** an object that the app changes between the listing and its copy is reported, and copied by the next run.
