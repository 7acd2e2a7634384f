#!/usr/bin/env bash
# Builds dist/celldb-VERSION-TARGET.tar.gz and its SHA-256 checksum, and prints the archive's path.
#
# The binary is optimized with a profile of scripts/train_profile.py, which needs psycopg. LLVM_PROFDATA
# names an llvm-profdata of the compiler's LLVM version. It defaults to that of `rustup component add
# llvm-tools`. See journal/release-build.md.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

format_version=$(grep -oP 'const NEWEST: Self = Self\(\K\d+' crates/protocol/src/version.rs)
if [[ ! -f crates/protocol/tests/released_formats/$format_version.txt ]]; then
    echo "warning: before you publish this build, record format version $format_version (docs/upgrades.md)" >&2
fi

target=$(rustc --print host-tuple)
profdata=${LLVM_PROFDATA:-$(rustc --print sysroot)/lib/rustlib/$target/bin/llvm-profdata}
if ! command -v "$profdata" > /dev/null; then
    echo "error: $profdata is missing; run 'rustup component add llvm-tools', or set LLVM_PROFDATA" >&2
    exit 1
fi
python3 -c 'import psycopg'

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

# Builds $binary with the compiler flags $1. With --target, they do not apply to build scripts.
binary=$staging_directory/target/$target/release/celldb
build_binary() {
    RUSTFLAGS="${RUSTFLAGS:-} -Cllvm-args=-disable-vp $1" CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1 \
        cargo build --locked --release --bin celldb --target "$target" --target-dir "$staging_directory/target" >&2
}

# Nodes end by signals, so the counters are mapped from their file (%c), which all processes share (%m).
# Such a file has no value profiles, and llvm-profdata rejects it unless -disable-vp omits their sites.
build_binary "-Cprofile-generate -Cllvm-args=-runtime-counter-relocation"
LLVM_PROFILE_FILE=$staging_directory/profiles/%m%c.profraw python3 scripts/train_profile.py "$binary" >&2
"$profdata" merge --output "$staging_directory/celldb.profdata" "$staging_directory/profiles"
rm -rf "$staging_directory/target"
build_binary "-Cprofile-use=$staging_directory/celldb.profdata"

install -D "$binary" "$staging_directory/package/bin/celldb"
version=$("$staging_directory/package/bin/celldb" --version | cut -d ' ' -f 2)
name="celldb-$version-$target"
strip --strip-debug "$staging_directory/package/bin/celldb"
cp -r CHANGELOG.md LICENSE README.md deploy docs "$staging_directory/package"
mv "$staging_directory/package" "$staging_directory/$name"

mkdir -p dist
tar --create --gzip --owner 0 --group 0 --file "dist/$name.tar.gz" --directory "$staging_directory" "$name"
(cd dist && sha256sum "$name.tar.gz" > "$name.tar.gz.sha256")
echo "dist/$name.tar.gz"
