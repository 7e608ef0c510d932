package keeper_test

import (
	"testing"

	"github.com/reprise-grid/reprise/test/atonce"
)

func TestMain(m *testing.M) {
	atonce.Limit(6)
	m.Run()
}
