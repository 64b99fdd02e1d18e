#!/usr/bin/env bash
# Sends one epoch of the node "shop". Usage: send-hold.sh TOKEN_FILE URL
set -euo pipefail
token_file=$1 url=$2
# The token goes through a file, to stay out of the argument list. --location-trusted takes it along on a 307.
call() { curl -sS --fail-with-body --location-trusted -H @<(echo "Authorization: Bearer $(<"$token_file")") "$@"; }

epoch=$(call "$url/v1/nodes/shop/position" | grep -oE '[0-9]+' | head -1)
call "$url/v1/batches" -H 'Content-Type: application/x-ndjson' --data-binary @- <<JSON
{"node": "shop", "epoch": $epoch, "events": [{"type": "hold", "id": "6f1c2a4e-8d1b-4c57-9a63-0b7e5d2f9c10", "amount": 4200}]}
JSON
