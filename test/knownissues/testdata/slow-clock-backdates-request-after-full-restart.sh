#!/bin/bash
# All key nodes restart, but one stays down, and one of the other two is 3 days behind.
# Expected: an erasure request gets the right time.
. "$(dirname "$0")/case.sh"
start_cluster
wait_until 180 is_archive_current || fail_setup "the key archive is not current"
stop_key_nodes TERM
NODE_BINARY=$(create_shifted_program $((-3 * 86400)) "$BINARY") start_key_node 1
start_key_node 2
has_clock_reports() { CLI_TIMEOUT=5 run_cli status --json >status.json; [ "$(query_json 'sum(m["reachable"] for m in d["key_service"]["members"])' <status.json)" = 2 ]; }
read_earliest_request_time() {
  requested_at=$(run_cli events | awk '$3 == "erasure_requested" { print $2 }' | sort | head -n 1) && [ -n "$requested_at" ]
}
# A leader that lacks a recent report uses its own clock, which may be the right one.
for index in $(seq 10); do
  wait_until 180 has_clock_reports || fail_setup "the key nodes do not report"
  wait_until 180 run_cli erase "user-$index" --yes --include-unknown || fail_setup "request the erasure"
  wait_until 180 read_earliest_request_time || fail_setup "read the events"
  (($(date +%s) - $(date -d "$requested_at" +%s) > 86400)) && report_fault "a request is dated $requested_at"
done
report_pass "the earliest request is dated $requested_at"
