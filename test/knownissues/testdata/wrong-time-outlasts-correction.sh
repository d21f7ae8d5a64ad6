#!/bin/bash
# Two of three key clocks are 3 days ahead. The third node stops, and one of the two clocks is corrected.
# Expected: the cluster time is no longer ahead, because most clocks are right.
. "$(dirname "$0")/case.sh"
start_cluster
read_status() { CLI_TIMEOUT=5 run_cli status --json >status.json; query_json "$1" <status.json; }
has_clock_reports() { [ "$(read_status 'sum(m["reachable"] for m in d["key_service"]["members"])')" = "$1" ]; }
read_cluster_time() { cluster_time=$(read_status 'd["key_service"]["cluster_time"]'); }
is_cluster_time_ahead() { read_cluster_time && (($(date -d "$cluster_time" +%s) - $(date +%s) > 86400)); }
for index in 1 2; do
  stop_nodes TERM "key-$index"
  NODE_BINARY=$(create_shifted_program $((3 * 86400)) "$BINARY") start_key_node "$index"
  wait_until 180 has_clock_reports 3 || fail_setup "key-$index does not report"
done
wait_until 180 is_cluster_time_ahead || fail_setup "the cluster time does not follow the majority"
sleep 3 # The followers learn that time from the replies to their reports.
stop_nodes TERM key-3
stop_nodes TERM key-1
start_key_node 1
wait_until 180 has_clock_reports 2 || fail_setup "the key nodes do not report"
wait_until 30 is_cluster_time_ahead && report_fault "the cluster time is $cluster_time"
report_pass "the cluster time is not ahead"
