# Rules for jobs missed plans and rebookings

An independent tester (a model) found these. Each is fixed from semantics 5, and tested in `internal/core/grid/plan_rules_test.go`.

| Showed as | Cause | Fix |
|---|---|---|
| A booking after a fault ignored `needs`. | Only its domain was compared. | Bookings share one test. |
| A refused dependent lost its tags; leaving a project refused an array's members. | Each start counted as a new submission. | An admitted plan is trusted. |
| A schedule ran hours late. | It went by doubted seals. | It waits for the true time. |
| Daylight saving dropped times. | Several fell on one second. | They are listed as missed. |
