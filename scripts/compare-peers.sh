#!/usr/bin/env bash
# Usage: scripts/compare-peers.sh [PEERBENCH_ARGUMENT...]
#
# Installs MinIO, Garage and SeaweedFS from conda-forge with micromamba, builds
# NATS, etcd and Shredstore, measures all six under $TMPDIR and prints the ratios.
# It needs unshare (util-linux) and ip (iproute2).
#
#   SHREDSTORE_PEERS_PREFIX  installation directory (default: ~/.cache/shredstore/peers)
set -euo pipefail
cd "$(dirname "$0")/.."

prefix=${SHREDSTORE_PEERS_PREFIX:-${XDG_CACHE_HOME:-$HOME/.cache}/shredstore/peers}
if [[ ! -x $prefix/bin/minio || ! -x $prefix/bin/garage || ! -x $prefix/bin/weed ]]; then
	if ! command -v micromamba >/dev/null; then
		echo "installing the peers needs micromamba on PATH" >&2
		exit 1
	fi
	micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge \
		minio-server=2025.01.20.14.49.07 garage=2.2.0 seaweedfs=4.18 >&2
fi

go -C tools/peers build -o "$prefix/bin/nats-server" github.com/nats-io/nats-server/v2
go -C tools/peers build -o "$prefix/bin/etcd" go.etcd.io/etcd/server/v3
make build >&2
go build -o bin/peerbench ./cmd/peerbench

# The private network namespace has only a loopback interface, so no process can
# reach the network. Its second address is for MinIO; see peers.Options.
PATH=$prefix/bin:$PATH:/usr/sbin exec unshare --map-root-user --net sh -ec '
	ip link set lo up
	ip address add 198.18.0.1/32 dev lo
	exec bin/peerbench --minio-host 198.18.0.1 "$@"' peerbench "$@"
