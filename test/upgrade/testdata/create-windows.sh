#!/bin/bash
# create-windows.sh BINARY NEW_DIRECTORY stores about 30 budget windows of 20 s, with spend from meters and logs, changes of a
# price and the cap, a restore, overrides and a freeze. It runs until the ledger has a snapshot of all that, and later records.
set -euo pipefail
steer=$(realpath "$1")
source "$(dirname "$0")/common.sh"
mkdir "$2"
cd "$2"
export STEER_AUTHOR=ana

# Both sessions poll, and the declared PoP bravo-east has only a log, which is 30 s late.
send_polls_and_logs() {
  while true; do
    for file in session-*.json; do
      token=$(jq -r .token $file)
      curl -s -o /dev/null "http://localhost:27331/v1/steer?token=$token&_HLS_pathway=$(jq -r .pathway $file)&CMCD=bl%3D7000%2Cbr%3D1100%2Cmtp%3D20000" || true
    done
    curl -s -o /dev/null -H "Authorization: Bearer $(cat secrets/tokens/provider-bravo)" http://localhost:27332/v1/cdn-logs \
      -d '{"time": '$(($(date +%s) - 30))', "pop": "bravo-east", "token": "'$token'", "path": "/1100/'$SECONDS'.m4s", "kbps": 1100, "status": "200", "bytes": 7000000, "duration": 0.2}' || true
    sleep 4
  done
}

wait_for_ledger_record() {
  until (($("$steer" audit replay data/ledger-1 | tail -1 | jq .index) >= $1)); do sleep 2; done
}

"$steer" init
sed -i -E 's/localhost:7/localhost:27/g; s/window: 1h/window: 20s/; s/cap_dollars: 400/cap_dollars: 40/; s/replica_count: 5/replica_count: 3/
  /name: (ledger|controller)-[45]|five replicas/d; /name: bravo-east/s/\}/, capacity_kbps: 9000000, headroom: 500}/' deployment.yaml
create_deployment
start_nodes
send_reports alpha-east cobalt-east alpha-west bravo-west &
sleep 22
create_sessions
send_polls_and_logs &
sleep 30
sed -i '/name: alpha, /s/0.002/0.003/' deployment.yaml
"$steer" settings apply --yes --reason "a higher price"
"$steer" cap 25 --reason "a lower cap"
"$steer" backup data/ledger-1 early-backup
sleep 10

for name in $(list_nodes ledger); do
  kill ${process_ids[$name]}
  wait ${process_ids[$name]} || true
  rm -r data/$name
  "$steer" restore --name $name early-backup
done
rm -r early-backup
start_nodes ledger
"$steer" resume --reason "a restore" --timeout 3m
"$steer" limit '*/*/mobile' 1100 --reason "a limit"
"$steer" drain alpha-west --reason "a drain"
"$steer" forbid 'east/cable/*' --provider cobalt --reason "a forbid"
"$steer" spend

# The second audit segment starts at record 545, with a snapshot.
wait_for_ledger_record 550
"$steer" cap 30 --reason "after the snapshot"
sleep 25
create_backups
"$steer" freeze --reason "at the stop"
# These windows and their late logs are complete in the backup too.
"$steer" spend --until "$(date -u -d '-70 seconds' +%FT%TZ)" >spend.csv
stop_nodes
record_replays
