#!/usr/bin/env bash
# Starts this host's nodes of one role in the background, for a test cluster.
# Nodes that are already running are left alone, so a second call restarts the others.
set -euo pipefail

exit_with_usage() {
	cat >&2 <<'USAGE'
Usage: start-nodes.sh --role ROLE --token-file FILE --run-dir DIR [options] [-- SERVE_FLAG...]

  --run-dir DIR      receives NAME.log and NAME.pid of each node
  --data-dir DIR     key, storage: parent of the data directories
  --seal-dir DIR     key: parent of the file seal stores
  --count N          number of nodes, named ROLE-HOST-0, ROLE-HOST-1, ... (default 1, at most 100)
  --host HOST        name or address that other hosts dial (default: the host name)
  --binary FILE      default: shredstore in PATH

Node I listens on port 7000+I (key), 7100+I (storage) or 7200+I (gateway), and serves
metrics on loopback at that port plus 1000. Gateway I serves plain HTTP on port 9000+I.
USAGE
	exit 2
}

role='' token_file='' run_directory='' data_directory='' seal_directory=''
node_count=1 host=$(uname -n) binary=shredstore
while (($# > 0)) && [[ $1 != -- ]]; do
	(($# > 1)) || exit_with_usage
	case $1 in
	--role) role=$2 ;;
	--token-file) token_file=$2 ;;
	--run-dir) run_directory=$2 ;;
	--data-dir) data_directory=$2 ;;
	--seal-dir) seal_directory=$2 ;;
	--count) node_count=$2 ;;
	--host) host=$2 ;;
	--binary) binary=$2 ;;
	*) exit_with_usage ;;
	esac
	shift 2
done
(($# == 0)) || shift
[[ -n $token_file && -n $run_directory && $node_count =~ ^([1-9][0-9]?|100)$ ]] || exit_with_usage
case $role in
key) base_port=7000 ;;
storage) base_port=7100 ;;
gateway) base_port=7200 ;;
*) exit_with_usage ;;
esac

# A PID can be reused after a reboot, so the process must also have the node's name.
is_node_running() {
	local pid_file=$run_directory/$1.pid
	[[ -s $pid_file ]] && grep -qszxF -- "$1" "/proc/$(<"$pid_file")/cmdline"
}

mkdir -p "$run_directory"
started_names=()
for ((index = 0; index < node_count; index++)); do
	name=$role-$host-$index port=$((base_port + index))
	if is_node_running "$name"; then
		continue
	fi
	flags=(--role "$role" --token-file "$token_file" --name "$name" --host "$host"
		--listen ":$port" --advertise "$host:$port" --metrics-listen "127.0.0.1:$((port + 1000))")
	[[ -z $data_directory ]] || flags+=(--data-dir "$data_directory/$name")
	[[ -z $seal_directory ]] || flags+=(--seal-store file --seal-dir "$seal_directory/$name")
	[[ $role != gateway ]] || flags+=(--s3-listen ":$((9000 + index))" --behind-tls-proxy)
	nohup "$binary" serve "${flags[@]}" "$@" >>"$run_directory/$name.log" 2>&1 </dev/null &
	echo $! >"$run_directory/$name.pid"
	started_names+=("$name")
done

# A node with a bad flag, token or port exits at once.
sleep 1
exit_status=0
for name in "${started_names[@]}"; do
	if ! is_node_running "$name"; then
		echo "$name exited: $(tail -n 3 "$run_directory/$name.log")" >&2
		exit_status=1
	fi
done
exit "$exit_status"
