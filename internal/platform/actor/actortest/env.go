// Package actortest lets a test drive one actor by hand, message by message.
package actortest

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// Env is an actor.Env that only keeps what is sent. Its clock stands still, and its timers never fire.
type Env struct {
	// Clock is the uptime.
	Clock time.Duration
	// Err is what was passed to Fail.
	Err error

	self actor.Addr
	rand *rand.Rand
	sent []any
}

// NewEnv returns the Env of an actor at that address.
func NewEnv(self actor.Addr) *Env { return &Env{self: self, rand: rand.New(rand.NewPCG(1, 2))} }

// Take returns the messages of one type that were sent since the last call, and forgets all others.
func Take[M any](e *Env) (found []M) {
	for _, msg := range e.sent {
		if m, ok := msg.(M); ok {
			found = append(found, m)
		}
	}
	e.sent = nil
	return found
}

// Self implements actor.Env.
func (e *Env) Self() actor.Addr { return e.self }

// Now implements actor.Env.
func (e *Env) Now() model.Time { return model.Time(e.Clock) }

// Uptime implements actor.Env.
func (e *Env) Uptime() time.Duration { return e.Clock }

// Slept implements actor.Env.
func (*Env) Slept() time.Duration { return 0 }

// Send implements actor.Env.
func (e *Env) Send(_ actor.Addr, msg any) { e.sent = append(e.sent, msg) }

// SendWithin implements actor.Env.
func (e *Env) SendWithin(_ time.Duration, to actor.Addr, msg any) { e.Send(to, msg) }

// After implements actor.Env.
func (*Env) After(time.Duration, any) {}

// Spawn implements actor.Env, and starts nothing.
func (*Env) Spawn(actor.Port, func(actor.Env) actor.Actor) {}

// Stop implements actor.Env.
func (*Env) Stop() {}

// Learn implements actor.Env.
func (*Env) Learn(model.NodeID, string) {}

// Loss implements actor.Env.
func (*Env) Loss(model.NodeID) float64 { return 0 }

// Fail implements actor.Env.
func (e *Env) Fail(err error) { e.Err = err }

// Rand implements actor.Env.
func (e *Env) Rand() *rand.Rand { return e.rand }

// Log implements actor.Env.
func (*Env) Log() *slog.Logger { return slog.New(slog.DiscardHandler) }
