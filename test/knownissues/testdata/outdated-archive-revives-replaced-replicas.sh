#!/bin/bash
# Promise (docs/membership.md): after `key-service recover`, a replica from before a restore or recovery does not run.
# Trigger: release 0.4.0 (VERSION3_BINARY) runs `partition recover`. The key data directories are lost before the upgrade,
# and the two replaced replicas return first. Expected: they do not serve. CONTROL=1 uses BINARY throughout.
. "$(dirname "$0")/case.sh"
[ -x "${VERSION3_BINARY:-}" ] || fail_setup "set VERSION3_BINARY to a binary of release 0.4.0"
current_binary=$BINARY
[ -n "${CONTROL:-}" ] || BINARY=$VERSION3_BINARY
write_note() { wait_until 180 send_request PUT marek/note -f --data-binary "$1" || fail_setup "write the note '$1'"; }
recover_partition() { CLI_TIMEOUT=90 run_cli partition recover --yes; is_cluster_ready; }
has_outcome() { grep -q 'which will not run' logs/key-*.log || is_answered marek/note; }

PARTITION_COUNT=1 start_cluster_with_blob_disks
create_bucket marek
write_note first
wait_until 180 run_cli node safe-to-stop storage-1 || fail_setup "the replicas have not caught up"
wait_until 180 is_archive_current || fail_setup "the key archive lags"
stop_nodes KILL storage-1 storage-2
for index in 1 2; do mv "data/storage-$index" "old-storage-$index" && start_storage_node $index; done
has_rejoined() { [ "$(curl -so /dev/null -m 5 -w '%{http_code}' "http://127.0.0.1:$((BASE_PORT + 50 + $1))/readyz")" = 200 ]; }
for index in 1 2; do wait_until 180 has_rejoined $index || fail_setup "storage-$index has not registered its empty store"; done
wait_until 180 recover_partition || fail_setup "recover the partition"
write_note second
wait_until 180 is_archive_current || fail_setup "the key archive lags"

stop_nodes KILL "${!PROCESS_IDS[@]}"
BINARY=$current_binary
recover_key_directories || fail_setup "recover: $(cat recover.log)"
start_key_nodes; start_gateway 1
for index in 1 2; do rm -rf "data/storage-$index" && mv "old-storage-$index" "data/storage-$index" && start_storage_node $index; done
wait_until 180 has_outcome || fail_setup "the replicas neither serve nor are refused"
grep -q 'which will not run' logs/key-*.log && report_pass "the replaced replicas do not run"
report_fault "expected the note 'second' or 503, but GET returns '$(cat response)'"
