#!/bin/bash
# Promise (docs/reference/commands.md): `damage list` lists the objects that cannot be read.
# Trigger: one bit of a photo flips on every replica, and nothing reads the photo.
# Expected: `damage list` names the photo. It is a race with the scrub. CONTROL=1 reads it first.
. "$(dirname "$0")/case.sh"
list_damage() { run_cli damage list halina >damage.out 2>&1 || grep -q photo damage.out; }
is_photo_unreadable() { [ "$(send_request GET halina/photo -o /dev/null -w '%{http_code}')" = 503 ]; }
list_chunk_files() { find data/storage-*/blobs -name '*.chunks' -size +190k; }
has_three_copies() { (($(list_chunk_files | wc -l) >= 3)); }
start_cluster
head -c 200000 /dev/urandom >photo
wait_until 180 create_user_with_note halina && wait_until 180 send_request PUT halina/photo -f -T photo || fail_setup "upload the photo"
wait_until 180 has_three_copies || fail_setup "the photo lacks a replica: $(find data/storage-*/blobs -type f -size +1k)"
while read -r path; do flip_bit 30000 "$path"; done < <(list_chunk_files)
[ -z "${CONTROL:-}" ] || { is_photo_unreadable; sleep 5; }
wait_until 180 list_damage || fail_setup "damage list: $(tail -n 1 damage.out)"
grep -q photo damage.out && report_pass "damage list names the photo"
is_photo_unreadable || report_pass "the photo is readable"
report_fault "damage list exited with 0, but the photo gets 503"
