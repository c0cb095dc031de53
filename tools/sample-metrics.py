#!/usr/bin/env python3
"""Prints one JSON line with the metrics of each node every 5 s, until the Unix time END.

    tools/sample-metrics.py END run/secrets ADMIN_ADDRESS... > results/logs/metrics-HOST.jsonl

A node that does not answer has an error in place of its metrics. tools/time-table.py reads the output.
"""
import argparse
import json
import ssl
import time
from pathlib import Path
from urllib.request import Request, urlopen

INTERVAL_SECONDS = 5
TIMEOUT_SECONDS = 2
PREFIXES = ("steer_", "process_")


def fetch_metrics(address: str, token: str, context: ssl.SSLContext) -> dict[str, float]:
    request = Request(f"https://{address}/metrics", headers={"Authorization": f"Bearer {token}"})
    with urlopen(request, timeout=TIMEOUT_SECONDS, context=context) as response:
        lines = response.read().decode().splitlines()
    pairs = (line.rsplit(" ", 1) for line in lines if line.startswith(PREFIXES) and "_bucket{" not in line)
    return {series: float(value) for series, value in pairs}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("end", type=float)
    parser.add_argument("secrets", type=Path)
    parser.add_argument("addresses", nargs="+")
    options = parser.parse_args()
    token = (options.secrets / "tokens" / "read-only").read_text().strip()
    context = ssl.create_default_context(cafile=options.secrets / "trusted.pem")
    while time.time() < options.end:
        time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)
        for address in options.addresses:
            sample: dict[str, object] = {"time": round(time.time(), 2), "address": address}
            try:
                sample["metrics"] = fetch_metrics(address, token, context)
            except OSError as error:
                sample["error"] = str(error)
            print(json.dumps(sample), flush=True)


if __name__ == "__main__":
    main()
