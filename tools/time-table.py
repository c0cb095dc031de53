#!/usr/bin/env python3
"""Prints where the time went in a run of direct players in which a PoP loses capacity and then some machines are cut off.

    tools/time-table.py RUN LOGS --start UNIX_TIME --pop alpha-r01-1 --incident 120 --cut 150 --lost HOST...

RUN is the run directory. LOGS is logs/ of `steer cluster merge`, with machine-HOST.jsonl of tools/sample-machine.py for each host,
and metrics-HOST.jsonl of tools/sample-metrics.py for any.
"""
import argparse
import json
import math
from collections import Counter, defaultdict
from datetime import datetime
from itertools import accumulate
from pathlib import Path

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
HISTOGRAMS = ["replies", "pushes", "shared_requests", "outages"]
TICKS_PER_SECOND = 100
STEADY_SECOND_COUNT = 60
# A player notices the loss of its edge within this time.
DETECTION_SECOND_COUNT = 12


def read_records(path):
    return [json.loads(line) for line in path.read_text().splitlines() if line.startswith("{") and line.endswith("}")]


def find_quantile(counts, share):
    """Returns the least key of counts that share of the counts do not exceed."""
    keys = sorted(counts)
    threshold = share * counts.total()
    return next((key for key, total in zip(keys, accumulate(counts[key] for key in keys)) if total >= threshold), None)


class Machine:
    def __init__(self, plan, options):
        self.host = plan["host"]
        self.description, *samples = read_records(options.logs / f"machine-{self.host}.jsonl")
        self.samples = {round(sample["time"] - options.start): sample for sample in samples}
        self.node_logs = [read_records(options.logs / f"{name}.log") for name in plan.get("nodes", [])]
        jobs = {name.rpartition("-")[0] for name in plan.get("nodes", [])} | {worker["job"] for worker in plan.get("workers", [])}
        self.is_lost = self.host in options.lost
        self.group = "+".join(sorted(jobs)) + (" (cut off)" if self.is_lost else "")
        # records maps a scenario second to the line of each player process.
        self.records = defaultdict(list)
        self.connect_second = 0
        for worker in plan.get("workers", []):
            for record in read_records(options.logs / f"{worker['job']}-{worker['index'] + 1}.log"):
                if record["msg"] == "second ended":
                    self.records[record["status"]["second"]].append(record)
                elif record["msg"] == "connecting":
                    self.connect_second = min(self.connect_second, record["second"])
        # metrics maps an admin address and a scenario second to the node's series.
        self.metrics = defaultdict(dict)
        for path in options.logs.glob(f"metrics-{self.host}.jsonl"):
            for record in read_records(path):
                if "metrics" in record:
                    self.metrics[record["address"]][round(record["time"] - options.start)] = record["metrics"]

    def subtract_samples(self, first, last):
        seconds = sorted(self.samples)
        start = min(seconds[:-1], key=lambda second: abs(second - first))
        end = min((second for second in seconds if second > start), key=lambda second: abs(second - last))
        before, after = self.samples[start], self.samples[end]
        return Counter({name: after[name] - before[name] for name in after})

    def sum_histogram(self, name, first, last):
        total = Counter()
        for second in range(first, last):
            for record in self.records.get(second, []):
                total.update({int(key): count for key, count in (record["connections"][name + "_by_ms"] or {}).items()})
        return total

    def find_start_time(self, options):
        times = [next(record["time"] for record in log if record["msg"] == "settings installed") for log in self.node_logs if len(log) > 2]
        return (max(datetime.fromisoformat(time).timestamp() for time in times) - options.start, len(times)) if times else None

    def find_connect_time(self):
        first = self.connect_second
        expected = 0.99 * self.subtract_samples(first, 0)["CurrEstab"]
        return next(second for second in range(first, 1) if self.subtract_samples(first, second)["CurrEstab"] >= expected), round(expected)

    def find_move_time(self, options):
        """Returns when the PoP has lost 90% of the viewers of this machine that it loses before the cut, and their number."""
        counts = {second + 1: sum(record["viewers"].get(options.pop, 0) for record in self.records[second]) for second in range(options.incident - 1, options.cut)}
        move_count = counts[options.incident] - min(counts.values())
        # A machine of another region can have a few viewers on the PoP.
        if move_count < 100:
            return None
        return next(second for second, count in counts.items() if counts[options.incident] - count >= 0.9 * move_count), move_count

    def find_reconnect_time(self, options):
        """Returns when 99% of the players that were using a connection at the cut, and lost it, had a reply again, and their number."""
        counts = Counter()
        for second in range(options.cut, max(self.records) + 1):
            outages = self.sum_histogram("outages", second, second + 1)
            counts[second + 1] = sum(count for milliseconds, count in outages.items() if second - milliseconds / 1000 <= options.cut + 1)
        # At most so many never had a reply again.
        later_seconds = range(options.cut + DETECTION_SECOND_COUNT, max(self.records) + 1)
        counts[math.inf] = min(sum(record["connections"]["disconnected_count"] for record in self.records[second]) for second in later_seconds)
        return find_quantile(counts, 0.99), counts.total()


def compute_shares(machines, first, last):
    """Returns the percentages of the machines' processor time by use, and their rates."""
    total = Counter()
    for machine in machines:
        total.update(machine.subtract_samples(first, last))
    ticks = sum(total[state] for state in CPU_STATES)
    busy = ticks - total["idle"] - total["iowait"] - total["steal"]
    seconds = total["time"] / len(machines)
    shares = {
        "steer user": total["steer_user"], "steer kernel": total["steer_system"], "other busy": busy - total["steer_user"] - total["steer_system"],
        "disk wait": total["iowait"], "host wait": total["steal"], "idle": total["idle"],
    }
    return {name: round(100 * value / ticks, 1) for name, value in shares.items()} | {
        "busy cores": round(busy / TICKS_PER_SECOND / seconds, 1), "run queue %": round(total["cpu_wait_us"] / total["time"] / 1e4, 1),
        "disk busy %": round(total["disk_busy_ms"] / total["time"] / 10, 1), "segments/s": round((total["InSegs"] + total["OutSegs"]) / seconds),
        "resent/s": round(total["RetransSegs"] / seconds),
    }


def print_table(rows):
    print("\n| " + " | ".join(rows[0]) + " |\n|" + "---|" * len(rows[0]))
    for row in rows:
        print("| " + " | ".join(map(str, row.values())) + " |")


def print_counters(machines: list[Machine], first: int, last: int) -> None:
    """Prints the counters that rose at the reachable nodes, between the samples that enclose the interval."""
    totals, peaks = Counter(), Counter()
    for samples in (samples for machine in machines if not machine.is_lost for samples in machine.metrics.values()):
        start = max((second for second in samples if second <= first), default=min(samples))
        end = min((second for second in samples if second >= last), default=max(samples))
        for series, value in samples[end].items():
            if series.startswith("steer_") and "_total" in series and end > start:
                rate = (value - samples[start].get(series, 0)) / (end - start)
                totals[series] += rate
                peaks[series] = max(peaks[series], rate)
    if +totals:
        print_table([{"counter": series, "all nodes, per s": round(totals[series], 1), "highest node": round(peaks[series], 1)} for series in sorted(+totals)])


def print_interval(machines, first, last):
    groups = defaultdict(list)
    for machine in machines:
        groups[machine.group].append(machine)
    print_table([{f"{first} to {last} s": name, "machines": len(group)} | compute_shares(group, first, last) for name, group in groups.items()])
    rows = []
    for name in HISTOGRAMS:
        counts = Counter()
        for machine in machines:
            counts.update(machine.sum_histogram(name, first, last))
        rows.append({"ms": name, "count": counts.total()} | {label: find_quantile(counts, share) for label, share in (("p50", 0.5), ("p90", 0.9), ("p99", 0.99), ("max", 1))})
    print_table(rows)
    print_counters(machines, first, last)


def print_phase(title, machines, first, end, results):
    """results maps each machine that takes part to its finishing second, which may be math.inf, and its amount of work."""
    ranked = sorted((machine for machine in results if results[machine]), key=lambda machine: results[machine][0])
    times = Counter(results[machine][0] for machine in ranked)
    half, most, last = (find_quantile(times, share) for share in (0.5, 0.9, 1))
    print(f"\n## {title}\n\n{len(ranked)} machines, from {first} s: 50% after {half - first:.1f} s, 90% after {most - first:.1f} s, the last after {last - first:.1f} s")
    print_interval(machines, first, max(first + 1, math.ceil(min(most, end))))
    rows = []
    for machine in [ranked[0], ranked[len(ranked) // 2]] + ranked[-4:]:
        finish, work = results[machine]
        until = max(first + 1, math.ceil(min(finish, end)))
        lags = [record["status"]["lag_ms"] for second in range(first, until) for record in machine.records.get(second, [])]
        row = {"first, median, last": machine.host, "seconds": round(finish - first, 1), "work": work, "speed_ms": machine.description["speed_ms"], "lag ms": max(lags, default="")}
        rows.append(row | compute_shares([machine], first, until))
    print_table(rows)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("run", type=Path)
    parser.add_argument("logs", type=Path)
    parser.add_argument("--pop", required=True)
    parser.add_argument("--lost", nargs="+", required=True)
    for name in ("--start", "--incident", "--cut"):
        parser.add_argument(name, type=int, required=True)
    options = parser.parse_args()
    machines = [Machine(plan, options) for plan in json.loads((options.run / "plan.json").read_text())["machines"]]
    players = [machine for machine in machines if machine.records]
    end = max(max(machine.records) for machine in players) + 1
    launch = min(min(machine.samples) for machine in machines)
    print_phase("Start", machines, launch, end, {machine: machine.find_start_time(options) for machine in machines})
    print_phase("Connect", machines, min(machine.connect_second for machine in players), end, {machine: machine.find_connect_time() for machine in players})
    print("\n## Steady state")
    print_interval(machines, options.incident - STEADY_SECOND_COUNT, options.incident)
    print_phase("Move the herd", machines, options.incident, end, {machine: machine.find_move_time(options) for machine in players})
    print_phase("Reconnect", machines, options.cut, end, {machine: machine.find_reconnect_time(options) for machine in players})
    print("\n## The last minute")
    print_interval(machines, end - STEADY_SECOND_COUNT, end)


if __name__ == "__main__":
    main()
