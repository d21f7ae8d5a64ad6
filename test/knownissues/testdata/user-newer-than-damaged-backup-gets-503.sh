#!/bin/bash
# Promise (docs/backups.md, After a restore from a damaged backup): requests get 503 where records were unreadable.
# Trigger: lost partitions are restored from a damaged backup of an earlier release, whose manifest does not record which users existed.
# Expected: users who were created after that backup can list their buckets. CONTROL=1 upgrades before the backup.
. "$(dirname "$0")/case.sh"
[ -x "${PREVIOUS_BINARY:-}" ] || fail_setup "set PREVIOUS_BINARY to a binary of release 0.3.0"
upgrade_cluster() {
  stop_nodes TERM gateway-1
  stop_nodes TERM "${!PROCESS_IDS[@]}"
  start_key_nodes; start_gateway 1
  for index in 1 2 3; do start_storage_node $index; done
  wait_until 180 is_at_version_4 || fail_setup "the cluster version does not rise"
  wait_until 180 is_cluster_ready || fail_setup "the upgraded cluster is not ready"
}
is_listing_decided() { is_answered "$1" || grep -q 'damaged part of a backup' response; } # BUCKET

PARTITION_COUNT=1 BINARY=$PREVIOUS_BINARY start_cluster_with_blob_disks
# A lost span reaches from the first to the last storage ID of a file, so it includes some of the new users.
for index in {1..32}; do wait_until 180 create_user_with_note "old-user-$index" || fail_setup "create old-user-$index"; done
[ -z "${CONTROL:-}" ] || upgrade_cluster
create_backup
[ -n "${CONTROL:-}" ] || upgrade_cluster
for index in {1..16}; do wait_until 180 send_request PUT "new-user-$index" -f || fail_setup "create new-user-$index"; done
rm "$REPOSITORY"/records/*/*/*.records || fail_setup "the backup has no record file"
lose_data_directories 1 2 3
restore_damaged_backup

for index in {1..16}; do
  wait_until 180 is_listing_decided "new-user-$index" || fail_setup "the listing of new-user-$index gets no answer"
  grep -q ListBucketResult response && continue
  grep -q 'damaged part of a backup' response && report_fault "new-user-$index, who is newer than the backup, gets 503"
  fail_setup "the listing of new-user-$index: $(cat response)"
done
report_pass "every new user can list"
