#!/bin/bash
# Promise (docs/backups.md, "The start of a restore"): a restore undoes no request that follows its acceptance. The manual excepts this case.
# Trigger: a partition has no majority when `restore --overwrite` is submitted, and serves waiting writes as soon as it has one again.
# Expected: every write that was sent after `status` had listed the job is kept.
. "$(dirname "$0")/case.sh"
names=(note-{1..40})
write_objects() { # BODY: lists the acknowledged writes in BODY.log.
  local name writer_ids=()
  for name in "${names[@]}"; do
    { send_request PUT "halina/$name" -f --data-binary "$1" && echo "$name"; } >>"$1.log" &
    writer_ids+=($!)
  done
  wait "${writer_ids[@]}"
}
read_backup_id() { backup_id=$(run_cli backup list | grep -oE '^[0-9]{8}T[0-9.]+Z'); }
is_restore_starting() { CLI_TIMEOUT=20 run_cli status | grep -q 'not started'; }

PARTITION_COUNT=1 start_cluster
wait_until 180 create_user_with_note halina || fail_setup "create a user"
write_objects old
CLI_TIMEOUT=180 run_cli backup create >/dev/null 2>&1 || fail_setup "backup create"
wait_until 180 read_backup_id || fail_setup "list the backups"
kill -STOP "${PROCESS_IDS[storage-2]}" "${PROCESS_IDS[storage-3]}"
CLI_TIMEOUT=300 run_cli backup restore "$backup_id" --user halina --overwrite --yes >restore.out 2>&1 &
restore_id=$!
wait_until 60 is_restore_starting || fail_setup "status lists no restore that has not started: $(tail -n 1 restore.out)"
write_objects new &
writes_id=$!
sleep 1
kill -CONT "${PROCESS_IDS[storage-2]}" "${PROCESS_IDS[storage-3]}"
wait "$writes_id"
wait "$restore_id" || fail_setup "restore: $(tail -n 1 restore.out)"
undone_count=0
while read -r name; do
  [ "$(send_request GET "halina/$name")" != old ] || undone_count=$((undone_count + 1))
done <new.log
((undone_count == 0)) && report_pass "the restore undid none of $(wc -l <new.log) acknowledged writes"
report_fault "the restore undid $undone_count of $(wc -l <new.log) acknowledged writes"
