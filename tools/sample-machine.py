#!/usr/bin/env python3
"""Prints one JSON line of this Linux machine's cumulative counters each second, until the Unix time END.

    tools/sample-machine.py END > results/logs/machine-HOST.jsonl

The first line describes the machine. tools/time-table.py reads the output.
"""
import json
import os
import sys
import time
from pathlib import Path

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]


def read_rows(path):
    return [line.split() for line in Path(path).read_text().splitlines()]


def measure_speed():
    """Returns the milliseconds of the fastest of 5 runs of a fixed computation."""
    durations = []
    for _ in range(5):
        started_at = time.perf_counter()
        sum(index * index for index in range(500_000))
        durations.append(time.perf_counter() - started_at)
    return round(1000 * min(durations), 1)


def sum_steer_ticks():
    """Returns the user and system ticks of all steer processes, and of their children that have exited."""
    user_ticks = system_ticks = 0
    for path in Path("/proc").glob("[0-9]*/stat"):
        try:
            name, _, rest = path.read_text().partition("(")[2].rpartition(")")
        except OSError:
            continue
        if name == "steer":
            user, system, child_user, child_system = map(int, rest.split()[11:15])
            user_ticks += user + child_user
            system_ticks += system + child_system
    return user_ticks, system_ticks


def take_sample():
    sample = dict(zip(CPU_STATES, map(int, read_rows("/proc/stat")[0][1:])), time=round(time.time(), 2))
    sample["steer_user"], sample["steer_system"] = sum_steer_ticks()
    disks = [row for row in read_rows("/proc/diskstats") if Path("/sys/block", row[2], "device").exists()]
    sample["disk_busy_ms"] = sum(int(row[12]) for row in disks)
    names, values = [row for row in read_rows("/proc/net/snmp") if row[0] == "Tcp:"]
    sample.update({name: int(value) for name, value in zip(names, values) if name in ("InSegs", "OutSegs", "RetransSegs", "CurrEstab")})
    if Path("/proc/pressure/cpu").exists():
        sample["cpu_wait_us"] = int(read_rows("/proc/pressure/cpu")[0][-1].removeprefix("total="))
    return sample


def main():
    end = float(sys.argv[1])
    model = next((" ".join(row[3:]) for row in read_rows("/proc/cpuinfo") if row[:2] == ["model", "name"]), "")
    print(json.dumps({"model": model, "core_count": os.cpu_count(), "speed_ms": measure_speed()}))
    while time.time() < end:
        time.sleep(1 - time.time() % 1)
        print(json.dumps(take_sample()), flush=True)


if __name__ == "__main__":
    main()
