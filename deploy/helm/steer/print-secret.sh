#!/bin/bash
# Prints the Secret that the chart mounts. It has only the files that nodes read, so neither the authority's key nor a client's token.
# Usage: print-secret.sh SECRETS_DIRECTORY SECRET_NAME | kubectl apply --filename -
set -euo pipefail
cd "${1:?the first argument is the secrets directory}"
links=$(mktemp -d)
trap 'rm -r "$links"' EXIT
export LC_ALL=C
arguments=()
for path in trusted.pem tokens/node-api accepted/* keys/* nodes/*.pem; do
  # A key has only letters, digits and - . _, so a path with other characters is hashed. templates/_helpers.tpl maps it back.
  key=$(tr '/%' '._' <<<"$path")
  [[ $key =~ ^[-._a-zA-Z0-9]+$ ]] || key=$(printf %s "$path" | sha256sum | cut -c 1-64)
  # kubectl would split a path at a comma or an equals sign.
  ln -s "$PWD/$path" "$links/$key"
  arguments+=("--from-file=$links/$key")
done
kubectl create secret generic "${2:?the second argument is the name of the Secret}" "${arguments[@]}" --dry-run=client --output yaml
