#!/usr/bin/env bash
# Runs this host's part of one step of a run on many test hosts. README.md has the order of the steps.
set -euo pipefail

if (($# < 4)); then
	echo 'Usage: BUNDLE_DIRECTORY/run-step.sh HOST OUTPUT_DIRECTORY DATA_DIRECTORY STEP [ARGUMENT]' >&2
	exit 2
fi
bundle=$(dirname "$(realpath "$0")") host=$1 output_directory=$2 data_directory=$3 step=$4 argument=${5:-}
# shellcheck source=experiments/fullsize/full-size.sh
source "$bundle/settings.sh"
# shellcheck source=/dev/null
source "$bundle/secrets/admin.env"
# shellcheck source=/dev/null
source "$bundle/secrets/object-store.env"
read -r role zone < <(awk -v host="$host" '$1 == host { print $2, $3 }' "$bundle/hosts.txt")
run_directory=$data_directory/run
mkdir -p "$output_directory" "$run_directory"

# list_hosts ROLE [FORMAT] prints the role's hosts, or FORMAT for each with commas between them.
list_hosts() {
	awk -v role="$1" '$2 == role { print $1 }' "$bundle/hosts.txt" |
		if (($# == 1)); then cat; else xargs printf "$2\n" | paste -sd ,; fi
}

host_index=$(($(list_hosts "$role" | grep -nxF "$host" | cut -d : -f 1) - 1))
SHREDSTORE_ENDPOINTS=$(list_hosts gateway http://%s:9000)
export PATH=$bundle:$PATH SHREDSTORE_ENDPOINTS AWS_ENDPOINT_URL=${SHREDSTORE_ENDPOINTS%%,*} SHREDSTORE_TRUST=$run_directory/trust.json
export SHREDSTORE_BACKUP_ACCESS_KEY_ID=shredstore SHREDSTORE_BACKUP_SECRET_ACCESS_KEY=${object_store_secret:?}
user_flags=(--workload app --users "$user_count" --user-prefix bench-a --route-by-user)

# run_in_background NAME COMMAND... writes NAME.log and, at the command's end, its exit status to NAME.exit.
run_in_background() {
	local name=$1 exit_status=0
	shift
	rm -f "$output_directory/$name.exit"
	{
		"$@" || exit_status=$?
		echo "$exit_status" >"$output_directory/$name.exit"
	} >>"$output_directory/$name.log" 2>&1 </dev/null &
}

# start_service NAME COMMAND... does nothing if the service runs. stop_services ends it.
start_service() {
	local name=$1
	shift
	[[ -s $run_directory/$name.service ]] && kill -0 "$(<"$run_directory/$name.service")" 2>/dev/null && return
	"$@" >>"$output_directory/$name" 2>>"$output_directory/services.log" </dev/null &
	echo $! >"$run_directory/$name.service"
}

# map_object_store NAME points NAME at one server of that role, so that the hosts spread over all of them.
map_object_store() {
	local server
	server=$(list_hosts "$1" | shuf -n 1)
	grep -q " $1\$" /etc/hosts || echo "$(getent hosts "$server" | awk '{ print $1; exit }') $1" >>/etc/hosts
}

start_object_store() {
	local drives
	mapfile -t drives < <(list_hosts "$role" | xargs -I{} echo "http://{}:9500$data_directory/objects")
	if ((${#drives[@]} == 1)); then
		drives=("$data_directory/objects")
	else
		export MINIO_STORAGE_CLASS_STANDARD=EC:1
	fi
	export MINIO_ROOT_USER=shredstore MINIO_ROOT_PASSWORD=$object_store_secret MINIO_CI_CD=1 MINIO_UPDATE=off MINIO_BROWSER=off MINIO_CALLHOME_ENABLE=off
	start_service minio.log minio server --quiet --address :9500 "${drives[@]}"
	((host_index == 0)) || return 0
	until MC_HOST_store=http://shredstore:$object_store_secret@127.0.0.1:9500 mc --config-dir "$run_directory/mc" mb --ignore-existing "store/$role" >/dev/null 2>&1; do
		((SECONDS < 120)) || { echo "MinIO created no bucket $role in $SECONDS s" >&2 && exit 1; }
		sleep 1
	done
}

# start_nodes ROLE FLAG... passes the flags to start-nodes.sh.
start_nodes() {
	start-nodes.sh --role "$1" --token-file "$bundle/secrets/$1.token" --run-dir "$run_directory" --host "$host" "${@:2}"
}

start_host() {
	echo "$role" >"$output_directory/role"
	map_object_store repository
	map_object_store archive
	ulimit -n "$(ulimit -Hn)"
	start_service host.jsonl sample-host.sh 2 shredstore
	case $role in
	repository | archive) start_object_store ;;
	key) start_nodes key --data-dir "$data_directory/nodes" --seal-dir "$data_directory/seals" -- --zone "$zone" ;;
	blob) start_nodes storage --data-dir "$data_directory/nodes" --count "$blob_nodes_per_host" -- --zone "$zone" --blobs-only ;;
	record)
		start_nodes storage --data-dir "$data_directory/nodes" -- --zone "$zone" --records-only
		start_service floor-follower.log networkfloor --listen :7401
		start_service floor-leader.log networkfloor --listen :7400 --fan-out 2 --next "$(list_hosts record | grep -vxF "$host" | shuf -n 2 | sed 's/$/:7401/' | paste -sd ,)"
		;;
	gateway)
		start_nodes gateway -- --zone "$zone"
		start_service floor-gateway.log networkfloor --listen :7400 --next "$(list_hosts record %s:7400)"
		;;
	esac
}

stop_services() {
	stop-nodes.sh "$run_directory" KILL
	local pid_file
	for pid_file in "$run_directory"/*.service; do
		kill "$(<"$pid_file")" 2>/dev/null || true
		rm "$pid_file"
	done
}

# create_access_key PERMISSIONS replaces the key in the environment with this host's own.
create_access_key() {
	if [[ ! -s $run_directory/client.env ]]; then
		wait-for-replication.sh 600
		shredstore receipt trust >"$SHREDSTORE_TRUST"
		shredstore access-key create --permissions "$1" --daily-erasure-quota 0 >"$run_directory/client.env"
	fi
	# shellcheck source=/dev/null
	source "$run_directory/client.env"
}

run_generator() {
	create_access_key read,write,erase,admin
	shredstore bench --shard "$host_index/$(list_hosts client | wc -l)" "${user_flags[@]}" "$@"
}

# run_checker COMMAND FLAG... uses one gateway of each zone.
run_checker() {
	create_access_key read,write,erase,hold,audit
	promises "$1" --trust "$SHREDSTORE_TRUST" --record "$data_directory/record.json" "${@:2}" \
		--endpoints "$(awk '$2 == "gateway" && !seen[$3]++ { print "http://" $1 ":9000" }' "$bundle/hosts.txt" | paste -sd ,)"
}

sleep_until() { sleep "$(($1 > EPOCHSECONDS ? $1 - EPOCHSECONDS : 0))"; }

save_gateway_metrics() {
	local part
	for part in 0 1; do
		sleep_until "$(($1 + part * fault_free_seconds))"
		curl -sS --max-time 20 http://127.0.0.1:8200/metrics | grep -v '^#' | gzip >"$output_directory/main.m$part.gz"
	done
}

# sample_cluster START_TIME continues for two minutes after the load, for the last receipts.
sample_cluster() {
	local time
	for ((time = $1; time < $1 + duration_seconds + 120; time += 10)); do
		sleep_until "$time"
		{ timeout 9 shredstore trace --json --limit 8000 --slower-than 70ms || true; } | gzip >>"$output_directory/main.trace.gz" &
		{ echo "time $EPOCHSECONDS" && { timeout 9 shredstore status || true; }; } >>"$output_directory/status.log" 2>&1
		wait $!
	done
}

measure_floor() {
	sleep_until "$1"
	networkfloor --next "$(list_hosts gateway | shuf -n 6 | sed 's/$/:7400/' | paste -sd ,)" --duration "${duration_seconds}s" | gzip >"$output_directory/main.floor.gz"
}

run_checker_at() {
	sleep_until "$1"
	run_checker run --duration "${duration_seconds}s"
}

restore_lost_partitions() {
	shredstore partition recover --yes || echo "partition recover exited with $?"
	shredstore backup restore latest --all --lost-only --yes
}

collect_output() {
	[[ ! -s $run_directory/main.json ]] || gzip <"$run_directory/main.json" >"$output_directory/main.json.gz"
	find "$run_directory" -maxdepth 1 -name '*.log' -exec grep -hv 'slow request' {} + | tail -n "${1:-2000}" | gzip >"$output_directory/nodes.log.gz" || true
}

case $step:$role in
start:*) start_host ;;
preload:client) run_in_background preload run_generator --preload 1 --setup-only ;;
backup:monitor) run_in_background backup shredstore backup create ;;
load:client)
	run_in_background floor measure_floor "$argument"
	run_in_background load run_generator --reuse-objects --skip-user-creation "${load_flags[@]}" --duration "${duration_seconds}s" \
		--start-at "$(date -u -d "@$argument" +%FT%TZ)" --read-back 20000 --verify-timeout 5m --report "$run_directory/main.json"
	;;
load:gateway) run_in_background load save_gateway_metrics "$argument" ;;
load:monitor) run_in_background load sample_cluster "$argument" ;;
load:checker) run_in_background load run_checker_at "$argument" ;;
kill-key-leader:key) if [[ $(shredstore status) == *"leader key-$host-0,"* ]]; then stop-nodes.sh "$run_directory" KILL && echo "killed key-$host-0"; fi ;;
kill:*) stop-nodes.sh "$run_directory" KILL ;;
fill-archive:archive) fallocate -l "$(($(df --output=avail -B 1 "$data_directory" | tail -n 1) - (32 << 20)))" "$data_directory/filler" ;;
free-archive:archive) rm "$data_directory/filler" ;;
wipe:record) stop-nodes.sh "$run_directory" KILL && rm -r "$data_directory/nodes" && start_host ;;
restore:monitor) run_in_background restore restore_lost_partitions ;;
reread:checker) run_in_background reread run_checker reread --restored ;;
status:monitor) shredstore status && shredstore partition list | head -n 4 ;;
wait:*)
	[[ -e $output_directory/$argument.log ]] || exit 0
	until [[ -s $output_directory/$argument.exit ]]; do sleep 1; done
	[[ $(<"$output_directory/$argument.exit") == 0 ]] || { tail -n 5 "$output_directory/$argument.log" && exit 1; }
	;;
collect:*) collect_output "$argument" ;;
stop:*) stop_services ;;
preload:* | backup:* | load:* | kill-key-leader:* | fill-archive:* | free-archive:* | restore:* | reread:* | status:*) ;;
*) echo "step $step is unknown for the role $role" >&2 && exit 2 ;;
esac
