#!/usr/bin/env bash
# Stops the nodes that start-nodes.sh started on this host, and waits until they have exited.
set -euo pipefail
shopt -s nullglob

if (($# < 1 || $# > 2)) || [[ ! -d $1 || ! ${2:-TERM} =~ ^(TERM|KILL)$ ]]; then
	echo 'Usage: stop-nodes.sh RUN_DIR [TERM|KILL]' >&2
	exit 2
fi
run_directory=$1 signal=${2:-TERM}

# A process holds its ports and locks until its last thread has exited.
has_process_exited() {
	local status
	status=$(cat "/proc/$1/status" 2>/dev/null) || return 0
	[[ $status == *$'State:\tZ'*$'Threads:\t1\n'* ]]
}

pids=()
for pid_file in "$run_directory"/*.pid; do
	pid=$(<"$pid_file")
	# A PID can be reused after a reboot, so the process must also have the node's name.
	if grep -qszxF -- "$(basename "$pid_file" .pid)" "/proc/$pid/cmdline"; then
		kill -s "$signal" "$pid"
		pids+=("$pid")
	fi
	rm "$pid_file"
done
for pid in "${pids[@]}"; do
	until has_process_exited "$pid"; do
		sleep 0.1
	done
done
