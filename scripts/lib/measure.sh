# shellcheck shell=bash
# Measurements on the cluster of lib/cluster.sh.
# shellcheck disable=SC2154 # $directory and $output_directory belong to the caller.

# query_nodes FILTER applies a jq filter to each node in cluster.json.
query_nodes() { jq -r ".nodes[] | $1" "$directory/cluster/cluster.json"; }

# get_node_field NAME FIELD prints a field of one node.
get_node_field() { query_nodes "select(.name == \"$1\") | .$2"; }

# start_haproxy runs deploy/haproxy/haproxy.cfg before the gateways, which must serve HTTPS, and makes it the
# only endpoint. It sets $haproxy_pid.
start_haproxy() {
	local address=127.0.0.1:19399 certificate=${AWS_CA_BUNDLE:?HAProxy needs SHREDSTORE_DEV_FLAGS=--https}
	cat "$certificate" "${certificate%.crt}.key" >"$directory/s3.pem"
	{
		sed "/^    server /d; s|bind :443|bind $address|; s|s3.example.com|s3.localhost|g
			s|/etc/haproxy/s3.pem|$directory/s3.pem|; s|/etc/haproxy/gateway-ca.pem|$certificate|" \
			"$(dirname "${BASH_SOURCE[0]}")/../../deploy/haproxy/haproxy.cfg"
		query_nodes 'select(.role == "gateway") | "\(.name) \(.s3_url | ltrimstr("https://"))"
			| "    server \(.)", "    server fallback-\(.) backup no-check"'
	} >"$directory/haproxy.cfg"
	PATH=$PATH:/usr/sbin haproxy -db -f "$directory/haproxy.cfg" &
	haproxy_pid=$!
	export SHREDSTORE_ENDPOINTS=https://$address
	curl --silent --fail --retry 5 --retry-all-errors --cacert "$certificate" "$SHREDSTORE_ENDPOINTS/readyz" >/dev/null
}

# sample_resources prints, twice a second: the time; the CPU ticks of gateways,
# storage nodes, key nodes and the idle task; and the KiB read from and written to disk.
sample_resources() {
	local nodes
	nodes=$(query_nodes '"\(.role) /proc/\(.pid)/stat"')
	while sleep 0.5; do
		awk -v time="$EPOCHREALTIME" '
			$2 ~ "^/proc/" && (getline line <$2) > 0 { split(line, field); value[$1] += field[14] + field[15] }
			$1 == "cpu" { value["idle"] = $5 + $6 }
			/^pgpg/ { value[$1] = $2 }
			END { print time, value["gateway"], value["storage"], value["key"], value["idle"], value["pgpgin"], value["pgpgout"] }
		' - /proc/stat /proc/vmstat <<<"$nodes"
	done
}

# print_resources REPORT prints the mean usage during the report's measurement.
print_resources() {
	local start seconds generator_cores
	read -r start seconds generator_cores < <(jq -r '"\(.start) \(.series | length) \(.generator_cores)"' "$1")
	awk -v start="$(date --date "$start" +%s.%N)" -v seconds="$seconds" -v generator="$generator_cores" -v hertz="$(getconf CLK_TCK)" '
		function get_rate(column) { return increase[column] / increase[1] }
		# A sum of CPU ticks decreases when a node is killed.
		previous[1] >= start && $1 <= start + seconds { for (i = 1; i <= NF; i++) if ($i > previous[i]) increase[i] += $i - previous[i] }
		{ split($0, previous) }
		END {
			if (increase[1] > 0) printf "  cores: gateways %.1f, storage %.1f, keys %.1f, generator %.1f, idle %.1f; disk MB/s: %.0f read, %.0f written\n",
				get_rate(2) / hertz, get_rate(3) / hertz, get_rate(4) / hertz, generator, get_rate(5) / hertz, get_rate(6) * 1024e-6, get_rate(7) * 1024e-6
		}' "$output_directory/resources.txt"
}

# sample_counters prints lines of the form "TIME COUNTER VALUE" once a second. Times are in seconds. A counter that
# starts with a role is the sum over its nodes.
sample_counters() {
	local device_path role pid url nodes
	nodes=$(query_nodes '"\(.role) \(.pid) \(.metrics_url)"')
	device_path=/sys/dev/block/$(stat --format %Hd:%Ld "$directory")/stat
	while sleep 1; do
		{
			while read -r role pid url; do
				awk -v role="$role" '{ print role "_cpu", ($14 + $15) / 100; print role "_kernel_cpu", $15 / 100 }' "/proc/$pid/stat"
				cat "/proc/$pid"/task/*/schedstat | awk -v role="$role" '{ sum += $2 } END { print role "_run_queue", sum / 1e9 }'
				curl --silent "$url/metrics" | sed -En "s/^shredstore_(wal_|s3_stage_|s3_body_|blob_written_|storage_compaction_)/${role}_\1/p" | grep -v _bucket
			done <<<"$nodes"
			[[ -z ${haproxy_pid:-} ]] || awk '{ print "haproxy_cpu", ($14 + $15) / 100 }' "/proc/$haproxy_pid/stat"
			awk '$1 == "cpu" { print "idle", ($5 + $6) / 100; print "stolen", $9 / 100 }' /proc/stat
			awk '/^Tcp: [0-9]/ { print "segments", $12 }' /proc/net/snmp
			awk '{ print "disk_writes", $5; printf "disk_bytes %.0f\n", $7 * 512; print "disk_busy", $10 / 1e3; print "disk_flushes", $16 }' "$device_path"
		} 2>/dev/null | awk -v time="$EPOCHREALTIME" '{ sum[$1] += $2 } END { for (name in sum) printf "%s %s %.3f\n", time, name, sum[name] }' || true
	done
}

# get_measured_interval REPORT prints the Unix times at which the report's measurement started and ended.
get_measured_interval() {
	local start
	start=$(date --date "$(jq -r .start "$1")" +%s)
	echo "$start $((start + $(jq '.series | length' "$1")))"
}

# print_counter_rates REPORT SAMPLES prints the increase per second of each counter during the report's measurement.
print_counter_rates() {
	local start end
	read -r start end < <(get_measured_interval "$1")
	awk -v start="$start" -v end="$end" '
		$1 >= start && $1 <= end {
			if (!($2 in first)) { first[$2] = $3; first_time[$2] = $1 }
			last[$2] = $3; last_time[$2] = $1
		}
		END { for (name in last) if (last_time[name] > first_time[name]) printf "%s %.6f\n", name, (last[name] - first[name]) / (last_time[name] - first_time[name]) }' "$2"
}

# print_report NAME REPORT prints one line for each kind of request.
print_report() {
	jq -r --arg name "$1" '
		def format: . * 10 | round / 10;
		"\($name): \(if .target_rate > 0 then "\(.target_rate | round)/s" else "closed loop" end) for \(.series | length) s",
		(.steps[]? | select(.name == "full listing") | "  \(.name): \(.count) in \(.seconds * 1000 | round) ms"),
		(.total | del(.erasure) | to_entries | reverse[] | .key as $kind | .value
			| "  \($kind) \(.per_second | round)/s, p50 \(.p50_ms | format), p99 \(.p99_ms | format), max \(.max_ms | round) ms"
			+ if .rejected + .failed > 0 then ", \(.rejected) rejected, \(.failed) failed" else "" end),
		(.checks | (.wrong_answer_examples + .error_examples // [])[:2][] | "  error: \(.)")
	' "$2"
}

# measure_load NAME [BENCH_ARGUMENT...] runs the generator and prints a summary.
measure_load() {
	local name=$1 report=$output_directory/$1.json status=0
	shift
	run_bench --report "$report" "$@" >"$output_directory/$name.txt" 2>&1 || status=$?
	if [[ -s $report ]]; then
		print_report "$name" "$report"
		print_resources "$report"
	fi
	if ((status != 0)); then
		tail -n 2 "$output_directory/$name.txt" >&2
	fi
	return "$status"
}

# time_command NAME COMMAND... prints how long the command took.
time_command() {
	local name=$1 start=${EPOCHREALTIME/./}
	shift
	if ! "$@" >"$directory/command.txt" 2>&1; then
		tail -n 2 "$directory/command.txt" >&2
		return 1
	fi
	echo "$name: $(((${EPOCHREALTIME/./} - start) / 1000)) ms"
}
