#!/usr/bin/env bash
# Runs `spindown daemon ROLE ARGUMENT...` as a systemd service, now and after each boot.
set -euo pipefail

if [[ ! ${1-} =~ ^(node|controller|gateway|bmc|etcd|etcd-proxy)$ ]]; then
  echo "Usage: spindown-enable node|controller|gateway|bmc|etcd|etcd-proxy ARGUMENT..." >&2
  echo "The arguments are those of \`spindown daemon ROLE\`, without --credentials." >&2
  exit 2
fi
role=$1
shift
if [[ "$*" == *[\'\"\\]* ]]; then
  echo "spindown-enable: arguments must not contain quotes or backslashes" >&2
  exit 2
fi
if [[ $EUID -ne 0 ]]; then
  echo "spindown-enable: must run as root" >&2
  exit 1
fi
if [[ ! -d /etc/spindown/credentials ]]; then
  echo "spindown-enable: copy this host's directory from \`spindown credentials create\`" \
    "to /etc/spindown/credentials" >&2
  exit 1
fi

unit="spindown@$role.service"
environment_file="/etc/spindown/$role.env"
chown --recursive spindown: /etc/spindown/credentials
echo "SPINDOWN_ARGUMENTS='$(printf '"%s" ' "$@")'" >"$environment_file"
systemctl enable --quiet "$unit"
systemctl restart "$unit"
# Only the first start may bootstrap. A member that later loses its data must not reuse its ID.
sed --in-place 's/"--bootstrap" //' "$environment_file"
# The replacement of a destroyed member may hold the newest log, so later starts must wait for it.
sed --in-place --regexp-extended 's/"--destroyed-member(=|" ")[^"]*" //' "$environment_file"
# A later boot must not displace a directory that has become the node's current one.
sed --in-place --regexp-extended 's/"--take-over(=[^"]*)?" //g' "$environment_file"

invocation_id=$(systemctl show --property=InvocationID --value "$unit")
# Shorter than RestartSec, so that a daemon that has failed is still inactive.
sleep 1.5
if ! systemctl is-active --quiet "$unit"; then
  journalctl --output=cat --lines=10 "_SYSTEMD_INVOCATION_ID=$invocation_id" >&2
  echo "spindown-enable: $unit failed to start" >&2
  exit 1
fi
echo "$unit is running. \`journalctl --unit $unit\` shows its log."
