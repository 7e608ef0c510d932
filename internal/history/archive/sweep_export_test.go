package archive

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/history/archive/store"
)

func (a *Archive) WrapStore(wrap func(store.Store) store.Store) { a.store = wrap(a.store) }

func NewBucket(t *testing.T) string { return createBucket(t, "swept", startSeaweed(t)) }
