#!/bin/bash
# Promise (docs/migration.md): migrate never reverts or deletes what a client wrote to Shredstore.
# Trigger: a partition is twice restored from a backup that has a user's settings, but precedes the user's migration. The lost disk
# is recovered each time, and the app writes before the second recover. Expected: `--sync` keeps the app's note. CONTROL=1 omits the first loss.
. "$(dirname "$0")/case.sh"
read_note() { send_request GET halina/note -f >note; }
# The run ends with a refusal for the app's write or with success. Any other error, such as a 503, decides nothing.
sync_batch() { run_cli migrate "$source" --sync --yes --file batch.txt >sync.log 2>&1 || grep -q 'Another client has written' sync.log; }

PARTITION_COUNT=1 start_cluster_with_blob_disks
export SHREDSTORE_SOURCE_ACCESS_KEY_ID=$AWS_ACCESS_KEY_ID SHREDSTORE_SOURCE_SECRET_ACCESS_KEY=$AWS_SECRET_ACCESS_KEY
source="s3://app-data/users?endpoint=$AWS_ENDPOINT_URL"
echo halina >batch.txt
create_bucket app-data
wait_until 180 send_request PUT app-data/users/halina/note -f --data-binary draft || fail_setup "fill the source"
create_bucket halina
wait_until 180 send_request PUT 'halina?tagging=' -f --data-binary '<Tagging><TagSet><Tag><Key>plan</Key><Value>free</Value></Tag></TagSet></Tagging>' ||
  fail_setup "tag the bucket"
create_backup
wait_until 180 run_cli migrate "$source" --file batch.txt || fail_setup "migrate"

losses=(first second)
[ -z "${CONTROL:-}" ] || losses=(second)
for loss in "${losses[@]}"; do
  stop_node_and_write_barrier 2 app-data
  start_storage_node 2
  lose_data_directories 1 2 3
  wait_until 180 restore_backup || fail_setup "restore the lost partitions"
  [ "$loss" = first ] || wait_until 180 send_request PUT halina/note -f --data-binary edited || fail_setup "write as the app"
  recover_data_directory 1
  wait_until 180 discard_replicas --missing || fail_setup "discard the returned replica"
  rm -rf old-storage-{2,3} restored-storage-1
done
wait_until 180 read_note && [ "$(cat note)" = edited ] || fail_setup "the note before --sync is \"$(cat note)\""
wait_until 180 sync_batch || fail_setup "run --sync: $(tail -n 1 sync.log)"
wait_until 180 read_note || fail_setup "read the note"
[ "$(cat note)" = edited ] && report_pass "the app's note remains"
report_fault "--sync replaced the app's note with \"$(cat note)\""
