package lane

import "time"

// While the first copy of a shard keeps up and sends nothing, its twin is fed once in each standbyGap. Most of what
// a small batch costs is packets, wake-ups and cold caches, and no route waits for the twin.
// The shards take their turns in standbyGroups, so that the batches leave cores for the first copies.
const (
	standbyGap    = 10 * time.Millisecond
	standbyGroups = 2
)

// standby is the part of a subscriber that spaces its feeds.
type standby struct {
	standsBy bool
	turnAt   time.Duration
}

// waitsForTurn reports whether the subscriber has inputs, which are not to be sent yet.
func (s *subscriber) waitsForTurn(now time.Duration) bool {
	return s.standsBy && now < s.turnAt && len(s.out.Inputs) > 0 && s.live != nil && !s.ahead && !s.owed
}

func (s *subscriber) takeTurn(now time.Duration) {
	phase := standbyGap * time.Duration(s.shard%standbyGroups) / standbyGroups
	s.turnAt = now + standbyGap - (now+phase)%standbyGap
}
