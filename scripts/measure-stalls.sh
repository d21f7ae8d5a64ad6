#!/usr/bin/env bash
# Usage: scripts/measure-stalls.sh [BENCH_ARGUMENT...]
#
# Runs `shredstore bench` like benchmark.sh, and prints where the time went: the stages of the mean request and of
# slow writes, the use of the cores and of the disk, long garbage collections, and the write p99 beside the disk's
# load over time. lib/cluster.sh lists the variables.
set -euo pipefail
# shellcheck source=scripts/lib/cluster.sh
source "$(dirname "$0")/lib/cluster.sh"
# shellcheck source=scripts/lib/measure.sh
source "$(dirname "$0")/lib/measure.sh"

# print_series prints about 24 periods, each with the write p99 of its worst second.
print_series() {
	local period=$(((end - start + 23) / 24))
	run_bench merge "$report" --csv | awk -F, -v period="$period" '
		$3 == "write" { if ($11 > worst) worst = $11; slow += $11 > 50; if (++count % period == 0) { series = series sprintf(" %.0f", worst); worst = 0 } }
		END { printf "%d seconds above 50 ms; write p99 every %d s:%s\n", slow, period, series }'
	awk -v start="$start" -v end="$end" -v period="$period" '
		$1 < start || $1 > end { next }
		{ value[$2, $1] = $3 }
		$2 == "idle" && (!count || $1 >= start + count * period) { times[count++] = $1 }
		function get_increase(name, step) { return value[name, times[step]] - value[name, times[step - 1]] }
		END {
			for (step = 1; step < count; step++) {
				rates = rates sprintf(" %.0f", get_increase("disk_bytes", step) / 1e6 / (times[step] - times[step - 1]))
				syncs = syncs sprintf(" %.1f", 1000 * get_increase("storage_wal_sync_duration_seconds_sum", step) / (get_increase("storage_wal_sync_duration_seconds_count", step) + 1))
			}
			printf "disk MB/s:%s\nlog write and sync, ms:%s\n", rates, syncs
		}' "$directory/counters.txt"
}

print_rates() {
	print_counter_rates "$report" "$directory/counters.txt" | awk -v generator="$(jq .generator_cores "$report")" \
		-v served_rate="$(jq '[.total | del(.erasure) | .[].per_second] | add' "$report")" '
		{ rate[$1] = $2 }
		function format_role(role) { return sprintf("%s %.1f (%.1f, %.1f)", role, rate[role "_cpu"], rate[role "_kernel_cpu"], rate[role "_run_queue"]) }
		END {
			request_rate = rate["gateway_s3_stage_duration_seconds_count{stage=\"gateway\"}"]
			printf "mean request, ms:"
			stage_count = split("socket queue gateway key chunks batch retry network raft sync apply read reply", stages)
			for (i = 1; request_rate > 0 && i <= stage_count; i++)
				printf " %s=%.2f", stages[i], 1000 * rate["gateway_s3_stage_duration_seconds_sum{stage=\"" stages[i] "\"}"] / request_rate
			printf "\ncores (in the kernel, threads in run queues): %s, %s, %s, generator %.1f, idle %.1f, stolen %.1f\n",
				format_role("gateway"), format_role("storage"), format_role("key"), generator, rate["idle"], rate["stolen"]
			printf "disk: %.0f MB/s (log %.0f, copied %.0f, key log %.0f), %.0f%% busy, %.0f writes/s, %.0f flushes/s, %.0f log syncs/s\n",
				rate["disk_bytes"] / 1e6, rate["storage_wal_written_bytes_total"] / 1e6, rate["storage_storage_compaction_copied_bytes_total"] / 1e6,
				rate["key_wal_written_bytes_total"] / 1e6, 100 * rate["disk_busy"], rate["disk_writes"], rate["disk_flushes"],
				rate["storage_wal_sync_duration_seconds_count"]
			chunk_bytes = rate["storage_blob_written_bytes_total"]
			replicated_note_bytes = 3 * rate["gateway_s3_body_bytes_total{direction=\"received\"}"] - chunk_bytes
			if (served_rate > 0 && replicated_note_bytes > 0)
				printf "%.0f us of CPU per request; %.2f disk bytes per byte of notes and replica, without chunks\n",
					1e6 * (rate["gateway_cpu"] + rate["storage_cpu"] + rate["key_cpu"] + generator) / served_rate,
					(rate["disk_bytes"] - chunk_bytes) / replicated_note_bytes
		}'
}

# sum_stages reads pairs of the form STAGE=NUMBER from the lines of the measurement, which start with a time.
sum_stages() {
	awk -v title="$1" -v start="$(date --utc --date "@$start" +%FT%T)" '
		$1 >= start { for (field = 5; field <= NF; field++) if (split($field, pair, "=") == 2 && pair[1] !~ /partition|leader|subject|code/) { sum[pair[1]] += pair[2]; total += pair[2] } }
		END { printf "%s:", title; for (stage in sum) if (sum[stage] >= total / 100) printf " %s=%.0f%%", stage, 100 * sum[stage] / total; print "" }'
}

# print_collections ROLE reads the lines of GODEBUG=gctrace=1.
print_collections() {
	cat "$directory/cluster/logs/$1"-*.log | awk -v role="$1" '
		$1 == "gc" { split($5, phase, "+"); total = phase[1] + phase[2] + phase[3]; count++; long += total > 30; if (total > longest) longest = total }
		END { printf "%s collections: %d, %d above 30 ms, longest %.0f ms\n", role, count, long, longest }'
}

GODEBUG=gctrace=1 start_cluster
report=$directory/report.json
sample_counters >"$directory/counters.txt" &
run_bench --report "$report" "$@" >"$directory/bench.txt" 2>&1 || tail -n 3 "$directory/bench.txt"
read -r start end < <(get_measured_interval "$report")
print_series
print_rates
"$binary" trace --summary | sum_stages "requests above 50 ms by longest stage"
"$binary" trace --slower-than 50ms --limit 10000 2>/dev/null | { grep ' PutObject 200 ' || true; } | sum_stages "time of the latest writes above 50 ms"
print_collections gateway
print_collections storage
echo "disk use: $(du --summarize --block-size 1M "$directory" 2>/dev/null | cut -f 1) MiB"
jq -r '.total | [("write", "read", "photo") as $kind | .[$kind] // empty
	| "\($kind) p50 \(.p50_ms | round), p99 \(.p99_ms | round) ms, \(.late) late, \(.rejected) rejected, \(.failed) failed"] | join("; ")' "$report"
tail -n 1 "$directory/bench.txt"
