# The page mislabelled curves, members and states

**Found by.** An independent tester (a model).

| How it showed | Fix |
|---|---|
| Beside a long run, a short one's curve was 7 pixels wide. | The axis is logarithmic if one curve is over ten times as long as another. An axis of each run's own share would have hidden which converged sooner. |
| Nothing labelled the final values, and the hover gave a mean that could reverse the ranking. | Captions say "ends at". At a curve's last point, so does the hover, and elsewhere it says which values are means. |
| A zoomed plot's "ends at" was the span's end. | It says so, if the job goes on. |
| A tag typed as it is shown, `molecule=H2`, was an error. | The search box takes `NAME=VALUE` as a tag unless the name is a field's. `rate > 1` still gets the list of fields. |
| An array's members showed no index or attempt. | Lists give both. The attempt follows from the member's id and the array's size. |
| In a comparison, one unknown id hid the other jobs, and a script's arguments were internal JSON. | The error stands above the others, and a script has its command line. |
| `running` stayed beside the error after a job was unshared. | The state goes when the job cannot be read. |

**Tests.** `TestAShortRunIsLegibleBesideALongOneAndBothEndAtTheirLastValues` and the others in its file, and `TestRunsAreFoundByTheirFieldsAndDrawnOnSharedAxes`.

**Limit.** A long curve is drawn from means, so its line can end away from its last value.
