# Functions of the scripts that create fixtures. They use the binary $steer and the ports 27101 to 27342.
trap 'kill $(jobs -p) 2>/dev/null || true' EXIT

# The argument is a regular expression of roles.
list_nodes() {
  grep -oP "name: \K($1)-\d+" deployment.yaml
}

declare -A process_ids
start_nodes() {
  for name in $(list_nodes "${1:-ledger|controller|aggregator|edge|pop-agent}"); do
    "$steer" "${name%-*}" --name $name 2>/dev/null &
    process_ids[$name]=$!
  done
}

stop_nodes() {
  kill $(jobs -p)
  wait || true
}

# The arguments are PoP names.
send_reports() {
  for ((count = 1; ; count++)); do
    for pop in "$@"; do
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

create_sessions() {
  for session in 00000000000000a1 00000000000000a2; do
    curl -fsS --retry 20 --retry-delay 1 -o "session-$session.json" "http://localhost:27331/v1/sessions?session=$session" \
      -H "Authorization: Bearer $(cat secrets/tokens/backend)" -d '{"client_address": "203.0.113.9", "user_agent": "SmartTV"}'
  done
}

create_backups() {
  "$steer" backup data/ledger-1 backup/ledger-1
  "$steer" backup data/controller-1 backup/controller-1
}

record_replays() {
  find . -name LOCK -delete
  for directory in data/{ledger,controller}-* backup/*; do
    "$steer" audit replay "$directory" | sha256sum | sed "s|-|$directory|"
  done >replays.sha256
}
