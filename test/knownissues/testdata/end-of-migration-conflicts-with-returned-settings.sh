#!/bin/bash
# Promise (docs/backups.md, Returned replicas): `partition returned recover` repeats bucket settings unless both sides changed them.
# Trigger: a migrated user is backed up, and then enables versioning. After the restore, the app's first write ends the migration.
# Expected: recover enables versioning and exits with 0. CONTROL=1 leaves that write out.
. "$(dirname "$0")/case.sh"
restore_backup() { CLI_TIMEOUT=600 run_cli backup restore "$backup_id" --all --lost-only --yes && wait_until 180 is_cluster_ready; }

PARTITION_COUNT=1 start_cluster_with_blob_disks
export SHREDSTORE_SOURCE_ACCESS_KEY_ID=$AWS_ACCESS_KEY_ID SHREDSTORE_SOURCE_SECRET_ACCESS_KEY=$AWS_SECRET_ACCESS_KEY
create_bucket app-data
wait_until 180 send_request PUT app-data/users/halina/note -f --data-binary draft || fail_setup "fill the source"
CLI_TIMEOUT=600 wait_until 180 run_cli migrate "s3://app-data/users?endpoint=$AWS_ENDPOINT_URL" || fail_setup "migrate"
create_backup
create_versioned_bucket halina
wait_until 180 run_cli node safe-to-stop storage-2 || fail_setup "storage-1 has not caught up"
stop_nodes TERM storage-2
# The majority for this write includes storage-1, which therefore has the settings.
wait_until 180 send_request PUT app-data/barrier -f --data-binary barrier || fail_setup "write the barrier"
start_storage_node 2
lose_data_directories 1 2 3
wait_until 180 restore_backup || fail_setup "restore the lost partitions"
[ -n "${CONTROL:-}" ] || wait_until 180 send_request PUT halina/photo -f --data-binary photo || fail_setup "write as the app"

recover_first_data_directory
grep -q 'may have been changed or deleted later' recover.out && report_fault "recover says: $(tail -n 1 recover.out)"
wait_until 180 is_answered 'halina?versioning=' || fail_setup "GET of the versioning gets no answer"
grep -q Enabled response || fail_setup "recover has succeeded, but the versioning is: $(cat response)"
report_pass "recover has repeated the settings"
