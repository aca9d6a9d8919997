#!/usr/bin/env bash
# Random search for loop batch-2 through the sidecar. Needs curl and jq. See docs/sidecar.md.
# Usage: [MAX_CONCURRENCY=13] tuner.sh API_KEY_FILE [SIDECAR_URL]
set -euo pipefail

api_key=$(<"$1")
sidecar_url=${2:-http://127.0.0.1:7480}

post_request() {
  # The header is read from a pipe, so that the key does not appear in the process list.
  curl --silent --show-error --fail --header @<(echo "Authorization: Bearer $api_key") \
    --data "${2:-}" "$sidecar_url/v1/$1"
}

while true; do
  concurrency=$((3 + RANDOM % (${MAX_CONCURRENCY:-13} - 2)))
  # Waits out a hold, then applies the parameters.
  trial_id=$(post_request trials "{\"parameters\": {\"concurrency\": $concurrency}, \"timeout_seconds\": 30}" | jq -r .id)
  sleep 1
  post_request "trials/$trial_id/end" |
    jq -c "select(.is_disturbed | not) | {concurrency: $concurrency} + .readings"
done
