#!/usr/bin/env bash
# Builds dist/celldb-VERSION-TARGET.tar.gz and its SHA-256 checksum, and prints the archive's path.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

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
