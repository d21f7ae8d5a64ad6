#!/usr/bin/env bash
# Installs the programs that the tests and linters run, unless they are present.
# Usage: install-test-tools.sh TOOLS_DIRECTORY
set -euo pipefail

tools_directory=$1
export PATH="$tools_directory/bin:$PATH"

# The linters and the tests of one CI run both call this script.
mkdir -p "$(dirname "$tools_directory")"
exec 9>"$tools_directory.lock"
flock 9

has_programs() {
  for program in "$@"; do
    command -v "$program" >/dev/null || return 1
  done
}

run_as_root=()
[ "$(id -u)" = 0 ] || run_as_root=(sudo)

if ! has_programs swtpm spin gcc curl systemd-analyze setpriv xz; then
  "${run_as_root[@]}" apt-get update
  "${run_as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y swtpm spin gcc libc6-dev curl systemd util-linux xz-utils
fi

if ! { has_programs aws rclone minio shellcheck python && python -c 'import boto3'; }; then
  if ! has_programs micromamba; then
    echo "The tests need aws, rclone, minio, shellcheck and python with boto3: install them, or micromamba." >&2
    exit 1
  fi
  micromamba create --yes --quiet --prefix "$tools_directory" --channel conda-forge \
    awscli boto3 rclone minio-server shellcheck
fi

# install_from_conda PROGRAM PACKAGE adds PACKAGE to the tools unless PROGRAM is on PATH.
# It precedes the other tools, because micromamba cannot create an environment among their files.
install_from_conda() {
  has_programs "$1" && return
  local action=create
  [ -d "$tools_directory/conda-meta" ] && action=install
  micromamba "$action" --yes --quiet --prefix "$tools_directory" --channel conda-forge "$2"
}

install_from_conda npm nodejs
install_from_conda ruff ruff
install_from_conda mypy mypy
install_from_conda mc minio-client

# The package is unpacked, because installing Debian 12's would start a Prometheus server.
if ! has_programs promtool; then
  "${run_as_root[@]}" apt-get update
  package_directory=$(mktemp -d)
  (cd "$package_directory" && { apt-get download promtool || apt-get download prometheus; } && dpkg-deb --extract ./*.deb .)
  install -D "$package_directory/usr/bin/promtool" "$tools_directory/bin/promtool"
  rm -r "$package_directory"
fi

if ! has_programs chromium s3fs mkfs.btrfs; then
  "${run_as_root[@]}" apt-get update
  "${run_as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y --no-install-recommends chromium s3fs btrfs-progs
fi

# Debian installs it in /usr/sbin, which only root has on PATH. Its default configuration has no listener.
if ! has_programs haproxy; then
  "${run_as_root[@]}" apt-get update
  "${run_as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y --no-install-recommends haproxy
  mkdir -p "$tools_directory/bin"
  ln -sf /usr/sbin/haproxy "$tools_directory/bin/haproxy"
fi

# test/tpmdevice boots Debian's kernel, which is unpacked and not installed.
if [ "$(uname -m)" = x86_64 ] && ! { has_programs qemu-system-x86_64 cpio && [ -s "$tools_directory/bin/guest-vmlinuz" ]; }; then
  "${run_as_root[@]}" apt-get update
  "${run_as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y --no-install-recommends qemu-system-x86 cpio
  package_directory=$(mktemp -d)
  kernel_package=$(apt-cache depends linux-image-amd64 | awk '/Depends:/ && !found++ { print $2 }')
  (cd "$package_directory" && apt-get download "$kernel_package" && dpkg-deb --fsys-tarfile ./*.deb | tar -x --wildcards './boot/vmlinuz-*')
  install -D "$package_directory"/boot/vmlinuz-* "$tools_directory/bin/guest-vmlinuz"
  rm -r "$package_directory"
fi

if ! has_programs litewitness witnessctl; then
  GOBIN=$tools_directory/bin go install filippo.io/torchwood/cmd/{litewitness,witnessctl}@v0.6.1
fi

# tools/node lists the npm packages. `with-node-tools COMMAND` runs a command that can
# require them and the modules in tools/node, and that has their programs on PATH.
node_source=$(dirname "$0")/../tools/node
node_directory=$tools_directory/node
mkdir -p "$node_directory" "$tools_directory/bin"
for source in "$node_source"/{*.cjs,package.json}; do
  cmp --silent "$source" "$node_directory/${source##*/}" || cp "$source" "$node_directory"
done
if ! cmp --silent "$node_source/package-lock.json" "$node_directory/installed-lock.json"; then
  cp "$node_source/package-lock.json" "$node_directory"
  npm ci --prefix "$node_directory" --ignore-scripts --no-audit --no-fund
  cp "$node_source/package-lock.json" "$node_directory/installed-lock.json"
fi
cat >"$tools_directory/bin/with-node-tools.new" <<'END'
#!/bin/sh
directory=$(dirname "$0")/../node
NODE_PATH=$directory:$directory/node_modules PATH=$directory/node_modules/.bin:$PATH exec "$@"
END
chmod +x "$tools_directory/bin/with-node-tools.new"
mv "$tools_directory/bin/with-node-tools"{.new,}
