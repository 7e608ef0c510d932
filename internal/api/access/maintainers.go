package access

import (
	"fmt"
	"path"
	"slices"

	"connectrpc.com/connect"

	api "github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
)

// maintainerPaths are all that a maintainer may call, so a new method is closed to them until it is listed.
// Of those that could show a job or lead to one, Cancel answers with only the job's state, and SetQuota adds no member.
var maintainerPaths = []string{
	api.RepriseServiceWhoAmIProcedure, api.RepriseServiceListTokensProcedure, api.RepriseServiceRevokeTokenProcedure,
	api.RepriseServiceGetClusterProcedure, api.RepriseServiceChangeTopologyProcedure, api.RepriseServiceDeclareLostProcedure,
	api.RepriseServiceCheckpointProcedure, api.RepriseServiceListNodeUsageProcedure, api.RepriseServiceGetHorizonProcedure,
	api.RepriseServiceListDevicesProcedure, api.RepriseServiceDescribeDeviceProcedure, api.RepriseServiceControlDeviceProcedure,
	api.RepriseServiceListReservationsProcedure, api.RepriseServiceSetMaintenanceProcedure, api.RepriseServiceGetVersionProcedure,
	api.RepriseServiceSetQuotaProcedure, api.RepriseServiceListUsageProcedure, api.RepriseServiceSetShareProcedure, api.RepriseServiceListSharesProcedure,
	api.RepriseServiceCancelProcedure,
	api.BatchServiceChangeJobsProcedure, // Each of its calls is checked too.
}

// MayCall refuses a path that is closed to the caller's kind of token.
func (c Caller) MayCall(procedure string) error {
	if c.Job != 0 && !slices.Contains(jobMethods, path.Base(procedure)) {
		return RefuseToJob(procedure)
	} else if c.Maintainer && !slices.Contains(maintainerPaths, procedure) {
		return RefuseToMaintainer("call " + path.Base(procedure))
	} else if c.Joins != "" && procedure != api.JoinServiceJoinProcedure {
		return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("this token only lets a machine become a %s, with `reprise join`", c.Joins))
	}
	return nil
}

// RefuseToMaintainer is the answer to a maintainer who asks for more.
func RefuseToMaintainer(action string) error {
	return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("a maintainer has no access to jobs, and cannot %s; ask an operator", action))
}
