#!/bin/bash
# Promise (docs/backups.md, Returned replicas): `partition returned recover` repeats the deletions that the backup lacked.
# Trigger: a version is tagged before a backup and deleted after it. After the restore, a client writes another version,
# and the backup's record files are removed.
# Expected: recover deletes the tagged version and exits with 0. CONTROL=1 keeps those files.
. "$(dirname "$0")/case.sh"

PARTITION_COUNT=1 start_cluster_with_blob_disks
create_versioned_bucket halina
put_version halina/note first
first_version_id=$version_id
wait_until 180 send_request PUT 'halina/note?tagging=' -f \
  --data-binary '<Tagging><TagSet><Tag><Key>color</Key><Value>red</Value></Tag></TagSet></Tagging>' || fail_setup "tag the first version"
create_backup
wait_until 180 send_request DELETE "halina/note?versionId=$first_version_id" -f || fail_setup "delete the first version"
wait_until 180 run_cli node safe-to-stop storage-2 || fail_setup "storage-1 has not caught up"
stop_nodes TERM storage-2
# The majority for this write includes storage-1, which therefore has the deletion.
put_version halina/barrier barrier
start_storage_node 2
lose_data_directories 1 2 3
wait_until 180 restore_backup || fail_setup "restore the lost partitions"
put_version halina/note second
[ -n "${CONTROL:-}" ] || rm "$REPOSITORY"/records/*/*/*"$backup_id"*.records || fail_setup "the backup has no record file"

recover_data_directory 1
grep -q 'may have been changed or deleted later' recover.out && report_fault "recover says: $(tail -n 1 recover.out)"
wait_until 180 is_answered "halina/note?versionId=$first_version_id" || fail_setup "GET of the first version gets no answer"
grep -q NoSuchVersion response || fail_setup "recover has succeeded, but GET of the first version returns: $(cat response)"
report_pass "recover has repeated the deletion"
