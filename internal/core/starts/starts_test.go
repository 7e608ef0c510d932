package starts_test

import (
	"bytes"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/starts"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

var (
	program = &journalpb.Program{Source: "source", Bytecode: []byte("bytecode")}
	grant   = model.Marshal(&journalpb.Decisions{Decisions: []*journalpb.Decision{
		{Kind: &journalpb.Decision_Granted{Granted: &journalpb.Granted{Id: 7}}},
	}})
)

func startAndGrant(start *journalpb.Start) *model.Input {
	start.Owner, start.ProgramHash = "ada", starts.ProgramHash(program)
	return &model.Input{Kind: model.KindDecision, Body: append(starts.Encode(start), grant...)}
}

func TestEveryFormOfAStartCompletesToTheSameBytes(t *testing.T) {
	alone := startAndGrant(&journalpb.Start{Program: program})
	for name, start := range map[string]*journalpb.Start{
		"alone": {Program: program},
		"kept":  {Program: program, KeepProgram: true},
		"short": {ProgramFrom: &journalpb.StartRef{Cell: 1, Epoch: 2}},
	} {
		if got := starts.Complete(startAndGrant(start), program); !bytes.Equal(got, alone.Body) {
			t.Errorf("%s: got %x, want %x", name, got, alone.Body)
		}
	}
}

func TestOnlyAWholeStartIsRead(t *testing.T) {
	whole := startAndGrant(&journalpb.Start{Program: program})
	if owner := starts.Of(whole).GetOwner(); owner != "ada" {
		t.Errorf("the owner is %q", owner)
	}
	others := []model.Input{{Kind: model.KindClient, Body: whole.Body}, {Kind: model.KindDecision, Body: grant}}
	for size := range len(whole.Body) - len(grant) {
		others = append(others, model.Input{Kind: model.KindDecision, Body: whole.Body[:size]})
	}
	for _, in := range others {
		if start := starts.Of(&in); start != nil {
			t.Errorf("%x of kind %d was read as %v", in.Body, in.Kind, start)
		}
	}
}
