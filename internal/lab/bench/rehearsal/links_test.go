package rehearsal

import (
	"testing"
	"time"
)

// flow has each sender offer a packet of 1,250 bytes at every step for a second, and returns the delays of those that came.
func flow(t *testing.T, l Links, senders int, step time.Duration) (delays []time.Duration) {
	var in inlet
	outs, sentAt, latest := make([]outlet, senders), map[*byte]time.Duration{}, map[byte]time.Duration{}
	for now := time.Duration(0); now < 2*time.Second; now += 10 * time.Microsecond {
		for i := 0; i < senders && now < time.Second && now%step == 0; i++ {
			if outs[i].latest == nil {
				outs[i].latest = map[int]time.Duration{}
			}
			data := make([]byte, 1250)
			if due, ok := outs[i].send(l, now, 0, len(data)); ok {
				data[0], sentAt[&data[0]] = byte(i), now
				in.add(packet{data: data, due: due})
			}
		}
		for _, data := range in.take(l, now, nil) {
			if sentAt[&data[0]] < latest[data[0]] {
				t.Fatal("a packet has overtaken another")
			}
			latest[data[0]], delays = sentAt[&data[0]], append(delays, now-sentAt[&data[0]])
		}
	}
	return delays
}

func TestPacketsAreDelayedInOrder(t *testing.T) {
	least, most := time.Hour, time.Duration(0)
	delays := flow(t, Links{RoundTrip: 4 * time.Millisecond, Jitter: 6 * time.Millisecond}, 2, time.Millisecond)
	for _, delay := range delays {
		least, most = min(least, delay), max(most, delay)
	}
	if len(delays) != 2000 || least < 2*time.Millisecond || least > 3*time.Millisecond || most < 4*time.Millisecond || most > 5*time.Millisecond {
		t.Errorf("%d packets took from %v to %v", len(delays), least, most)
	}
}

func TestALinkIsCappedBothWays(t *testing.T) {
	// The cap is 1,000 of these packets a second, and the queue holds 50.
	for senders, step := range map[int]time.Duration{1: 250 * time.Microsecond, 4: time.Millisecond} {
		if came := len(flow(t, Links{MbitPerS: 10}, senders, step)); came < 1040 || came > 1060 {
			t.Errorf("%d packets came from %d senders", came, senders)
		}
	}
}

func TestAPacketFindsItsMachine(t *testing.T) {
	for _, machine := range []int{0, 254, 255, 256, MaxMachines - 1} {
		header := append(append([]byte{0x45}, make([]byte, 15)...), Address(machine).AsSlice()...)
		if got := destination(header); got != machine {
			t.Errorf("a packet for machine %d goes to %d", machine, got)
		}
	}
}
