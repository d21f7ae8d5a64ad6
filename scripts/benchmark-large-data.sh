#!/usr/bin/env bash
# Usage: scripts/benchmark-large-data.sh STEP...
#
# Measures a cluster whose records are larger than the memory of its storage nodes, as in
# journal/capacity-measurements.md. It runs the steps in order: preload, unless SHREDSTORE_KEPT_DIR holds the data, then
# any of settle, listings, app, backup and rebuild. It needs root, jq, the memory and blkio controllers of
# cgroup version 1, and `make build`. It reads the variables of lib/cluster.sh and these:
#
#   USER_COUNT        users, each with 125 notes (default: 240000)
#   NOTE_BYTES        size of a note (default: 300)
#   MEMORY_MIB        memory of each storage node, with its page cache (default: 3500)
#   LISTING_RATE      first listings per second (default: 2500)
#   DURATION_SECONDS  length of each measurement (default: 20)
#   SETTLE_SECONDS    pause after the preload, and length of the step settle (default: 60)
#   REBUILD_TIMEOUT_SECONDS  limit of the rebuild (default: 3600)
set -euo pipefail
export LC_ALL=C
# shellcheck source=scripts/lib/cluster.sh
source "$(dirname "$0")/lib/cluster.sh"
# shellcheck source=scripts/lib/measure.sh
source "$(dirname "$0")/lib/measure.sh"

data_set=(--user-prefix bench-large --users "${USER_COUNT:-240000}" --preload 125 --size "${NOTE_BYTES:-300}")
memory_group=/sys/fs/cgroup/memory$(sed -n 's/^[0-9]*:memory://p' /proc/self/cgroup)/shredstore-$$
disk_group=/sys/fs/cgroup/blkio$(sed -n 's/^[0-9]*:blkio://p' /proc/self/cgroup)/shredstore-$$

# limit_node NAME PID moves a storage node into its control groups.
limit_node() {
	mkdir -p "$memory_group-$1" "$disk_group"
	echo "${MEMORY_MIB:-3500}M" >"$memory_group-$1/memory.limit_in_bytes"
	echo "$2" | tee "$memory_group-$1/cgroup.procs" >"$disk_group/cgroup.procs"
}

# read_disk_counter FILE OPERATION prints a total of the storage nodes.
read_disk_counter() { awk -v operation="$2" '$2 == operation { sum += $3 } END { printf "%.0f", sum }' "$disk_group/blkio.throttle.$1"; }

# count_disk_use COMMAND... prints the disk traffic of the storage nodes during the command.
count_disk_use() {
	local read_count read_bytes written_bytes
	read_count=$(read_disk_counter io_serviced Read)
	read_bytes=$(read_disk_counter io_service_bytes Read)
	written_bytes=$(read_disk_counter io_service_bytes Write)
	"$@"
	echo "  storage nodes: $(($(read_disk_counter io_serviced Read) - read_count)) disk reads," \
		"$((($(read_disk_counter io_service_bytes Read) - read_bytes) / 1000000)) MB read," \
		"$((($(read_disk_counter io_service_bytes Write) - written_bytes) / 1000000)) MB written"
}

# measure NAME [BENCH_ARGUMENT...] loads the preloaded users, and erases none of them.
measure() {
	measure_load "$1" "${data_set[@]}" --reuse-objects --erasure-rate 0 --read-back 100 --duration "${DURATION_SECONDS:-20}s" "${@:2}"
}

step_settle() { sleep "${SETTLE_SECONDS:-60}"; }

step_preload() {
	time_command preload run_bench "${data_set[@]}" --setup-only
	step_settle
	echo "MB on storage-1: $(find "$directory/cluster/storage-1" -type d '(' -name log -o -name packs -o -name index ')' \
		-execdir du --summarize --block-size 1MB {} + | paste --serial)"
}

# Each user is drawn about once, so nearly every listing is that user's first.
step_listings() {
	measure listings --distribution uniform --warmup 0s --rate $((${LISTING_RATE:-2500} * 2)) --list-fraction 0.5
}

step_app() { measure app --workload app --concurrency 2048 --warmup 5s; }

step_backup() {
	"$binary" policy --backup-bytes-per-second $((1 << 40)) >/dev/null
	time_command "full backup" "$binary" backup create --full
}

# wait_for_partitions CONDITION waits until the count of incomplete partitions meets a jq condition.
wait_for_partitions() {
	local deadline=$((SECONDS + ${REBUILD_TIMEOUT_SECONDS:-3600}))
	until "$binary" status --json | jq -e ".partitions.under_replicated + .partitions.moving | $1" >/dev/null; do
		((SECONDS < deadline)) || return 1
		sleep 0.2
	done
}

time_rebuild() {
	local start_seconds=$SECONDS
	wait_for_partitions '. == 0' || echo "the rebuild has not ended"
	echo "rebuild of $1: $(du --summarize --block-size 1MB "$directory/cluster/$1" 2>/dev/null | cut -f 1) MB in $((SECONDS - start_seconds)) s"
}

# One node returns with an empty disk, beside a light load.
step_rebuild() {
	local node=storage-3 command timer_pid
	mapfile -t command < <(get_node_field "$node" 'command[]')
	kill -s KILL "$(get_node_field "$node" pid)"
	tail --pid "$(get_node_field "$node" pid)" --follow /dev/null
	rm -rf "$directory/cluster/$node"
	"${command[@]}" >>"$(get_node_field "$node" log_file)" 2>&1 &
	limit_node "$node" $!
	wait_for_partitions '. > 0'
	time_rebuild "$node" &
	timer_pid=$!
	measure rebuild --rate 10000
	wait "$timer_pid"
}

start_cluster
trap 'remove_cluster; rmdir "$memory_group"-* "$disk_group"' EXIT
output_directory=$directory
sample_resources >"$output_directory/resources.txt" &
while read -r name pid; do
	limit_node "$name" "$pid"
	# Pages that were cached before would not count towards the limit.
	find "$directory/cluster/$name" -type f -size +1M -exec dd if={} iflag=nocache count=0 status=none ';' 2>/dev/null || true
done < <(query_nodes 'select(.role == "storage") | "\(.name) \(.pid)"')
# The kernel counts a group's requests only on a device that has a limit.
echo "$(findmnt --noheadings --output MAJ:MIN --target "$directory" | xargs) 1000000000" >"$disk_group/blkio.throttle.read_iops_device"

for step; do
	count_disk_use "step_$step"
done
