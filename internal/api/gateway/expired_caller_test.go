package gateway

import (
	"context"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/ahead"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

type expiredTapes struct{ ahead.Saved }

func (expiredTapes) SparseTape(context.Context, model.CellID, model.Epoch, model.Epoch, func([]byte) error) error {
	return history.Expired(10)
}

func TestAnExpiredCallerDoesNotEndTheSearchForWhoHears(t *testing.T) {
	g := &Gateway{history: expiredTapes{}}
	s := &search{hearing: g.newHearing(nil)}
	caller := &trail{id: 1, job: &outline{parts: 1, lanes: 1, start: 1}, after: 20, through: 20}
	if err := s.readPart(t.Context(), caller, 0, 0, 20); err != nil {
		t.Error(err)
	}
}
