#!/usr/bin/env bash
# Usage: scripts/benchmark.sh [BENCH_ARGUMENT...]
#
# Starts a fresh local cluster under $TMPDIR, runs `shredstore bench` against it,
# and removes it. The last line of output holds the headline figures. It builds
# nothing: run `make build` first. lib/cluster.sh lists the variables.
#
#   SHREDSTORE_TRACE_FILE  a file that receives the slow requests by second and stage, and then the latest ones
set -euo pipefail
# shellcheck source=scripts/lib/cluster.sh
source "$(dirname "$0")/lib/cluster.sh"

start_cluster
status=0
run_bench "$@" || status=$?
if [[ -n ${SHREDSTORE_TRACE_FILE:-} ]]; then
	{
		"$binary" trace --summary
		"$binary" trace --slower-than 50ms --limit 1000
	} >"$SHREDSTORE_TRACE_FILE" 2>&1
fi
exit "$status"
