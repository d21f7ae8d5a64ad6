#!/bin/bash
# Promise (docs/lifecycle.md): a version that had expired before the backup began stays expired.
# Trigger: a new default rule expires a note. The gateway that claimed its sweep is killed, so the sweep waits for a minute, and
# a backup runs meanwhile. Expected: a restore does not bring the note back. CONTROL=1 waits for the sweep before the backup.
. "$(dirname "$0")/case.sh"
set_default_expiration() { # JSON_MEMBER
  echo "{\"Rules\":[{\"ID\":\"r\",\"Status\":\"Enabled\",\"Filter\":{\"Prefix\":\"\"},\"Expiration\":{$1}}]}" >defaults.json
  wait_until 180 run_cli bucket-defaults set defaults.json --yes || fail_setup "set the default expiration $1"
}
is_sweep_done() { send_request GET _shredstore/v1/bucket-defaults | grep -q '"applying":false'; }
has_expiration() { send_request GET halina/note -f -D - | grep -qi '^x-amz-expiration'; }
is_expired() { [ "$(get_http_status GET halina/note)" = 404 ]; }

PARTITION_COUNT=1 start_cluster_with_blob_disks
wait_until 180 create_user_with_note halina || fail_setup "write the note"
set_default_expiration '"Days":3650'
wait_until 180 has_expiration || fail_setup "the first rule does not apply"
wait_until 300 is_sweep_done || fail_setup "the first sweep does not end"
stop_nodes TERM storage-{1,2,3}
set_default_expiration '"Date":"2020-01-01T00:00:00Z"'
sleep 3
stop_nodes KILL gateway-1
for index in 1 2 3; do start_storage_node $index; done
start_gateway 1
wait_until 180 is_cluster_ready || fail_setup "the cluster is not ready after the restart"
wait_until 180 is_expired || fail_setup "the second rule does not expire the note"
[ -z "${CONTROL:-}" ] || wait_until 300 is_sweep_done || fail_setup "the second sweep does not end"
create_backup
CLI_TIMEOUT=600 wait_until 300 run_cli backup restore "$backup_id" --user halina --yes || fail_setup "restore the user"
wait_until 180 is_answered halina/note || fail_setup "GET of the note gets no answer"
grep -q NoSuchKey response && report_pass "the note stays expired"
grep -q 'note of halina' response || fail_setup "GET of the note returns: $(cat response)"
report_fault "a note that got 404 before the backup began is readable after the restore"
