"""Prints where the time of one run on many hosts went. README.md describes the input."""

import collections
import gzip
import json
import sys
from datetime import datetime
from pathlib import Path

Counters = dict[str, float]


def get_percentile(values: list[float], fraction: float) -> float:
    return sorted(values)[min(len(values) - 1, int(len(values) * fraction))]


def format_spread(values: list[float]) -> str:
    return "; ".join(f"{get_percentile(values, fraction):.1f}" for fraction in (0.5, 0.9, 1))


def read_lines(path: Path) -> list[str]:
    return (gzip.decompress(path.read_bytes()).decode() if path.suffix == ".gz" else path.read_text()).splitlines()


def read_usage(host: Path, start: float, end: float) -> Counters:
    # A full disk truncates the last line.
    lines = [line for line in read_lines(host / "host.jsonl") if line.endswith("}")]
    samples = [sample for sample in map(json.loads, lines) if start <= sample["time"] <= end]
    change = {name: samples[-1][name] - samples[0][name] for name in samples[0]}
    tick_count = sum(change[name] for name in ("busy", "idle", "iowait", "steal"))
    usage = {f"{name} %": 100 * change[name] / tick_count for name in ("shredstore", "busy", "steal")}
    seconds = change["time"]
    usage["disk busy %"] = change["disk_ms"] / 10 / seconds
    usage["disk MB/s"] = change["written_bytes"] / 1e6 / seconds
    usage["1000 segments/s"] = change["segments"] / 1e3 / seconds
    usage["retransmitted/s"] = change["retransmitted"] / seconds
    return usage


def read_metric_changes(host: Path, run: str) -> Counters:
    before, after = (
        {name: float(value) for name, value in (line.rsplit(" ", 1) for line in read_lines(host / f"{run}.{part}.gz"))}
        for part in ("m0", "m1")
    )
    return {name: value - before.get(name, 0) for name, value in after.items()}


def print_mean_stages(gateways: list[Path], run: str) -> None:
    totals: Counters = collections.defaultdict(float)
    for host in gateways:
        for name, value in read_metric_changes(host, run).items():
            totals[name] += value
    prefix = 'shredstore_s3_stage_duration_seconds_sum{stage="'
    request_count = sum(value for name, value in totals.items() if name.startswith("shredstore_s3_request_duration_seconds_count"))
    print("stage: mean ms over all requests, share of requests that pass it, mean ms of those")
    for name, seconds in totals.items():
        if name.startswith(prefix) and seconds > 0:
            count = totals[name.replace("_sum", "_count")]
            print(f"  {name[len(prefix) : -2]}: {1000 * seconds / request_count:.2f}, {100 * count / request_count:.1f}%, {1000 * seconds / count:.1f}")


def print_slow_requests(path: Path, start: float, end: float, minimum_ms: float, usage: dict[str, Counters]) -> None:
    by_id = {trace["request_id"]: trace for trace in map(json.loads, read_lines(path))}
    traces = [
        trace
        for trace in by_id.values()
        if trace["duration_ms"] >= minimum_ms and "chunks" not in trace["stages_ms"] and start <= datetime.fromisoformat(trace["time"]).timestamp() < end
    ]
    totals: Counters = collections.defaultdict(float)
    for trace in traces:
        for stage, milliseconds in trace["stages_ms"].items():
            totals[stage] += milliseconds / len(traces)
    print(f"{len(traces)} traces of at least {minimum_ms} ms, mean ms:", {stage: round(value, 1) for stage, value in totals.items()})
    for field in ("gateway", "node"):
        for name, count in collections.Counter(trace.get(field, "-none-") for trace in traces).most_common(6):
            stages = collections.Counter(trace["longest_stage"] for trace in traces if trace.get(field, "-none-") == name)
            steal = usage.get(name.split("-")[1], {}).get("steal %", 0)
            print(f"  {name}: {100 * count / len(traces):.0f}%, steal {steal:.0f}%, longest {stages.most_common(3)}")


def main() -> None:
    directory, run, minimum_ms = Path(sys.argv[1]), sys.argv[2], float(sys.argv[3])
    duration_seconds = int(sys.argv[4])
    hosts = collections.defaultdict(list)
    for path in directory.glob("*/role"):
        hosts[path.read_text().split()[0]].append(path.parent)
    reports = [json.loads("".join(read_lines(path))) for path in directory.glob(f"*/{run}.json.gz")]
    start = datetime.fromisoformat(reports[0]["start"]).timestamp()
    end = start + duration_seconds
    floor = [float(line.split()[1]) for path in directory.glob(f"*/{run}.floor.gz") for line in read_lines(path) if start <= int(line.split()[0]) < end]
    print(f"network floor, ms: p50 {get_percentile(floor, 0.5)}, p99 {get_percentile(floor, 0.99)}")
    usage: dict[str, Counters] = {}
    for role, members in hosts.items():
        rows = {host.name: read_usage(host, start, end) for host in members}
        usage |= rows
        for column in next(iter(rows.values()), {}):
            print(f"{role} {column}: {format_spread([row[column] for row in rows.values()])}")
    print_mean_stages(hosts["gateway"], run)
    print_slow_requests(next(directory.glob(f"*/{run}.trace.gz")), start, end, minimum_ms, usage)


if __name__ == "__main__":
    main()
