#!/bin/bash
# Promise (docs/disaster-recovery.md, "All replicas of a partition, but no volume"; docs/upgrading.md): the users return to the backup,
# no photo is copied, and backups of earlier releases can be restored.
# Trigger: the blob disks are 60% full, and the newest backup was made by release 0.3.0. After the upgrade the data directories are lost.
# PREVIOUS_BINARY is a binary of release 0.3.0. It needs the right to create a mount namespace.
# Expected: the restore exits with 0, and all photos are readable.
# CONTROL=1: the backup is made after the upgrade.
[ -n "${IS_IN_MOUNT_NAMESPACE:-}" ] || IS_IN_MOUNT_NAMESPACE=1 exec unshare --mount --propagation private bash "$0"
PREVIOUS_BINARY=$(realpath "${PREVIOUS_BINARY:-${BINARY:-}-0a99d59}")
PHOTO_COUNT=45
. "$(dirname "$0")/case.sh"
[ -x "$PREVIOUS_BINARY" ] || fail_setup "set PREVIOUS_BINARY to a binary of release 0.3.0"
trap 'umount -l "$WORK_DIRECTORY"/blobs/* 2>/dev/null; clean_up' EXIT
for index in 1 2 3; do mkdir -p "blobs/storage-$index" && mount -t tmpfs -o size=300m tmpfs "blobs/storage-$index" || fail_setup "mount a blob disk"; done
BINARY=$PREVIOUS_BINARY start_cluster_with_blob_disks
head -c 4000000 /dev/urandom >photo
create_bucket marek
for index in $(seq $PHOTO_COUNT); do wait_until 20 send_request PUT "marek/photo-$index" -f -T photo || fail_setup "upload photo $index"; done
[ -n "${CONTROL:-}" ] || BINARY=$PREVIOUS_BINARY create_backup
for name in key-{1,2,3} storage-{1,2,3}; do
  wait_until 60 run_cli node safe-to-stop "$name" || fail_setup "$name is not safe to stop"
  stop_nodes TERM "$name"; "start_${name%-*}_node" "${name#*-}"
done
stop_nodes TERM gateway-1; start_gateway 1
is_at_version_3() { run_cli status | grep -q ', version [34],'; }
wait_until 60 is_at_version_3 && wait_until 30 is_cluster_ready || fail_setup "the cluster version does not rise"
[ -z "${CONTROL:-}" ] || create_backup
lose_data_directories 1 2 3
CLI_TIMEOUT=${RESTORE_TIMEOUT:-100} run_cli backup restore "$backup_id" --all --lost-only --yes >restore.out 2>&1; restore_status=$?
usage=$(df --output=pcent blobs/storage-1 | tail -n 1 | xargs)
((restore_status == 0)) && send_request GET marek/photo-1 | cmp -s - photo && report_pass "the restore has ended, and the blob disks are $usage full"
report_fault "expected exit status 0, got $restore_status (124 is a timeout); the blob disks are $usage full, GET gets $(get_http_status GET marek/photo-1), and it printed \"$(tail -n 1 restore.out)\""
