#!/usr/bin/env bash
# Builds dist/celldb-VERSION-TARGET.tar.gz and its SHA-256 checksum, and prints the archive's path.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

format_version=$(grep -oP 'const NEWEST: Self = Self\(\K\d+' crates/protocol/src/version.rs)
if [[ ! -f crates/protocol/tests/released_formats/$format_version.txt ]]; then
    echo "warning: before you publish this build, record format version $format_version (docs/upgrades.md)" >&2
fi

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

cargo install --locked --no-track --path crates/celldb --root "$staging_directory/package" >&2
version=$("$staging_directory/package/bin/celldb" --version | cut -d ' ' -f 2)
name="celldb-$version-$(rustc --print host-tuple)"
strip --strip-debug "$staging_directory/package/bin/celldb"
cp -r CHANGELOG.md LICENSE README.md deploy docs "$staging_directory/package"
mv "$staging_directory/package" "$staging_directory/$name"

mkdir -p dist
tar --create --gzip --owner 0 --group 0 --file "dist/$name.tar.gz" --directory "$staging_directory" "$name"
(cd dist && sha256sum "$name.tar.gz" > "$name.tar.gz.sha256")
echo "dist/$name.tar.gz"
