#!/bin/bash
# A gateway that is 10 minutes ahead writes a note, and a gateway with the right time overwrites it in a later second.
# Expected: If-Modified-Since with the first Last-Modified sees the second write. CONTROL=1 gives both the right time.
. "$(dirname "$0")/case.sh"
fast_endpoint=http://127.0.0.1:$((BASE_PORT + 31))
read_last_modified() { last_modified=$(send_request GET halina/note -f -D - -o response | sed -n 's/^last-modified: //Ip' | tr -d '\r') && [ -n "$last_modified" ]; }
read_conditionally() { status=$(get_http_status GET halina/note -H "If-Modified-Since: $last_modified"); [[ $status =~ ^(200|304)$ ]]; }
start_cluster
create_bucket halina
[ -n "${CONTROL:-}" ] && offset_seconds=0 || offset_seconds=600
NODE_BINARY=$(create_shifted_program "$offset_seconds" "$BINARY") start_gateway 2
AWS_ENDPOINT_URL=$fast_endpoint wait_until 180 send_request PUT halina/note -f --data-binary first || fail_setup "write the note"
wait_until 180 read_last_modified || fail_setup "read the note"
sleep 2 # HTTP dates have whole seconds.
wait_until 180 send_request PUT halina/note -f --data-binary later || fail_setup "overwrite the note"
wait_until 180 read_conditionally || fail_setup "read the note again"
[ "$status" = 200 ] && report_pass "the condition saw the second write"
report_fault "expected 200; If-Modified-Since got 304 after the second write"
