#!/bin/bash
# A gateway misses a new default rule, and no node reaches the controller afterwards. It serves an object that got 404 from another gateway.
. "$(dirname "$0")/case.sh"
start_cluster 2>/dev/null
start_gateway 2
export SHREDSTORE_ENDPOINTS=$AWS_ENDPOINT_URL
run_at_second_gateway() { AWS_ENDPOINT_URL=http://127.0.0.1:$((BASE_PORT + 31)) "$@"; } # COMMAND...
set_defaults() { # EXPIRATION_MEMBER
  echo '{"Rules":[{"Status":"Enabled","Filter":{"Prefix":""},"Expiration":{'"$1"'}}]}' >defaults.json
  wait_until 180 run_cli bucket-defaults set defaults.json --yes || fail_setup "set the defaults to $1"
}
has_written_with_expiry() { send_request PUT halina/note -f --data-binary note -D headers && grep -qi '^x-amz-expiration' headers; }
is_note_expired() { [ "$(get_http_status GET halina/note)" = 404 ]; }
set_defaults '"Days":30'
create_bucket halina
run_at_second_gateway wait_until 180 has_written_with_expiry || fail_setup "the second gateway does not apply the defaults"

kill -STOP "${PROCESS_IDS[gateway-2]}"
set_defaults '"Date":"2020-01-01T00:00:00Z"'
wait_until 180 is_note_expired || fail_setup "the new rule does not expire the note"
sleep 3 # The first pass of the sweep does not see the next write.
for index in 1 2 3; do kill -STOP "${PROCESS_IDS[key-$index]}"; done
kill -CONT "${PROCESS_IDS[gateway-2]}"
run_at_second_gateway has_written_with_expiry || report_pass "the second gateway refuses the write"
is_note_expired || report_pass "the first gateway does not report the note as expired"
status=$(run_at_second_gateway get_http_status GET halina/note)
[ "$status" = 200 ] || report_pass "the second gateway answers $status"
report_fault "the second gateway serves a note that got 404 from the first"
