#!/bin/bash
# Promise (docs/guide/batches.md): a batch takes effect at one instant or not at all.
# Trigger: after a backup, one batch deletes a note and updates the index. The user is then restored.
# Expected: the note and the index are both from before the batch, or both from after it.
. "$(dirname "$0")/case.sh"
start_cluster
wait_until 180 create_user_with_note halina && send_request PUT halina/index -f --data-binary old || fail_setup "write the note and the index"
CLI_TIMEOUT=180 run_cli backup create >/dev/null 2>&1 || fail_setup "create a backup"
backup_id=$(run_cli backup list | grep -Eom1 '[0-9]{8}T[0-9.]+Z') || fail_setup "list the backups"
batch='{"operations": [{"type": "delete", "key": "note"}, {"type": "put", "key": "index", "body": "bmV3"}]}'
send_request POST 'halina?batch=' -f -H 'content-type: application/json' --data-binary "$batch" >/dev/null || fail_setup "run the batch"
CLI_TIMEOUT=180 run_cli backup restore "$backup_id" --user halina --yes || fail_setup "restore the user"
index=$(send_request GET halina/index -f) || fail_setup "read the index"
if send_request GET halina/note -f >/dev/null && [ "$index" = new ]; then
  report_fault "the note is from before the batch, and the index from after it"
fi
report_pass "the restore has not split the batch"
