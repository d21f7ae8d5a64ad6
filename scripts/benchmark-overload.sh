#!/usr/bin/env bash
# Usage: scripts/benchmark-overload.sh SCENARIO
#
# Measures one overload of docs/gateway.md on a fresh cluster: twice-peak, slow-disk, dead-partition,
# slow-partition or abusive-user. It needs jq and `make build`; slow-disk and slow-partition also need
# root and the blkio controller of cgroup version 1. It reads the variables of lib/cluster.sh and these:
#
#   RATE                   writes per second of the ordinary users (default: 5000)
#   DISK_BYTES_PER_SECOND  write bandwidth of each storage node in slow-disk (default: 20000000)
#   DURATION_SECONDS       length of the overload (default: 15)
#   OUTPUT_DIRECTORY       existing directory that keeps the full reports
set -euo pipefail
export LC_ALL=C
# shellcheck source=scripts/lib/cluster.sh
source "$(dirname "$0")/lib/cluster.sh"
# shellcheck source=scripts/lib/measure.sh
source "$(dirname "$0")/lib/measure.sh"

# A fault begins at fault_second of a measurement, and the targets apply from settled_second.
fault_second=3 settled_second=8
duration_seconds=${DURATION_SECONDS:-15}
rate=${RATE:-5000}
users=(--user-prefix bench-overload --users 20000 --distribution uniform --erasure-rate 0 --read-back 2000)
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

# print_window LABEL FROM_SECOND TO_SECOND summarizes a part of the scenario's report.
print_window() {
	jq -r --arg name "$1" --argjson from "$2" --argjson to "$3" '
		def compute_rate(count): map(count // 0) | add / length | round;
		def format_p99(kind): [.[] | kind.p99_ms // empty | round] | sort
			| if length == 0 then "none" else "\(.[length / 2 | floor]) ms in the median second, \(last) in the worst" end;
		.series[$from:$to]
		| "  \($name), per second: \(compute_rate(.write.completed)) served, \(compute_rate(.write.late)) of them after 50 ms, "
			+ "\(compute_rate(.write.rejected)) refused, \(compute_rate(.write.failed)) failed",
			"    p99 of writes: \(format_p99(.write))", "    p99 of refusals: \(format_p99(.rejection))"
	' "$output_directory/$scenario.json"
}

# measure_fault FUNCTION BEGIN_ARGUMENT END_ARGUMENT [BENCH_ARGUMENT...] calls FUNCTION to begin and to end a fault.
measure_fault() {
	local lead_seconds=6 end_second=$((fault_second + duration_seconds)) fault_pid
	run_bench "${users[@]}" --setup-only >/dev/null 2>&1
	{ sleep $((lead_seconds + fault_second)) && "$1" "$2" && sleep $((duration_seconds + 1)) && "$1" "$3"; } &
	fault_pid=$!
	measure_load "$scenario" "${users[@]}" --connections 8192 --duration "${end_second}s" \
		--start-at "$(date --utc --date "$lead_seconds seconds" +%FT%T.%NZ)" "${@:4}"
	wait "$fault_pid"
	print_window "before the fault" 0 "$fault_second"
	print_window "from $((settled_second - fault_second)) s after the fault" "$settled_second" "$end_second"
}

# measure_peak [BENCH_ARGUMENT...] sets $peak_rate to the throughput of a closed loop.
measure_peak() {
	measure_load peak "${users[@]}" --duration 6s "$@"
	peak_rate=$(jq '.total.write.per_second | round' "$output_directory/peak.json")
}

scenario_twice_peak() {
	measure_peak --concurrency 1024
	measure_fault true - - --rate $((2 * peak_rate))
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

# set_flood start|wait runs one user's connections, each of which sends again at once.
set_flood() {
	if [[ $1 == start ]]; then
		measure_load flood --users 1 --distribution hot --concurrency 8192 --erasure-rate 0 --read-back 100 \
			--warmup 0s --duration "${duration_seconds}s" >"$directory/flood-summary.txt" &
	else
		wait $!
		cat "$directory/flood-summary.txt"
	fi
}

scenario_abusive_user() { measure_fault set_flood start wait --rate "$rate"; }

scenario=${1:-}
if (($# != 1)) || ! declare -F "scenario_${scenario//-/_}" >/dev/null; then
	echo "usage: $0 twice-peak|slow-disk|dead-partition|slow-partition|abusive-user" >&2
	exit 2
fi
if [[ $scenario == *-partition ]]; then
	SHREDSTORE_DEV_FLAGS="--storage-nodes 6 --partitions 12 ${SHREDSTORE_DEV_FLAGS:-}"
fi
start_cluster
trap 'remove_cluster; rmdir "$disk_group"-* 2>/dev/null || true' EXIT
output_directory=${OUTPUT_DIRECTORY:-$directory}
sample_resources >"$output_directory/resources.txt" &
"scenario_${scenario//-/_}"
