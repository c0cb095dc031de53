#!/bin/bash
# Runs one part of one study behind docs/control.md, from the repository root, and prints a JSON line for each run:
# evaluate.sh STUDY_BINARY NAME [PART PART_COUNT] > DIR/NAME-PART.jsonl
# "study goals DIR" then compares the studies incidents, old, sweeps and hour with the goals, and "study summarize" prints any.
set -euo pipefail
part=${3:-0}
part_count=${4:-1}
run=("$1" run --part "$part" --part-count "$part_count")
# No policy is tuned on these generator seeds. --max-duration omits the three that last an hour, which leaves 30.
first_seed=101
seed_count=33
swept=(scenarios/field/{steady,herd,silent-brownout,provider-outage,kickoff,peering}.yaml --viewers 25000 --regions 6 --isps 25)
# The policy mpc with a horizon of one segment, tuned again.
one_step=mpc:horizon_seconds=1:switch_cost=0.352:other_stall_cost=0.889:module_stall_cost=0.38:cut_utilization=0.804:delay_offset=1.05
case $2 in
incidents)
  "${run[@]}" scenarios/field/*.yaml --generated $first_seed --generated-count $seed_count --max-duration 30m
  "${run[@]}" scenarios/field/*.yaml --variants $one_step --label one-step
  ;;
old)
  # OLD_STEER is a build of steer with the field world and the previous controller. journal/field-controller.md names it.
  directory=$(mktemp -d)
  trap 'rm -r "$directory"' EXIT
  "$OLD_STEER" generate --seed $first_seed --count $seed_count --out "$directory" >&2
  for file in scenarios/field/*.yaml $(grep -L '^duration: 1h' "$directory"/*.yaml); do
    for seed in 1 2 3; do
      echo "$file --seed $seed --out $directory/$(basename "$file" .yaml)-$seed"
    done
  done | awk "NR % $part_count == $part" | GOMAXPROCS=1 xargs -L 1 -P "$(nproc)" "$OLD_STEER" sim --viewers 100000 >&2 ||
    echo "a run of $OLD_STEER failed or broke a promise" >&2
  jq -c '. + {variant: "old", world: "unchanged"}' "$directory"/*/report.json
  ;;
sweeps)
  worlds=(unchanged cap={0.5,0.75,1,1.5,2} capacity={0.7,1.3} edges={4,100} conditions={0,0.5,2} basic commercial standard untuned polling)
  "${run[@]}" "${swept[@]}" --variants mpc,static "${worlds[@]/#/--worlds=}"
  "${run[@]}" "${swept[@]}" --variants mpc --worlds misreporting=0.1
  ;;
hour)
  "${run[@]}" tools/study/hour.yaml --viewers 25000 --regions 6 --isps 25 --variants mpc
  ;;
ablations)
  variants=(mpc reactive bandit mpc:{horizon_seconds=1,loss_cost=0,admission_gain=0,alert_ratio=0,cut_utilization=3})
  "${run[@]}" "${swept[@]}" "${variants[@]/#/--variants=}"
  "${run[@]}" "${swept[@]}" --variants mpc --worlds no-gates,no-adverts
  ;;
heldout)
  compared=(--viewers 5000 --variants mpc,reactive,static --worlds two-gates,televisions)
  "${run[@]}" scenarios/field/heldout/*.yaml "${compared[@]}"
  "${run[@]}" --generated 401 --generated-count 30 --regions 3 --isps 8 "${compared[@]}"
  ;;
unseen)
  "${run[@]}" scenarios/field/unseen/*.yaml --viewers 25000
  ;;
ideal)
  "${run[@]}" scenarios/{steady,herd,silent-brownout,provider-outage,kickoff,peering}.yaml --variants mpc
  ;;
*)
  echo "NAME is $2, expected incidents, old, sweeps, hour, ablations, heldout, unseen or ideal" >&2
  exit 2
  ;;
esac
