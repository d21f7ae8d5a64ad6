#!/usr/bin/env bash
# Builds the bundle that every host needs: programs, scripts, the list of hosts and the cluster's tokens.
set -euo pipefail

if (($# != 3)); then
	echo 'Usage: prepare.sh BUNDLE_DIRECTORY HOSTS_FILE SETTINGS_FILE' >&2
	exit 2
fi
mkdir "$1"
bundle=$(realpath "$1")
cp "$2" "$bundle/hosts.txt"
cp "$3" "$bundle/settings.sh"
# shellcheck source=experiments/fullsize/full-size.sh
source "$bundle/settings.sh"
cd "$(dirname "$0")/../.."

make build
go build -trimpath -o "$bundle/" ./test/promises ./cmd/networkfloor
cp bin/shredstore deploy/scripts/*.sh experiments/fullsize/run-step.sh "$(command -v minio)" "$(command -v mc)" "$bundle"

key_nodes=$(awk '$2 == "key" { printf "%skey-%s-0=%s:7000", separator, $1, $1; separator = "," }' "$bundle/hosts.txt")
storage_node_count=$(awk -v blob="$blob_nodes_per_host" '$2 == "record" { count++ } $2 == "blob" { count += blob } END { print count }' "$bundle/hosts.txt")
"$bundle/shredstore" init --dir "$bundle/secrets" --key-nodes "$key_nodes" --storage-nodes "$storage_node_count" \
	--backup-repository 's3://repository/backups?endpoint=http://repository:9500' --key-archive 's3://archive/keys?endpoint=http://archive:9500'
echo "object_store_secret=$(od -An -N16 -tx1 /dev/urandom | tr -d ' ')" >"$bundle/secrets/object-store.env"
