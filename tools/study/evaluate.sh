#!/bin/bash
# Runs one of the 25 parts (0 to 24) of the evaluation in docs/control.md from the repository root:
# evaluate.sh STUDY_BINARY PART OUTPUT_DIRECTORY [TRACE_DIRECTORY]. It needs clp on the PATH. TRACE_DIRECTORY replaces
# the synthetic traces of real-traces. A part takes about ten minutes on 8 cores.
set -euo pipefail
study=$1 part=$2 output=$3
policies=(mpc bandit reactive)
shipped=(scenarios/{steady,herd,silent-brownout,provider-outage,kickoff,peering,real-traces,stale-controller,budget-partition}.yaml ${4:+--traces "$4"})
# No policy is tuned on these generator seeds. The multiples of 9 last an hour.
long_seeds=$(seq 31 60 | awk '$1 % 9 == 0' | paste -sd,)
short_seeds=$(seq 31 60 | awk '$1 % 9' | paste -sd,)
if ((part < 2)); then
  "$study" run scenarios/herd.yaml --viewers 4000000 --seeds 1 --variants "${policies[part]}" >"$output/large.jsonl"
elif ((part < 5)); then
  "$study" run tools/study/match.yaml --seeds 1 --variants "${policies[part - 2]}" --out "$output/match" >"$output/match.jsonl"
elif ((part < 12)); then
  selection=(--generated "$long_seeds" --part $((part - 5)) --part-count 7)
  "$study" run "${selection[@]}" --variants mpc,bandit,reactive --bound >"$output/runs.jsonl"
  "$study" run "${selection[@]}" --variants static >>"$output/runs.jsonl"
else
  selection=(--part $((part - 12)) --part-count 13 --bound)
  "$study" run "${shipped[@]}" "${selection[@]}" --generated "$short_seeds" >"$output/runs.jsonl"
  "$study" run "${shipped[@]}" "${selection[@]}" --variants mpc --seeds 4,5 >>"$output/runs.jsonl"
fi
