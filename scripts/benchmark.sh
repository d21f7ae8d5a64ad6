#!/usr/bin/env bash
# Usage: scripts/benchmark.sh [BENCH_ARGUMENT...]
#
# Starts a fresh local cluster under $TMPDIR, runs `shredstore bench` against it,
# and removes it. The last line of output holds the headline figures. It builds
# nothing: run `make build` first. lib/cluster.sh lists the variables.
set -euo pipefail
# shellcheck source=scripts/lib/cluster.sh
source "$(dirname "$0")/lib/cluster.sh"

start_cluster
run_bench "$@"
