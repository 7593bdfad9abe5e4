# Shared by the scripts: the Debian 12 packages that they need, and two functions.
# shellcheck shell=bash disable=SC2034

build_packages=(
  ccache cmake g++ ninja-build protobuf-compiler
  libabsl-dev libboost1.81-dev libcli11-dev libexpected-dev libfmt-dev libprotobuf-dev
  libspdlog-dev libssl-dev libtomlplusplus-dev liburing-dev libxxhash-dev nettle-dev
  nlohmann-json3-dev
)
# What `buddy cluster` and `buddy drill` run.
runtime_packages=(
  e2fsprogs etcd-server iproute2 mount nftables python3 python3-matplotlib python3-numpy util-linux
)
lint_packages=(clang-format clang-tidy-22 flake8 git libclang-rt-22-dev mypy)
test_packages=(
  btrfs-progs chromium dpkg-dev file fio libfaketime libgmock-dev libgtest-dev libnbd-bin make
  patchelf procps prometheus python3-libnbd python3-pytest python3-pytest-xdist qemu-system-common
  qemu-system-x86 qemu-utils socat xfsprogs xz-utils
)
test_packages+=(chromium-driver dnsmasq-base python3-selenium)
# The clients of the HTTPS API.
test_packages+=(curl jq libio-socket-ssl-perl libopenapi-client-perl python3-jsonschema)
model_packages=(gcc spin)
fuzz_packages=(clang-22 libclang-rt-22-dev)

install_missing_packages() {
  local package missing=() sudo=()
  for package in "$@"; do
    if [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) != installed ]]; then
      missing+=("$package")
    fi
  done
  ((${#missing[@]} > 0)) || return 0
  ((EUID == 0)) || sudo=(sudo)
  echo "Installing ${missing[*]}"
  "${sudo[@]}" apt-get update -qq
  "${sudo[@]}" env DEBIAN_FRONTEND=noninteractive \
    apt-get install -y -qq --no-install-recommends "${missing[@]}"
}

# One job per core, and per 1.5 GiB of memory, unless JOBS is set.
get_job_count() {
  local core_count memory_job_count
  core_count=$(nproc)
  memory_job_count=$(awk '/MemTotal/ { print int($2 / 1572864) + 1 }' /proc/meminfo)
  echo "${JOBS:-$((core_count < memory_job_count ? core_count : memory_job_count))}"
}
