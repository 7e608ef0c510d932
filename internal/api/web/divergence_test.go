package web_test

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/node/config"
)

// twins returns two texts of one length and one CRC, so that either can replace the other in a log unnoticed.
func twins() (a, b []byte) {
	table, seen := crc32.MakeTable(crc32.Castagnoli), map[uint32][]byte{}
	for i := uint64(1); ; i++ {
		text := fmt.Appendf(nil, "%016x", i*0x9e3779b97f4a7c15)
		sum := crc32.Checksum(text, table)
		if seen[sum] != nil {
			return seen[sum], text
		}
		seen[sum] = text
	}
}

func TestATamperedJournalDiverges(t *testing.T) {
	c := startCluster(t)
	sent, forged := twins()
	job := c.Submit(`def main(args): emit("head", recv().value[:8])`, nil)
	b := browse(t, c, fmt.Sprint("jobs/", job.Id))
	// The message is the first record of its epoch only once the job's start has been sealed.
	b.sees(".event", "was spawned")
	_, err := client.Call(t.Context(), c.Client, client.API.Send, &reprisev1.SendRequest{Session: "s", Messages: []*reprisev1.ClientMessage{
		{Job: job.Id, Seq: 1, Payload: &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: quote(string(sent))}}},
	}})
	must(t, err)
	c.Wait(job)
	b.click("button.primary", "Replay")
	b.sees(".verdict.good", "Replay is identical")

	journal := config.ID(c.Journals[0].Name)
	c.Stop(journal)
	must(t, filepath.WalkDir(c.DataDir(journal), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil || !bytes.Contains(data, sent) {
			return err
		}
		return os.WriteFile(path, bytes.ReplaceAll(data, sent, forged), 0o600)
	}))
	c.Start(journal)

	b.click("button.primary", "Replay")
	b.sees(".verdict.bad", "Replay diverged", "record 0", "Recorded", "Replayed", "MESSAGE_KIND_CLIENT")
	b.shoot("diverged")
}
