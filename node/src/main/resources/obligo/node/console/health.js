// What an overview says about who is well.

import { counted, listed } from "./format.js";

/** Verdicts are promised within this many epochs. */
export const PROMISED_EPOCHS = 5;

/** Processes answer at different moments, so a few epochs of lag may be only that. */
const LATE_EPOCHS = 20;

export const CONDITIONS = {
  well: "keeping up",
  silent: "ledger silent",
  behind: "behind",
  absent: "not served",
  closed: "closed",
};

/** Exact writers have no lateness to wait out, so a seal that is this far behind the clock waits for them. */
const UNSEALED_EPOCHS = 50;

/** A source's wait does not count as being behind, since it is long by design. */
const waitsForWriters = ({ source }) =>
  Boolean(source?.waiting) || (source?.assumes?.length === 0 && source.waited_epochs > UNSEALED_EPOCHS);

export function condition(node) {
  if (node.served_by === null) return "absent";
  if (node.behind_epochs === null || node.behind_epochs > LATE_EPOCHS) return "behind";
  // When every ledger stops, none falls behind the others.
  if (node.silent || waitsForWriters(node)) return "silent";
  return node.closed ? "closed" : "well";
}

/** The worst of what is wrong, as a level and a sentence. */
export function summary(overview) {
  const named = (state) => overview.nodes.filter((n) => condition(n) === state).map((n) => n.name);
  const leaderless = overview.partitions.filter((p) => p.led_by === null).map((p) => p.partition);
  const absent = named("absent");
  const ahead = overview.nodes.filter((n) => n.ahead_epochs > 0).map((n) => n.name);
  const open = overview.nodes.filter((n) => !n.closed);
  const stopped = open.length > 0 && open.every((n) => n.silent);
  const waiting = open.filter((n) => !n.silent && waitsForWriters(n)).map((n) => n.name);
  const troubles = [
    ["absent", "No leader for log partition", leaderless],
    ["absent", "Not served:", absent],
    ["behind", "Behind:", named("behind")],
    ["behind", "Ledger silent:", stopped ? [] : named("silent").filter((name) => !waiting.includes(name))],
    ["behind", "Waiting for writers:", waiting],
    ["behind", "Ledger ahead:", ahead],
    ["behind", "Late for their cost:", [...new Set((overview.costly ?? []).map((each) => each.rule))]],
    ["behind", "Not answering:", overview.down.filter((name) => !absent.includes(name))],
  ].filter(([, , names]) => names.length > 0);
  const sentences = troubles.map(([, what, names]) => `${what} ${listed(names)}`);
  if (stopped) sentences.unshift("No ledger is sending");
  if (sentences.length > 0) {
    return { level: troubles[0]?.[0] ?? "behind", text: sentences.join(". ") };
  }
  const level = open.length > 0 ? "well" : "closed";
  return { level, text: `${counted(overview.nodes.length, "node")}, all ${CONDITIONS[level]}` };
}
