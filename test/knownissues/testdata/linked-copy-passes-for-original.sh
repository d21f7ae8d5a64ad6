#!/bin/bash
# Promise: on "a complete copy, in another directory" no seal key is destroyed, so the real repository still opens (docs/disaster-recovery.md).
# Trigger: the key nodes restart on a copy of the repository that is made of hard links, and a user is erased. CONTROL=1 uses cp -a.
. "$(dirname "$0")/case.sh"
start_cluster
create_user_with_note marek && create_user_with_note halina && sleep 3 || fail_setup "create the users"
stop_key_nodes TERM
if [ -n "${CONTROL:-}" ]; then cp -a "$REPOSITORY" clone; else cp -al "$REPOSITORY" clone; fi
mv "$REPOSITORY" "$REPOSITORY.unmounted" && mv clone "$REPOSITORY"
start_key_nodes
wait_until 30 is_key_service_serving || fail_setup "the key service does not serve"
CLI_TIMEOUT=8 run_cli erase halina --yes >/dev/null
wait_until 60 has_receipt halina
echo "on the copy: the erasure is $(get_erasure_state halina); $(run_cli status | grep -i archive)"
stop_key_nodes KILL; mount_repository
recover_key_directories || report_fault "expected the real repository to open; recover says: $(tail -n 1 recover.log)"
report_pass "the real repository opens"
