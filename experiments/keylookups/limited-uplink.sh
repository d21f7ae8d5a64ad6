#!/usr/bin/env bash
# Usage: unshare --map-root-user --net limited-uplink.sh KEYLOOKUPS_BINARY MB_PER_SECOND [ERASURE_RATE]
#
# Measures key lookups during an erasure wave, while everything that the key leader
# sends passes one rate-limited FIFO queue. journal/leader-uplink.md has the results.
set -euo pipefail
# shellcheck source=scripts/lib/cluster.sh
source "$(dirname "$0")/../../scripts/lib/cluster.sh"
# shellcheck source=scripts/lib/measure.sh
source "$(dirname "$0")/../../scripts/lib/measure.sh"

keylookups=$1 megabytes_per_second=$2 erasure_rate=${3:-3600} user_count=500000 seconds=12
users=(--users "$user_count" --user-prefix bench-a)

# measure_lookups SECONDS sends 4,000 lookups per second.
measure_lookups() {
	"$keylookups" -token-file "$directory/cluster/tokens/gateway.token" -users "$user_count" -concurrency 2000 -interval 500ms -duration "$1s"
}

add_filter() { tc filter add dev lo parent 1: protocol ip prio 1 u32 "$@" flowid 1:1; }

# limit_uplink selects the listening ports of the leader and the connections that it dialed.
limit_uplink() {
	local pid state source destination
	pid=$(get_node_field "$("$binary" status --json | jq -r .key_service.leader)" pid)
	tc qdisc add dev lo root handle 1: htb
	tc class add dev lo parent 1: classid 1:1 htb rate "${megabytes_per_second}mbps" burst 128k cburst 128k quantum 65536
	tc qdisc add dev lo parent 1:1 bfifo limit 32m
	ss --tcp --all --numeric --processes | grep "pid=$pid," | while read -r state _ _ source destination _; do
		if [[ $state == LISTEN ]]; then
			add_filter match ip sport "${source##*:}" 0xffff
		else
			add_filter match ip sport "${source##*:}" 0xffff match ip dport "${destination##*:}" 0xffff
		fi
	done
}

if [[ -n $(ip link show up) ]]; then
	echo "$0 must run in a new network namespace" >&2
	exit 2
fi
ip link set lo up
ip route replace local 127.0.0.1 dev lo table local congctl "${CONGESTION_CONTROL:-bbr}"
start_cluster
output_directory=$directory
run_bench "${users[@]}" --setup-only >/dev/null 2>&1
run_bench --users 2000 --rate 100 --warmup 0s --duration 1s >/dev/null 2>&1 # opens the connections for fences
limit_uplink
{
	echo "until 2 s into the wave: $(measure_lookups 4)"
	echo "rest of the wave: $(measure_lookups $((seconds - 2)))"
	tc -s class show dev lo | awk -v seconds="$seconds" '/Sent/ { printf "uplink %.1f MB/s\n", $2 / seconds / 1e6 }'
} &
run_bench "${users[@]}" --skip-user-creation --rate 100 --erasure-rate "$erasure_rate" --warmup 0s --duration "${seconds}s" \
	--start-at "$(date --utc --date '2 seconds' +%FT%T.%NZ)" --read-back 100 2>&1 | grep -i 'receipt\|erasure'
tc -s class show dev lo | awk -v count=$((seconds * erasure_rate)) '/Sent/ { printf "%.0f bytes per erasure\n", $2 / count }'
