#!/bin/bash
# create.sh BINARY NEW_DIRECTORY stores what a release leaves on its users' disks.
set -euo pipefail
steer=$(realpath "$1")
source "$(dirname "$0")/common.sh"
mkdir "$2"
cd "$2"

"$steer" init
sed -i 's/localhost:7/localhost:27/g' deployment.yaml

# A trial with its own secrets. Its restart gives it a higher term than the deployment has.
create_deployment
for cap in 120 130; do
  start_nodes
  sleep 4
  "$steer" cap $cap --author ana --reason trial
  stop_nodes
done
mkdir trial
mv data/{ledger,controller,edge}-1 trial
rm -r data secrets

create_deployment
start_nodes
send_reports alpha-east bravo-east cobalt-east alpha-west bravo-west &
sleep 22
create_sessions
"$steer" cap 250 --author ana --reason "before the backup"
"$steer" freeze --author ana --reason rehearsal
"$steer" unfreeze --author ana --reason rehearsal
sleep 30
create_backups
"$steer" cap 300 --author ana --reason "after the backup"
sleep 2
stop_nodes
record_replays
