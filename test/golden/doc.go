// Package golden is a test, and nothing imports it. It holds journals that real
// clusters wrote, and checks that this build derives the hashes that they saved,
// however the replay is arranged and whatever the processor.
//
// Each fixture is testdata/NAME.tar.zst, with a journal node's log and the cluster's
// archive as they lay on disk, and testdata/NAME.json, with the hashes.
//
// The corpus in testdata/corpus goes deeper. It holds tapes: runs of inputs for the
// grid, cells or a ledger, chosen to reach every rule, with what the release made of each
// epoch. scripts/record-corpus records it. To see how a tape differs, compare
//
//	scripts/record-corpus 6c412bb grid/calendar
//	go test ./test/golden -run 'TestCorpus/semantics1/grid/calendar$' -records -v
//
// testdata/folders holds the whole folder of a stopped cluster, but for its
// credentials, with evidence files, and testdata/stalled the archive of one that died beside a stalled lane. The command in mutate tests the corpus itself.
//
// A failure here means that a stored format or the semantics have changed. Once a
// version is released its fixtures never change, and frozen_test.go pins them: raise the version,
// keep reading the old one, and record the new one beside it, from the commit to be released, with
//
//	scripts/record-corpus --new
package golden
