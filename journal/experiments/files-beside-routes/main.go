// Command files-beside-routes times a job's replies, 500 a second, while nothing else happens and then while another command runs.
//
//	files-beside-routes reprise submit read.py --input large --wait
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
)

const echo = "def main(args):\n    while True:\n        m = recv()\n        reply(m.origin, 0, tag = m.tag)\n"

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	ctx, began := context.Background(), time.Now()
	api := must(client.New(must(client.LoadConfig(os.Getenv(client.ConfigEnv)))))
	job := must(api.Submit(ctx, &reprisev1.SubmitRequest{Source: echo}))
	var mu sync.Mutex
	var waits []time.Duration
	session := must(api.OpenSession(ctx, func(r *reprisev1.Reply) {
		mu.Lock()
		defer mu.Unlock()
		waits = append(waits, time.Since(began)-time.Duration(r.Tag))
	}))
	go func() {
		for range time.Tick(2 * time.Millisecond) {
			payload := &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: "0"}}
			must(0, session.Post(client.Message{Job: job.Id, Tag: int64(time.Since(began)), WantReply: true, Payload: payload}, func(err error) { must(0, err) }))
		}
	}()
	since := func() string {
		mu.Lock()
		defer mu.Unlock()
		sorted := slices.Sorted(slices.Values(waits))
		waits = nil
		return fmt.Sprintf("%.1f/%.1f ms of %d", sorted[len(sorted)/2].Seconds()*1000, sorted[len(sorted)*99/100].Seconds()*1000, len(sorted))
	}
	time.Sleep(time.Second / 2)
	since()
	time.Sleep(3 * time.Second)
	calm := since()
	err := exec.Command(os.Args[1], os.Args[2:]...).Run()
	fmt.Printf("p50/p99 calm %s, beside %s (%v)\n", calm, since(), err)
}
