#!/bin/bash
# create-sources.sh BINARY NEW_DIRECTORY stores a ledger in the middle of a budget window. Each region has a PoP with another
# source of usage, after which both are named. Some sessions have fallen silent, and one edge has died. status.json is the release's
# last status.
set -euo pipefail
steer=$(realpath "$1")
source "$(dirname "$0")/common.sh"
mkdir "$2"
cd "$2"
export STEER_AUTHOR=ana
regions=(metered unmetered stuck retired logged)

# supports reports whether the release accepts the field $1 in its deployment file.
supports() { grep -aq "yaml:\"$1" "$steer"; }

write_deployment() {
  local declaration= sharing=
  if supports headroom_kbps; then declaration=', capacity_kbps: 9000000, headroom: 500'; fi
  if supports shared_playlists; then
    sharing=', shared_playlists: true'
    echo 'shared_playlists: {origin: "http://localhost:27400/", stream_maps: [stream.map]}'
  fi
  cat <<END
ladder_kbps: [365, 730, 1100, 2000, 3000]
budget: {window: 1h, origin: $(date -u +%FT%TZ), cap_dollars: 120}
providers:
  - {name: alpha, tier: standard, price_per_gb: 1$sharing}
regions: [{name: metered}, {name: unmetered}, {name: stuck}, {name: retired}, {name: logged}]
isps: [other]
device_classes: [{name: tv, max_kbps: 3000}]
pops:
  - {name: metered, provider: alpha, region: metered, base_url: "https://metered.example/"}
  - {name: unmetered, provider: alpha, region: unmetered, base_url: "https://unmetered.example/"$declaration}
  - {name: stuck, provider: alpha, region: stuck, base_url: "https://stuck.example/"}
  - {name: retired, provider: alpha, region: retired, base_url: "https://retired.example/"$declaration}
  - {name: logged, provider: alpha, region: logged, base_url: "https://logged.example/"$declaration}
  - {name: successor, provider: alpha, region: retired, base_url: "https://successor.example/"}
replica_count: 1
nodes:
  - {name: ledger-1, role: ledger, site: a, address: "localhost:27101", admin_address: "localhost:27201"}
  - {name: controller-1, role: controller, site: a, address: "localhost:27111", admin_address: "localhost:27211"}
  - {name: aggregator-1, role: aggregator, site: a, address: "localhost:27121", admin_address: "localhost:27221"}
END
  for index in 1 2; do
    echo "  - {name: edge-$index, role: edge, site: a, address: \"localhost:2713$index\", admin_address: \"localhost:2723$index\"," \
      "public_address: \"localhost:2733$index\", regions: [metered, unmetered, stuck, retired, logged]}"
  done
  echo '  - {name: pop-agent-1, role: pop-agent, site: a, address: "localhost:27141", admin_address: "localhost:27241",' \
    'public_address: "localhost:27341", pops: [metered, unmetered, stuck, retired, logged, successor]}'
}

post_report() {
  curl -s -o /dev/null -H "Authorization: Bearer $(cat secrets/tokens/pop)" http://localhost:27341/v1/pop-reports -d '{"reports": [
    {"pop": "'$1'", "at_ms": '"$(date +%s%3N)"', "capacity_kbps": 9000000, "load_kbps": 0, "headroom": 500'${2:+,\"cumulative_bytes\":$2}'}]}' || true
}

send_readings() {
  while true; do
    post_report metered $((SECONDS * 1000000))
    post_report stuck $(((SECONDS < 45 ? SECONDS : 45) * 1000000))
    post_report successor $((SECONDS * 1000))
    supports headroom_kbps || for pop in unmetered retired logged; do post_report $pop; done
    sleep 0.7
  done
}

# The argument is the index of an edge. The session of each file polls it, and the PoP "logged" posts a line for each of its own.
send_polls_and_logs() {
  while true; do
    for file in sessions/$1-*; do
      read -r token pathway <$file || continue
      curl -s -o /dev/null "http://localhost:2733$1/v1/steer?token=$token&_HLS_pathway=$pathway&CMCD=bl%3D7000%2Cbr%3D2000%2Cmtp%3D20000" || true
      [[ $pathway != logged ]] || curl -s -o /dev/null -H "Authorization: Bearer $(cat secrets/tokens/provider-alpha)" http://localhost:27331/v1/cdn-logs \
        -d '{"time": '$(date +%s)', "pop": "logged", "token": "'$token'", "path": "/2000/'$SECONDS'.m4s", "status": "200", "bytes": 500000}' || true
    done
    sleep 2
  done
}

# The arguments are the index of an edge, a region, a kind of player, and a name for the session's file.
create_session() {
  curl -fsS --retry 30 --retry-delay 1 "http://localhost:2733$1/v1/sessions?session=$(openssl rand -hex 8)" \
    -H "Authorization: Bearer $(cat secrets/tokens/backend)" -d '{"region": "'$2'", "isp": "other", "device": "tv"'${3:+,\"player\":\"$3\"}'}' |
    jq -r '.token + " " + .pathway' >sessions/$1-$2-$4
}

write_deployment >deployment.yaml
create_deployment
start_nodes
send_readings &
sleep 25
"$steer" drain successor --reason "not in use yet"
mkdir sessions
touch sessions/{1,2}-empty
send_polls_and_logs 1 &
send_polls_and_logs 2 &
for region in "${regions[@]}"; do
  for name in active silent; do create_session 1 $region "" $name; done
  create_session 2 $region "" active
done
sleep 40
"$steer" undo 2 --reason "replaces the retired PoP"
sed -i '/name: retired, provider/s/}/, retired: true}/' deployment.yaml
"$steer" settings apply $("$steer" settings apply --help | grep -o -m1 -e --yes) --reason retirement
rm -f sessions/*-retired-* sessions/*-silent
"$steer" limit 'metered/*/*' 1100 --reason "a ceiling"
sleep 20
kill -KILL ${process_ids[edge-2]}
sleep 25
if supports shared_playlists; then
  create_session 1 unmetered module joiner
  rm sessions/1-unmetered-joiner
fi
sleep 11
"$steer" status --json >status.json
stop_nodes
create_backups
rm -r sessions secrets data/{aggregator,edge,pop-agent}-*
record_replays
