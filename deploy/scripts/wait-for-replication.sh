#!/usr/bin/env bash
# Waits until every partition is placed and fully replicated. Reads the client variables.
set -euo pipefail

if (($# < 1 || $# > 2)) || [[ ! $1 =~ ^[1-9][0-9]*$ ]]; then
	echo 'Usage: wait-for-replication.sh TIMEOUT_SECONDS [BINARY]' >&2
	exit 2
fi
timeout_seconds=$1 binary=${2:-shredstore}

healthy_pattern='Partitions:[[:space:]]+[1-9][0-9]*; 0 unavailable, 0 under-replicated, 0 moving'
until status=$("$binary" status 2>&1) && [[ $status =~ $healthy_pattern ]]; do
	if ((SECONDS >= timeout_seconds)); then
		printf 'not fully replicated after %d s:\n%s\n' "$SECONDS" "$status" >&2
		exit 1
	fi
	sleep 0.5
done
echo "fully replicated after $SECONDS s"
