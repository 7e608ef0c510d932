#!/bin/sh
# Checks absence.pml with spin and a C compiler: the rules must hold, and each planted bug must break them.
set -eu
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cp "$(dirname "$0")/absence.pml" "$work"
cd "$work"

check() {
	want=$1
	shift
	spin "$@" -a absence.pml >/dev/null
	cc -w -O2 -DSAFETY -DMEMLIM=8000 -o pan pan.c
	./pan -m2000000 -w26 >out
	echo "${*:-as built}: $(grep -o 'errors: [0-9]*' out), $(awk '/states, stored/ { print $1 }' out) states"
	grep -q "errors: $want" out
	if [ "$want" = 0 ]; then ! grep -q 'too small\|not completed' out; else grep -q 'assertion violated' out; fi
}

check 0
check 0 -DWITNESSES=2
check 1 -DNO_VOUCHING
check 1 -DOPEN_EXCUSES
check 1 -DONE_WITNESS_ENDS
check 1 -DSTALE_WITNESSES=2
