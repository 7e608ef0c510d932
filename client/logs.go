package client

import (
	"context"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// epochs are those from one through another.
type epochs struct{ from, through uint64 }

// readLog yields some kinds of a job's records, until yield returns false.
func (s *Session) readLog(ctx context.Context, job uint64, in epochs, kinds []string, yield func(*reprisev1.Block, *reprisev1.Record) bool) error {
	request := &reprisev1.LogsRequest{Job: job, FromEpoch: in.from, ThroughEpoch: in.through, Kinds: kinds}
	return unlessHidden(s.client.Logs(ctx, request, func(response *reprisev1.LogsResponse) error {
		for _, block := range response.Blocks {
			for _, record := range block.Records {
				if !yield(block, record) {
					return errComplete
				}
			}
		}
		return nil
	}))
}

// unlessHidden drops the error of a job that the caller may not see. Messages to such a job fail, which tells their sender.
func unlessHidden(err error) error {
	if code := connect.CodeOf(err); code == connect.CodeNotFound || code == connect.CodePermissionDenied {
		return nil
	}
	return err
}

// replyTo returns the reply that a record sends to an address, or nil.
func replyTo(address, job uint64, block *reprisev1.Block, record *reprisev1.Record) *reprisev1.Reply {
	sent := record.GetSent()
	if sent == nil || sent.GetAddress() != address {
		return nil
	}
	return &reprisev1.Reply{Job: job, Part: block.Part, Number: sent.Number, Epoch: block.Epoch, Tag: sent.Tag, Payload: sent.Payload}
}
