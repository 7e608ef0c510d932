// Package golden is a test, and nothing imports it. It holds journals that real
// clusters wrote, and checks that this build derives the hashes that they saved,
// however the replay is arranged and whatever the processor.
//
// Each fixture is testdata/NAME.tar.zst, with a journal node's log and the cluster's
// archive as they lay on disk, and testdata/NAME.json, with the hashes.
//
// A failure here means that a stored format or the semantics have changed. Once a
// version is released its fixture never changes: raise the version, keep reading
// the old one, and record a fixture beside it with
//
//	go test ./test/golden -update
package golden
