#!/bin/bash
# create.sh BINARY NEW_DIRECTORY stores what a release leaves on its users' disks. It uses the ports 27101 to 27342.
set -euo pipefail
steer=$(realpath "$1")
mkdir "$2"
cd "$2"
trap 'kill $(jobs -p) 2>/dev/null || true' EXIT

# The argument is a regular expression of roles.
list_nodes() {
  grep -oP "name: \K($1)-\d+" deployment.yaml
}

start_nodes() {
  for name in $(list_nodes 'ledger|controller|aggregator|edge|pop-agent'); do
    "$steer" "${name%-*}" --name $name 2>/dev/null &
  done
}

stop_nodes() {
  kill $(jobs -p)
  wait || true
}

send_reports() {
  for ((count = 1; ; count++)); do
    for pop in alpha-east bravo-east cobalt-east alpha-west bravo-west; do
      for port in 27341 27342; do
        curl -s -o /dev/null -H "Authorization: Bearer $(cat secrets/tokens/pop)" "http://localhost:$port/v1/pop-reports" -d '{"reports": [
          {"pop": "'$pop'", "at_ms": '"$(date +%s%3N)"', "capacity_kbps": 9000000, "load_kbps": 0, "headroom": 500, "cumulative_bytes": '${count}000000'}]}' || true
      done
    done
    sleep 0.7
  done
}

create_deployment() {
  "$steer" init
  for name in $(list_nodes 'ledger|controller'); do "$steer" bootstrap --name $name; done
}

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
send_reports &
sleep 22
for session in 00000000000000a1 00000000000000a2; do
  curl -fsS --retry 20 --retry-delay 1 -o "session-$session.json" "http://localhost:27331/v1/sessions?session=$session" \
    -H "Authorization: Bearer $(cat secrets/tokens/backend)" -d '{"client_address": "203.0.113.9", "user_agent": "SmartTV"}'
done
"$steer" cap 250 --author ana --reason "before the backup"
"$steer" freeze --author ana --reason rehearsal
"$steer" unfreeze --author ana --reason rehearsal
sleep 30
"$steer" backup data/ledger-1 backup/ledger-1
"$steer" backup data/controller-1 backup/controller-1
"$steer" cap 300 --author ana --reason "after the backup"
sleep 2
stop_nodes
find . -name LOCK -delete
for directory in data/{ledger,controller}-* backup/*; do
  "$steer" audit replay "$directory" | sha256sum | sed "s|-|$directory|"
done >replays.sha256
