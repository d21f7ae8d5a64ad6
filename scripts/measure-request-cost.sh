#!/usr/bin/env bash
# Usage: scripts/measure-request-cost.sh [BENCH_ARGUMENT...]
#
# Runs `shredstore bench` like benchmark.sh, and prints what one request costs: CPU
# time, TCP segments and log syncs. lib/cluster.sh lists the variables.
#
#   SHREDSTORE_USE_HAPROXY  if set, requests pass through deploy/haproxy; it needs SHREDSTORE_DEV_FLAGS=--https
set -euo pipefail
# shellcheck source=scripts/lib/cluster.sh
source "$(dirname "$0")/lib/cluster.sh"
# shellcheck source=scripts/lib/measure.sh
source "$(dirname "$0")/lib/measure.sh"

start_cluster
[[ -z ${SHREDSTORE_USE_HAPROXY:-} ]] || start_haproxy
sample_counters >"$directory/counters.txt" &
run_bench --report "$directory/report.json" "$@" >"$directory/bench.txt" 2>&1 || { tail -n 3 "$directory/bench.txt" >&2 && exit 1; }
print_report load "$directory/report.json"
read -r generator_cores rate < <(jq -r '"\(.generator_cores) \([.total | del(.erasure) | .[].per_second] | add)"' "$directory/report.json")
print_counter_rates "$directory/report.json" "$directory/counters.txt" | awk -v rate="$rate" -v generator_cores="$generator_cores" '
	{ cost[$1] = $2 / rate }
	END {
		gateway = cost["gateway_cpu"] * 1e6; storage = cost["storage_cpu"] * 1e6; key = cost["key_cpu"] * 1e6; generator = generator_cores * 1e6 / rate
		printf "%.0f requests/s; per request: %.0f us of CPU (gateways %.0f, storage %.0f, keys %.0f, generator %.0f), ", rate,
			gateway + storage + key + generator, gateway, storage, key, generator
		printf "%.2f TCP segments (2 are HTTP), %.3f log syncs, %.0f bytes written to disk\n", cost["segments"],
			cost["storage_wal_sync_duration_seconds_count"], cost["disk_bytes"]
		if ("haproxy_cpu" in cost) printf "HAProxy takes another %.0f us of CPU\n", cost["haproxy_cpu"] * 1e6
	}'
