package commands

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/qasm"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/founding"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/platform/format"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

type restoreCommand struct {
	from, lineage, dir, data string
	shape                    local.Shape
	asJSON, partial, noCopy  bool
	awaitCopy, finalize      bool
}

// copyFor is how long a restore copies history before it leaves the rest to the new cluster.
const copyFor = 10 * time.Second

func newRestoreCommand() *cobra.Command {
	var r restoreCommand
	command := &cobra.Command{
		Use:   "restore --from ARCHIVE [JOURNAL-NODE]...",
		Short: "Fill a new cluster from an old cluster's archive",
		Long: "Fill the journal nodes of a new cluster from an old cluster's archive, and say where its history ends.\n\n" +
			"If DIR holds no cluster, this creates one for `reprise up`. For a cluster from `reprise init`, run it on\n" +
			"each journal node's machine, naming that node, before any node starts.\n" +
			"The old archive is only read. The new cluster needs one of its own, which gets a copy of the history.\n" +
			"If that takes over ten seconds, the cluster finishes it while it serves.",
		Example: "  reprise restore --from /mnt/archive --dir drill && reprise up --dir drill\n" +
			"  reprise restore --from 's3://grid?region=eu-west-1' --dir /etc/reprise journal-2",
		RunE: r.run,
	}
	flags := command.Flags()
	flags.StringVar(&r.from, "from", "", "the old cluster's archive: a folder or an s3:// URL")
	flags.StringVar(&r.lineage, "lineage", "", "the history to go on from, if the archive holds several")
	flags.StringVar(&r.dir, "dir", defaultClusterDir, "the new cluster's folder")
	flags.StringVar(&r.data, "data", "", "the named node's data folder (default: as in the configuration)")
	// For scripts, and off for people. Gain not measured (journal/cli.md).
	flags.BoolVar(&r.asJSON, "json", false, "print the result as JSON")
	// Restores an archive that lacks segments, or whose lanes end over three minutes apart. Off, as history would be
	// dropped: set it once you know that nothing more can be found. Gain not measured (journal/bugs/missing-receipt-cut-the-archive.md).
	flags.BoolVar(&r.partial, "partial", false, "if the archive lacks segments, files or the end of a lane, save all that is left, and say what is gone")
	// Saves the time of a copy. Off, as the new cluster needs the old archive for longer: set it when every second counts. Gain not measured (journal/horizon.md).
	flags.BoolVar(&r.noCopy, "no-copy", false, "copy no history now, and leave that to the new cluster")
	// Frees the old archive at once. Off, as a long history then keeps the cluster down for hours: set it when the old one is about to go. Gain not measured (journal/restore-keeps-the-calendar.md).
	flags.BoolVar(&r.awaitCopy, "wait-for-copy", false, "copy all of the history now, however long that takes")
	// Keeps the calendar of a cluster that had the last release's rules. Off, as that release's nodes could then not join: set it when all are upgraded. It has no gain to measure.
	flags.BoolVar(&r.finalize, "finalize", false, "put this release's rules in force, as finalizing an upgrade does")
	command.MarkFlagsMutuallyExclusive("no-copy", "wait-for-copy")
	flags.AddFlagSet(shapeFlags(&r.shape))
	flags.IntVar(&r.shape.Runners, "runners", 1, "runners of Python scripts")
	flags.Lookup("lanes").Usage = "data lanes (default: as many as the old cluster had)"
	providers := flags.Lookup("providers")
	providers.Usage, providers.DefValue = "providers to simulate (default: those of alpha and beta that the old cluster had)", "[]"
	flags.Lookup("archive").Usage += ` (default "archive")`
	return command
}

func (r *restoreCommand) run(command *cobra.Command, names []string) error {
	if r.from == "" {
		return errors.New("name the old cluster's archive with --from")
	}
	if r.data != "" && len(names) != 1 {
		return errors.New("--data is one node's folder; name that node")
	}
	cluster, err := r.cluster(command)
	if err != nil {
		return err
	}
	if len(names) == 0 {
		names = nodesToRestore(cluster)
	}
	authoritySince, err := cluster.AuthoritySince()
	if err != nil {
		return err
	}
	firstToken, err := pki.ParseTokenHash(cluster.OperatorTokenHash)
	if err != nil {
		return fmt.Errorf("operator_token_hash: %w", err)
	}
	dirOf := func(name string) string { return cmp.Or(r.data, cluster.DataDir(config.ID(name))) }
	for _, name := range names {
		if !slices.ContainsFunc(cluster.Journals, func(j config.Journal) bool { return j.Name == name }) {
			return fmt.Errorf("%s has no journal node named %q", cluster.Path(), name)
		}
		if err := restore.MarkUnfinished(dirOf(name)); err != nil {
			return err
		}
	}
	// On a node's own machine, there is no client.json.
	if err := founding.GiveUp(cluster.ClientPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var end restore.End
	// The copy comes last, since an old cluster that still runs may go on for only so long between the first node and the others.
	for i, name := range names {
		fmt.Fprintf(command.ErrOrStderr(), "Restoring %s...\n", name)
		options := restore.Options{
			From: r.from, Lineage: r.lineage, Archive: cluster.ArchiveLocation(), Setting: cluster.Archive, Topology: cluster.Topology(), Node: config.ID(name), Dir: dirOf(name),
			Added: cluster.AddedJournals(), Cluster: cluster.ID, FirstToken: firstToken[:], AuthoritySince: authoritySince, Partial: r.partial, Copy: !r.noCopy && i == len(names)-1,
			CopyLater: r.noCopy && i == len(names)-1, Finalize: r.finalize,
		}
		if !r.awaitCopy {
			options.CopyFor = copyFor
		}
		if end, err = restore.Node(command.Context(), options); err == nil {
			err = restore.MarkFinished(options.Dir)
		}
		if err != nil {
			return fmt.Errorf("restoring %s: %w%s", name, err, howToGoOn(names, dirOf))
		}
	}
	if end.StandIns != "" {
		fmt.Fprintf(command.ErrOrStderr(), "The replicas of the journal nodes that were removed go to these, which need a restore as the founders do: %s\n", end.StandIns)
	}
	if r.noCopy && !end.Copying {
		fmt.Fprintln(command.ErrOrStderr(), "The earlier history stays in the old archive, and is lost if the old cluster deletes it. "+
			"If that cluster runs, or may start again, give it `reprise horizon keep forever`, and do not move its horizon.")
	}
	if end.Copying {
		fmt.Fprintln(command.ErrOrStderr(), "The cluster will finish copying the history while it serves. "+
			"Keep the old archive and any that it reads, and let no horizon move there, for as long as `reprise cluster` says so.")
	}
	if !end.Rules.KeepsCalendars() {
		fmt.Fprintln(command.ErrOrStderr(), "This cluster has the last release's rules, which terminate every job that has booked a device. "+
			"To keep the calendar, upgrade all its nodes, and restore into empty folders and a new archive with --finalize.")
	}
	at, hash := end.Time.Format(time.RFC3339Nano), hex.EncodeToString(end.Hash[:])
	if r.asJSON {
		result := map[string]any{"epoch": end.Epoch, "time": at, "hash": hash}
		if end.Losses != nil {
			result["lost"] = end.Losses
		}
		if end.Unverified != nil {
			result["unverified"] = end.Unverified
		}
		if end.Copying {
			result["copying"] = true
		}
		if end.GivenUp != nil {
			result["given_up"] = end.GivenUp
		}
		if end.Unfiled != nil {
			result["unfiled"] = end.Unfiled
		}
		return json.NewEncoder(command.OutOrStdout()).Encode(result)
	}
	_, err = fmt.Fprintf(command.OutOrStdout(),
		"The restored history is verified through epoch %d, sealed at %s, whose hash is %s.\n%sWhat the old cluster did after that is not in it.\n"+
			"Repeat any later cancellation, unshare, hold, revocation or removal of a node.\n%s%s",
		end.Epoch, at, hash, end.Unverified, end.GivenUp, end.Unfiled)
	if err == nil && end.Losses != nil {
		_, err = fmt.Fprint(command.OutOrStdout(), end.Losses)
	}
	return err
}

// nodesToRestore returns the founders. If the folder has let go of some, it returns all the journal nodes that are left.
func nodesToRestore(cluster *config.Cluster) []string {
	var founders, left []string
	members, whole := cluster.Nodes(), true
	for _, j := range cluster.Journals {
		isLeft := slices.Contains(members, config.ID(j.Name))
		if isLeft {
			left = append(left, j.Name)
		}
		if !j.Added {
			founders, whole = append(founders, j.Name), whole && isLeft
		}
	}
	if whole || len(left) == 0 {
		return founders
	}
	return left
}

// howToGoOn is empty unless the same command would stop at a node that is done.
func howToGoOn(names []string, dirOf func(string) string) string {
	left := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !restore.Unfinished(dirOf(name)) })
	if len(left) == 0 || len(left) == len(names) {
		return ""
	}
	return ". To finish a restore that was interrupted, name only the nodes that it has left: " + strings.Join(left, " ")
}

// cluster reads the new cluster's configuration, or founds one on this machine.
func (r *restoreCommand) cluster(command *cobra.Command) (*config.Cluster, error) {
	cluster, err := config.Load(filepath.Join(r.dir, config.FileName))
	if !errors.Is(err, fs.ErrNotExist) {
		return cluster, err
	}
	old, err := restore.Describe(command.Context(), r.from, r.lineage, r.partial)
	if err != nil {
		return nil, err
	}
	r.chooseProviders(command, old.Grid)
	r.shape.Agent = agentsFor(old.Grid)
	r.shape.MayGrow = r.shape.MayGrow || r.shape.Lanes == 0
	if r.shape.Lanes = max(r.shape.Lanes, old.Lanes); r.shape.Archive == "" {
		r.shape.Archive = "archive"
	}
	created, err := local.Create(r.dir, r.shape)
	if err != nil {
		return nil, err
	}
	// The names on the command line may yet be refused.
	return created.Cluster, restore.MarkUnfinished(created.DataDir(created.Nodes()[0]))
}

// chooseProviders adds no provider unasked, and simulates only the stock ones. The journal does not say which
// devices are real, and a simulator under the name of real equipment would pass for it.
func (r *restoreCommand) chooseProviders(command *cobra.Command, old *grid.Grid) {
	var had []string
	for _, agent := range old.Agents() {
		if agent.Provider != "" {
			had = append(had, agent.Provider)
		}
	}
	if !command.Flags().Changed("providers") {
		r.shape.Providers = slices.DeleteFunc(slices.Clone(r.shape.Providers), func(provider string) bool { return !slices.Contains(had, provider) })
	}
	for _, provider := range had {
		if !slices.Contains(r.shape.Providers, provider) {
			fmt.Fprintf(command.ErrOrStderr(), "The devices of %s will be down until you give it an agent with `reprise cluster add-agent`. "+
				"To simulate them, restore into a new folder, and name it in --providers.\n", format.Text(provider))
		}
	}
}

// agentsFor gives each provider the agent and the devices that the old grid has for it. One that has no agent there gets a name that no other has had.
func agentsFor(old *grid.Grid) func(string, config.Agent) config.Agent {
	agents, last := old.Agents(), 0
	if len(agents) > 0 {
		last = agents[len(agents)-1].Node.Number()
	}
	devices := old.Query(&journalpb.Query{Kind: &journalpb.Query_Devices{Devices: &reprisev1.ListDevicesRequest{}}}).Devices
	return func(provider string, agent config.Agent) config.Agent {
		var offered config.Agent
		for _, device := range devices {
			switch {
			case device.Provider != provider:
			case device.Domain == reprisev1.Domain_DOMAIN_QUANTUM:
				offered.Quantum, offered.Qubits = offered.Quantum+1, min(int(device.Size), qasm.MaxActiveQubits)
			default:
				offered.Analog++
			}
		}
		if offered.Quantum+offered.Analog > 0 {
			agent = offered
		}
		if at := slices.IndexFunc(agents, func(a grid.Agent) bool { return a.Provider == provider }); at >= 0 {
			agent.Name = agents[at].Node.String()
		} else {
			last++
			agent.Name = model.NodeOf(model.Agent, last).String()
		}
		return agent
	}
}
