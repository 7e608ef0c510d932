package commands

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/internal/platform/ports"
)

// folder is a cluster's folder, which holds its authority's key, together with the running cluster.
type folder struct {
	*local.Cluster
	*printer
	live operator.Cluster
}

// withFolder gives a command --dir. The folder's client.json is used unless --config names another.
func withFolder(command *cobra.Command, run func(context.Context, folder, []string) (string, error)) *cobra.Command {
	dir := command.Flags().String("dir", defaultClusterDir, "the cluster's `folder`, from reprise up or reprise init")
	var opened *local.Cluster
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		if opened, err = local.Open(*dir); errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s holds no cluster; name the folder that has %s and the credentials with --dir", *dir, config.FileName)
		} else if err != nil {
			return err
		}
		if err := checkSameCluster(command, opened); err != nil || command.Flags().Changed("config") {
			return err
		}
		return command.Flags().Set("config", opened.ClientPath())
	}
	return patient(command, func(ctx context.Context, live operator.Cluster, args []string) (string, error) {
		opened.Detach = true
		return run(ctx, folder{opened, &printer{command}, live}, args)
	})
}

// checkSameCluster refuses a folder that is another cluster's than --config or the environment names.
func checkSameCluster(command *cobra.Command, opened *local.Cluster) error {
	named, _ := command.Flags().GetString("config")
	if named = cmp.Or(named, os.Getenv(client.ConfigEnv)); named == "" {
		return nil
	}
	theirs, err := client.LoadConfig(named)
	if err != nil && command.Flags().Changed("dir") {
		return nil // A file that is needed is reported when it is used.
	} else if err != nil {
		return err
	}
	if !opened.Serves(theirs) {
		return fmt.Errorf("%s is for another cluster than %s; name that one's folder with --dir, or this one's client.json with --config", named, opened.Path())
	}
	return nil
}

// bringUp starts a new node of a cluster on this machine, or says how to start it on its own.
func (f folder) bringUp(id model.NodeID, here bool) error {
	if here {
		return f.StartNode(id)
	}
	f.note("Copy %s to the machine of %s, with %s from %s, and run there:\n  reprise node %s",
		f.Path(), id, strings.Join(config.CredentialFiles(id), ", "), f.Resolve(f.Credentials), id)
	return nil
}

// addWorker waits for one on another machine only if that takes the place of another.
func (f folder) addWorker(ctx context.Context, id, replaced model.NodeID) error {
	here := f.Running()
	zone, err := f.zoneFor(ctx, id, replaced, here)
	if zone != "" {
		err = f.live.Change(ctx, zoneRequest(zone, id.String()))
	}
	if err != nil {
		return err
	}
	if err := f.Issue(pki.Identity{Node: id}); err != nil {
		return err
	}
	if err := f.bringUp(id, here); err != nil || replaced == 0 && !here {
		return err
	}
	return f.live.AwaitReady(ctx, id, time.Time{})
}

// holdsReplicas reports whether some lane has a replica on a node.
func holdsReplicas(status *reprisev1.GetClusterResponse, node string) bool {
	return slices.ContainsFunc(status.Lanes, func(lane *reprisev1.LaneStatus) bool {
		return slices.ContainsFunc(lane.Replicas, func(r *reprisev1.ReplicaStatus) bool { return r.Node == node })
	})
}

// journalAt returns the entry of a new journal node, or of the one that an interrupted command added:
// that at the host, or without one, a node that has never started on this machine.
func (f folder) journalAt(status *reprisev1.GetClusterResponse, hosts []string) (j config.Journal, err error) {
	if len(hosts) > 0 {
		j.API, j.Mesh, err = journalAddresses(hosts[0])
	} else if !f.Running() {
		err = errors.New("name the new journal node's HOST")
	}
	if err != nil {
		return j, err
	}
	for _, node := range status.Nodes {
		listed := config.Journal{Name: node.Node, API: node.ApiAddress, Mesh: node.MeshAddress}
		neverCame := listed.OnLoopback() && !node.Up && !node.Drained && !holdsReplicas(status, node.Node) && !slices.Contains(f.NodesWithData(), config.ID(node.Node))
		if len(hosts) == 0 && neverCame || len(hosts) > 0 && listed.API == j.API {
			return listed, nil
		}
	}
	if j.Name = operator.NextName(status, f.NextName(model.Journal)).String(); len(hosts) == 0 {
		free, err := ports.Free(2)
		if err != nil {
			return j, err
		}
		j.API, j.Mesh = free[0], free[1]
	}
	return j, nil
}

// addJournal adds a node. replaced, unless it is 0, is the one whose place it takes.
func (f folder) addJournal(ctx context.Context, hosts []string, replaced model.NodeID) (model.NodeID, error) {
	if _, err := f.Authority(); err != nil {
		return 0, err
	}
	status, err := f.live.StatusWithNames(ctx)
	if err != nil {
		return 0, err
	}
	j, err := f.journalAt(status, hosts)
	if err != nil {
		return 0, err
	}
	id := config.ID(j.Name)
	entry := slices.IndexFunc(f.Journals, func(other config.Journal) bool { return other.Name == j.Name })
	switch {
	case id == replaced:
		return 0, fmt.Errorf("%s is itself at %s, and cannot replace itself; if its machine was rebuilt, start it with an empty folder", id, j.API)
	case entry >= 0 && !f.Journals[entry].Added:
		return 0, fmt.Errorf("%s is already in use by %s; choose another port, or remove that node", j.API, id)
	case replaced != 0 && holdsReplicas(status, j.Name):
		return 0, fmt.Errorf("%s is already at work at %s; name another host, or if it is the successor, finish with `reprise cluster remove %s`", id, j.API, replaced)
	}
	add := &reprisev1.AddJournal{Node: j.Name, ApiAddress: j.API, MeshAddress: j.Mesh}
	if add.Zone, err = f.zoneFor(ctx, id, replaced, len(hosts) == 0); err != nil {
		return 0, err
	}
	err = f.live.Change(ctx, &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_AddJournal{AddJournal: add}})
	if err == nil && entry < 0 {
		if err = f.AddJournal(j); err != nil {
			err = fmt.Errorf("%s is now a member, but this folder could not be given its credentials: %w; "+
				"run this again once the folder can be written, or undo it with `reprise cluster remove %[1]s`", id, err)
		}
	}
	if err == nil {
		err = f.bringUp(id, len(hosts) == 0)
	}
	if err != nil {
		return 0, err
	}
	return id, f.live.AwaitReady(ctx, id, time.Time{})
}

func (f folder) remove(ctx context.Context, id, successor model.NodeID) error {
	exposure := f.exposure(ctx, id)
	if err := f.live.Remove(ctx, id, successor); err != nil {
		return err
	}
	if err := errors.Join(f.StopNode(id), f.Retire(id)); err != nil {
		return fmt.Errorf("%s has been removed from the cluster, but this folder could not be brought up to date: %w; "+
			"once it can be written, finish with `reprise cluster remove %[1]s`", id, err)
	}
	if exposure != "" {
		f.note("%s, or else run `reprise cluster replace-signing-key` and `replace-authority`.", exposure)
	}
	return nil
}

// exposure says what to do if a node's machine may have keys in plain. They are handed out so, and only a node that runs can seal them.
func (f folder) exposure(ctx context.Context, id model.NodeID) string {
	if id.Role() != model.Journal || f.Running() && slices.Contains(f.NodesWithData(), id) {
		return ""
	}
	status, _ := f.live.Status(ctx) // Without one, nothing is known to be sealed.
	for _, node := range status.GetNodes() {
		switch {
		case node.Node != id.String() || !node.KeysSealed:
		case node.Up:
			return ""
		case f.HadLatestKeys(node):
			return fmt.Sprintf("%s is down, and had sealed its keys. If you have since copied %[1]s.keys to it again, wipe its machine", id)
		}
	}
	return fmt.Sprintf("The keys of %s may not have been sealed. Wipe its machine", id)
}

// newAddCommand adds workers or runners.
func newAddCommand(role model.Role) *cobra.Command {
	command := &cobra.Command{
		Use:   fmt.Sprintf("add-%s [COUNT]", role),
		Short: fmt.Sprintf("Issue credentials for more %ss", role),
		Long:  fmt.Sprintf("Issue credentials for one more %s, or COUNT. In a cluster from `reprise up`, start them too.", role),
		Args:  cobra.MaximumNArgs(1),
	}
	offline := offlineFlag(withZone(command))
	command.MarkFlagsMutuallyExclusive("offline", "zone")
	return withFolder(command, func(ctx context.Context, f folder, args []string) (string, error) {
		count, err := parseCount(fmt.Sprintf("number of %ss", role), append(args, "1")[0])
		if err != nil {
			return "", err
		}
		var names []string
		id, _, err := f.newNames(ctx, role, count, *offline)
		for ; count > 0 && err == nil; id, count = id+1, count-1 {
			names, err = append(names, id.String()), f.addWorker(ctx, id, 0)
		}
		return "Added " + strings.Join(names, ", ") + ".", err
	})
}

func newAddAgentCommand() *cobra.Command {
	command := &cobra.Command{Use: "add-agent PROVIDER", Short: "Issue credentials for a provider's device agent", Args: cobra.ExactArgs(1)}
	offline := offlineFlag(command)
	return withFolder(command, func(ctx context.Context, f folder, args []string) (string, error) {
		if err := access.CheckName("the provider", args[0]); err != nil || strings.Contains(args[0], "/") {
			return "", cmp.Or(err, errors.New(`a provider's name cannot hold "/", which ends it in its devices' names`))
		}
		id, status, err := f.newNames(ctx, model.Agent, 1, *offline)
		if err != nil {
			return "", err
		}
		done := fmt.Sprintf("%s speaks for %s. Give it %s from %s.", id, args[0], strings.Join(config.CredentialFiles(id), ", "), f.Resolve(f.Credentials))
		for _, agent := range status.GetNames().GetAgents() {
			if agent.Provider == args[0] {
				done += fmt.Sprintf("\nBefore it starts, run `reprise cluster remove %s`, which speaks for %s now.", agent.Node, args[0])
			}
		}
		return done, f.Issue(pki.Identity{Node: id, Provider: args[0]})
	})
}

func newMemberCommands() []*cobra.Command {
	addJournal := withFolder(&cobra.Command{
		Use:   "add-journal [HOST[:PORT]]",
		Short: "Add a journal node, and give it its share of the lanes",
		Long: "Add a journal node on HOST, wait until you have started it there, and balance the lanes.\n" +
			"In a cluster from `reprise up`, leave HOST out: the node is started on this machine.",
		Example: "  reprise cluster add-journal --dir grid j4.example.org",
		Args:    cobra.MaximumNArgs(1),
	}, func(ctx context.Context, f folder, args []string) (string, error) {
		id, err := f.addJournal(ctx, args, 0)
		if err != nil {
			return "", err
		}
		return fmt.Sprintf("Added %s.", id), f.live.Change(ctx, balanceRequest)
	})
	drain := patient(&cobra.Command{Use: "drain NODE", Short: "Move a worker's shards, a journal node's replicas or an agent's windows to others", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, cluster operator.Cluster, args []string) (string, error) {
			id, err := knownNode(ctx, cluster, args[0])
			if err != nil {
				return "", err
			}
			return id.String() + " runs nothing, and may be stopped.", cluster.Drain(ctx, id, 0)
		})
	resume := patient(&cobra.Command{Use: "resume NODE", Short: "Let a drained node take work again", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, cluster operator.Cluster, args []string) (string, error) {
			id, err := knownNode(ctx, cluster, args[0])
			if err == nil {
				err = cluster.Change(ctx, &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Resume{Resume: args[0]}})
			}
			if err == nil && id.Role() == model.Journal {
				err = cluster.Change(ctx, balanceRequest)
			}
			return args[0] + " takes work again.", err
		})
	var acceptLoss bool
	remove := withFolder(&cobra.Command{
		Use:   "remove NODE",
		Short: "Drain a node, and end its membership and its certificate",
		Long:  "Drain a node, dead or alive, and remove it. It stops, its certificate is refused, and its name cannot be used again.",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, f folder, args []string) (string, error) {
		id, err := f.listed(ctx, args[0])
		if err != nil {
			return "", err
		}
		f.live.AcceptsLoss = acceptLoss
		return fmt.Sprintf("Removed %s. Its data folder can be deleted.", id), f.remove(ctx, id, 0)
	})
	remove.Flags().BoolVar(&acceptLoss, "accept-loss", false, "remove a lane's former sole replica that is down, and give up the jobs' files that it had not handed over")
	replace := withFolder(&cobra.Command{
		Use:     "replace NODE [HOST[:PORT]]",
		Short:   "Add a new node, move a worker's or a journal node's work to it, and remove the old",
		Example: "  reprise cluster replace worker-2\n  reprise cluster replace --dir grid journal-1 j4.example.org",
		Args:    cobra.RangeArgs(1, 2),
	}, replaceNode)
	lost := patient(&cobra.Command{
		Use:   "lost NODE...",
		Short: "Restore service when replicas wait for a journal node that is gone for good",
		Long: "Tell the journal nodes that a machine's disk is gone for good, so that those that have restarted stop waiting for it.\n" +
			"Start the workers first. The lanes wait for half of those that are witnesses, which would know if the other disks were old.\n" +
			"No acknowledged input is lost, as long as the lost disks and any that were wiped or restored from a copy\n" +
			"are together a minority of each lane's replicas. Afterwards, `reprise cluster replace` the node.",
		Example: "  reprise cluster lost journal-3",
		Args:    cobra.MinimumNArgs(1),
	}, func(ctx context.Context, cluster operator.Cluster, args []string) (string, error) {
		return fmt.Sprintf("The cluster serves without %s. Next, run `reprise cluster replace %s HOST`.", strings.Join(args, ", "), args[0]),
			cluster.DeclareLost(ctx, args)
	})
	return []*cobra.Command{
		newAddCommand(model.Worker), newAddCommand(model.Runner), newAddAgentCommand(), withZone(addJournal), drain, resume, remove, lost, withZone(replace),
	}
}

func replaceNode(ctx context.Context, f folder, args []string) (string, error) {
	old, err := f.member(args[0])
	if err != nil && old != 0 {
		// It may have joined by token, or a recovery may have given up a removal that this folder remembers.
		status, failure := f.live.Status(ctx)
		if failure != nil || slices.ContainsFunc(status.Nodes, func(node *reprisev1.NodeStatus) bool { return node.Node == old.String() }) {
			err = failure
		}
	}
	var added model.NodeID
	switch {
	case err != nil:
	case old.Role() == model.Journal:
		added, err = f.addJournal(ctx, args[1:], old)
	case old.Role() == model.Worker || old.Role() == model.Runner:
		if added, _, err = f.newNames(ctx, old.Role(), 1, false); err == nil {
			err = f.addWorker(ctx, added, old)
		}
	default:
		err = fmt.Errorf("%s runs at its provider: issue its successor's credentials with `cluster add-agent`, remove it, and then start the successor", old)
	}
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%s has replaced %s, whose data folder can be deleted.", added, old), f.remove(ctx, old, added)
}
