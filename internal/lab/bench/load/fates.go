package load

import (
	"context"
	"time"
)

// Fate is what became of a reply that had not come when the books were closed.
type Fate int

const (
	// Late replies came afterwards.
	Late Fate = iota
	// Told replies never came, and their session ended with an error, or their agent reported a loss.
	Told
	// Lost replies never came, and nothing said so.
	Lost
)

func (f Fate) String() string {
	return [...]string{"came only after the run", "never came, and its sender was told of a loss", "never came, and nothing said so"}[f]
}

// Fates returns the fate of each of some inputs that Run left unanswered. It waits until none of them has been answered for the patience.
func (g *Generator) Fates(ctx context.Context, inputs []Unanswered, patience time.Duration) (fates []Fate, err error) {
	owners := map[uint64]int{}
	for _, job := range g.outcome.Jobs {
		owners[job.ID] = job.Owner
	}
	fates = make([]Fate, len(inputs))
	awaitFor(ctx, patience, func() (left uint64, done bool) {
		var accounts []Account
		accounts, err = g.accounts(ctx)
		told := map[int64]bool{}
		for _, account := range accounts {
			for _, u := range account.Unanswered {
				told[u.Input.Tag] = u.Told
			}
		}
		for i, u := range inputs {
			switch told, open := told[u.Input.Tag]; {
			case !open:
				fates[i] = Late
			case told || u.Input.FromClient && g.clients.sessions[senderOf(owners[u.Job])].Err() != nil:
				fates[i], left = Told, left+1
			default:
				fates[i], left = Lost, left+1
			}
		}
		return left, left == 0 || err != nil
	})
	return fates, err
}
