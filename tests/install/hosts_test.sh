#!/usr/bin/env bash
# Usage: hosts_test.sh BUILD_DIRECTORY
# Follows the deployment page on three network namespaces, with `tracksplit-host run` in place of systemd.
set -euo pipefail
repository=$(realpath "$(dirname "$0")/../..")
if [[ ! -v TRACKSPLIT_IS_UNSHARED ]]; then
  unshare --net --mount true || exit 77
  exec "$repository/tools/fleet/with_machines.sh" 4 ip netns exec 10.9.1.0 "$0" "$@"
fi
PATH=$(realpath "$1"):$PATH
hosts=(10.9.1.{1,2,3})
process_ids=()
work_directory=$(mktemp --directory)
stop_hosts() {
  (($? == 0)) || tail --lines 30 ./*.log
  kill -INT "${process_ids[@]}" 2>/dev/null || true
  wait
  rm -rf "$work_directory"
}
trap stop_hosts EXIT
cd "$work_directory"

# Usage: wait_for_nodes ROLE_PATTERN STATE COUNT
wait_for_nodes() {
  local deadline_s=$((SECONDS + 120))
  until [[ $(tracksplit node list | grep --count --extended-regexp -- "-($1) .* $2( |$)") == "$3" ]]; do
    ((SECONDS < deadline_s)) || { tracksplit node list && return 1; }
    sleep 0.5
  done
}

tracksplit configure --output cluster "${hosts[@]}"
# Job control gives each host a process group, and so a SIGINT that is not ignored.
set -m
for host in "${hosts[@]}"; do
  ip netns exec "$host" "$repository/deploy/host.sh" run "cluster/hosts/$host" "data-$host" 2>"$host.log" &
  process_ids+=($!)
done
set +m
# shellcheck disable=SC1091
source cluster/operator.env
wait_for_nodes 'merger|video|audio|ingest|edge' up 15
"$repository/tests/install/first_picture.sh" "${hosts[0]}" "${hosts[1]}"

# A node that crashes is started again.
kill -KILL "$(pgrep --pgroup "${process_ids[2]}" --full "^tracksplit edge ")"
until [[ $(grep --count "starting: .*name=${hosts[2]}-edge" "${hosts[2]}.log") == 2 ]]; do sleep 0.2; done
wait_for_nodes edge up 3
