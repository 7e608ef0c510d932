package live

import (
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// skewed is the Env of an actor whose node rehearses a wrong clock.
type skewed struct{ *process }

func (s skewed) Now() model.Time { return s.process.Now() + model.Time(s.node.config.Skew()) }

func (p *process) env() actor.Env {
	if p.node.config.Skew != nil {
		return skewed{p}
	}
	return p
}
