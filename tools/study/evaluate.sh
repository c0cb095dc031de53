#!/bin/bash
# Runs one of the 25 parts of the evaluation in docs/control.md from the repository root:
# evaluate.sh STUDY_BINARY PART OUTPUT_DIRECTORY. A part takes about ten minutes on 8 cores.
set -euo pipefail
study=$1 part=$2 output=$3
policies=(mpc bandit reactive)
incidents=(scenarios/{herd,silent-brownout,provider-outage,kickoff,peering,real-traces,stale-controller,budget-partition}.yaml)
if ((part < 2)); then
  "$study" run scenarios/herd.yaml --viewers 4000000 --seeds 1 --variants "${policies[part]}" >"$output/large.jsonl"
elif ((part < 5)); then
  "$study" run tools/study/match.yaml --seeds 1 --variants "${policies[part - 2]}" --out "$output/match" >"$output/match.jsonl"
elif ((part < 12)); then
  # Generator seeds that are multiples of 9 last an hour.
  "$study" run --generated 9,18,27 --variants mpc,bandit,reactive --part $((part - 5)) --part-count 7 >"$output/generated.jsonl"
  "$study" run --generated 9,18,27 --variants static --part $((part - 5)) --part-count 7 >>"$output/generated.jsonl"
elif ((part < 23)); then
  "$study" run --generated "$(seq 30 | awk '$1 % 9' | paste -sd,)" --part $((part - 12)) --part-count 11 >"$output/generated.jsonl"
else
  "$study" run "${incidents[@]}" scenarios/steady.yaml --variants mpc --seeds 1,2,3,4,5 --part $((part - 23)) --part-count 2 >"$output/shipped.jsonl"
  "$study" run "${incidents[@]}" scenarios/steady.yaml --variants bandit,reactive,static --part $((part - 23)) --part-count 2 >>"$output/shipped.jsonl"
fi
