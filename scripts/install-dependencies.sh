#!/usr/bin/env bash
# Installs the missing Debian packages of the named lists in packaging/dependencies/.
# Usage: install-dependencies.sh LIST...
set -euo pipefail

list_directory="$(dirname "$0")/../packaging/dependencies"
# These packages start a system service. The project only uses their programs.
declare -A package_services=([etcd-server]=etcd [open-iscsi]=iscsid [postgresql-common]=postgresql
  [prometheus]=prometheus)

run_as_root() {
  if [[ $EUID -eq 0 ]]; then "$@"; else sudo "$@"; fi
}

is_installed() {
  [[ "$(dpkg-query --show --showformat='${db:Status-Status}' "$1" 2>/dev/null)" == installed* ]]
}

disable_service() {
  if [[ -d /run/systemd/system ]]; then
    run_as_root systemctl disable --now "$1.service"
  else
    run_as_root "/etc/init.d/$1" stop
    run_as_root /usr/sbin/update-rc.d "$1" disable
  fi
}

if ! command -v dpkg-query >/dev/null; then
  echo "Not a Debian system: assuming that the packages in $list_directory are installed." >&2
  exit 0
fi

missing_packages=()
for list_name in "$@"; do
  packages=$(grep -v '^#' "$list_directory/$list_name.txt")
  for package in $packages; do
    is_installed "$package" || missing_packages+=("$package")
  done
done
[[ ${#missing_packages[@]} -gt 0 ]] || exit 0

if [[ $EUID -ne 0 ]] && ! command -v sudo >/dev/null; then
  echo "sudo is not installed. Run as root: apt-get install ${missing_packages[*]}" >&2
  exit 1
fi

# A service that the user had installed keeps running.
for package in "${!package_services[@]}"; do
  if is_installed "$package"; then unset "package_services[$package]"; fi
done

echo "Installing ${missing_packages[*]}" >&2
# An unreachable third-party repository fails the update but does not prevent the installation.
run_as_root apt-get update --quiet || echo "apt-get update failed; using the existing index." >&2
if ! apt-cache show clang-22 >/dev/null 2>&1; then
  echo "clang-22 is not available. Add Debian's security repository to /etc/apt/sources.list:" >&2
  echo "deb http://deb.debian.org/debian-security bookworm-security main" >&2
  exit 1
fi
run_as_root env DEBIAN_FRONTEND=noninteractive apt-get install --yes --quiet \
  --no-install-recommends --option DPkg::Lock::Timeout=600 "${missing_packages[@]}"
for package in "${!package_services[@]}"; do
  if is_installed "$package"; then disable_service "${package_services[$package]}"; fi
done
