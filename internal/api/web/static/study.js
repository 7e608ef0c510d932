// What a job's page says of arrays, dependencies and schedules.

import { h, link } from "./dom.js";
import { clock, count, number, plural } from "./format.js";

const jobLink = (/** @type {string} */ id) => link(`jobs/${id}`, `job ${id}`);

const missed = (/** @type {api.Miss} */ miss) =>
  h("div", "", `${plural(miss.count, "time")} from ${clock(miss.first, "full")}, as ${miss.why}`);

/** @param {api.Job} job @param {string} member Its place among its parent's members. */
export function studyFacts({ id, spec = {}, members, parent, endEpoch }, member) {
  const { array, schedule, after } = spec;
  const incomplete = endEpoch && members && number(members.succeeded) < number(array?.size);
  return {
    "Member of": parent && h("span", "", jobLink(parent), `, ${member}`),
    After: after && h("span", "", ...after.map((each, i) => [i > 0 && ", ", jobLink(each)])),
    "Retry of": array?.retryOf && jobLink(array.retryOf),
    Items: array && count(array.size),
    Schedule: schedule && `${schedule.cron} in ${schedule.timeZone}`,
    Next: clock(members?.next, "full"),
    Members:
      members &&
      link(
        `jobs?${new URLSearchParams({ text: `parent = ${id}` })}`,
        `${count(members.running)} running, ${count(members.succeeded)} succeeded, ${count(members.failed)} did not`,
      ),
    Missed: members?.misses && h("div", "", members.misses.map(missed)),
    "To retry it": incomplete && h("code", "", `reprise retry ${id}`),
  };
}

/** Is undefined for a job that has records. */
export function whyNoRecords(/** @type {api.Job} */ { spec = {}, expired, state, unstarted, endEpoch }) {
  if (spec.array || spec.schedule) return "This job only starts others. Its members have the records.";
  if (expired) return "This job has expired: it ended before the cluster's horizon, and was not on hold.";
  if (state === "JOB_STATE_REFUSED" || (unstarted && endEpoch)) return "This job never started, so it has no records.";
  if (unstarted) return "This job has not started, so it has no records.";
}
