// Package neighbours measures what a light job waits for beside busy ones that want twice the machine's cores.
// It uses only the command and the API, so it can measure any release:
//
//	go build -o /tmp/reprise ./cmd/reprise
//	go test ./internal/lab/bench/neighbours -run - -bench . -timeout 0 -binary /tmp/reprise -for 1m
package neighbours
