#!/usr/bin/env bash
# Runs `spindown daemon ROLE ARGUMENT...` as a systemd service, now and after each boot.
set -euo pipefail

if [[ ! ${1-} =~ ^(node|controller|gateway|bmc|etcd)$ ]]; then
  echo "Usage: spindown-enable node|controller|gateway|bmc|etcd ARGUMENT..." >&2
  echo "The arguments are those of \`spindown daemon ROLE\`, without --credentials." >&2
  exit 2
fi
role=$1
shift
if [[ "$*" == *[\'\"\\]* ]]; then
  echo "spindown-enable: arguments must not contain quotes or backslashes" >&2
  exit 2
fi

chown --recursive spindown: /etc/spindown/credentials
echo "SPINDOWN_ARGUMENTS='$(printf '"%s" ' "$@")'" >"/etc/spindown/$role.env"
systemctl enable "spindown@$role.service"
systemctl restart "spindown@$role.service"
