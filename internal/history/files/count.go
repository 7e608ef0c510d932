package files

import (
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
)

// However small it is, a file takes a node's memory, and a write of its own in the archive.
const (
	// maxListed is all the modules, inputs and outputs that a job may have.
	maxListed = 12_000
	// These are about what a shelf keeps in memory for a claim, a file in it, each mention of a piece, and each piece of a researcher's.
	claimMemory, fileMemory, mentionMemory, pieceMemory = 400, 400, 64, 300
	// One researcher's files may take a part in ownOf of a node's memory, and all a part in allOf. As that fills, each may take less,
	// so that a few cannot fill it. A part in lightOf always fits.
	ownOf, allOf, lightOf = 4, 3, 512
	// A researcher may add filesPerSecond to a cluster with an archive, after the first maxListed.
	filesPerSecond = 200
	// A claim that would wait for longer than turnPatience must be sent again. That is enough for a script's inputs.
	turnPatience = 12 * time.Second
)

func memoryOf(c *historypb.FileClaim) int64 {
	bytes := claimMemory
	for _, file := range c.Files {
		bytes += fileMemory + mentionMemory*len(file.Pieces)
	}
	return int64(bytes)
}

// remember needs mu.
func (s *shelf) remember(who owner, bytes int64) {
	s.memory[who] += bytes
	s.allMemory += bytes
}

// fitsIn reports whether a researcher's files may take more of a node that has so much memory.
func (s *shelf) fitsIn(memory int64, researcher string, more int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	had := s.memory[ownerOf(researcher)]
	own, others := had+more, s.allMemory-had
	return own <= memory/lightOf || own <= (memory/allOf-others)*allOf/ownOf
}

// crowds reports whether a researcher's files should leave the node as soon as the archive has them.
func (s *Store) crowds(researcher string) bool {
	return !s.shelf.fitsIn(s.config.Memory/2, researcher, 0)
}

// admit refuses what a researcher has no room for. An archive makes room in memory by itself, so scripts then wait.
func (s *Store) admit(researcher string, bytes, memory int64) error {
	switch err := s.shelf.admit(researcher, bytes); {
	case err != nil || s.shelf.fitsIn(s.config.Memory, researcher, memory):
		return err
	case s.config.Archive != nil:
		return refuse(connect.CodeUnavailable, "%s has as many files as a journal node's memory allows, until the archive has taken some", researcher)
	}
	return refuse(connect.CodeResourceExhausted, "%s has as many files as a journal node's memory allows beside others' files; "+
		"save fewer and larger ones, or ask an operator for an archive or a higher node_memory_mib", researcher)
}

// arrival is one researcher's line of claims. They are weighed one at a time, or all would fit.
// They are also paced, since a lane's archive waits for all the files of its time, whoever they belong to.
type arrival struct {
	turn  *semaphore.Weighted
	files *rate.Limiter
	// unhurried tells bursts from the rest.
	unhurried *rate.Limiter
}

func (s *Store) lineOf(researcher string) *arrival {
	line, _ := s.arrivals.LoadOrStore(researcher, &arrival{semaphore.NewWeighted(1), rate.NewLimiter(filesPerSecond, maxListed), rate.NewLimiter(unhurriedPerSecond, unhurriedAtOnce)})
	return line.(*arrival)
}

// tooFast has a client wait for as long as it takes, since the cluster is well.
func tooFast(researcher string) error {
	err := connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("%s saves files faster than the cluster takes them, which with an archive is at most %d a second, and no faster than that takes them", researcher, filesPerSecond))
	err.Meta().Set(client.NoRoomHeader, "1")
	err.Meta().Set(client.RetryHeader, "1000")
	return err
}

// passOn returns a holder's refusal as this node's own.
func passOn(refusal error) error {
	holders, _ := errors.AsType[*connect.Error](refusal)
	code := holders.Code()
	if holders.Meta().Get(client.NoRoomHeader) != "" {
		code = connect.CodeUnavailable // Even a client that awaits room only for submissions repeats that.
	}
	own := connect.NewError(code, holders.Unwrap())
	for _, name := range []string{client.NoRoomHeader, client.RetryHeader} {
		if value := holders.Meta().Get(name); value != "" {
			own.Meta().Set(name, value)
		}
	}
	return own
}
