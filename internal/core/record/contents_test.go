package record

import (
	"fmt"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func telemetry(process uint64, name string) *reprisev1.Record {
	return &reprisev1.Record{Kind: &reprisev1.Record_Telemetry{Telemetry: &reprisev1.Telemetry{Process: process, Name: name, Ints: []int64{1}}}}
}

func TestContentsExcludeOnlyWhatABlockLacks(t *testing.T) {
	block := Append(nil, &reprisev1.Record{Kind: &reprisev1.Record_Delivery{Delivery: &reprisev1.Delivery{}}})
	names := []string{"t", "", "energy", "t"}
	for process, name := range names {
		block = Append(block, telemetry(uint64(process), name))
	}
	contents := Contents(block)
	if contents != 0x8a120c880007 {
		t.Errorf("the contents, which are hashed, are %#x", contents)
	}
	for _, wanted := range []Filter{{}, OfKinds(KindDelivery), OfKinds(KindJob, KindTelemetry), Named("t"), Named(""), Named("energy")} {
		if wanted.Excludes(contents) {
			t.Errorf("%+v excludes the block", wanted)
		}
	}
	if other := OfKinds(KindRejection, KindSent); !other.Excludes(contents) || other.Excludes(0) {
		t.Error("other kinds must exclude the block, unless its contents are unknown")
	}
	read := 0
	for i := range 1000 {
		if !Named(fmt.Sprint("other", i)).Excludes(contents) {
			read++
		}
	}
	if read > 20 {
		t.Errorf("%d of 1000 other names would read the block", read)
	}
}
