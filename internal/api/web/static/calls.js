// Says that a job waits for a service. Only the job's own state knows, and reading that takes a replay.

import { stream } from "./api.js";
import { fill, h, worker } from "./dom.js";
import { clock, pid } from "./format.js";

/** Looks once each time that a job with links falls quiet. @param {string} job @param {AbortSignal} visit */
export function callNotice(job, visit) {
  const element = h("div", { role: "status" });
  const start = worker(element, visit);
  /** @type {string | undefined} */
  let seen;
  let looked = false;

  /** @param {string[]} links Empty once the job has ended. @param {string | undefined} records Unset unless they are the job's latest. */
  function refresh(links, records) {
    const quiet = links.length > 0 && records !== undefined && records === seen;
    seen = records;
    if (quiet === looked) return;
    looked = quiet;
    start(async (signal) => {
      fill(element);
      if (!quiet) return;
      const { inspection: { time, parts = [] } = {} } = await stream(
        "RepriseService/Inspect",
        { job },
        signal,
        () => {},
      );
      const caller = parts.flatMap(({ processes = [] }) => processes).find(({ state }) => state === "call");
      if (!caller) return;
      const text = `At ${clock(time, "seconds")}, process ${pid(caller.process)} had no answer yet from ${links.join(" or ")}.`;
      fill(element, h("div", "verdict warn", h("b", "", "Waits for a service"), h("bdi", "", text)));
    });
  }
  return { element, refresh };
}
