#!/bin/bash
# Promise (docs/membership.md): the replicas of a dead node are rebuilt elsewhere after the repair delay.
# Trigger: storage-2 is dead, storage-1 advertises a closed port, storage-3 returns, and two nodes join.
# Expected: no partition keeps storage-2. CONTROL=1 advertises the port that storage-1 listens on.
. "$(dirname "$0")/case.sh"
set_repair_delay() { wait_until 180 run_cli policy --repair-delay "$1" || fail_setup "set the repair delay to $1"; }
write_objects() { # KEY
  local index
  for index in {1..16}; do wait_until 180 send_request PUT "user-$index/$1" -f --data-binary "$1" || fail_setup "write user-$index/$1"; done
}
has_no_dead_replica() { run_cli partition list >partitions && ! grep -q storage-2 partitions; }

PARTITION_COUNT=6 start_cluster_with_blob_disks
set_repair_delay 3600s
for index in {1..16}; do create_bucket "user-$index"; done
write_objects first
wait_until 180 run_cli node safe-to-stop storage-3 || fail_setup "storage-3 is not safe to stop"
stop_nodes KILL storage-3
write_objects second
advertised_port=$((BASE_PORT + 25))
[ -z "${CONTROL:-}" ] || advertised_port=$((BASE_PORT + 11))
stop_nodes KILL storage-1 storage-2
start_storage_node 1 --advertise "127.0.0.1:$advertised_port"
for index in 3 4 5; do start_storage_node $index; done
sleep 8
set_repair_delay 4s
wait_until 60 has_no_dead_replica && report_pass "storage-2 has been replaced in every partition"
report_fault "storage-2 is still a member 60 s after the repair delay: $(run_cli status | tr -s ' ' | grep -m 1 '^Partition ')"
