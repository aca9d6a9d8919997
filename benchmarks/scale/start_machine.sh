#!/bin/bash
# Starts one machine's part of the load benchmark in the background. docs/scale.md has the procedure.
set -eu
usage="usage: start_machine.sh CLUSTER OUTPUT node INDEX DATA_DIRECTORY [OPTION...]
       start_machine.sh CLUSTER OUTPUT load SCENARIO STATE_DIRECTORY [OPTION...]
       start_machine.sh CLUSTER OUTPUT sweep FIRST_LOAD_MACHINE PLANT_PORT RECORD_DIRECTORY [OPTION...]
The options are those of \`vantra node\`, \`vantra load start\` and measure_service.py. A sweep with fleet changes needs SCENARIO=DIRECTORY."
[ $# -ge 5 ] || { echo "$usage" >&2; exit 2; }
cluster=$1 output=$2 role=$3 scripts=$(dirname "$0")
mkdir -p "$output"
export VANTRA_ENDPOINTS VANTRA_CA_FILE VANTRA_CREDENTIAL_FILE
. "$cluster/client/operator.env"

start_process() {
    local log=$output/$1
    shift
    "$@" >>"$log" 2>&1 &
    echo $! >>"$output/process_ids"
}

case $role in
node)
    start_process node.log python3 -m vantra node "$cluster/node-$4" --data-directory "$5" "${@:6}"
    node_process_id=$!
    start_process usage.jsonl python3 "$scripts/monitor_processes.py" $node_process_id
    start_process throughput.jsonl python3 "$scripts/monitor_throughput.py" "$cluster/node-$4" $node_process_id
    start_process member.jsonl python3 "$scripts/monitor_store.py" member "$cluster/node-$4"
    ;;
load)
    start_process load.log python3 -m vantra load start "$4" --directory "$5" "${@:6}"
    start_process usage.jsonl python3 "$scripts/monitor_processes.py" $!
    ;;
sweep)
    start_process sweep.log python3 -m vantra load sweep --machines "$4" --port "$5" --output "$6" ${SCENARIO:+--scenario "$SCENARIO"}
    . "$cluster/client/reader.env"
    start_process service.jsonl python3 "$scripts/measure_service.py" "${@:7}"
    start_process rounds.jsonl python3 "$scripts/monitor_store.py" rounds "$cluster/node-0"
    ;;
*)
    echo "$usage" >&2
    exit 2
    ;;
esac
