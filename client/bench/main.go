// Command bench measures how many messages a second a researcher gets through the API, by plain
// HTTP and by the Go client. REPRISE_CONFIG names the cluster, with an operator's token.
// It checks every reply, and that each job's total is the sum of what was acknowledged.
package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	random "math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
)

const adder = `
def main(args):
    total = 0
    while True:
        m = recv()
        if m.kind == "finish":
            return total
        n = m.value[0] if args["padded"] else m.value
        total += n
        reply(m.origin, n + 1, tag = m.tag)
`

// warmUp lets the callers connect.
const warmUp = time.Second

var (
	ways     = flag.String("ways", "http-1,http2-1,http-100,http-reply,go-send,go-reply,go-post", "what to measure")
	duration = flag.Duration("duration", 5*time.Second, "of each way")
	jobCount = flag.Int("jobs", 64, "jobs to send to")
	callers  = flag.Int("callers", 256, "calls under way at once; batches have an eighth as many")
	padding  = flag.Int("padding", 0, "bytes added to each message")
	pause    = flag.Duration("pause", 0, "the mean time for which a caller of go-send rests after each message")
	nodes    = flag.Int("nodes", 0, "journal nodes that plain HTTP calls; 0 is all")
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// run is one way's jobs, and what has been sent to them.
type run struct {
	api  *client.Client
	jobs []uint64
	// Only what ends after start is counted.
	start, end time.Time

	messages, sum atomic.Int64
	mu            sync.Mutex
	waits         []time.Duration
}

func main() {
	flag.Parse()
	ctx, config := context.Background(), must(client.LoadConfig(""))
	operator := must(client.New(config))
	for way := range strings.SplitSeq(*ways, ",") {
		config.Token = must(client.Call(ctx, operator, client.API.CreateToken, &reprisev1.CreateTokenRequest{User: rand.Text()})).Token
		r := &run{api: must(client.New(config))}
		for range *jobCount {
			spec := &reprisev1.JobSpec{ArgsJson: fmt.Sprintf(`{"padded": %t}`, *padding > 0)}
			r.jobs = append(r.jobs, must(r.api.Submit(ctx, &reprisev1.SubmitRequest{Source: adder, Spec: spec})).Id)
		}
		measure := map[string]func(){
			"http-1":     func() { r.plain(plainWay{callers: *callers, batch: 1}) },
			"http2-1":    func() { r.plain(plainWay{callers: *callers, batch: 1, http2: true}) },
			"http-100":   func() { r.plain(plainWay{callers: max(1, *callers/8), batch: 100}) },
			"http-reply": func() { r.plain(plainWay{callers: *callers, batch: 1, replies: true}) },
			"go-send":    r.send,
			"go-reply":   r.ask,
			"go-post":    r.post,
		}[way]
		if measure == nil {
			log.Fatalf("there is no way %q", way)
		}
		r.start = time.Now().Add(warmUp)
		r.end = r.start.Add(*duration)
		measure()
		took := time.Since(r.start)
		r.check(ctx)
		slices.Sort(r.waits)
		fmt.Printf("%-10s %7.0f messages/s, p50 %v, p99 %v\n", way, float64(r.messages.Load())/took.Seconds(),
			r.waits[len(r.waits)/2].Round(time.Microsecond), r.waits[len(r.waits)*99/100].Round(time.Microsecond))
	}
}

// job favours the first jobs, as traffic is seldom even.
func (r *run) job() uint64 { return r.jobs[random.IntN(1+random.IntN(len(r.jobs)))] }

func (r *run) count(messages, sum int, began time.Time) {
	if r.sum.Add(int64(sum)); time.Now().Before(r.start) {
		return
	}
	if r.messages.Add(int64(messages)); messages > 1 || random.IntN(8) == 0 {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.waits = append(r.waits, time.Since(began))
	}
}

func (r *run) check(ctx context.Context) {
	var total int64
	for _, job := range r.jobs {
		must(r.api.Finish(ctx, job))
	}
	for _, job := range r.jobs {
		total += must(strconv.ParseInt(must(r.api.Wait(ctx, job)).Result.GetJson(), 10, 64))
	}
	if total != r.sum.Load() {
		log.Fatalf("the jobs got %d in all, and were sent %d", total, r.sum.Load())
	}
}

func inParallel(n int, work func(i int)) {
	var all sync.WaitGroup
	for i := range n {
		all.Go(func() { work(i) })
	}
	all.Wait()
}

// payload returns the JSON of a message. A padded one has its quotes written as given.
func payload(value int, quote string) string {
	if *padding == 0 {
		return strconv.Itoa(value)
	}
	return "[" + strconv.Itoa(value) + "," + quote + strings.Repeat("x", *padding) + quote + "]"
}

type plainWay struct {
	callers, batch int
	replies, http2 bool
}

// plain sends JSON with nothing but the standard library.
func (r *run) plain(way plainWay) {
	callers, batch, replies := way.callers, way.batch, way.replies
	config, roots := r.api.Config(), x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(config.CA))
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, MaxIdleConnsPerHost: callers, ForceAttemptHTTP2: way.http2}}
	endpoints := config.Endpoints[:min(cmp.Or(*nodes, len(config.Endpoints)), len(config.Endpoints))]
	inParallel(callers, func(i int) {
		url, session, job := endpoints[i%len(endpoints)]+"/reprise.v1.RepriseService/Send", rand.Text(), r.job()
		for sent := 0; time.Now().Before(r.end); sent += batch {
			body, sum := fmt.Appendf(nil, `{"session":%q,`, session), 0
			if replies {
				body = append(body, `"wait_ms":10000,`...)
			}
			body = append(body, `"messages":[`...)
			for n := range batch {
				value := random.IntN(1000)
				sum += value
				body = fmt.Appendf(body, `{"job":%d,"seq":%d,"acknowledged":%d,"want_reply":%t,"payload":{"json":"%s"}},`, job, sent+n+1, sent, replies, payload(value, `\"`))
			}
			began := time.Now()
			answer := post(web, url, config.Token, append(body[:len(body)-1], "]}"...))
			if replies {
				var got struct {
					Replies []struct{ Payload struct{ JSON string } }
				}
				if json.Unmarshal(answer, &got) != nil || len(got.Replies) != 1 || got.Replies[0].Payload.JSON != strconv.Itoa(sum+1) {
					log.Fatalf("%d got the reply %s", sum, answer)
				}
			}
			r.count(batch, sum, began)
		}
	})
}

func post(web *http.Client, url, token string, body []byte) []byte {
	for {
		request := must(http.NewRequest(http.MethodPost, url, bytes.NewReader(body)))
		request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}}
		response := must(web.Do(request))
		answer := must(io.ReadAll(response.Body))
		response.Body.Close()
		switch response.StatusCode {
		case http.StatusOK:
			return answer
		case http.StatusTooManyRequests, http.StatusServiceUnavailable:
			ms, _ := strconv.Atoi(response.Header.Get(client.RetryHeader))
			time.Sleep(time.Duration(max(ms, 1)) * time.Millisecond)
		default:
			log.Fatalf("%s: %s", response.Status, answer)
		}
	}
}

func (r *run) message(value int) client.Message {
	return client.Message{Job: r.job(), Payload: &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: payload(value, `"`)}}}
}

// send has each caller wait for its message to be saved.
func (r *run) send() {
	ctx := context.Background()
	session := must(r.api.OpenSession(ctx, nil))
	defer session.Close()
	inParallel(*callers, func(int) {
		for began := time.Now(); began.Before(r.end); began = time.Now() {
			value := random.IntN(1000)
			must(0, session.Send(ctx, r.message(value)))
			r.count(1, value, began)
			time.Sleep(time.Duration(random.ExpFloat64() * float64(*pause)))
		}
	})
}

// ask has each caller wait for its message's reply. A message's tag names its caller.
func (r *run) ask() {
	ctx, replies := context.Background(), make([]chan string, *callers)
	for i := range replies {
		replies[i] = make(chan string, 1)
	}
	session := must(r.api.OpenSession(ctx, func(reply *reprisev1.Reply) { replies[reply.Tag] <- reply.Payload.GetJson() }))
	defer session.Close()
	inParallel(*callers, func(i int) {
		for began := time.Now(); began.Before(r.end); began = time.Now() {
			value := random.IntN(1000)
			m := r.message(value)
			m.Tag, m.WantReply = int64(i), true
			must(0, session.Send(ctx, m))
			if reply := <-replies[i]; reply != strconv.Itoa(value+1) {
				log.Fatalf("%d got the reply %s", value, reply)
			}
			r.count(1, value, began)
		}
	})
}

// post keeps a fixed number of messages waiting for their replies. A message's tag names its slot among them.
func (r *run) post() {
	type slot struct {
		value int
		began time.Time
	}
	slots, free := make([]slot, 16**callers), make(chan int64, 16**callers)
	for tag := range slots {
		free <- int64(tag)
	}
	session := must(r.api.OpenSession(context.Background(), func(reply *reprisev1.Reply) {
		sent := slots[reply.Tag]
		if reply.Payload.GetJson() != strconv.Itoa(sent.value+1) {
			log.Fatalf("%d got the reply %v", sent.value, reply)
		}
		r.count(1, sent.value, sent.began)
		free <- reply.Tag
	}))
	defer session.Close()
	var saving sync.WaitGroup
	for time.Now().Before(r.end) {
		saving.Add(1)
		tag, value := <-free, random.IntN(1000)
		m := r.message(value)
		m.Tag, m.WantReply, slots[tag] = tag, true, slot{value, time.Now()}
		must(0, session.Post(m, func(err error) {
			must(0, err)
			saving.Done()
		}))
	}
	saving.Wait()
	for range slots {
		<-free
	}
}
