#!/bin/bash
# Promise (docs/membership.md): after `key-service recover`, a replica of an abandoned recovery does not run.
# Trigger: `partition recover` waits during a repository outage, and the key service is recovered. The original replicas acknowledge a write
# while the outage continues. After a second `key-service recover`, the abandoned replicas start first.
# Expected: they do not serve. CONTROL=1 ends the outage before the write.
. "$(dirname "$0")/case.sh"
write_note() { wait_until 180 send_request PUT marek/note -f --data-binary "$1" || fail_setup "write the note '$1'"; }
has_rejoined() { [ "$(curl -so /dev/null -m 5 -w '%{http_code}' "http://127.0.0.1:$((BASE_PORT + 50 + $1))/readyz")" = 200 ]; }
is_recovery_waiting() { CLI_TIMEOUT=15 run_cli partition recover --yes; grep -q 'once the key archive has their incarnation' logs/key-*.log; }
has_outcome() { grep -q 'which will not run' logs/key-*.log || is_answered marek/note; }
swap_data_directory() { mv "data/storage-$1" swapped && mv "old-storage-$1" "data/storage-$1" && mv swapped "old-storage-$1"; }
recover_with_other_disks() {
  stop_nodes KILL "${!PROCESS_IDS[@]}"
  [ ! -d "$REPOSITORY.unmounted" ] || mount_repository
  recover_key_directories || fail_setup "recover: $(cat recover.log)"
  start_key_nodes; start_gateway 1
  wait_until 180 is_key_service_serving || fail_setup "the key service does not serve"
  wait_until 180 is_archive_current || fail_setup "the key archive lags"
  for index in 1 2; do swap_data_directory $index || fail_setup "swap the data directory of storage-$index"; done
}

PARTITION_COUNT=1 start_cluster_with_blob_disks
create_bucket marek
write_note first
for index in 1 2; do wait_until 180 run_cli node safe-to-stop storage-$index || fail_setup "the replicas have not caught up"; done
wait_until 180 is_archive_current || fail_setup "the key archive lags"
unmount_repository
stop_nodes KILL storage-1 storage-2
for index in 1 2; do mv "data/storage-$index" "old-storage-$index" && start_storage_node $index; done
for index in 1 2; do wait_until 180 has_rejoined $index || fail_setup "storage-$index has not registered its empty store"; done
wait_until 180 is_recovery_waiting || fail_setup "the recovery does not wait for the key archive"

recover_with_other_disks
[ -n "${CONTROL:-}" ] || unmount_repository
for index in 1 2; do start_storage_node $index; done
write_note second
[ -z "${CONTROL:-}" ] || { sleep 5 && wait_until 180 is_archive_current; } || fail_setup "the key archive lags"

recover_with_other_disks
for index in 1 2 3; do start_storage_node $index; done
wait_until 180 has_outcome || fail_setup "the replicas neither serve nor are refused"
grep -q 'which will not run' logs/key-*.log && report_pass "the abandoned replicas do not run"
report_fault "expected the note 'second' or 503, but GET returns '$(cat response)'"
