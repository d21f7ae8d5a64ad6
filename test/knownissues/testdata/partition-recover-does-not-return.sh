#!/bin/bash
# Promise (docs/membership.md, "Recovering from a surviving replica"): `partition recover` returns once the partitions with a survivor
# serve again, and exits with 1 if others have none.
# Trigger: five of six storage nodes restart on empty data directories, so 80 nearly empty partitions have one replica and 80 have none.
# Expected: the command returns within 90 s.
# CONTROL=1: the cluster has 8 partitions.
. "$(dirname "$0")/case.sh"
node_count=6
mkdir -p logs "$REPOSITORY"
run_cli init --dir secrets --partitions "$([ -n "${CONTROL:-}" ] && echo 8 || echo 160)" --storage-nodes "$node_count" --backup-repository "$REPOSITORY" \
  --key-nodes "$(for index in 1 2 3; do echo "key-$index=127.0.0.1:$((BASE_PORT + index))"; done | paste -sd,)" >/dev/null || fail_setup init
start_key_nodes
for index in $(seq "$node_count"); do start_storage_node "$index"; done
start_gateway 1; connect_to_cluster 2>/dev/null
for index in $(seq 60); do wait_until 20 create_user_with_note "user-$index" || fail_setup "create user-$index"; done
seq -f 'user-%g' 31 60 >erased-users
CLI_TIMEOUT=60 run_cli erase --file erased-users --yes --wait >erase.out 2>&1 || fail_setup "erase: $(tail -n 1 erase.out)"
create_backup
lose_data_directories 1 2 3 4 5
started_at=$SECONDS
CLI_TIMEOUT=90 run_cli partition recover --yes >recover.out 2>&1; recover_status=$?
((recover_status == 124)) || report_pass "it exited with $recover_status after $((SECONDS - started_at)) s: $(grep -c ^Recovered recover.out) recovered, $(grep -c 'cannot be recovered:' recover.out) without a survivor"
report_fault "expected partition recover to return within 90 s; $(run_cli partition list | grep -c recovering) partitions, each under 2 KiB, are still recovering"
