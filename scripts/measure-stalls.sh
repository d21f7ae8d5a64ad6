#!/usr/bin/env bash
# Usage: scripts/measure-stalls.sh [BENCH_ARGUMENT...]
#
# Runs `shredstore bench` like benchmark.sh, and prints a summary of what may have stalled it: each second's
# write p99, the longest stages of slow requests, slow log syncs, long garbage collections, CPU time and disk
# bytes. lib/cluster.sh lists the variables.
set -euo pipefail
# shellcheck source=scripts/lib/cluster.sh
source "$(dirname "$0")/lib/cluster.sh"
# shellcheck source=scripts/lib/measure.sh
source "$(dirname "$0")/lib/measure.sh"

print_slow_stages() {
	"$binary" trace --summary | awk '
		{ for (field = 5; field <= NF; field++) { split($field, pair, "="); count[pair[1]] += pair[2] } }
		END { printf "slow requests by longest stage:"; for (stage in count) printf " %s=%d", stage, count[stage]; print "" }'
}

# print_collections ROLE reads the lines of GODEBUG=gctrace=1.
print_collections() {
	cat "$directory/cluster/logs/$1"-*.log | awk -v role="$1" '
		$1 == "gc" { split($5, phase, "+"); total = phase[1] + phase[2] + phase[3]; count++; long += total > 30; if (total > longest) longest = total }
		END { printf "%s collections: %d, %d above 30 ms, longest %.0f ms\n", role, count, long, longest }'
}

print_storage_counters() {
	query_nodes 'select(.role == "storage") | .metrics_url + "/metrics"' | xargs curl --silent | awk '
		/^shredstore_wal_sync_duration_seconds_bucket/ { split($1, part, "\""); if (part[2] + 0 > 0 && part[2] + 0 <= 0.02 && $2 > fast) fast = $2 }
		/^shredstore_wal_sync_duration_seconds_count/ { slow += $2 - fast; fast = 0 }
		{ sum[$1] += $2 }
		END {
			count = sum["shredstore_wal_sync_duration_seconds_count"]
			printf "log syncs: %d, mean %.2f ms, %d above 16 ms\n", count, 1000 * sum["shredstore_wal_sync_duration_seconds_sum"] / count, slow
			printf "storage MB: log %.0f, copied %.0f, live %.0f\n", sum["shredstore_wal_written_bytes_total"] / 1e6,
				sum["shredstore_storage_compaction_copied_bytes_total"] / 1e6, sum["shredstore_storage_live_bytes"] / 1e6
		}'
}

GODEBUG=gctrace=1 start_cluster
output_directory=$directory
sample_resources >"$output_directory/resources.txt" &
run_bench --report "$directory/report.json" "$@" >"$directory/bench.txt" 2>&1 || tail -n 3 "$directory/bench.txt"
run_bench merge "$directory/report.json" --csv | awk -F, '
	$3 == "write" { series = series sprintf(" %.0f", $11); slow += $11 > 50 }
	END { printf "write p99 by second, ms:%s\n%d seconds above 50 ms\n", series, slow }'
print_slow_stages
print_collections gateway
print_collections storage
print_storage_counters
print_resources "$directory/report.json"
echo "disk use: $(du --summarize --block-size 1M "$directory" | cut -f 1) MiB"
tail -n 1 "$directory/bench.txt"
