#!/usr/bin/env bash
# Runs the package tests, and then the tests over real processes. Each of those
# starts clusters of ten processes, so few of their packages run at once.
set -euo pipefail
cd "$(dirname "$0")/.."

mapfile -t packages < <(go list ./... | grep -v /shredstore/test/)
go test -timeout 30m "${packages[@]}"
# The rolling upgrades of test/cluster write as much as a disk can take, which would slow every sync of another package.
go test -timeout 60m -count 1 ./test/cluster
mapfile -t packages < <(go list ./test/... | grep -v /shredstore/test/cluster$)
go test -timeout 60m -count 1 -p "$(($(nproc) / 16 + 1))" "${packages[@]}"
