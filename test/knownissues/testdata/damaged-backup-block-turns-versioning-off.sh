#!/bin/bash
# Promise (docs/backups.md, docs/lifecycle.md): a damaged block of a backup costs the objects in it; bucket settings come from the backup if they
# were lost with the partition; and with versioning, an overwrite keeps the previous version.
# Trigger: one byte of the backup is damaged in the block that has the settings of a versioned bucket, and all storage nodes lose their disks.
# Expected: after the restore, an overwrite of an intact object is refused, or keeps the previous version. CONTROL=1 damages nothing.
. "$(dirname "$0")/case.sh"
start_cluster
send_request PUT halina -f && send_request PUT 'halina?versioning=' -f --data-binary '<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>' ||
  fail_setup "create a versioned bucket"
head -c 20000 /dev/urandom >body
for index in $(seq 30); do send_request PUT "halina/note-$index" -f --data-binary @body || fail_setup "write note-$index"; done
backup_id=$(run_cli backup create --json | query_json 'd["id"]') || fail_setup "backup create"
records_file=$(find repository/records -name '*.records' -printf '%s %p\n' | sort -n | tail -n 1 | cut -d ' ' -f 2)
[ "${CONTROL:-}" = 1 ] || python3 -c 'import sys; f = open(sys.argv[1], "r+b"); f.seek(2000); b = f.read(1); f.seek(2000); f.write(bytes([b[0] ^ 1]))' "$records_file"
stop_nodes KILL storage-1 storage-2 storage-3
rm -rf data/storage-*
start_storage_nodes
restore_lost_partitions() { CLI_TIMEOUT=90 run_cli backup restore "$backup_id" --all --lost-only --yes >restore.log 2>&1; grep -qi 'restored [1-9]' restore.log; }
sleep 5
wait_until 60 restore_lost_partitions || fail_setup "the restore imported nothing: $(cat restore.log)"
for index in $(seq 30); do [ "$(get_http_status GET "halina/note-$index")" = 200 ] && break; done
cmp -s response body || report_pass "the user is not served"
versioning=$(send_request GET 'halina?versioning=' | grep -o Enabled)
[ "$(get_http_status PUT "halina/note-$index" --data-binary new)" = 200 ] || report_pass "the overwrite was refused"
version_count=$(send_request GET "halina?prefix=note-$index&versions=" | grep -o "<Key>note-$index</Key>" | wc -l)
((version_count == 2)) && report_pass "the overwrite kept the previous version"
report_fault "expected versioning Enabled and 2 versions of note-$index; got versioning \"$versioning\" and $version_count version; the restore said: $(tr '\n' ' ' <restore.log | cut -c1-200)"
