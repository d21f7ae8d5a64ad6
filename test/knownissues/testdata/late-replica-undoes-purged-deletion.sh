#!/bin/bash
# Promise (docs/promises.md): the recovery of returned replicas undoes no deletion.
# Trigger: an object is created after the backup, and deleted while storage-3 is stopped. 102,000 further deletions make storage-1 purge
# the tombstone. After a restore, the disk of storage-1 returns and is discarded, and then that of storage-3 is recovered.
# Expected: the object stays deleted. CONTROL=1 omits the further deletions.
. "$(dirname "$0")/case.sh"
delete_absent_objects() { # BATCH_INDEX
  { echo '<Delete><Quiet>true</Quiet>'; printf "<Object><Key>absent-$1-%d</Key></Object>" {1..1000}; echo '</Delete>'; } >deletions.xml
  local digest
  digest=$(python3 -S -c 'import base64, hashlib; print(base64.b64encode(hashlib.md5(open("deletions.xml", "rb").read()).digest()).decode())')
  send_request POST 'halina?delete=' -f -m 120 -H "Content-MD5: $digest" --data-binary @deletions.xml >response && ! grep -q '<Error>' response
}
# A node sets this gauge after each reclamation pass.
has_first_node_reclaimed() { curl -fsm 5 "http://127.0.0.1:$((BASE_PORT + 51))/metrics" | grep -q '^shredstore_storage_index_bytes [1-9]'; }

PARTITION_COUNT=1 start_cluster_with_blob_disks
create_bucket halina
create_backup
stop_node_and_write_barrier 2 halina
wait_until 180 send_request PUT halina/diary -f --data-binary secret || fail_setup "write the diary"
start_storage_node 2
stop_node_and_write_barrier 3 halina
wait_until 180 send_request DELETE halina/diary -f || fail_setup "delete the diary"
[ -n "${CONTROL:-}" ] || for batch_index in {1..102}; do
  wait_until 300 delete_absent_objects "$batch_index" || fail_setup "delete batch $batch_index: $(head -c 300 response)"
done
stop_nodes TERM storage-1 && start_storage_node 1
wait_until 180 send_request PUT halina/barrier -f --data-binary barrier || fail_setup "write after the restart"
wait_until 180 has_first_node_reclaimed || fail_setup "storage-1 runs no reclamation pass"
stop_nodes TERM storage-{1,2}
for index in 1 2 3; do mv "data/storage-$index" "old-storage-$index" && start_storage_node "$index"; done
wait_until 180 restore_backup || fail_setup "restore the lost partition"

recover_data_directory 1
wait_until 180 discard_replicas || fail_setup "discard the returned replica"
wait_until 180 is_answered halina/diary && grep -q NoSuchKey response || fail_setup "the diary before the late replica: $(cat response)"
recover_data_directory 3
wait_until 180 is_answered halina/diary || fail_setup "GET of the diary gets no answer"
grep -q NoSuchKey response && report_pass "the diary stays deleted"
[ "$(cat response)" = secret ] || fail_setup "GET of the diary returns: $(cat response)"
report_fault "the deleted diary is back; recover says: $(tail -n 1 recover.out)"
