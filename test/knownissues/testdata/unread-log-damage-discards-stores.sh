#!/bin/bash
# Promise (docs/design/storage.md): a damaged value is served from another replica and copied again.
# Trigger: the storage nodes stop. On each, one bit flips in the log, in another note, and they start again.
# Expected: every note is readable, because each has two intact copies. CONTROL=1 flips no bit.
. "$(dirname "$0")/case.sh"
count_discarded_stores() { grep -l 'rejoining with an empty one' logs/storage-*.log | wc -l; }
can_read_notes() { local index; for index in $(seq 12); do send_request GET "halina/$index" -f -m 3 | cmp -s - note || return 1; done; }
has_outcome() { (($(count_discarded_stores) >= 2)) || can_read_notes; }
start_cluster
head -c 60000 /dev/urandom >note
wait_until 180 create_user_with_note halina || fail_setup "create the user"
for index in $(seq 12); do wait_until 180 send_request PUT "halina/$index" -f -T note || fail_setup "write note $index"; done
wait_until 180 is_cluster_ready || fail_setup "a replica lacks notes"
stop_nodes TERM storage-{1,2,3}
[ -n "${CONTROL:-}" ] || for index in 1 2 3; do flip_bit $((index * 130000)) "$(find_largest_file "data/storage-$index" '*.wal')"; done
start_storage_nodes
wait_until 180 has_outcome || fail_setup "the notes are unreadable, but $(count_discarded_stores) of 3 stores were discarded"
can_read_notes && report_pass "every note is readable"
report_fault "expected every note; $(count_discarded_stores) of 3 nodes have discarded their stores"
