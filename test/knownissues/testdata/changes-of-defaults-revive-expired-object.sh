#!/bin/bash
# Promise (docs/lifecycle.md): removing a rule does not bring back what has expired.
# Trigger: an object expires by a default rule, and the defaults change 80 times before a sweep or a storage node deletes it.
# Expected: the object stays absent. CONTROL=1 changes them twice.
. "$(dirname "$0")/case.sh"
set_default_rule() { # PREFIX
  wait_until 180 send_request POST _shredstore/v1/bucket-defaults -f --data-binary \
    '{"Rules": [{"ID": "r", "Status": "Enabled", "Filter": {"Prefix": "'"$1"'"}, "Expiration": {"Date": "2020-01-01T00:00:00Z"}}]}' ||
    fail_setup "set the default rule for the prefix $1"
}
[ -n "${CONTROL:-}" ] && change_count=2 || change_count=80
start_cluster
# These users prolong each sweep, which starts again after every change.
echo "{\"users\": [$(seq -s , -f '"user-%g"' 10000)]}" >users.json
wait_until 180 send_request POST _shredstore/v1/users -f --data-binary @users.json || fail_setup "create the users"
set_default_rule note
sleep 2
expired_paths=()
for path in user-{1..10000..500}/note; do
  send_request PUT "$path" -f --data-binary note && [ "$(get_http_status GET "$path")" = 404 ] && expired_paths+=("$path")
done
for index in $(seq "$change_count"); do set_default_rule "other-$index"; done
sleep 2
for path in "${expired_paths[@]}"; do
  [ "$(get_http_status GET "$path")" = 200 ] && report_fault "GET $path got 404, and gets 200 after $change_count changes of the defaults"
done
report_pass "the expired objects stay absent"
