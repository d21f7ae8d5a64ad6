#!/usr/bin/env bash
# Usage: scripts/benchmark.sh [BENCH_ARGUMENT...]
#
# Starts a fresh local cluster under $TMPDIR, runs `shredstore bench` against it,
# and removes it. The last line of output holds the headline figures. It builds
# nothing: run `make build` first.
#
#   SHREDSTORE_BINARY        the cluster's binary (default: bin/shredstore)
#   SHREDSTORE_BENCH_BINARY  the load generator's binary (default: the same)
#   SHREDSTORE_DEV_FLAGS     more flags for `shredstore dev`, such as "--gateways 4"
set -euo pipefail

binary=${SHREDSTORE_BINARY:-$(dirname "$0")/../bin/shredstore}
startup_timeout_seconds=120
read -ra dev_flags <<<"${SHREDSTORE_DEV_FLAGS:-}"

if [[ ! -x $binary ]]; then
	echo "$binary is not executable; run make build" >&2
	exit 1
fi

directory=$(mktemp -d -t shredstore-benchmark.XXXXXX)
cluster_pid=
remove_cluster() {
	if [[ -n $cluster_pid ]]; then
		kill "$cluster_pid" 2>/dev/null || true
		wait "$cluster_pid" || true
	fi
	rm -rf "$directory"
}
trap remove_cluster EXIT

if [[ $(stat --file-system --format %T "$directory") == tmpfs ]]; then
	echo "$directory is on tmpfs, where fsync is free; set TMPDIR to a directory on a disk" >&2
	exit 1
fi

"$binary" dev --dir "$directory/cluster" --seal-dir "$directory/seals" --base-port 19400 "${dev_flags[@]}" \
	>"$directory/dev.log" 2>&1 &
cluster_pid=$!

until [[ -f $directory/cluster/cluster.json ]]; do
	if ! kill -0 "$cluster_pid" 2>/dev/null || ((SECONDS > startup_timeout_seconds)); then
		echo "the cluster did not start:" >&2
		tail -n 40 "$directory/dev.log" >&2
		exit 1
	fi
	sleep 0.1
done

# shellcheck source=/dev/null
source "$directory/cluster/env"
"${SHREDSTORE_BENCH_BINARY:-$binary}" bench "$@"
