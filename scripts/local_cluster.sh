# shellcheck shell=bash
# Sourced by scripts that run `tracksplit local`. On exit it stops the script's background jobs and deletes
# $work_directory.

work_directory=$(mktemp --directory --tmpdir tracksplit-XXXXXX)
cluster_output=$work_directory/local.out

stop_jobs() {
  jobs -p | xargs --no-run-if-empty kill 2>/dev/null || true
  wait
  rm -rf "$work_directory"
}
trap stop_jobs EXIT
trap 'exit 130' INT TERM

# Usage: start_local_cluster PROGRAM [FLAG...]
start_local_cluster() {
  "$1" local --free-ports --data-directory "$work_directory/cluster" "${@:2}" >"$cluster_output" 2>&1 &
  until grep --quiet --no-messages "The cluster is ready" "$cluster_output"; do
    if ! kill -0 $! 2>/dev/null; then
      cat "$cluster_output" >&2
      return 1
    fi
    sleep 0.1
  done
}

get_cell() { awk -v name="$1" -v column="$2" '$1 == name { print $column; exit }' "$cluster_output"; }
get_process_id() { get_cell "$1" 2; }
get_peer_address() { get_cell "$1" 3; }
get_client_address() { get_cell "$1" 4; }
