package model_test

import (
	"reflect"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Whatever can be read must pack into bytes that read the same.
func FuzzInputs(f *testing.F) {
	item := model.Item{Flags: model.FlagJSON, Reservation: 3, Command: 1, Key: 1 << 40, Tag: -1, Payload: []byte("{}")}
	for _, in := range []model.Input{
		model.Seal{Epoch: 7, Time: 1 << 60, Lanes: 2, Semantics: 1, Checkpoint: true, Settled: 5, Chained: 4}.Input(model.KindSeal),
		{Kind: model.KindCrossing, Cell: model.CellOf(9, 1, 2), Source: 5, Seq: 2, Prev: 3, Epoch: 6, Check: 1 << 63, Body: []byte("x")},
		{Kind: model.KindResults, Seq: 1, Body: item.Append(nil)},
		{Kind: model.KindDigests, Body: model.AppendDigests(nil, model.CellDigest{Epoch: 300, Cell: 1025})},
	} {
		f.Add(in.Append(in.Append(nil)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		read := 0
		for in, packed := range model.Inputs(data) {
			read += len(packed)
			var again model.Input
			if _, err := again.Read(in.Append(nil)); err != nil || !reflect.DeepEqual(&again, in) {
				t.Fatalf("%+v was read back as %+v: %v", in, again, err)
			}
			checkBody(t, in)
		}
		if valid := model.Validate(data) == nil; valid != (read == len(data)) {
			t.Fatalf("valid is %v, but %d of %d bytes were read", valid, read, len(data))
		}
	})
}

func checkBody(t *testing.T, in *model.Input) {
	if seal, err := in.Seal(); err == nil {
		if again, err := new(seal.Input(in.Kind)).Seal(); err != nil || again != seal {
			t.Fatalf("%+v was read back as %+v: %v", seal, again, err)
		}
	}
	var item, again model.Item
	if _, err := item.Read(in.Body); err == nil {
		if _, err := again.Read(item.Append(nil)); err != nil || !reflect.DeepEqual(item, again) {
			t.Fatalf("%+v was read back as %+v: %v", item, again, err)
		}
	}
	if digests, err := model.ReadDigests(in.Body); err == nil {
		if again, err := model.ReadDigests(model.AppendDigests(nil, digests...)); err != nil || !slices.Equal(digests, again) {
			t.Fatalf("%v was read back as %v: %v", digests, again, err)
		}
	}
}
