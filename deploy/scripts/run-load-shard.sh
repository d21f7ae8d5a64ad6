#!/usr/bin/env bash
# Runs one shard of `shredstore bench` on this host, once the cluster is fully replicated.
set -euo pipefail

exit_with_usage() {
	cat >&2 <<'USAGE'
Usage: run-load-shard.sh --env-file FILE --endpoints URL,... --shard I/N --output-dir DIR
                         [--binary FILE] [-- BENCH_FLAG...]

  --env-file FILE    exports an access key with read, write, erase and admin, and SHREDSTORE_TRUST
  --output-dir DIR   receives shard-I.json, for `shredstore bench merge`
  --binary FILE      default: shredstore in PATH
USAGE
	exit 2
}

environment_file='' endpoints='' shard='' output_directory='' binary=shredstore
while (($# > 0)) && [[ $1 != -- ]]; do
	(($# > 1)) || exit_with_usage
	case $1 in
	--env-file) environment_file=$2 ;;
	--endpoints) endpoints=$2 ;;
	--shard) shard=$2 ;;
	--output-dir) output_directory=$2 ;;
	--binary) binary=$2 ;;
	*) exit_with_usage ;;
	esac
	shift 2
done
(($# == 0)) || shift
[[ -n $environment_file && -n $endpoints && -n $output_directory && $shard =~ ^[0-9]+/[0-9]+$ ]] || exit_with_usage

# shellcheck source=/dev/null
source "$environment_file"
export SHREDSTORE_ENDPOINTS=$endpoints AWS_ENDPOINT_URL=${endpoints%%,*}
mkdir -p "$output_directory"
"$(dirname "$0")/wait-for-replication.sh" 300 "$binary" >&2
exec "$binary" bench --shard "$shard" --report "$output_directory/shard-${shard%/*}.json" "$@"
