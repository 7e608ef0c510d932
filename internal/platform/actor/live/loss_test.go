package live

import (
	"math/rand/v2"
	"net"
	"runtime"
	"testing"
)

func TestMeterTellsSteadyLossFromABurst(t *testing.T) {
	const noticed = 0.003 // by a lane's replicas
	random := rand.New(rand.NewPCG(1, 2))
	for _, perSample := range []uint32{3, 25, 500} {
		var m lossMeter
		counts := packets{sent: 1<<32 - 100}
		run := func(samples int, loss float64) (noticedIn int) {
			for range samples {
				for range perSample {
					if counts.sent++; random.Float64() < loss {
						counts.lost++
					}
				}
				if m.note(counts); m.share() > noticed {
					noticedIn++
				}
			}
			return noticedIn
		}
		counts.lost += 100
		if n := run(200, 0); n > 0 {
			t.Errorf("%d packets a sample: one burst was noticed in %d", perSample, n)
		}
		if n := run(2000, 0.02); n < 1800 {
			t.Errorf("%d packets a sample: 2%% loss was noticed in %d of 2000", perSample, n)
		}
		if run(400, 0); m.share() > 0 {
			t.Errorf("%d packets a sample: the loss is not forgotten", perSample)
		}
	}
}

func TestKernelCountsPackets(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux is asked")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if _, err := conn.Write([]byte("one packet")); err != nil {
		t.Fatal(err)
	}
	if counts, ok := countPackets(conn); !ok || counts != (packets{sent: 1}) {
		t.Errorf("got %+v, %v", counts, ok)
	}
}
