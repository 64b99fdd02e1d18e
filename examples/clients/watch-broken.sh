#!/usr/bin/env bash
# Prints broken verdicts as they come. Usage: watch-broken.sh TOKEN_FILE URL [CURSOR]
# To resume, at any process, pass the "cursor" of the last line that you dealt with.
set -euo pipefail
curl -sS --fail-with-body --no-buffer -H @<(echo "Authorization: Bearer $(<"$1")") \
  "$2/v1/verdicts?only=broken&follow=true&after=${3:-}"
