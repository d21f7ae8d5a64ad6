#!/bin/bash
# Promise: no write is acknowledged while a majority of seal stores is unreadable (docs/seal-stores.md, D1).
# Trigger: two of three seal stores are gone, and writes are refused. The leader, which has one of them, then crashes and stays down.
# Expected: writes stay refused. CONTROL=1 kills the follower without a store instead, so that no election occurs.
. "$(dirname "$0")/case.sh"
start_cluster
create_user_with_note marek || fail_setup "create the user"
leader=$(grep -H 'leading the key service' logs/key-*.log | sed -E 's/^logs.key-([0-9]+).*"term":([0-9]+).*/\2 \1/' | sort -n | tail -n 1 | cut -d' ' -f2)
follower=$((leader % 3 + 1))
mkdir removed && for index in $leader $follower; do mv "seal/key-$index" removed && mkdir "seal/key-$index"; done
is_write_refused() { [ "$(get_http_status PUT marek/probe -d x)" = 503 ]; }
wait_until 20 is_write_refused || fail_setup "writes were not refused"
if [ -n "${CONTROL:-}" ]; then stop_nodes KILL "key-$follower"; else stop_nodes KILL "key-$leader"; fi
sleep 8
create_user_with_note halina || report_pass "the new user was refused"
run_cli status | grep -i -E 'share|seal'
for name in "${!PROCESS_IDS[@]}"; do [[ $name == storage-* ]] || stop_nodes KILL "$name"; done
start_key_nodes; start_gateway 1
wait_until 15 can_read_note halina && report_pass "the note is readable"
report_fault "the note was acknowledged and is lost; $(tail -n 1 logs/key-$((follower % 3 + 1)).log)"
