#!/bin/bash
# Promise (docs/backups.md, Returned replicas): `partition returned recover` merges versions by their ID.
# Trigger: a partition is restored twice from one backup, and a client writes a version before each loss. The first loss's disk returns first.
# Expected: recover adds both versions. CONTROL=1 returns the second loss's disk first.
. "$(dirname "$0")/case.sh"
require_version() { # NAME
  wait_until 180 is_answered "halina/note?versionId=${version_ids[$1]}" || fail_setup "GET of the $1 version gets no answer"
  [ "$(cat response)" = "$1" ] || fail_setup "GET of the $1 version returns: $(cat response)"
}

PARTITION_COUNT=1 start_cluster_with_blob_disks
create_versioned_bucket halina
put_version halina/note original
create_backup
declare -A version_ids
for name in first second; do
  wait_until 180 run_cli node safe-to-stop storage-2 || fail_setup "storage-2 is not safe to stop"
  stop_nodes TERM storage-2
  # The majority for this write includes storage-1.
  put_version halina/note $name
  version_ids[$name]=$version_id
  start_storage_node 2
  lose_data_directories 1 2 3
  mv old-storage-1 "$name-storage-1" && rm -rf old-storage-{2,3}
  wait_until 180 restore_backup || fail_setup "restore the lost partitions"
done

names=(first second)
[ -z "${CONTROL:-}" ] || names=(second first)
mv "${names[0]}-storage-1" old-storage-1
recover_data_directory 1
require_version "${names[0]}"
wait_until 180 discard_replicas || fail_setup "discard the returned replica"
mv "${names[1]}-storage-1" old-storage-1 && rm -rf restored-storage-1
recover_data_directory 1
require_version "${names[0]}"
grep -q 'may have been changed or deleted later' recover.out && report_fault "recover says: $(tail -n 1 recover.out)"
require_version "${names[1]}"
report_pass "recover has added both versions"
