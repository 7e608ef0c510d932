package crew

import "testing"

func TestAFollowerFeedsNoShardTwiceAndNoMoreThanItsLinkCarries(t *testing.T) {
	feeds := []*feeding{{follower: 1, shards: 0b0011}, {follower: 1, shards: 0b0100}, {follower: 2, shards: 0b1000}}
	switch {
	case !fits(feeds, 1, 0b1000, 3), !fits(feeds, 3, 0b1111, 1):
		t.Error("a follower with room refuses other shards")
	case fits(feeds, 1, 0b1010, 3):
		t.Error("a follower takes a second copy of a shard")
	case fits(feeds, 1, 0b1000, 2):
		t.Error("a follower takes more than its link carries")
	}
}
