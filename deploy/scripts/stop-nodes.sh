#!/usr/bin/env bash
# Stops the nodes that start-nodes.sh started on this host, and waits until they have exited.
set -euo pipefail
shopt -s nullglob

if (($# < 1 || $# > 2)) || [[ ! -d $1 || ! ${2:-TERM} =~ ^(TERM|KILL)$ ]]; then
	echo 'Usage: stop-nodes.sh RUN_DIR [TERM|KILL]' >&2
	exit 2
fi
run_directory=$1 signal=${2:-TERM}

# A PID can be reused after a reboot, so the process must also have the node's name.
is_node_running() {
	grep -qszxF -- "$(basename "$1" .pid)" "/proc/$(<"$1")/cmdline"
}

for pid_file in "$run_directory"/*.pid; do
	if is_node_running "$pid_file"; then
		kill -s "$signal" "$(<"$pid_file")"
	fi
done
for pid_file in "$run_directory"/*.pid; do
	while is_node_running "$pid_file"; do
		sleep 0.1
	done
	rm "$pid_file"
done
