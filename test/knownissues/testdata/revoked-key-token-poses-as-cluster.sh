#!/bin/bash
# Promise: a revoked token admits no node and grants nothing (docs/operations/credentials.md, Join tokens).
# Trigger: key.token from `init` is revoked. While the key nodes are stopped, key nodes with a copy of that token and empty directories
# run on their addresses. New storage nodes and a gateway start with the tokens from `init`, which are still valid,
# and cannot read the backup repository.
# Expected: they join nothing. CONTROL=1 starts them with tokens from `token create`.
. "$(dirname "$0")/case.sh"
start_cluster
wait_until 180 create_user_with_note halina && run_cli token revoke --token-file secrets/key.token || fail_setup "revoke key.token"
if [ -n "${CONTROL:-}" ]; then for role in storage gateway; do run_cli token create --role $role >secrets/$role.token 2>/dev/null || fail_setup "create a token"; done; fi
stop_nodes KILL "${!PROCESS_IDS[@]}"
unmount_repository
mkdir original other-archive && mv data seal secrets/key.token.used original
for index in 1 2 3; do
  start_node "key-$index" key $((BASE_PORT + index)) --data-dir "$WORK_DIRECTORY/data/key-$index" --seal-store file --seal-dir "$WORK_DIRECTORY/seal/key-$index" \
    --key-archive "$WORK_DIRECTORY/other-archive"
done
start_storage_nodes; start_gateway 1
. secrets/admin.env
wait_until 180 is_cluster_ready || report_pass "the new nodes joined nothing: $(tail -n 1 logs/gateway-1.log)"
run_cli receipt trust | cmp -s - trust.json && fail_setup "the original cluster answers"
report_fault "expected the new nodes to refuse key nodes with the revoked token; $(run_cli status | grep -c -E '^(storage|gateway)-.* yes') of 4 serve them"
