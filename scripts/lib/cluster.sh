# shellcheck shell=bash
# The temporary cluster of the benchmark scripts.
#
#   SHREDSTORE_BINARY        the cluster's binary (default: bin/shredstore)
#   SHREDSTORE_BENCH_BINARY  the load generator's binary (default: the same)
#   SHREDSTORE_BASE_PORT     the first port of the cluster (default: 19400)
#   SHREDSTORE_DEV_FLAGS     more flags for `shredstore dev`, such as "--gateways 4"
#   SHREDSTORE_CONTINUOUS_BACKUP  an interval such as 15s, which enables restore points
#   SHREDSTORE_BACKUP_REPOSITORY  their location, best on another device (default: the cluster's directory)
#   SHREDSTORE_KEPT_DIR      a directory that keeps the cluster for the next run (default: a temporary one)

binary=${SHREDSTORE_BINARY:-$(dirname "${BASH_SOURCE[0]}")/../../bin/shredstore}

run_bench() { "${SHREDSTORE_BENCH_BINARY:-$binary}" bench "$@"; }

# remove_cluster stops this shell's background jobs and deletes $directory, unless that is kept.
remove_cluster() {
	jobs -p | xargs --no-run-if-empty kill 2>/dev/null || true
	wait
	[[ -n ${SHREDSTORE_KEPT_DIR:-} ]] || rm -rf "$directory"
}

# start_cluster runs a cluster in $directory until the shell exits, and
# exports the client variables.
start_cluster() {
	local deadline=$((SECONDS + 120)) dev_flags cluster_pid
	read -ra dev_flags <<<"${SHREDSTORE_DEV_FLAGS:-}"
	if [[ ! -x $binary ]]; then
		echo "$binary is not executable; run make build" >&2
		exit 1
	fi
	directory=${SHREDSTORE_KEPT_DIR:-$(mktemp -d -t shredstore-benchmark.XXXXXX)}
	mkdir -p "$directory"
	rm -f "$directory/cluster/cluster.json"
	trap remove_cluster EXIT
	if [[ $(stat --file-system --format %T "$directory") == tmpfs ]]; then
		echo "$directory is on tmpfs, where fsync is free; set TMPDIR to a directory on a disk" >&2
		exit 1
	fi

	"$binary" dev --dir "$directory/cluster" --seal-dir "$directory/seals" --base-port "${SHREDSTORE_BASE_PORT:-19400}" "${dev_flags[@]}" \
		>"$directory/dev.log" 2>&1 &
	cluster_pid=$!
	until [[ -f $directory/cluster/cluster.json ]]; do
		if ! kill -0 "$cluster_pid" 2>/dev/null || ((SECONDS > deadline)); then
			echo "the cluster did not start:" >&2
			tail -n 40 "$directory/dev.log" >&2
			exit 1
		fi
		sleep 0.1
	done
	# shellcheck source=/dev/null
	source "$directory/cluster/env"
	if [[ -n ${SHREDSTORE_CONTINUOUS_BACKUP:-} ]]; then
		"$binary" policy --continuous-backup "$SHREDSTORE_CONTINUOUS_BACKUP" \
			${SHREDSTORE_BACKUP_REPOSITORY:+--backup-repository "$SHREDSTORE_BACKUP_REPOSITORY"} >/dev/null
		"$binary" backup create >/dev/null
	else
		# A binary of release 0.5.0 or earlier has no such policy.
		"$binary" policy --continuous-backup 0 >/dev/null 2>&1 || true
	fi
}
