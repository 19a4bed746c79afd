#!/bin/bash
# Compares stores for settlement's rows. See journal/row-store.md. It needs strace, and an empty folder to work in.
cd "$(dirname "$0")" || exit
work=$1
for store in files bbolt pebble pogreb; do
	program=$work/$store.bin dir=$work/$store
	go build -tags $store -ldflags '-s -w' -o "$program" . && mkdir "$dir" || exit
	echo "== $store: a program of $(($(stat -c %s "$program") / 1024)) KB"
	strace -f --seccomp-bpf -c -e trace=fsync,fdatasync -o "$work/syncs" "$program" fill "$dir" 2>/dev/null
	echo "syncs: $(awk '/total/ {print $4}' "$work/syncs"); on disk: $(du -sk "$dir" | cut -f1) KB"
	"$program" idle "$dir" 2>/dev/null
	echo "with a limit on a file's size, which fails writes as a full disk does:"
	mkdir "$dir.full" && (trap '' XFSZ; ulimit -f 300; timeout 20 "$program" fill "$dir.full" 2>&1 | grep -v wchar | tail -1 | cut -c21-140; echo "exit ${PIPESTATUS[0]}")
	echo "with 64 bytes overwritten in 20 places, 10 times:"
	for _ in $(seq 10); do
		rm -rf "$dir.bad" && cp -r "$dir" "$dir.bad"
		for file in $(find "$dir.bad" -type f -size +0 | shuf -rn 20); do
			dd if=/dev/urandom of="$file" bs=64 count=1 seek="$(shuf -i "0-$((($(stat -c %s "$file") - 1) / 64))" -n 1)" conv=notrunc status=none
		done
		timeout 20 "$program" check "$dir.bad" 2>&1 | grep -aoE -m1 '^right.*|panic|fatal|open:|corruption'
	done | paste -sd,
	rm -rf "$dir" "$dir.bad" "$dir.full"
done
