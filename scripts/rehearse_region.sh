#!/usr/bin/env bash
# Runs one scenario of run_region.py on this machine, with loopback addresses as hosts, in a private
# network namespace. Needs nft, ip, unshare, and root or unprivileged user namespaces.
#
# Usage: rehearse_region.sh CELLDB CELLS DATABASES_PER_CELL RATE_PER_CELL SCENARIO [RUN OPTION...]
# HAS_TLS=1, HAS_ARCHIVE=1 and IS_COLD=1 turn those on.
set -euo pipefail

if [[ -z ${IS_IN_NAMESPACE:-} ]]; then
    IS_IN_NAMESPACE=1 exec unshare --net --map-root-user "$0" "$@"
fi
readonly celldb=$1 cell_count=$2 database_count=$3 rate=$4
shift 4
PATH=$PATH:/usr/sbin:/sbin
directory=$(mktemp -d)

run_step() {
    "$(dirname "$0")/run_region.py" --directory "$directory" --celldb "$celldb" --remote-shell "sh -c" "$@"
}

# Prints a TOML array of the addresses 127.0.$1.1 to 127.0.$1.$2.
format_hosts() {
    echo "[$(seq --separator , --format "\"127.0.$1.%g\"" "$2")]"
}

ip link set lo up
router_count=0
if [[ $1 == isolation ]]; then
    router_count=$((3 * cell_count))
fi
cat > "$directory/hosts.toml" << EOF
clients = $(format_hosts 0 $((2 * cell_count)))
routers = $(format_hosts 4 "$router_count")
[zones]
a = $(format_hosts 1 $((3 * cell_count)))
b = $(format_hosts 2 $((3 * cell_count)))
c = $(format_hosts 3 $((3 * cell_count)))
EOF
run_step configure "$directory/hosts.toml" --cells "$cell_count" --data-directory "$directory/data" \
    --databases-per-cell "$database_count" --rate-per-cell "$rate" \
    ${IS_COLD:+--cold} ${HAS_TLS:+--tls} ${HAS_ARCHIVE:+--archive "$directory/archive"}
trap 'run_step remove && rm -r "$directory"' EXIT
run_step start
run_step create
if [[ -n ${IS_COLD:-} ]]; then
    run_step load --results "$directory/load-results"
    run_step restart
fi
run_step run --results "$directory/results" "$@"
run_step report "$directory/results" --breakdown ${IS_COLD:+--load-results "$directory/load-results"}
