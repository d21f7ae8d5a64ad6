#!/bin/bash
# The commit of a tag change is delayed for under a second, in which a default rule for that tag is set and corrected.
# The note is readable after the correction, and then gets 404.
. "$(dirname "$0")/case.sh"
initialize_cluster
python3 -S "$CASE_DIRECTORY/delay_proxy.py" 0 $((BASE_PORT + 11)):$((BASE_PORT + 15)) $((BASE_PORT + 12)):$((BASE_PORT + 16)) $((BASE_PORT + 13)):$((BASE_PORT + 17)) &
PROCESS_IDS[proxy]=$!
start_key_nodes
for index in 1 2 3; do
  start_node "storage-$index" storage $((BASE_PORT + 14 + index)) --advertise "127.0.0.1:$((BASE_PORT + 10 + index))" --data-dir "$WORK_DIRECTORY/data/storage-$index"
done
start_gateway 1
connect_to_cluster 2>/dev/null
start_gateway 2
export SHREDSTORE_ENDPOINTS=$AWS_ENDPOINT_URL
run_at_second_gateway() { AWS_ENDPOINT_URL=http://127.0.0.1:$((BASE_PORT + 31)) "$@"; } # COMMAND...
set_defaults() { # EXPIRATION_MEMBER
  echo '{"Rules":[{"Status":"Enabled","Filter":{"Tag":{"Key":"trash","Value":"1"}},"Expiration":{'"$1"'}}]}' >defaults.json
  run_cli bucket-defaults set defaults.json --yes >/dev/null 2>&1
}
create_bucket halina
for attempt in 1 2 3; do
  wait_until 180 set_defaults '"Days":30' || fail_setup "set the defaults"
  run_at_second_gateway wait_until 180 send_request PUT "halina/note-$attempt" -f --data-binary "$(seq 2000)" || fail_setup "write the note"
  sleep 2 # The second gateway polls the defaults.
  touch stall-enabled
  run_at_second_gateway send_request PUT "halina/note-$attempt?tagging=" -o /dev/null \
    --data-binary '<Tagging><TagSet><Tag><Key>trash</Key><Value>1</Value></Tag></TagSet></Tagging>' &
  tagging_process_id=$!
  sleep 0.1
  status=
  set_defaults '"Date":"2020-01-01T00:00:00Z"' && set_defaults '"Days":30' && status=$(get_http_status GET "halina/note-$attempt")
  rm stall-enabled
  wait "$tagging_process_id"
  [ "$status" = 200 ] && [ "$(get_http_status GET "halina/note-$attempt")" = 404 ] &&
    report_fault "note-$attempt got 200 after the correction of the rule, and 404 after the tag change"
done
report_pass "all notes stay"
