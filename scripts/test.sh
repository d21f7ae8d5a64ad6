#!/usr/bin/env bash
# Builds each binary once, and runs every test through one machine-wide scheduler. Arguments go to runtests.
set -euo pipefail
cd "$(dirname "$0")/.."

SHREDSTORE_TEST_BINARY_DIRECTORY=$(mktemp -d)
export SHREDSTORE_TEST_BINARY_DIRECTORY
trap 'rm -rf "$SHREDSTORE_TEST_BINARY_DIRECTORY"' EXIT

# The race detector skips the tests over real processes, and the simulators that run one goroutine at a time.
# `make simulate-race` has the cluster simulation, which needs a larger machine.
race_packages=$(go list ./... | grep -vE '/shredstore/test/|/(api/admission|keyservice/(erasure|sim)|controller/(topology|volumes))$')
go run ./test/scheduler/runtests -race "$race_packages" "$@" ./...
