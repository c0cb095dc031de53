#!/bin/bash
# record-spend.sh BINARY FIXTURE runs a release on a copy of a fixture from create.sh, and stores its `steer spend` in spend.csv.
# 977fe45 has no such command, so the spend.csv of version-1 is that of c799ea53.
set -euo pipefail
steer=$(realpath "$1")
fixture=$(realpath "$2")
source "$(dirname "$0")/common.sh"
copy=$(mktemp -d)
cp -r "$fixture/." "$copy"
cd "$copy"
start_nodes
sleep 25
"$steer" spend >"$fixture/spend.csv"
stop_nodes
rm -r "$copy"
