#!/bin/bash
# Promise (docs/lifecycle.md): removing a rule does not bring back what has expired.
# Trigger: DeleteBucketLifecycle is proposed just before midnight while both followers are paused. The object expires at
# midnight and is read, and then the followers resume.
# Expected: no 200 follows a 404. CONTROL=1 pauses no node. REMOVES_TAG=1 sends DeleteObjectTagging instead.
. "$(dirname "$0")/case.sh"
BUCKETS=(user-{1..20})
declare -A SOCKETS=()
MIDNIGHT=$(date -u -d '+2 days' +%FT00:00:00Z)
FILTER='' REMOVED_RESOURCE='?lifecycle='
[ -z "${REMOVES_TAG:-}" ] || FILTER='<Tag><Key>trash</Key><Value>1</Value></Tag>' REMOVED_RESOURCE='/note?tagging='
RULE="<Rule><ID>r</ID><Status>Enabled</Status><Filter>$FILTER</Filter><Expiration><Date>$MIDNIGHT</Date></Expiration></Rule>"
sleep_until() { # MILLISECONDS after MIDNIGHT by the cluster's clock
  local delay_milliseconds=$(((midnight_seconds - CLOCK_OFFSET) * 1000 + $1 - ${EPOCHREALTIME/[.,]/} / 1000))
  ((delay_milliseconds <= 0)) || sleep "${delay_milliseconds}e-3"
}
start_requests() { # SUFFIX GATEWAY_INDEX: sends each bucket's recorded request without waiting for its response.
  local bucket request socket
  for bucket in "${BUCKETS[@]}"; do
    IFS= read -rd '' request <"$bucket.$1"
    exec {socket}<>"/dev/tcp/127.0.0.1/$((BASE_PORT + 29 + $2))"
    printf %s "$request" >&"$socket"
    SOCKETS[$bucket]=$socket
  done
}
find_leader() { leader=$(run_cli partition list --json | query_json 'd["partitions"][0]["preferred_leader"]'); }
midnight_seconds=$(date -u -d "$MIDNIGHT" +%s)
set_cluster_clock "@$((midnight_seconds - 20))"
PARTITION_COUNT=1 start_cluster
for bucket in "${BUCKETS[@]}"; do
  create_bucket "$bucket"
  wait_until 180 send_request PUT "$bucket?lifecycle=" -f --data-binary "<LifecycleConfiguration>$RULE</LifecycleConfiguration>" &&
    wait_until 180 send_request PUT "$bucket/note" -f -H 'x-amz-tagging: trash=1' --data-binary note || fail_setup "write the rule and the object of $bucket"
  record_request "$bucket.removal" DELETE "$bucket$REMOVED_RESOURCE"
  record_request "$bucket.lookup" GET "$bucket/note"
done
start_gateway 2
for bucket in "${BUCKETS[@]}"; do
  AWS_ENDPOINT_URL=http://127.0.0.1:$((BASE_PORT + 31)) wait_until 180 is_answered "$bucket/note" || fail_setup "gateway-2 does not serve $bucket"
done
wait_until 180 find_leader || fail_setup "find the leader"
follower_ids=()
for name in storage-{1,2,3}; do [ "$name" = "$leader" ] || follower_ids+=("${PROCESS_IDS[$name]}"); done

sleep_until -100
start_requests removal 1
[ -n "${CONTROL:-}" ] || kill -STOP "${follower_ids[@]}"
sleep_until 20
start_requests lookup 2
sleep_until 120
kill -CONT "${follower_ids[@]}"
sleep 3
for bucket in "${BUCKETS[@]}"; do
  read -rt 10 _ status _ <&"${SOCKETS[$bucket]}" && [ "$status" = 404 ] && [ "$(get_http_status GET "$bucket/note")" = 200 ] &&
    report_fault "GET $bucket/note got 404 after its expiry, and gets 200 after DELETE $bucket$REMOVED_RESOURCE"
done
report_pass "no expired object is readable again"
