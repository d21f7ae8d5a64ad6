#!/bin/bash
# Promise (docs/promises.md, P1): a restore of a lost partition serves no user half restored, and an object whose chunks are lost gets 503, never 404.
# Trigger: one byte of a photo's file in the repository is flipped. Every storage node loses its disks, and the backup is restored.
# Expected: the photo gets 503, or `damage list` names it.
# CONTROL=1: the repository is intact.
. "$(dirname "$0")/case.sh"
start_cluster_with_blob_disks
head -c 500000 /dev/urandom >photo
create_bucket marek
send_request PUT marek/note -f --data-binary "note of marek" && send_request PUT marek/photo -f -T photo || fail_setup "write the objects"
create_backup
[ -n "${CONTROL:-}" ] || python3 -c '
import sys
with open(sys.argv[1], "r+b") as file:
    file.seek(1000); value = file.read(1)[0]; file.seek(1000); file.write(bytes([value ^ 1]))' "$(find "$REPOSITORY/blobs" -type f | head -n 1)" || fail_setup "damage the file"
stop_nodes KILL storage-{1,2,3} 2>/dev/null
rm -rf data/storage-* blobs
for index in 1 2 3; do start_storage_node $index; done
sleep 6
CLI_TIMEOUT=90 run_cli backup restore "$backup_id" --all --lost-only --yes >restore.out 2>&1; restore_status=$?
wait_until 15 can_read_note marek || report_pass "the user is not served"
http_status=$(get_http_status GET marek/photo)
[ "$http_status" = 404 ] || report_pass "the photo gets $http_status"
run_cli damage list >damage.out 2>&1; damage_status=$?
CLI_TIMEOUT=90 run_cli backup restore "$backup_id" --all --lost-only --yes >repeat.out 2>&1; repeat_status=$?
tail -n 3 restore.out
report_fault "expected 503 for the photo, got 404 while the note gets 200; the restore exited with $restore_status, its repetition with $repeat_status, and damage list with $damage_status"
