package horizon_test

import (
	"testing"

	"github.com/reprise-grid/reprise/test/atonce"
)

func TestMain(m *testing.M) {
	atonce.Limit(8)
	m.Run()
}
