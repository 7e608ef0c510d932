package commands

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/cli/devicepipe"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/node"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/script/process"
	"github.com/reprise-grid/reprise/provider"
)

const (
	aerProvider = "aer"
	aerModule   = "reprise.qiskit.simulated"
	// aerStopsWithin is for a simulator, whose process ends with its agent.
	aerStopsWithin = time.Second
)

// pythonWithAer returns the full path of an interpreter that can simulate the device, or "" for none.
func pythonWithAer(ctx context.Context, name string) (string, error) {
	if name == "" {
		return "", nil
	}
	const advice = "install qiskit and qiskit-aer, or name another Python with --aer=PYTHON"
	python, err := process.FindPython(name)
	if err != nil {
		return "", fmt.Errorf("--aer: there is no %s; %s", name, advice)
	}
	trial := python.Command(ctx, "-c", "import "+aerModule+".backend")
	if said, err := trial.CombinedOutput(); err != nil {
		lines := strings.Split(strings.TrimSpace(fmt.Sprintf("%v\n%s", err, said)), "\n")
		return "", fmt.Errorf("--aer: %s cannot simulate the device (%s); %s", trial.Path, lines[len(lines)-1], advice)
	}
	return trial.Path, nil
}

// addAer gives a running cluster an agent whose device that Python simulates, unless it has one or python is empty.
func addAer(ctx context.Context, cluster *local.Cluster, python string) error {
	has := func(id model.NodeID) bool { return aerOf(cluster.Cluster, id) != "" }
	if python == "" || slices.ContainsFunc(cluster.Nodes(), has) {
		return nil
	}
	api, err := cluster.Client()
	if err != nil {
		return err
	}
	defer api.Close()
	id, status, err := folder{Cluster: cluster, live: operator.Cluster{API: api}}.newNames(ctx, model.Agent, 1, false)
	if err != nil {
		return err
	}
	for _, agent := range status.GetNames().GetAgents() {
		if agent.Provider == aerProvider {
			return fmt.Errorf("--aer: %s speaks for a provider named %s already; remove it first", agent.Node, aerProvider)
		}
	}
	if err := cluster.AddAgent(config.Agent{Name: id.String(), Quantum: 1, Aer: python}, aerProvider); err != nil {
		return err
	}
	return cluster.Start(ctx)
}

// aerOf returns the Python that simulates a node's device, if any.
func aerOf(cluster *config.Cluster, id model.NodeID) string {
	for _, agent := range cluster.Agents {
		if config.ID(agent.Name) == id {
			return agent.Aer
		}
	}
	return ""
}

// runAerAgent runs an agent whose device is in a child process. If either ends, both do.
func runAerAgent(ctx context.Context, command *cobra.Command, name string, options node.Options) error {
	if options.DataDir != "" || options.Zone != "" || options.Metrics != "" || len(options.Dial) > 0 {
		return fmt.Errorf("%s has aer, so it takes --data, --zone, --metrics and --dial only from the configuration", options.ID)
	}
	python, err := process.FindPython(name)
	if err != nil {
		return fmt.Errorf("%s has aer = %q, which is no Python; correct that in %s", options.ID, name, options.Cluster.Path())
	}
	// It must answer until the agent has left.
	child := python.Command(context.WithoutCancel(ctx), "-m", aerModule)
	child.Stderr = command.ErrOrStderr()
	calls, inErr := child.StdinPipe()
	answers, outErr := child.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return err
	} else if err := child.Start(); err != nil {
		return err
	}
	agent := provider.Config{
		Node: options.ID.String(), Cluster: options.Cluster.Path(), Standby: options.Standby, StopsWithin: aerStopsWithin, Release: version(),
	}
	return errors.Join(devicepipe.Serve(ctx, agent, answers, calls), calls.Close(), child.Wait())
}
