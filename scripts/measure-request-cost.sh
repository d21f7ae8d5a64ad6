#!/usr/bin/env bash
# Usage: scripts/measure-request-cost.sh [BENCH_ARGUMENT...]
#
# Runs `shredstore bench` like benchmark.sh, and prints what one request costs: CPU
# time, TCP segments and log syncs. lib/cluster.sh lists the variables.
set -euo pipefail
# shellcheck source=scripts/lib/cluster.sh
source "$(dirname "$0")/lib/cluster.sh"
# shellcheck source=scripts/lib/measure.sh
source "$(dirname "$0")/lib/measure.sh"

# sample_counters prints lines of the form "TIME COUNTER VALUE" once a second.
sample_counters() {
	local nodes urls time
	nodes=$(query_nodes '"\(.role) /proc/\(.pid)/stat"')
	mapfile -t urls < <(query_nodes 'select(.role == "storage") | .metrics_url + "/metrics"')
	while sleep 1; do
		time=$EPOCHREALTIME
		awk -v time="$time" -v hertz="$(getconf CLK_TCK)" '
			(getline line <$2) > 0 { split(line, field); sum[$1 "_cpu"] += (field[14] + field[15]) * 1e6 / hertz }
			END { for (name in sum) printf "%s %s %.0f\n", time, name, sum[name] }' <<<"$nodes"
		awk -v time="$time" '/^Tcp: [0-9]/ { print time, "segments", $12 }' /proc/net/snmp
		curl --silent "${urls[@]}" |
			awk -v time="$time" '/^shredstore_wal_sync_duration_seconds_count/ { sum += $2 } END { print time, "syncs", sum }'
	done
}

start_cluster
sample_counters >"$directory/counters.txt" &
run_bench --report "$directory/report.json" "$@" >"$directory/bench.txt" 2>&1 || { tail -n 3 "$directory/bench.txt" >&2 && exit 1; }
print_report load "$directory/report.json"
read -r start seconds generator_cores rate < <(jq -r '"\(.start) \(.series | length) \(.generator_cores) \([.total | del(.erasure) | .[].per_second] | add)"' "$directory/report.json")
awk -v start="$(date --date "$start" +%s.%N)" -v seconds="$seconds" -v rate="$rate" -v generator_cores="$generator_cores" '
	function get_cost(name) { return (last[name] - first[name]) / (last_time[name] - first_time[name]) / rate }
	$1 >= start && $1 <= start + seconds {
		if (!($2 in first)) { first[$2] = $3; first_time[$2] = $1 }
		last[$2] = $3; last_time[$2] = $1
	}
	END {
		generator = generator_cores * 1e6 / rate
		printf "%.0f requests/s; per request: %.0f us of CPU (gateways %.0f, storage %.0f, keys %.0f, generator %.0f), ", rate,
			get_cost("gateway_cpu") + get_cost("storage_cpu") + get_cost("key_cpu") + generator,
			get_cost("gateway_cpu"), get_cost("storage_cpu"), get_cost("key_cpu"), generator
		printf "%.2f TCP segments (2 are HTTP), %.3f log syncs\n", get_cost("segments"), get_cost("syncs")
	}' "$directory/counters.txt"
