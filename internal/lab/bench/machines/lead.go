package machines

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/lab/bench"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/founding"
	"github.com/reprise-grid/reprise/internal/node/local"
)

// answerWait is how long a machine has to say who it is, or to start or stop its nodes.
const answerWait = time.Minute

// leader is machine 0.
type leader struct {
	*machine
	cluster *local.Cluster
	// lines has one for each other machine, by index.
	lines map[int]*line
}

func (m *machine) lead(ctx context.Context) (*bench.Report, error) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	l := &leader{machine: m, lines: map[int]*line{}}
	for _, step := range []func(context.Context) error{l.create, l.gather, l.found} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	o := m.Bench
	o.Cluster, o.Dir, o.Listen = m.dir, "", everywhere(sitesPort)
	stop := sync.OnceValue(l.stopNodes)
	if o.StopNodes = func(context.Context) error { return stop() }; o.Floor {
		o.Stations = m.plan.stations()
	}
	report, err := bench.Run(ctx, o)
	if report != nil && !o.Floor {
		err = errors.Join(err, stop())
	}
	return report, errors.Join(err, l.save(report))
}

func (l *leader) create(context.Context) (err error) {
	shape, right := l.Bench.Shape, founding.NewRight()
	shape.Workers, shape.Apart, right.Local = l.plan.Workers, true, true
	if err := config.Create(l.dir, shape.Config(l.plan.journals()), nil, right); err != nil {
		return err
	}
	if l.cluster, err = local.Open(l.dir); err == nil {
		l.cluster.Apart = true
	}
	return err
}

type arrival struct {
	*line
	note
}

// gather waits until all the others have checked in.
func (l *leader) gather(ctx context.Context) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", everywhere(checkInPort))
	if err != nil {
		return fmt.Errorf("%w; is an earlier run still going?", err)
	}
	defer listener.Close()
	l.say("waiting for %d machines", len(l.Hosts)-1)
	arrivals, timeout := make(chan arrival), time.After(patience)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			context.AfterFunc(ctx, func() { conn.Close() })
			go l.greet(ctx, newLine(tls.Server(conn, l.trust)), arrivals)
		}
	}()
	for len(l.lines) < len(l.Hosts)-1 {
		select {
		case a := <-arrivals:
			if !reflect.DeepEqual(a.Plan, l.plan) || l.lines[a.Machine] != nil {
				err := fmt.Errorf("machine %d was started twice, or with other machines or counts than machine 0", a.Machine)
				return errors.Join(err, a.Encode(note{Failure: err.Error()}))
			}
			l.lines[a.Machine] = a.line
		case <-timeout:
			return fmt.Errorf("in %v, these machines did not reach port %d here: %s", patience, checkInPort, l.absent())
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (l *leader) greet(ctx context.Context, from *line, arrivals chan<- arrival) {
	n, err := from.answer()
	if err != nil {
		l.say("%v did not check in: %v", from.RemoteAddr(), err)
		from.Close()
		return
	}
	select {
	case arrivals <- arrival{from, n}:
	case <-ctx.Done():
	}
}

func (l *line) answer() (note, error) {
	if err := l.SetReadDeadline(time.Now().Add(answerWait)); err != nil {
		return note{}, err
	}
	return l.read()
}

func (l *leader) absent() string {
	var hosts []string
	for machine, host := range l.Hosts {
		if machine > 0 && l.lines[machine] == nil {
			hosts = append(hosts, host)
		}
	}
	return strings.Join(hosts, ", ")
}

// onNodes talks to all the machines that have nodes, at once.
func (l *leader) onNodes(talk func(machine int, to *line) error) error {
	errs := make([]error, len(l.Hosts))
	var talking sync.WaitGroup
	for machine, to := range l.lines {
		talking.Go(func() {
			if l.plan.isSite(machine) {
				return
			} else if err := talk(machine, to); err != nil {
				errs[machine] = fmt.Errorf("%s: %w", l.Hosts[machine], err)
			}
		})
	}
	talking.Wait()
	return errors.Join(errs...)
}

// found has the nodes started, and the sites only once the cluster serves.
func (l *leader) found(ctx context.Context) error {
	began := time.Now()
	err := l.onNodes(func(machine int, to *line) error {
		err := l.sendFiles(machine, to)
		if err == nil {
			_, err = to.answer()
		}
		return err
	})
	if err != nil {
		return err
	}
	l.say("founding a cluster of %d journal nodes, %d workers and %d lanes", l.plan.Journals, l.plan.Workers, l.cluster.Lanes)
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := l.cluster.AwaitReady(ctx); err != nil {
		return err
	}
	l.say("founded it in %.1f s", time.Since(began).Seconds())
	for machine, to := range l.lines {
		if l.plan.isSite(machine) {
			err = errors.Join(err, l.sendFiles(machine, to))
		}
	}
	return errors.Join(err, l.saveLayout(ctx))
}

// sendFiles includes the authority's key, under which stations and sites know each other.
func (l *leader) sendFiles(machine int, to *line) error {
	patterns := []string{config.FileName, filepath.Join(l.cluster.Credentials, "ca.*")}
	if l.plan.isSite(machine) {
		patterns = append(patterns, filepath.Base(l.cluster.ClientPath()))
	}
	for _, node := range l.plan.nodes(machine) {
		patterns = append(patterns, filepath.Join(l.cluster.Credentials, node.String()+"[.\\-]*"))
	}
	files := map[string][]byte{}
	for _, pattern := range patterns {
		names, err := fs.Glob(os.DirFS(l.dir), pattern)
		for i := 0; i < len(names) && err == nil; i++ {
			files[names[i]], err = os.ReadFile(filepath.Join(l.dir, names[i]))
		}
		if err != nil {
			return err
		}
	}
	return to.Encode(note{Files: files})
}

// saveLayout says which nodes lead and run what, for whoever aims faults at them.
func (l *leader) saveLayout(ctx context.Context) error {
	api, err := l.cluster.Client()
	if err != nil {
		return err
	}
	defer api.Close()
	status, err := client.Call(ctx, api, client.API.GetCluster, &reprisev1.GetClusterRequest{})
	if err != nil {
		return err
	}
	l.say("the cluster's client.json is %s until the run ends", l.cluster.ClientPath())
	return os.WriteFile(filepath.Join(l.Out, "cluster.json"), []byte(protojson.Format(status)), 0o644)
}

// stopNodes fails if one has stopped unasked or cannot be reached, unless faults were announced.
func (l *leader) stopNodes() error {
	err := l.onNodes(func(_ int, to *line) error {
		if err := to.Encode(note{}); err != nil {
			return err
		}
		n, err := to.answer()
		if err == nil && len(n.Deaths) > 0 {
			err = fmt.Errorf("%s stopped unasked", strings.Join(n.Deaths, ", "))
		}
		return err
	})
	if err != nil && l.Bench.OutsideFaults {
		l.say("%v", err)
		return nil
	}
	return err
}

func (l *leader) save(report *bench.Report) error {
	if report == nil {
		return nil
	}
	var text bytes.Buffer
	object, err := json.Marshal(report)
	return errors.Join(err, report.WriteText(&text),
		os.WriteFile(filepath.Join(l.Out, "report.json"), append(object, '\n'), 0o644), os.WriteFile(filepath.Join(l.Out, "report.txt"), text.Bytes(), 0o644))
}
