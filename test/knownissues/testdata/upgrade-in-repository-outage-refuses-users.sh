#!/bin/bash
# Promise: "While the repository is unreachable, users can be created" (docs/disaster-recovery.md); in a rolling upgrade no request fails (docs/upgrading.md).
# Trigger: key nodes of 0.4.0 get a rolling restart to BINARY while the repository is unmounted, each after safe-to-stop.
# Expected: a sign-up succeeds. CONTROL=1 creates the cluster with BINARY.
. "$(dirname "$0")/case.sh"
NEW_BINARY=$BINARY; [ -n "${CONTROL:-}" ] || BINARY=$VERSION3_BINARY
start_cluster; BINARY=$NEW_BINARY
create_user_with_note marek && sleep 3 || fail_setup "create the user"
unmount_repository; sleep 3
for index in 1 2 3; do
  wait_until 30 run_cli node safe-to-stop key-$index || report_pass "safe-to-stop refuses: $(run_cli node safe-to-stop key-$index 2>&1)"
  stop_nodes TERM key-$index; start_key_node $index; wait_until 20 is_key_node_ready $index
done
wait_until 15 create_user_with_note halina && report_pass "the sign-up succeeds"
report_fault "expected 200; got $(get_http_status PUT halina): $(cat response)"
