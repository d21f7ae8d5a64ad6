#!/usr/bin/env bash
# Usage: scripts/benchmark-overload.sh SCENARIO
#
# Measures one overload of docs/design/gateway.md on a fresh cluster: gateway-cpu, storage-cpu or disk at twice
# the peak; stall, slow-disk, dead-partition, slow-partition or abusive-user; or peak, which counts
# the needless verdicts of package peerhealth. It needs jq and `make build`.
# disk, slow-disk and slow-partition also need root and the blkio controller of cgroup version 1.
# It reads the variables of lib/cluster.sh and these:
#
#   RATE                   writes per second of the ordinary users (default: 5000)
#   DISK_BYTES_PER_SECOND  write bandwidth of each storage node in disk and slow-disk (default: 20000000)
#   DURATION_SECONDS       length of the overload (default: 15)
#   STALL_SECONDS          length of each stall in stall (default: 1)
#   OUTPUT_DIRECTORY       existing directory that keeps the full reports
set -euo pipefail
export LC_ALL=C
# shellcheck source=scripts/lib/cluster.sh
source "$(dirname "$0")/lib/cluster.sh"
# shellcheck source=scripts/lib/measure.sh
source "$(dirname "$0")/lib/measure.sh"

# A fault begins at fault_second of a measurement, and the targets apply from settled_second.
# It ends at end_second, and the service must be normal from recovered_second to last_second.
fault_second=3 settled_second=8
duration_seconds=${DURATION_SECONDS:-15}
end_second=$((fault_second + duration_seconds))
recovered_second=$((end_second + 2)) last_second=$((end_second + 5))
rate=${RATE:-5000}
users=(--user-prefix bench-overload --users 20000 --distribution uniform --erasure-rate 0 --read-back 2000)
surge_users=(--user-prefix bench-surge --users 20000 --distribution uniform --erasure-rate 0 --read-back 2000)
disk_group=/sys/fs/cgroup/blkio$(sed -n 's/^[0-9]*:blkio://p' /proc/self/cgroup)/shredstore-$$

# limit_disks BYTES_PER_SECOND limits the writes of each of $faulty_nodes. Zero removes the limit.
limit_disks() {
	local node device
	device=$(findmnt --noheadings --output MAJ:MIN --target "$directory" | xargs)
	for node in "${faulty_nodes[@]}"; do
		mkdir -p "$disk_group-$node"
		get_node_field "$node" pid >"$disk_group-$node/cgroup.procs"
		echo "$device $1" >"$disk_group-$node/blkio.throttle.write_bps_device"
	done
}

# signal_nodes SIGNAL sends a signal to each of $faulty_nodes.
signal_nodes() {
	local node
	for node in "${faulty_nodes[@]}"; do
		kill -s "$1" "$(get_node_field "$node" pid)"
	done
}

# print_window LABEL FROM_SECOND TO_SECOND summarizes a part of the scenario's report, together with that of any surge.
print_window() {
	local reports=("$output_directory/$scenario.json")
	[[ ! -f $output_directory/surge.json ]] || reports+=("$output_directory/surge.json")
	jq -r --slurp --arg name "$1" --argjson from "$2" --argjson to "$3" --argjson offset "$fault_second" --argjson peak "${peak_rate:-0}" '
		def compute_rate(count): map(map(count // 0) | add) | add / length | round;
		def format_p99(kind): [.[] | map(kind.served_p99_ms // empty) | max // empty | round] | sort
			| if length == 0 then "none" else "\(.[length / 2 | floor]) ms in the median second, \(last) in the worst" end;
		[range($from; $to) as $second | [.[0].series[$second], if $second >= $offset then .[1].series[$second - $offset] else empty end]]
		| "  \($name), per second: \(compute_rate(.write.completed)) served"
			+ if $peak > 0 then " (\(compute_rate(.write.completed) * 100 / $peak | round)% of the peak)" else "" end
			+ ", \(compute_rate(.write.rejected)) refused, \(compute_rate(.write.failed)) failed",
			"    p99 of served writes: \(format_p99(.write)); of refusals: \(format_p99(.rejection))"
	' "${reports[@]}"
}

# measure_fault FUNCTION BEGIN_ARGUMENT END_ARGUMENT [BENCH_ARGUMENT...] calls FUNCTION to begin and to end a fault.
measure_fault() {
	local lead_seconds=6 start_time fault_pid
	run_bench "${users[@]}" --setup-only >/dev/null 2>&1
	start_time=$(date --utc --date "$lead_seconds seconds" +%FT%T.%NZ)
	{ sleep $((lead_seconds + fault_second)) && "$1" "$2" && sleep "$duration_seconds" && "$1" "$3"; } &
	fault_pid=$!
	measure_load "$scenario" "${users[@]}" --connections 8192 --duration "${last_second}s" --start-at "$start_time" "${@:4}"
	wait "$fault_pid"
	print_window "before the fault" 0 "$fault_second"
	print_window "in its first $((settled_second - fault_second)) s" "$fault_second" "$settled_second"
	print_window "from then on" "$settled_second" "$end_second"
	print_window "from 2 s after its end" "$recovered_second" "$last_second"
}

# measure_peak [BENCH_ARGUMENT...] sets $peak_rate to the throughput of a closed loop.
measure_peak() {
	measure_load peak "${users[@]}" --duration 6s "$@"
	peak_rate=$(jq '.total.write.per_second | round' "$output_directory/peak.json")
}

# set_surge start|wait runs a second generator with $surge_arguments.
set_surge() {
	if [[ $1 == start ]]; then
		measure_load surge "${surge_arguments[@]}" --warmup 0s --duration "${duration_seconds}s" >"$directory/surge-summary.txt" &
	else
		wait $!
		cat "$directory/surge-summary.txt"
	fi
}

# measure_twice_peak [BENCH_ARGUMENT...] adds 1.5 times $peak_rate to a steady half of it, beside erasures.
measure_twice_peak() {
	local surge_arguments=("${surge_users[@]}" --skip-user-creation --connections 8192 --rate $((peak_rate * 3 / 2)) "$@")
	run_bench "${surge_users[@]}" --rate "$((peak_rate / 2))" --duration 2s --warmup 0s "$@" >/dev/null 2>&1 # This caches the keys.
	measure_fault set_surge start wait --rate $((peak_rate / 2)) --erasure-rate 50 "$@"
}

# A gateway cannot even refuse twice its peak, so the generator drops what waits for a connection, as a load balancer does.
scenario_gateway_cpu() {
	measure_peak --concurrency 1024
	measure_twice_peak --queue-timeout 50ms
}

# All storage nodes share one core, which nothing else uses.
scenario_storage_cpu() {
	local node
	for node in storage-1 storage-2 storage-3; do
		taskset --all-tasks --cpu-list --pid "$storage_core" "$(get_node_field "$node" pid)" >/dev/null
	done
	measure_peak --concurrency 1024
	measure_twice_peak
}

scenario_disk() {
	local faulty_nodes=(storage-1 storage-2 storage-3)
	limit_disks "${DISK_BYTES_PER_SECOND:-20000000}"
	measure_peak --concurrency 512 --size 4KiB --overwrite-fraction 0
	measure_twice_peak --size 4KiB --overwrite-fraction 0
}

# set_stalls start|wait stops all storage nodes twice, 7 s apart.
set_stalls() {
	if [[ $1 == start ]]; then
		for _ in 1 2; do
			signal_nodes STOP && sleep "${STALL_SECONDS:-1}" && signal_nodes CONT && sleep 6
		done &
	else
		wait $!
	fi
}

scenario_stall() {
	local faulty_nodes=(storage-1 storage-2 storage-3)
	measure_peak --concurrency 2048
	measure_fault set_stalls start wait --rate $((peak_rate * 7 / 10)) --burst-fraction 0.5
}

# The disks slow to half of what the load needs.
scenario_slow_disk() {
	local faulty_nodes=(storage-1 storage-2 storage-3) bytes_per_second=${DISK_BYTES_PER_SECOND:-20000000}
	limit_disks "$bytes_per_second"
	measure_peak --concurrency 512 --size 4KiB --overwrite-fraction 0
	limit_disks 0
	measure_fault limit_disks "$bytes_per_second" 0 --rate $((2 * peak_rate)) --size 4KiB --overwrite-fraction 0
}

# set_partition_outage SIGNAL stops or continues $faulty_nodes, and prints the effect of stopping them.
set_partition_outage() {
	if [[ $1 == CONT ]]; then
		echo "  partitions: $("$binary" status --json | jq -c .partitions)"
	fi
	signal_nodes "$1"
}

# Only the partitions that have replicas on both faulty nodes lose their majority, or slow down.
scenario_dead_partition() {
	local faulty_nodes=(storage-1 storage-2)
	measure_fault set_partition_outage STOP CONT --rate "$rate"
}

# Each of six nodes stores half of the writes, of about 1,300 bytes each. The limit is half of that.
scenario_slow_partition() {
	local faulty_nodes=(storage-1 storage-2)
	measure_fault limit_disks $((rate * 1300 / 4)) 0 --rate "$rate"
}

# Each connection of one user sends again at once. The windows then cover only the other users.
set_flood() {
	set_surge "$1"
	[[ $1 == start ]] || mv "$output_directory/surge.json" "$output_directory/flood.json"
}

scenario_abusive_user() {
	local surge_arguments=(--users 1 --distribution hot --concurrency 8192 --erasure-rate 0 --read-back 100)
	measure_fault set_flood start wait --rate "$rate"
}

# No node may find itself slow or impaired under a closed loop without a fault.
scenario_peak() {
	measure_load peak "${users[@]}" --size 100 --concurrency 2048 --duration "${duration_seconds}s"
	local log_files
	mapfile -t log_files < <(query_nodes .log_file)
	echo "  verdicts: $(cat "${log_files[@]}" | grep -c 'this node is slow\|this gateway is impaired' || true)"
}

scenario=${1:-}
if (($# != 1)) || ! declare -F "scenario_${scenario//-/_}" >/dev/null; then
	echo "usage: $0 peak|gateway-cpu|storage-cpu|disk|stall|slow-disk|dead-partition|slow-partition|abusive-user" >&2
	exit 2
fi
if [[ $scenario == *-partition ]]; then
	SHREDSTORE_DEV_FLAGS="--storage-nodes 6 --partitions 12 ${SHREDSTORE_DEV_FLAGS:-}"
elif [[ $scenario == gateway-cpu ]]; then
	SHREDSTORE_DEV_FLAGS="--gateway-arg=--cpus=1 ${SHREDSTORE_DEV_FLAGS:-}"
elif [[ $scenario == storage-cpu ]]; then
	cores=$(taskset --cpu-list --pid $$ | sed 's/.*: //' | tr , '\n' | while IFS=- read -r first last; do seq "$first" "${last:-$first}"; done)
	storage_core=$(tail -n 1 <<<"$cores")
	taskset --cpu-list --pid "$(head -n -1 <<<"$cores" | paste -sd ,)" $$ >/dev/null
fi
start_cluster
trap 'remove_cluster; rmdir "$disk_group"-* 2>/dev/null || true' EXIT
output_directory=${OUTPUT_DIRECTORY:-$directory}
rm -f "$output_directory/surge.json"
sample_resources >"$output_directory/resources.txt" &
"scenario_${scenario//-/_}"
