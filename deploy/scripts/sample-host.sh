#!/usr/bin/env bash
# Prints this host's cumulative resource counters as one JSON object to a line, until it is killed.
set -euo pipefail

if (($# < 1)) || [[ ! $1 =~ ^[1-9][0-9]*$ ]]; then
	echo 'Usage: sample-host.sh INTERVAL_SECONDS [PROCESS_NAME...]' >&2
	exit 2
fi
interval_seconds=$1
shift

while sleep "$interval_seconds"; do
	# CPU times are in clock ticks. A process may exit between the expansion and the read.
	{ cat /proc/[0-9]*/stat 2>/dev/null || true; } | awk -v time="$EPOCHREALTIME" -v names="$*" '
		FILENAME == "-" { ticks[$2] += $14 + $15 }
		$1 == "cpu" { printf "{\"time\":%s,\"busy\":%.0f,\"idle\":%.0f,\"iowait\":%.0f,\"steal\":%.0f", time, $2 + $3 + $4 + $7 + $8, $5, $6, $9 }
		FILENAME == "/proc/diskstats" && $3 ~ /^([sv]d[a-z]|nvme[0-9]n[0-9])$/ { written += $10 * 512; disk += $13 }
		FILENAME == "/proc/net/snmp" && $1 == "Tcp:" { segments = $12; retransmitted = $13 }
		FILENAME == "/proc/pressure/cpu" && $1 == "some" { runnable = substr($5, 7) }
		END {
			printf ",\"written_bytes\":%.0f,\"disk_ms\":%.0f,\"segments\":%.0f,\"retransmitted\":%.0f,\"cpu_wait_us\":%.0f", written, disk, segments, retransmitted, runnable
			name_count = split(names, name)
			for (i = 1; i <= name_count; i++) printf ",\"%s\":%.0f", name[i], ticks["(" name[i] ")"]
			print "}"
		}' - /proc/stat /proc/diskstats /proc/net/snmp /proc/pressure/cpu
done
