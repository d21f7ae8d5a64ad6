#!/usr/bin/env bash
# Usage: experiments/treedeepening/build.sh OUTPUT
#
# Builds a binary whose key tree costs per removal what one of 4^MODEL_LEVELS times as many users
# does. Never store data with it. Run it from the repository's root, and see journal/tree-deepening.md.
#
# Subjects have zeros in the MODEL_LEVELS levels that end with level 10, and each node of those levels
# gets its three siblings. So paths, pages and the leaves in use have their true sizes; only the database is
# smaller. The tree deepens by one level once the file MODEL_TRIGGER exists.
set -euo pipefail
overlay_directory=$(mktemp -d)
trap 'rm -rf "$overlay_directory"' EXIT
replacements=()

# replace_file PATH SED_SCRIPT
replace_file() {
	local copy=$overlay_directory/${#replacements[@]}.go
	sed "$2" "$1" >"$copy"
	if cmp --silent "$1" "$copy"; then
		echo "the script for $1 no longer matches" >&2
		exit 1
	fi
	replacements+=("\"$PWD/$1\": \"$copy\"")
}

level_count=${MODEL_LEVELS:-4}
mask=$(((1 << 2 * level_count) - 1 << 12))
mask_function="func maskSubject(s [32]byte) [32]byte { s[1] \&^= $((mask >> 16)); s[2] \&^= $((mask >> 8 & 255)); return s }"
replace_file receipt/entry.go "s/return \(sha256.Sum256(append(append.*\)/return maskSubject(\1)/; s/^\/\/ ComputeSubject/$mask_function\n&/"
replace_file internal/crypto/keymem/derive.go "s/return sha256.Sum256(message), salt/return maskSubject(sha256.Sum256(message)), salt/; \$s/\$/\n$mask_function/"
replace_file internal/crypto/keytree/shape.go "s/int(userCount>>/int(userCount<<$((2 * level_count))>>/"
replace_file internal/crypto/keytree/deepen.go 's/"fmt"/&\n"os"/
s/isCrowded := .*/_, err := os.Stat(os.Getenv("MODEL_TRIGGER")); isCrowded := err == nil \&\& s.Depth == 11/'
replace_file internal/crypto/keytree/insert.go "s/^\tcipher.Destroy()/\tdefer cipher.Destroy()/
s/^\treturn b.insertBelow(node, key)/for offset := NodeIndex(1); offset < 4 \&\& node.level <= 10 \&\& node.level > 10-$level_count; offset++ {\n\
b.levels[node.level-1] = append(b.levels[node.level-1], NodeEntry{node.nodeIndex + offset, cipher.Wrap(key, keymem.GenerateNonce(), b.bound.bindNode(node.nodeIndex+offset))})\n}\n&/"
(IFS=, && echo "{\"Replace\": {${replacements[*]}}}") >"$overlay_directory/overlay.json"
GOEXPERIMENT=runtimesecret CGO_ENABLED=0 go build -overlay "$overlay_directory/overlay.json" -o "$1" ./cmd/shredstore
