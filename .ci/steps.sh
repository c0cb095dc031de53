# Runs steps in parallel on a budget of cores, and reports their failures at the end. .ci/run sources this file.

core_count=$(nproc)
output_directory=$(mktemp --directory --tmpdir steer-ci.XXXXXX)
readonly core_count output_directory build_tags=browser,extended
free_core_count=$core_count
# The keys are the process IDs of the running jobs.
declare -A cores_by_job=()

# run_step NAME COMMAND... runs COMMAND with its output in NAME.log, and records a failure.
run_step() {
  local name=$1 started=$SECONDS result=passed
  shift
  if ! "$@" >"$output_directory/$name.log" 2>&1 </dev/null; then
    result=FAILED
    echo "$name" >>"$output_directory/failures"
  fi
  echo "== $name $result in $((SECONDS - started)) s"
}

# run_test PACKAGE TEST [FLAG...] runs one test of build_tests in a process of its own, and keeps its artifacts if it fails.
run_test() {
  local package=$1 test=$2
  shift 2
  mkdir "$output_directory/$test"
  env --chdir "$package" "$(get_test_binary "$package")" -test.v -test.timeout 30m -test.run "^$test\$" \
    -test.artifacts -test.outputdir "$output_directory/$test" "$@" && rm -r "${output_directory:?}/$test"
}

get_test_binary() { echo "$output_directory/${1//\//_}.test"; }

# build_tests PACKAGE PATTERN compiles PACKAGE with all build tags, and sets the array tests to the names that match PATTERN.
build_tests() {
  local name=build_${1//\//_}
  run_step "$name" list_tests "$@"
  mapfile -t tests < <(grep ^Test "$output_directory/$name.log")
}

list_tests() {
  go test -c -tags "$build_tags" -o "$(get_test_binary "$1")" "./$1" && "$(get_test_binary "$1")" -test.list "$2" | grep ^Test
}

# start_job CORES COMMAND... waits until CORES, or else all cores, are free, and runs COMMAND in the background.
start_job() {
  local needed_count=$(($1 < core_count ? $1 : core_count))
  shift
  while ((free_core_count < needed_count)); do
    collect_finished_jobs
  done
  # A background job would otherwise ignore Ctrl-C.
  (
    trap - INT QUIT
    "$@"
  ) &
  cores_by_job[$!]=$needed_count
  free_core_count=$((free_core_count - needed_count))
}

collect_finished_jobs() {
  sleep 0.2
  local pid
  for pid in "${!cores_by_job[@]}"; do
    if ! kill -0 "$pid" 2>/dev/null; then
      wait "$pid" || echo "the job with the process ID $pid" >>"$output_directory/failures"
      free_core_count=$((free_core_count + cores_by_job[$pid]))
      unset "cores_by_job[$pid]"
    fi
  done
}

# start_test CORES PACKAGE TEST [FLAG...]
start_test() { start_job "$1" run_step "$3" run_test "${@:2}"; }

# wait_for_cores waits until at most the jobs without cores of their own are left.
wait_for_cores() {
  while ((free_core_count < core_count)); do
    collect_finished_jobs
  done
}

# report_failures waits for all jobs. It prints the logs of the failed steps, and then their failed assertions, and fails if there are any.
report_failures() {
  while ((${#cores_by_job[@]})); do
    collect_finished_jobs
  done
  rm -f "$output_directory"/*.test
  if [[ ! -e $output_directory/failures ]]; then
    echo "== All steps passed in $SECONDS s. Their logs are in $output_directory."
    return
  fi
  local name failures
  mapfile -t failures <"$output_directory/failures"
  for name in "${failures[@]}"; do
    echo "== The log of $name"
    filter_log "$name" | tail -n 300
  done
  echo "== Summary, after $SECONDS s. The logs and records are in $output_directory."
  for name in "${failures[@]}"; do
    echo "== FAILED: $name"
    summarize_log "$name"
  done
  return 1
}

filter_log() { grep -Ev '^(ok |\? |=== )|--- PASS|expected failure, known issue' "$output_directory/$1.log" | cut -c 1-600; }

# summarize_log NAME prints a short log whole. go test puts an assertion after its FAIL line, or with -v before it.
summarize_log() {
  local max_line_count=30 lines
  lines=$(filter_log "$1")
  if (($(wc -l <<<"$lines") > max_line_count)); then
    lines=$(grep --context 1 -E -e '--- FAIL|^panic|expected|violations\)|finds no' <<<"$lines" || tail <<<"$lines")
  fi
  head -n "$max_line_count" <<<"$lines"
}
