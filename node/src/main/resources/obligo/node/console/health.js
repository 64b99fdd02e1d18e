// What an overview says about who is well.

import { counted, listed } from "./format.js";

/** Verdicts are promised within this many epochs. */
export const PROMISED_EPOCHS = 5;

/** Processes answer at different moments, so a few epochs of lag may be only that. */
const LATE_EPOCHS = 20;

export const CONDITIONS = {
  well: "keeping up",
  behind: "behind",
  absent: "not served",
  closed: "closed",
};

export function condition(node) {
  if (node.served_by === null) return "absent";
  if (node.behind_epochs === null || node.behind_epochs > LATE_EPOCHS) return "behind";
  return node.closed ? "closed" : "well";
}

/** The worst of what is wrong, as a level and a sentence. */
export function summary(overview) {
  const named = (state) => overview.nodes.filter((n) => condition(n) === state).map((n) => n.name);
  const leaderless = overview.partitions.filter((p) => p.led_by === null).map((p) => p.partition);
  const absent = named("absent");
  const troubles = [
    ["absent", "No leader for log partition", leaderless],
    ["absent", "Not served:", absent],
    ["behind", "Behind:", named("behind")],
    ["behind", "Not answering:", overview.down.filter((name) => !absent.includes(name))],
  ].filter(([, , names]) => names.length > 0);
  if (troubles.length === 0) {
    return { level: "well", text: `${counted(overview.nodes.length, "node")}, all keeping up` };
  }
  const text = troubles.map(([, what, names]) => `${what} ${listed(names)}`).join(". ");
  return { level: troubles[0][0], text };
}
