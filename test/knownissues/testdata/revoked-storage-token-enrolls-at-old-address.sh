#!/bin/bash
# Promise: a revoked token admits no node and grants nothing (docs/operations/credentials.md, Join tokens).
# Trigger: the repository is copied, and storage.token is revoked. The key service is recovered from the copy while the storage
# nodes are stopped. Nodes with that token and empty disks start under their names, at their addresses.
# Expected: they do not enroll. CONTROL=1 starts them at other addresses.
. "$(dirname "$0")/case.sh"
has_mirrors() { run_cli status | grep -q '^Archive mirrors: *3 of 3 current'; }
copy_repository() { rm -rf "$REPOSITORY.old" && cp -a "$REPOSITORY" "$REPOSITORY.old"; }
are_added_nodes_up() { [ "$(CLI_TIMEOUT=3 run_cli status | grep -c -E '^storage-.* yes')" = 3 ]; }
start_cluster
wait_until 180 has_mirrors && wait_until 180 create_user_with_note halina || fail_setup "create a user"
sleep 5 # The seal stores record the archive's signers.
wait_until 10 copy_repository || fail_setup "copy the repository"
run_cli token revoke --token-file secrets/storage.token || fail_setup "revoke storage.token"
stop_nodes KILL "${!PROCESS_IDS[@]}"
rm -rf "$REPOSITORY" data/key-* && mv "$REPOSITORY.old" "$REPOSITORY"
for index in 1 2 3; do
  run_cli key-service recover --token-file secrets/key.token --data-dir "$WORK_DIRECTORY/data/key-$index" \
    --seal-store file --seal-dir "$WORK_DIRECTORY/seal/key-$index" >/dev/null || report_pass "the recovery of key-$index refused the copy"
done
start_key_nodes; start_gateway 1
first_port=$((BASE_PORT + ${CONTROL:-0} * 4 + 10))
for index in 1 2 3; do start_node "storage-$index" storage $((first_port + index)) --data-dir "$WORK_DIRECTORY/added/storage-$index"; done
wait_until 180 are_added_nodes_up || report_pass "the nodes did not enroll: $(tail -n 1 logs/storage-1.log)"
report_fault "expected the revoked token to enroll no node; 3 of 3 are up"
