"""A stage of Qiskit's transpiler, which the package registers under the name "reprise"."""

from qiskit.dagcircuit import DAGCircuit
from qiskit.transpiler import AnalysisPass, Layout, PassManager, PassManagerConfig
from qiskit.transpiler.passes import ApplyLayout
from qiskit.transpiler.preset_passmanagers.plugin import PassManagerStagePlugin, PassManagerStagePluginManager


class Translation(PassManagerStagePlugin):
    """Qiskit's own translation. Without a coupling map, it first gives schedulers the layout that they need."""

    def pass_manager(self, config: PassManagerConfig, optimization_level: int | None = None) -> PassManager:
        passes = PassManagerStagePluginManager().get_passmanager_stage(
            "translation", "default", config, optimization_level
        )
        if config.scheduling_method in (None, "default") or config.coupling_map or config.initial_layout:
            return passes
        return PassManager([_OwnOrder(), ApplyLayout()]) + passes


class _OwnOrder(AnalysisPass):
    def run(self, dag: DAGCircuit) -> None:
        self.property_set["layout"] = Layout.generate_trivial_layout(*dag.qubits)
