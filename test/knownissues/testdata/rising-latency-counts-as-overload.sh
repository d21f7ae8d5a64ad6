#!/bin/bash
# Promise (docs/gateway.md, "Admission"): only the excess of an overload gets 503.
# Trigger: under a steady load, the delay of the storage nodes' responses to the gateway grows by 40 ms a second.
# Only connections that exist at the start are delayed, so pings stay fast, as with a latency inside the storage nodes.
# Expected: no write is refused.
# CONTROL=1: the responses are not delayed.
. "$(dirname "$0")/case.sh"
PARTITION_COUNT=1 initialize_cluster; start_key_nodes
port_pairs=()
for index in 1 2 3; do
  port_pairs+=("$((BASE_PORT + 20 + index)):$((BASE_PORT + 10 + index))")
  start_storage_node "$index" --advertise "127.0.0.1:$((BASE_PORT + 20 + index))"
done
python3 "$CASE_DIRECTORY/delay_proxy.py" 0.04 "${port_pairs[@]}" >logs/proxy.log 2>&1 &
PROCESS_IDS["proxy"]=$!
start_gateway 1; connect_to_cluster 2>/dev/null
CLI_TIMEOUT=120 run_cli bench --rate 400 --duration 45s --users 200 --distribution uniform --size 100 --erasure-rate 0 --connections 900 --read-back 1 --csv >bench.csv 2>bench.err &
bench_id=$!
sleep 5
[ -n "${CONTROL:-}" ] || { echo "${PROCESS_IDS[gateway-1]}" >process-id && mv process-id delayed-process; }
wait "$bench_id"
read -r succeeded_count refused_count < <(awk -F, '$3 == "write" { succeeded += $5; refused += $8 } END { print succeeded + 0, refused + 0 }' bench.csv)
((succeeded_count > 0)) || fail_setup "bench: $(tail -n 1 bench.err)"
((refused_count == 0)) && report_pass "$succeeded_count writes succeeded, and none was refused"
report_fault "expected no refusal; $refused_count writes got 503, and $succeeded_count succeeded"
