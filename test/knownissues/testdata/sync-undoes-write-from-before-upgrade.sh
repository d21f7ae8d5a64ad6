#!/bin/bash
# Promise (docs/migration.md): migrate never reverts or deletes what a client wrote to Shredstore.
# Trigger: release 0.4.0 (VERSION3_BINARY) migrates a batch, and the app overwrites a note. After the upgrade the batch's
# `--sync --file` runs again. Expected: the app's note stays. CONTROL=1 writes the note after the upgrade.
. "$(dirname "$0")/case.sh"
[ -x "${VERSION3_BINARY:-}" ] || fail_setup "set VERSION3_BINARY to a binary of release 0.4.0"
write_note() { wait_until 180 send_request PUT halina/note -f --data-binary edited || fail_setup "write as the app"; }
read_note() { send_request GET halina/note -f >note; }
# The run ends with a refusal or with success. Any other error, such as a 503, decides nothing.
sync_batch() { run_cli migrate "$source" --sync --yes --file batch.txt >sync.log 2>&1 || grep -q 'Another client has written' sync.log; }

PARTITION_COUNT=1 BINARY=$VERSION3_BINARY start_cluster_with_blob_disks
export SHREDSTORE_SOURCE_ACCESS_KEY_ID=$AWS_ACCESS_KEY_ID SHREDSTORE_SOURCE_SECRET_ACCESS_KEY=$AWS_SECRET_ACCESS_KEY
source="s3://app-data/users?endpoint=$AWS_ENDPOINT_URL"
echo halina >batch.txt
create_bucket app-data
wait_until 180 send_request PUT app-data/users/halina/note -f --data-binary draft || fail_setup "fill the source"
BINARY=$VERSION3_BINARY wait_until 180 run_cli migrate "$source" --file batch.txt || fail_setup "migrate with release 0.4.0"
[ -n "${CONTROL:-}" ] || write_note
for name in key-{1,2,3} storage-{1,2,3}; do
  wait_until 180 run_cli node safe-to-stop "$name" || fail_setup "$name is not safe to stop"
  stop_nodes TERM "$name"
  "start_${name%-*}_node" "${name#*-}"
done
stop_nodes TERM gateway-1 && start_gateway 1
wait_until 180 is_at_version_4 || fail_setup "the cluster version does not rise"
sleep 3
[ -z "${CONTROL:-}" ] || write_note
wait_until 180 sync_batch || fail_setup "run --sync: $(tail -n 1 sync.log)"
wait_until 180 read_note || fail_setup "read the note"
[ "$(cat note)" = edited ] && report_pass "the app's note remains"
report_fault "--sync replaced the app's note with \"$(cat note)\""
