// Package neighbours measures what a light job waits for beside busy ones that want twice the machine's cores,
// how the cluster spreads a skewed load, and how it sheds a flood. It uses only the command and the API, so it can measure any release:
//
//	go build -o /tmp/reprise ./cmd/reprise
//	go test ./internal/lab/bench/neighbours -run - -bench Busy -timeout 0 -binary /tmp/reprise -for 1m
//	go test ./internal/lab/bench/neighbours -run - -bench Skew -timeout 0 -binary /tmp/reprise -for 20s
//	go test ./internal/lab/bench/neighbours -run - -bench Overload -timeout 0 -binary /tmp/reprise -for 20s
package neighbours
