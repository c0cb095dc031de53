#!/bin/bash
# Runs one of several independent parameter searches from the repository root: search.sh STUDY_BINARY INDEX.
# INDEX modulo 3 selects the policy, and the quotient selects the scenarios and seeds, so each policy gets the same work.
# One search takes about 9,000 CPU-seconds.
set -euo pipefail
study=$1
policies=(mpc reactive bandit)
files=(herd silent-brownout provider-outage kickoff peering real-traces steady)
search=$(($2 / 3))
selected=()
for offset in 0 1 2; do
  selected+=("scenarios/${files[(3 * search + offset) % ${#files[@]}]}.yaml")
done
# Generator seeds that are multiples of 9 last an hour, and are left out.
"$study" tune "${selected[@]}" --generated $((1000 + 9 * search + search % 3 * 2)) --generated-count 2 \
  --viewers 25000 --regions 6 --isps 25 --start "${policies[$2 % 3]}" --generations 5 --population 9 --seed $((1000 + 10 * search))
