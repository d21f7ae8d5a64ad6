#!/usr/bin/env bash
# Runs every step at a very small size, with one network namespace for each host. It needs root.
set -euo pipefail

if (($# != 1)); then
	echo 'Usage: unshare --net --mount rehearse.sh NEW_DIRECTORY' >&2
	exit 2
fi
[[ $(ip -o link | wc -l) == 1 ]] || { echo 'this network namespace has other interfaces than loopback' >&2 && exit 2; }
mkdir "$1"
directory=$(realpath "$1") scripts=$(dirname "$(realpath "$0")")
cd "$directory"
{
	printf '%s\n' 'r1 repository a' 'r2 repository b' 'a1 archive a' 'c1 client a' 'c2 client b' 'x1 checker a' 'm1 monitor a'
	for zone in a b c; do printf '%s\n' "k$zone key $zone" "s$zone record $zone" "b$zone blob $zone" "g$zone gateway $zone"; done
} >hosts.txt
cat >settings.sh <<'SETTINGS'
blob_nodes_per_host=1 user_count=2000 duration_seconds=40 fault_free_seconds=8
load_flags=(--rate 200 --photo-rate 0.5 --photo-read-rate 1 --erasure-rate 10 --wave-delay 5s --wave-duration 30s)
SETTINGS
"$scripts/prepare.sh" bundle hosts.txt settings.sh

declare -A namespace_pids
# run_step STEP [ARGUMENT] runs on all hosts at once, or on those of the role in $only_role.
run_step() {
	local host role pid pids=()
	while read -r host role _; do
		[[ $role == "${only_role:-$role}" ]] || continue
		nsenter -t "${namespace_pids[$host]}" -n -m "$directory/bundle/run-step.sh" "$host" "$directory/output/$host" "$directory/mount" "$@" </dev/null &
		pids+=($!)
	done <hosts.txt
	for pid in "${pids[@]}"; do wait "$pid"; done
}
trap 'run_step collect; run_step stop; kill "${namespace_pids[@]}"' EXIT

mkdir -p mount data/a1
mount -t tmpfs -o size=1g archive data/a1
ip link add hosts up type bridge
awk 'BEGIN { print "127.0.0.1 localhost" } { print "10.0.0." NR, $1 }' hosts.txt >addresses.txt
while read -r address host; do
	mkdir -p "data/$host"
	cp addresses.txt "$host.hosts"
	unshare --net --mount sleep infinity &
	namespace_pids[$host]=$!
	until [[ $(<"/proc/$!/comm") == sleep ]]; do sleep 0.1; done
	ip link add "v$host" up master hosts type veth peer name eth0 netns $!
	nsenter -t $! -n -m sh -c "mount --bind '$directory/$host.hosts' /etc/hosts && mount --bind '$directory/data/$host' '$directory/mount' &&
		ip address add $address/24 dev eth0 && ip link set eth0 up && ip link set lo up"
done < <(tail -n +2 addresses.txt)

run_step start
for step in preload backup; do
	run_step "$step"
	run_step wait "$step"
done
run_step load "$((EPOCHSECONDS + 20))"
sleep 30
fault_time=$EPOCHREALTIME
run_step kill-key-leader
sleep 5
only_role=key run_step start
outage_start=$EPOCHREALTIME
run_step fill-archive
sleep 10
run_step free-archive
outage_end=$EPOCHREALTIME
run_step wait load
only_role=record run_step wipe
sleep 15
for step in restore reread; do
	run_step "$step"
	run_step wait "$step"
done
run_step collect
python3 "$scripts/summarize.py" output main 0 8
python3 "$scripts/evaluate.py" output --faults "$fault_time" --archive-outage "$outage_start" "$outage_end" --key-leader-faults 1
