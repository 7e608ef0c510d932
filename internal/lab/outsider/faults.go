package main

import (
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func (r *run) nodes(role model.Role) []model.NodeID {
	return slices.DeleteFunc(r.cluster.Nodes(), func(id model.NodeID) bool { return id.Role() != role })
}

// failNodes fails one node, a minority of journal nodes with a worker, every worker, or this process.
func (r *run) failNodes(random *rand.Rand) {
	journals, workers := r.nodes(model.Journal), r.nodes(model.Worker)
	for r.sleep(*calm) {
		random.Shuffle(len(journals), func(i, k int) { journals[i], journals[k] = journals[k], journals[i] })
		worker := workers[random.IntN(len(workers))]
		choices := [][]model.NodeID{journals[:1], journals[:1], {worker}, append([]model.NodeID{worker}, journals[:r.cluster.Replicas/2]...), workers, nil}
		victims, kill, hold := choices[random.IntN(len(choices))], random.IntN(2) == 0, time.Duration(1+random.IntN(7))*time.Second
		kill = kill && !slices.Equal(victims, workers) // The promise lets replies go with both copies.
		log.Printf("kill %t, for %v: %v", kill, hold, victims)
		if victims == nil {
			pid := strconv.Itoa(os.Getpid())
			r.must("cluster", exec.Command("sh", "-c", `kill -STOP $0; sleep $1; kill -CONT $0`, pid, strconv.Itoa(int(hold.Seconds()))).Run())
			continue
		}
		fail := func(id model.NodeID) error { return r.cluster.Signal(id, syscall.SIGSTOP) }
		mend := func(id model.NodeID) error { return r.cluster.Signal(id, syscall.SIGCONT) }
		if kill {
			fail, mend = r.cluster.Kill, r.cluster.StartNode
		}
		for _, id := range victims {
			r.must("cluster", fail(id))
		}
		time.Sleep(hold)
		for _, id := range victims {
			r.must("cluster", mend(id))
		}
		_, err := reprise("cluster", "wait", "--timeout", "90s")
		r.must("cluster", err)
	}
}

// replays replays the grid, and again after every node has lost all its checkpoints.
func (r *run) replays() error {
	verdict, err := reprise("replay")
	log.Print(verdict)
	r.must("replay", err)
	if _, err = reprise("checkpoint"); err != nil {
		return err
	}
	listed, err := reprise("checkpoint", "--list")
	if err != nil {
		return err
	}
	lost := listed[strings.LastIndex(listed, "\n")+1:]
	verdict, _ = reprise("cluster")
	log.Print("\n", verdict)
	if _, err = reprise("down", "--dir", *dir); err != nil {
		return err
	}
	for _, id := range r.nodes(model.Journal) {
		r.must("cluster", os.RemoveAll(filepath.Join(r.cluster.DataDir(id), "packs")))
	}
	if _, err = reprise("up", "--detach", "--dir", *dir); err != nil {
		return err
	}
	for _, command := range [][]string{{"replay", "--from", lost}, {"replay", "--from", "latest"}, {"replay", "1"}} {
		verdict, err = reprise(command...)
		log.Print(verdict)
		r.must("checkpoints", err)
	}
	return nil
}
