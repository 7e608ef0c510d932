package hog

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os/exec"
)

// Command is the one of reprise that calls Serve.
const Command = "bench-hog"

// Run carries out the order in a process of that executable.
func (o *Order) Run(ctx context.Context, binary string) (requests []*Request, _ error) {
	order, err := json.Marshal(o)
	if err != nil {
		return nil, err
	}
	var complaint bytes.Buffer
	process := exec.CommandContext(ctx, binary, Command)
	process.Stdin, process.Stderr = bytes.NewReader(order), &complaint
	record, err := process.Output()
	if err != nil {
		return nil, fmt.Errorf("%w: %s", err, bytes.TrimSpace(complaint.Bytes()))
	}
	err = json.Unmarshal(record, &requests)
	return requests, err
}

// Serve is the other end of Run. If its caller dies, it still ends with the flood.
func Serve(ctx context.Context, order io.Reader, record io.Writer) error {
	var o Order
	if err := json.NewDecoder(order).Decode(&o); err != nil {
		return fmt.Errorf("reading the hog's order: %w", err)
	}
	return json.NewEncoder(record).Encode(o.flood(ctx))
}
