#!/usr/bin/env bash
# Usage: unshare --net measure.sh BINARY RATE [BENCH_ARGUMENT...]
#
# Runs the app workload on 3 key nodes, 3 storage nodes and GATEWAYS gateways, all 6 ms apart. The generator's own
# links have no delay. delayline must be in PATH. GENERATOR is the generator's binary. With STALL="0.04 0.06",
# the first gateway is stopped for 40 ms of every 100.
set -euo pipefail
binary=$1 rate=$2 gateway_count=${GATEWAYS:-24} host=10.0.0.2 seconds=${DURATION:-10}
shift 2
directory=$(mktemp -d)
trap 'kill -KILL $(jobs -p) $(cat "$directory"/*.pid); sleep 1; rm -rf "$directory"' EXIT
ip link set lo up
ip tuntap add delay0 mode tun
ip address add 10.0.0.1/24 dev delay0
ip link set delay0 up mtu 60000 txqueuelen 10000
delayline >"$directory/segments" &
delayline_pid=$!

start_nodes() {
	"$(dirname "$0")/../../deploy/scripts/start-nodes.sh" --binary "$binary" --host $host --run-dir "$directory" \
		--role "$1" --token-file "$directory/secrets/$1.token" "${@:2}"
}
export GOMAXPROCS=4
"$binary" init --dir "$directory/secrets" --storage-nodes 3 --partitions 9 --backup-repository none \
	--key-nodes "key-$host-0=$host:7000,key-$host-1=$host:7001,key-$host-2=$host:7002" >/dev/null
start_nodes key --count 3 --data-dir "$directory/data" --seal-dir "$directory/seals"
start_nodes storage --count 3 --data-dir "$directory/data"
start_nodes gateway --count "$gateway_count"
# shellcheck source=/dev/null
source "$directory/secrets/admin.env"
export AWS_ENDPOINT_URL=http://127.0.0.1:9000
SHREDSTORE_ENDPOINTS=$(seq --separator , --format http://127.0.0.1:%g 9000 $((8999 + gateway_count)))
export SHREDSTORE_ENDPOINTS
PATH=$(dirname "$binary"):$PATH "$(dirname "$0")/../../deploy/scripts/wait-for-replication.sh" 30 >/dev/null
"$binary" access-key create --permissions read,write,erase,admin >"$directory/bench.env" 2>/dev/null
# shellcheck source=/dev/null
source "$directory/bench.env"
export SHREDSTORE_TRUST=$directory/trust.json
"$binary" receipt trust >"$SHREDSTORE_TRUST" 2>/dev/null

# shellcheck disable=SC2016 # The fields belong to awk.
read_counters() {
	local role
	for role in gateway storage; do
		sed "s|.*|/proc/&/stat|" "$directory/$role"-*.pid | xargs awk -v role=$role '{ print "cpu_" role, ($14 + $15) * 10000 }'
	done
	seq --format http://127.0.0.1:%g/metrics 8100 8102 | xargs curl --silent | grep -E '^shredstore_wal_sync.*_(count|sum)'
	seq --format http://127.0.0.1:%g/metrics 8200 $((8199 + gateway_count)) | xargs curl --silent |
		sed -nE 's/^shredstore_s3_request_duration_seconds_count.* /requests /p; /^shredstore_(s3_stage.*_sum|gateway_key_cache_misses)/p'
	kill -USR1 $delayline_pid
}
start=$((EPOCHSECONDS + 13))
"${GENERATOR:-$binary}" bench --workload app --route-by-user --users 20000 --sessions 2000 --erasure-rate 0 --signup-rate 0 \
	--photo-rate 0 --photo-read-rate 0 --read-back 100 --rate "$rate" --warmup 6s --duration "${seconds}s" \
	--start-at "$(date --utc --date @$start +%FT%TZ)" "$@" >"$directory/bench.txt" 2>&1 &
bench_pid=$!
sleep $((start - 3 - EPOCHSECONDS))
if [[ -n ${STALL:-} ]]; then
	stalled_pid=$(<"$directory/gateway-$host-0.pid")
	while kill -STOP "$stalled_pid"; sleep "${STALL% *}"; kill -CONT "$stalled_pid"; do sleep "${STALL#* }"; done &
fi
sleep 3
read_counters >"$directory/before"
sleep $((seconds - 1))
read_counters >"$directory/after"
wait $bench_pid || tail -n 3 "$directory/bench.txt"
grep -E '^(write|read) ' "$directory/bench.txt"
tail -n 1 "$directory/segments" | tr ';' '\n' | awk '/^ ?port/ { print "segments_" $2, $3; print "acks_" $2, $6 }' >>"$directory/after"
awk '{ change[$1] += FILENAME ~ /after$/ ? $2 : -$2 }
	END {
		count = change["requests"]
		for (name in change) if ((value = change[name] / count * (name ~ /_sum/ ? 1000 : 1)) >= 0.002) printf "%s=%.3g\n", name, value
	}' "$directory/before" "$directory/after" | sed -E 's/shredstore_|gateway_key_cache_|_total|_duration_seconds|_sum\{stage="|"\}|://g; s/s3_stage/ms_/' | sort | xargs
