#!/bin/bash
# Promise (docs/backups.md): `partition returned recover` brings back the writes that only returned replicas hold.
# Trigger: a versioned object gets a version after the backup, and another after the restore.
# Expected: both versions exist, or recover exits with 1. CONTROL=1 writes nothing after the restore.
. "$(dirname "$0")/case.sh"
start_cluster_with_blob_disks
create_bucket marek; enable_versioning marek
create_backup
version_id=$(send_request PUT marek/diary -f --data-binary first -w '%header{x-amz-version-id}') || fail_setup "write the first version"
sleep 2
lose_data_directories 1 2 3
restore_lost_partitions
[ -n "${CONTROL:-}" ] || wait_until 30 send_request PUT marek/diary -f --data-binary second || fail_setup "write the second version"
return_data_directories 1 2
run_cli partition returned recover --yes || report_pass "recover exits with 1"
[ "$(send_request GET "marek/diary?versionId=$version_id")" = first ] && report_pass "the first version was recovered"
report_fault "expected the first version; recover exited with 0, and GET gets $(get_http_status GET "marek/diary?versionId=$version_id")"
