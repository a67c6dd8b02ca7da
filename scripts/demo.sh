#!/usr/bin/env bash
# Starts a cluster, publishes three channels, shows the four outputs of one, and kills its video processor.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/local_cluster.sh
program=build/release/tracksplit

announce() { printf '\n==> %s\n\n' "$*"; }

announce "Starting a cluster: one process for each node, and three etcd members"
start_local_cluster "$program"
grep --invert-match "Ctrl-C" "$cluster_output"

announce "Publishing news, shopping and talk, and watching news in four languages"
"$program" watch news --wait --edges "$(get_client_address edge-0)" &
viewer_id=$!
"$program" publish news shopping talk --duration-s 10 --ingests "$(get_client_address ingest-0)" \
  >"$work_directory/publish.out" 2>&1 &
publisher_id=$!
sleep 4.5

holder=$("$program" channel inspect news --coordinators "$(get_peer_address coordinator-0)" |
  awk '$1 == "video" && !is_found++ { print $2 }')
announce "kill -9 $holder: a new epoch takes over. 'gap' is the longest pause, 'raw' counts unprocessed units"
kill -KILL "$(get_process_id "$holder")"

status=0
wait "$publisher_id" || status=$?
((status != 0)) || wait "$viewer_id" || status=$?
announce "The publisher's account"
cat "$work_directory/publish.out"
announce "Done. '$program local' starts a cluster that keeps running."
echo "scripts/demo_browser.sh [CLIP] plays a real clip in your browser, with face blur, captions and translation."
if ((status == 0)) && [[ -t 0 && -t 1 ]] && read -r -t 20 -p "Run it now? [y/N] " answer && [[ $answer == [yY]* ]]; then
  stop_jobs
  exec scripts/demo_browser.sh
fi
exit "$status"
