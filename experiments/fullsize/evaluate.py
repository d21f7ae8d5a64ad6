"""Prints the pass criteria of a run with faults, and exits with 1 if one is missed. README.md describes the input."""

import argparse
import gzip
import json
import re
import sys
from datetime import datetime
from itertools import pairwise
from pathlib import Path

MAX_MISSED_FRACTION = 0.001
MAX_RECOVERY_POINT_SECONDS = 60
EXEMPT_SECONDS_PER_FAULT = 2


def report_criterion(is_met: bool, text: str) -> bool:
    print("pass:" if is_met else "MISS:", text)
    return is_met


def check_exit_statuses(directory: Path) -> bool:
    """Covers wrong answers, receipts, the read-back, the promise checker, the restore and the checker's reads after it."""
    missed = []
    for role, step in (("client", "load"), ("checker", "load"), ("monitor", "restore"), ("checker", "reread")):
        paths = [path.with_name(f"{step}.exit") for path in directory.glob("*/role") if path.read_text().strip() == role]
        if not paths or any(not path.exists() or path.read_text().strip() != "0" for path in paths):
            missed.append(f"{step} of {role}")
    return report_criterion(not missed, f"steps that failed or did not end: {missed}")


def list_recovery_point_ages(status_log: str) -> list[float]:
    """A sample without a recovery point, as after a change of the controller's leader, keeps the previous one."""
    ages, recovery_point = [], float("-inf")
    for sample in re.split(r"^time ", status_log, flags=re.MULTILINE)[1:]:
        if match := re.search(r"Recovery point:.*?(\d{4}-\S+Z)", sample):
            recovery_point = datetime.fromisoformat(match[1]).timestamp()
        ages.append(int(sample.split()[0]) - recovery_point)
    return ages


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--faults", type=float, nargs="*", default=[], metavar="UNIX_TIME", help="the start of each fault")
    parser.add_argument("--archive-outage", type=float, nargs=2, default=[0, 0], metavar="UNIX_TIME")
    parser.add_argument("--key-leader-faults", type=int, default=0, help="number of faults that hit the key leader")
    arguments = parser.parse_args()
    exempt_intervals = [(time, time + EXEMPT_SECONDS_PER_FAULT) for time in arguments.faults] + [tuple(arguments.archive_outage)]

    write_count = missed_count = 0
    for path in arguments.directory.glob("*/main.json.gz"):
        report = json.loads(gzip.decompress(path.read_bytes()))
        start = datetime.fromisoformat(report["start"]).timestamp()
        for second, interval in enumerate(report["series"]):
            if "write" in interval and not any(first < start + second + 1 and start + second < end for first, end in exempt_intervals):
                write_count += sum(interval["write"][outcome] for outcome in ("succeeded", "erased", "rejected", "failed"))
                missed_count += interval["write"]["rejected"] + interval["write"]["failed"]

    status_log = next(arguments.directory.glob("*/status.log")).read_text()
    leaders = re.findall(r"Key service:\s+leader (key-[^,]+),", status_log)
    change_count = sum(before != after for before, after in pairwise(leaders))
    ages = list_recovery_point_ages(status_log)
    results = [
        check_exit_statuses(arguments.directory),
        report_criterion(missed_count < MAX_MISSED_FRACTION * write_count, f"{missed_count} of {write_count} writes missed"),
        report_criterion(bool(leaders) and change_count <= arguments.key_leader_faults, f"{change_count} changes of the key leader in {len(leaders)} samples"),
        report_criterion(bool(ages) and max(ages) < MAX_RECOVERY_POINT_SECONDS, f"recovery point up to {max(ages, default=0):.0f} s old in {len(ages)} samples"),
    ]
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
