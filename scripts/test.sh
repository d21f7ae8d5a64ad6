#!/usr/bin/env bash
# Runs the package tests, and then the tests over real processes. Each of those
# starts clusters of ten processes, so few of their packages run at once.
set -euo pipefail
cd "$(dirname "$0")/.."

mapfile -t packages < <(go list ./... | grep -v /shredstore/test/)
go test -timeout 30m "${packages[@]}"
go test -timeout 60m -count 1 -p "$(($(nproc) / 16 + 1))" ./test/...
