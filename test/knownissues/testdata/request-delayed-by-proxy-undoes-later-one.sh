#!/bin/bash
# Promise (docs/schedules.md): a hold lasts until a later request releases it.
# Trigger: a proxy answers a release with 504, and delivers it after the hold was set again. The first client's clock is 2 minutes ahead.
# Expected: the user stays held. CONTROL=1 puts that clock 2 seconds behind.
. "$(dirname "$0")/case.sh"
USERS='{"users": ["halina"]}'
set_hold() { wait_until 180 send_request POST _shredstore/v1/holds -f --data-binary "$USERS" || fail_setup "set the hold"; }
create_hold_key() { run_cli access-key create --permissions write,hold >hold.env; }
start_cluster
wait_until 180 create_hold_key && . ./hold.env || fail_setup "create the access key"
create_bucket halina
set_hold
[ -n "${CONTROL:-}" ] && offset_seconds=-2 || offset_seconds=120
PATH=$(dirname "$(create_shifted_program "$offset_seconds" "$(command -v curl)")"):$PATH \
  record_request release POST _shredstore/v1/hold-releases --data-binary "$USERS"
set_hold
status=$(deliver_request release)
wait_until 180 send_request POST _shredstore/v1/schedules -f --data-binary "$USERS" -o schedule.json || fail_setup "read the schedule"
[ "$(query_json 'd["users"][0].get("held")' <schedule.json)" = True ] && report_pass "the delayed release got $status, and the user is held"
report_fault "expected a hold; the delayed release got $status and removed it"
