#!/bin/bash
# Prints the Secret that the chart mounts. It has only the files that nodes read, so neither the authority's key nor a client's token.
# Usage: print-secret.sh SECRETS_DIRECTORY SECRET_NAME | kubectl apply --filename -
set -euo pipefail
cd "${1:?the first argument is the secrets directory}"
arguments=()
for path in trusted.pem tokens/node-api accepted/* keys/* nodes/*.pem; do
  # A key has no slash and no percent sign. templates/_helpers.tpl maps it back to its path.
  arguments+=("--from-file=$(tr '/%' '._' <<<"$path")=$path")
done
kubectl create secret generic "${2:?the second argument is the name of the Secret}" "${arguments[@]}" --dry-run=client --output yaml
