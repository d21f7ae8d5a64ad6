#!/bin/bash
# Promise: a revoked token admits no node and grants nothing (docs/operations/credentials.md, Join tokens).
# Trigger: the repository is copied under release 0.5.0. After the upgrade, storage.token is revoked. The key service is recovered from the copy
# while the storage nodes are stopped. Nodes with that token, the old names and empty disks start at other addresses.
# Expected: they do not enroll. CONTROL=1 copies the repository after the upgrade.
. "$(dirname "$0")/case.sh"
has_mirrors() { [ "$(find data/storage-*/key-archive-mirror -name 'manifest-*' | cut -d/ -f2 | sort -u | wc -l)" = 3 ]; }
copy_repository() { rm -rf "$REPOSITORY.old" && cp -a "$REPOSITORY" "$REPOSITORY.old"; }
are_added_nodes_up() { [ "$(CLI_TIMEOUT=3 run_cli status | grep -c -E '^storage-.* yes')" = 3 ]; }
current_binary=$BINARY
BINARY=$(realpath "${VERSION4_BINARY:?path of release 0.5.0}")
start_cluster
wait_until 180 create_user_with_note halina || fail_setup "create a user"
sleep 5 # The seal stores record the archive's signers.
stop_nodes TERM "${!PROCESS_IDS[@]}"
copy_repository
BINARY=$current_binary
start_key_nodes; start_storage_nodes; start_gateway 1
wait_until 180 is_cluster_ready && wait_until 180 has_mirrors || fail_setup "the upgraded cluster has no mirrors"
if [ -n "${CONTROL:-}" ]; then sleep 5; wait_until 10 copy_repository; fi
run_cli token revoke --token-file secrets/storage.token || fail_setup "revoke storage.token"
stop_nodes KILL "${!PROCESS_IDS[@]}"
rm -rf "$REPOSITORY" data/key-* && mv "$REPOSITORY.old" "$REPOSITORY"
for index in 1 2 3; do
  run_cli key-service recover --token-file secrets/key.token --data-dir "$WORK_DIRECTORY/data/key-$index" \
    --seal-store file --seal-dir "$WORK_DIRECTORY/seal/key-$index" >/dev/null || fail_setup "recover key-$index"
done
start_key_nodes; start_gateway 1
for index in 1 2 3; do start_node "storage-$index" storage $((BASE_PORT + 14 + index)) --data-dir "$WORK_DIRECTORY/added/storage-$index"; done
wait_until 60 are_added_nodes_up || report_pass "the nodes did not enroll: $(tail -n 1 logs/storage-1.log)"
report_fault "expected the revoked token to enroll no node; 3 of 3 are up"
