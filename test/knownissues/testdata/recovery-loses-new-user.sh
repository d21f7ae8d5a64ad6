#!/bin/bash
# Promise: a write is saved once it is acknowledged (brief; P1). The key archive exists to survive the loss of the key data directories.
# Trigger: the repository is unmounted. A user is created and writes a note. The key data directories are lost, the repository
# returns, and `key-service recover` runs. VARIANT=healthy keeps the repository, and kills the key nodes right after the acknowledgement.
# Expected: the creation is refused, or the note is readable after the recovery. CONTROL=1 lets the archive catch up before the loss.
. "$(dirname "$0")/case.sh"
start_cluster
wait_until 180 create_user_with_note marek && sleep 2 || fail_setup "create marek"
[ -n "${VARIANT:-}" ] || { unmount_repository; sleep 3; }
acknowledged_users=()
for user in user-{1..5}; do create_user_with_note "$user" && acknowledged_users+=("$user"); done
[ -n "${VARIANT:-}" ] || sleep 10
[ -z "${CONTROL:-}" ] || { [ -n "${VARIANT:-}" ] || mount_repository; sleep 8; }
stop_key_nodes KILL
[ ! -d "$REPOSITORY.unmounted" ] || mount_repository
recover_key_directories || fail_setup "recover: $(cat recover.log)"
cat recover.log
stop_nodes KILL gateway-1
start_key_nodes; start_gateway 1
wait_until 180 can_read_note marek || fail_setup "the recovered cluster does not serve"
lost_count=0
for user in "${acknowledged_users[@]}"; do wait_until 10 is_answered "$user/note"; can_read_note "$user" || { ((++lost_count)); lost_user=$user; }; done
((lost_count == 0)) && report_pass "all ${#acknowledged_users[@]} acknowledged notes are readable"
status=$(get_http_status GET "$lost_user/note")
echo "after a new CreateBucket ($(get_http_status PUT "$lost_user")): GET $(get_http_status GET "$lost_user/note"), listing $(get_http_status GET "$lost_user"), PUT $(get_http_status PUT "$lost_user/note" --data-binary new)"
report_fault "expected ${#acknowledged_users[@]} acknowledged notes after the recovery; $lost_count are lost, and GET answers $status"
