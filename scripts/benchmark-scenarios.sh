#!/usr/bin/env bash
# Usage: scripts/benchmark-scenarios.sh SCENARIO...
#
# Runs the scenarios of docs/performance.md in order on one fresh cluster. Without
# arguments it lists them. It needs jq and `make build`, and reads the variables
# of lib/cluster.sh and these:
#
#   HEADLINE_RATE     writes per second of the headline (default: 125000)
#   APP_RATE          requests per second of the app workload (default: 125000)
#   PEAK_RATE         writes per second that count as peak load (default: 150000)
#   USER_COUNT        users that the scenarios share (default: 1000000)
#   DURATION_SECONDS  length of each measurement (default: 20)
#   OUTPUT_DIRECTORY  existing directory that keeps the full reports
set -euo pipefail
export LC_ALL=C
# shellcheck source=scripts/lib/cluster.sh
source "$(dirname "$0")/lib/cluster.sh"
# shellcheck source=scripts/lib/measure.sh
source "$(dirname "$0")/lib/measure.sh"

peak_rate=${PEAK_RATE:-150000}
duration_seconds=${DURATION_SECONDS:-20}
shared_users=(--user-prefix bench-scenarios --users "${USER_COUNT:-1000000}")
half_load=(--rate $((peak_rate / 2)))
high_load=(--rate $((peak_rate * 7 / 10)))
closed_loop=(--concurrency 3072)
read_user_count=20000
no_wave=(--erasure-rate 0)
large_objects=(--size 2MiB --concurrency 32 --duration 10s --read-back 200 "${no_wave[@]}")

# measure [BENCH_ARGUMENT...] varies the standard workload. Scenarios share its users.
measure() {
	measure_load "$scenario" "${shared_users[@]}" --duration "${duration_seconds}s" --read-back 20000 "$@"
}

# measure_event FUNCTION [BENCH_ARGUMENT...] calls FUNCTION 3 s into the measurement.
measure_event() {
	local lead_seconds=8 event_pid
	run_bench "${shared_users[@]}" --setup-only >/dev/null 2>&1
	{ sleep $((lead_seconds + 3)) && "$1"; } &
	event_pid=$!
	measure --start-at "$(date --utc --date "$lead_seconds seconds" +%FT%T.%NZ)" "${@:2}"
	wait "$event_pid"
}

query_status() { "$binary" status --json | jq -er "$1"; }

wait_until_healthy() {
	local deadline=$((SECONDS + 180))
	until query_status '(.nodes | all(.up)) and .partitions.under_replicated + .partitions.moving + .volumes.under_replicated + .volumes.moving == 0
		and (.key_service.members | all(.reachable and .has_share))' >/dev/null; do
		((SECONDS < deadline)) || return 1
		sleep 0.5
	done
}

# The next functions act on $node. A node can be the target of only one scenario
# that kills it, because cluster.json keeps its first process ID.
signal_node() { kill -s "$1" "$(get_node_field "$node" pid)"; }
kill_node() { signal_node KILL; }
pause_node() { signal_node STOP && sleep 5 && signal_node CONT; }

# restart_node [DELAY_SECONDS] starts the node's process in the background.
restart_node() {
	local command
	mapfile -t command < <(get_node_field "$node" 'command[]')
	{ sleep "${1:-0}" && exec "${command[@]}"; } >>"$(get_node_field "$node" log_file)" 2>&1 &
}

measure_kill() {
	measure_event kill_node "${high_load[@]}"
	restart_node
	time_command "catch-up of $node" wait_until_healthy
}

measure_app() {
	measure --workload app --rate "${APP_RATE:-125000}" --warmup 9s --photo-lifetime 60s --max-total-note-bytes 5000000000 "$@"
}

scenario_app() { measure_app; }
scenario_app_many_photos() { measure_app --photo-rate 50 --photo-read-rate 500; }
scenario_app_cold_users() { measure_app --background-fraction 0.8; }
scenario_headline() { measure --rate "${HEADLINE_RATE:-125000}" --duration 60s; }
scenario_closed_loop() { measure "${closed_loop[@]}"; }
scenario_overload() { measure --rate $((peak_rate * 2)); }
scenario_wave() { measure "${high_load[@]}"; }
scenario_no_wave() { measure "${high_load[@]}" "${no_wave[@]}"; }
scenario_fast_wave() { measure "${high_load[@]}" --user-prefix bench-fast-wave --users 3000000 --erasure-rate 6667 --signup-rate 100; }
scenario_removal_rate() {
	measure --workload app --rate 80000 --user-prefix bench-removal-rate --users 2000000 --erasure-rate 25000
}
scenario_one_client() { measure --concurrency 1 --duration 5s --users 1000 --read-fraction 0.5 "${no_wave[@]}"; }
scenario_hot_user() { measure "${closed_loop[@]}" --distribution hot; }
scenario_cold_users() { measure "${closed_loop[@]}" --distribution uniform --user-prefix bench-cold --warmup 0s --duration 5s; }
scenario_mixed_sizes() { measure --concurrency 256 --size 100..64KiB; }
scenario_half_reads() { measure "${closed_loop[@]}" --read-fraction 0.5; }
scenario_reads() { measure "${closed_loop[@]}" --read-fraction 1; }
scenario_ranges() { measure "${large_objects[@]}" --users 128 --concurrency 256 --read-fraction 1 --range-fraction 1; }
scenario_large_reads() { measure "${large_objects[@]}" --users 128 --read-fraction 1; }
scenario_large_writes() { measure "${large_objects[@]}" --users 1000 --overwrite-fraction 0; }
scenario_medium_writes() { measure "${large_objects[@]}" --users 1000 --overwrite-fraction 0 --size 300KiB --concurrency 128; }
scenario_signups_and_listings() { measure "${half_load[@]}" --signup-rate 500 --list-rate 100; }
scenario_photos() { measure "${half_load[@]}" --photo-rate 20; }
scenario_kill_storage() { node=storage-1 measure_kill; }
scenario_pause_storage() { node=storage-2 measure_event pause_node "${high_load[@]}"; }
scenario_kill_key_leader() { node=$(query_status .key_service.leader) measure_kill; }
scenario_pause_key_leader() { node=$(query_status .key_service.leader) measure_event pause_node "${high_load[@]}"; }

# With 32 KiB values the disk, not the shared CPU, limits the throughput. The
# warm-up lets reclamation start, which shares the disk in both measurements.
scenario_disk_overload() {
	local workload=(--size 32KiB --users 10000 "${no_wave[@]}")
	measure "${workload[@]}" --concurrency 512 --warmup 10s
	measure "${workload[@]}" --rate "$(jq '.total.write.per_second * 2' "$output_directory/$scenario.json")" --warmup 10s
}

# pause_storage SECONDS stops every storage node.
pause_storage() {
	local pids
	mapfile -t pids < <(query_nodes 'select(.role == "storage") | .pid')
	kill -s STOP "${pids[@]}" && sleep "$1" && kill -s CONT "${pids[@]}"
}

repeat_storage_pauses() {
	local deadline=$((SECONDS + 37))
	pause_storage 4
	while ((SECONDS < deadline)); do
		sleep 0.35 && pause_storage 0.15
	done
}

# The first pause starts an overload, which must end although shorter ones continue.
scenario_overload_recovery() {
	measure_event repeat_storage_pauses "${half_load[@]}" --duration 40s
	echo "  rejected in the last 20 s: $(jq '[.series[-20:][].write.rejected] | add' "$output_directory/$scenario.json")"
}

create_backup() { time_command "full backup" "$binary" backup create --full; }
scenario_backup() { measure_event create_backup "${high_load[@]}"; }

# The node returns with an empty disk and copies what earlier scenarios wrote.
scenario_rebuild() {
	local node=storage-3 restart_delay_seconds=8 timer_pid
	kill_node
	rm -rf "$directory/cluster/$node"
	restart_node "$restart_delay_seconds"
	{ sleep "$restart_delay_seconds" && time_command "rebuild of $node" wait_until_healthy; } &
	timer_pid=$!
	measure "${high_load[@]}"
	wait "$timer_pid"
}

scenario_full_listing() {
	local object_count
	for object_count in 50000 500000; do
		measure --user-prefix "bench-list-$object_count" --users 1 --distribution hot --preload "$object_count" \
			--full-listing --rate 100 --warmup 0s --duration 1s "${no_wave[@]}"
	done
}

# list_objects BUCKET PREFIX... requests the first page of each prefix, eight at a time.
list_objects() {
	local prefixes=("${@:2}")
	curl --silent --show-error --fail --fail-early --parallel --parallel-max 8 --aws-sigv4 "aws:amz:$AWS_REGION:s3" \
		--user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" --header "x-amz-content-sha256: UNSIGNED-PAYLOAD" \
		"${prefixes[@]/#/"$AWS_ENDPOINT_URL/$1?list-type=2&prefix="}"
}

# preload_large_user OBJECT_COUNT fills the bucket bench-$scenario-0 with shared-note-1000000000 and its successors.
preload_large_user() {
	run_bench --user-prefix "bench-$scenario" --users 1 --distribution hot --preload "$1" --setup-only "${no_wave[@]}" >/dev/null 2>&1
}

list_first_page() { time_command "first page" list_objects "bench-$scenario-0" ""; }

scenario_first_listing() {
	preload_large_user 500000
	measure_event list_first_page "${high_load[@]}"
}

# With SHREDSTORE_DEV_FLAGS=--gateway-arg=--listing-cache-bytes=8388608, the user exceeds the listing cache.
scenario_prefix_listings() {
	local prefixes
	preload_large_user 100000
	list_first_page
	mapfile -t prefixes < <(seq --format shared-note-10000%03.0f 0 999 | shuf)
	time_command "1,000 prefixes" list_objects "bench-$scenario-0" "${prefixes[@]}"
	echo "  keys listed, of 100,000: $(grep --only-matching '<Key>' "$directory/command.txt" | wc -l)"
}

print_disk_use() {
	while sleep 10; do
		du --summarize --block-size 1MB "$directory/cluster/storage-1" 2>/dev/null | cut -f 1 || true
	done
}

# Run it first: one million objects of 1 KiB must be the only live data.
scenario_disk_use() {
	local sampler_pid
	print_disk_use >"$directory/disk-use-samples.txt" &
	sampler_pid=$!
	measure "${high_load[@]}" --users 100000 --preload 10 --distribution uniform --overwrite-fraction 1 "${no_wave[@]}"
	kill "$sampler_pid"
	echo "  MB on storage-1, every 10 s: $(xargs <"$directory/disk-use-samples.txt")"
}

# read_erasures PREFIX sends single GET erasures/USER on 64 connections, and prints the rate of each status.
read_erasures() {
	local process_count=8 process_index repetition urls pids=() endpoints
	local share=$((read_user_count / process_count))
	mapfile -t endpoints < <(query_nodes 'select(.role == "gateway") | .s3_url')
	for ((process_index = 0; process_index < process_count; process_index++)); do
		urls=()
		for ((repetition = 0; repetition < 1000; repetition++)); do
			urls+=("${endpoints[process_index % ${#endpoints[@]}]}/_shredstore/v1/erasures/$1-[$((process_index * share + 1))-$((process_index * share + share))]")
		done
		timeout "$duration_seconds" curl --no-progress-meter --parallel --parallel-immediate --parallel-max 8 --aws-sigv4 "aws:amz:$AWS_REGION:s3" \
			--user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" --header "x-amz-content-sha256: UNSIGNED-PAYLOAD" \
			--write-out '%{stderr}%{http_code} %{time_total}\n' "${urls[@]}" >/dev/null 2>"$directory/reads-$process_index.txt" &
		pids+=($!)
	done
	wait "${pids[@]}" || true # timeout ends each process.
	sort --key 2n "$directory"/reads-*.txt | awk -v name="$1" -v seconds="$duration_seconds" '
		NF == 2 { latency[$1, ++count[$1]] = $2 * 1000 }
		END {
			for (status in count) printf "%s: status %s, %.0f/s, p50 %.1f, p99 %.1f ms\n", name, status, count[status] / seconds,
				latency[status, int(count[status] * 0.5) + 1], latency[status, int(count[status] * 0.99) + 1]
		}'
}

# erase_read_users erases in random order, so that consecutive reads share no checkpoint.
erase_read_users() {
	seq --format "bench-$scenario-%.0f" "$read_user_count" | shuf >"$directory/users.txt"
	"$binary" user create --file "$directory/users.txt" >/dev/null 2>&1
	time_command "erase --file --wait" "$binary" erase --file "$directory/users.txt" --wait --yes
}

read_receipts() { read_erasures "bench-$scenario"; }

scenario_single_receipts() {
	erase_read_users
	read_receipts
	read_erasures bench-never-erased
}

# Uniform users make most writes look up a key.
scenario_receipt_flood() {
	erase_read_users
	measure_event read_receipts --rate $((peak_rate / 5)) --distribution uniform
}

scenario_purge() {
	seq --format bench-purge-%.0f 2000000 >"$directory/users.txt"
	time_command "user create --file" "$binary" user create --file "$directory/users.txt"
	time_command "erase --file --wait" "$binary" erase --file "$directory/users.txt" --wait --yes
}

for scenario in "${@:-}"; do
	if ! declare -F "scenario_${scenario//-/_}" >/dev/null; then
		echo "usage: $0 SCENARIO...; the scenarios are:" >&2
		compgen -A function scenario_ | sed 's/^scenario_/  /; s/_/-/g' >&2
		exit 2
	fi
done

start_cluster
output_directory=${OUTPUT_DIRECTORY:-$directory}
sample_resources >"$output_directory/resources.txt" &
for scenario; do
	"scenario_${scenario//-/_}"
done
