#!/bin/bash
# Promise (docs/backups.md, Restoring): a restore keeps an object that exists, and `--range` adds what damage has left out.
# Trigger: of three backups, the second is damaged, and has the deletion of a version that the first holds.
# Lost partitions are restored from the third, and then the reported ranges from the first.
# Expected: the version stays deleted. CONTROL=1 puts the deletion into the third backup.
. "$(dirname "$0")/case.sh"
delete_first_version() { wait_until 180 send_request DELETE "halina/note?versionId=$first_version_id" -f || fail_setup "delete the first version"; }

PARTITION_COUNT=1 start_cluster_with_blob_disks
create_versioned_bucket halina
put_version halina/note first
first_version_id=$version_id
create_backup
first_backup_id=$backup_id
put_version halina/note second
[ -n "${CONTROL:-}" ] || delete_first_version
create_backup
damaged_backup_id=$backup_id
put_version halina/note third
[ -z "${CONTROL:-}" ] || delete_first_version
create_backup
rm "$REPOSITORY"/records/*/*/*"$damaged_backup_id"*.records || fail_setup "the second backup has no record file"
lose_data_directories 1 2 3
restore_damaged_backup
CLI_TIMEOUT=90 wait_until 180 run_cli backup restore "$first_backup_id" --range "$damaged_ranges" --yes || fail_setup "restore the ranges"

wait_until 180 is_answered "halina/note?versionId=$first_version_id" || fail_setup "GET of the first version gets no answer"
[ "$(cat response)" = first ] && report_fault "the deleted version is readable again"
grep -q NoSuchVersion response || fail_setup "GET of the first version: $(cat response)"
report_pass "the version stays deleted"
