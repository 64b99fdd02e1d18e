// The first page: how the cluster is, what broke, and what the monitoring costs.

import { poll } from "./api.js";
import { chart } from "./chart.js";
import { card, html, show } from "./dom.js";
import { feed } from "./feed.js";
import { compact, counted, duration, percent, whole } from "./format.js";
import { PROMISED_EPOCHS, summary } from "./health.js";
import { nodeMap } from "./map.js";

export const EVERY_MS = 3000;

const messageShare = (sample) => sample.messages_per_s / sample.events_per_s;
const byteShare = (sample) => sample.monitoring_bytes_per_s / sample.central_bytes_per_s;
const leanShare = (sample) => sample.monitoring_bytes_per_s / sample.lean_central_bytes_per_s;
const verdicts = (sample) => sample.met_per_s + sample.broken_per_s + sample.undecided_per_s;

/** Without some payloads central forwarding weighs too little, and so the byte share too much. */
const isBound = (sample) => sample?.bare_events_per_s > 0;

const shares = (now) => ({
  format: percent,
  series: [
    { name: isBound(now) ? "bytes, at most" : "bytes", read: byteShare, tone: "first" },
    { name: "lean", read: leanShare, tone: "closed" },
    { name: "messages", read: messageShare, tone: "second" },
  ],
});

const FAILURES = {
  format: compact,
  series: [
    { name: "broken", read: (sample) => sample.broken_per_s, tone: "broken" },
    { name: "undecided", read: (sample) => sample.undecided_per_s, tone: "undecided" },
  ],
};

const delay = (epochMs) => ({
  format: duration,
  limit: { name: "promised", value: PROMISED_EPOCHS * epochMs },
  series: [
    { name: "p99", read: (sample) => sample.delay_ms?.p99, tone: "first" },
    { name: "most", read: (sample) => sample.delay_ms?.max, tone: "closed" },
  ],
});

export function figure(name, value, remark) {
  return html("div.card.figure", html("h2", name), html("b", value), html("span.note", remark));
}

function figures({ history, nodes, partitions }) {
  const now = history.at(-1) ?? {};
  const open = [...nodes, ...partitions].reduce((sum, owner) => sum + owner.open_instances, 0);
  const partial = [...nodes, ...partitions].some((owner) => owner.open_instances === null);
  const waiting = nodes.reduce((sum, node) => sum + node.waiting, 0);
  const orMore = nodes.some((node) => node.waiting_at_least) ? "≥ " : "";
  const perEvent = (bytes) => `${compact(bytes / now.events_per_s)} B`;
  return [
    figure("Events a second", compact(now.events_per_s), `saved by ${counted(nodes.length, "node")}`),
    figure("Verdicts a second", compact(verdicts(now)), `${compact(now.broken_per_s)} broken`),
    figure("Open instances", (partial ? "≥ " : "") + compact(open), `${orMore}${compact(waiting)} wait on a late node`),
    figure("Delay, p99", duration(now.delay_ms?.p99), `estimate; at most ${duration(now.delay_ms?.max)}`),
    figure(
      "Byte share",
      (isBound(now) ? "≤ " : "") + percent(byteShare(now)),
      `estimate; ${perEvent(now.monitoring_bytes_per_s)} an event`,
    ),
  ];
}

function charts({ history, epoch_ms: epochMs, journal }) {
  const note = (text) => html("p.note", text);
  return [
    card(
      "Shares of central forwarding",
      html("span.chip", `${journal} journal`),
      chart(history, shares(history.at(-1))),
      note(
        isBound(history.at(-1))
          ? "Bytes and lean are estimates. Some nodes have seen no batch in JSON, so payloads are left out."
          : "Bytes and lean are estimates: each node weighs a recent batch as a collector would get it.",
      ),
    ),
    card(
      "Delay",
      html("span.chip", "estimate"),
      chart(history, delay(epochMs)),
      note("To the log, for verdicts whose rule fixes the epoch in which they became decidable."),
    ),
    card(
      "Not met, a second",
      null,
      chart(history, FAILURES),
      note("This process keeps 15 minutes of history, from the times when someone was watching."),
    ),
  ];
}

export function overviewPage(signal) {
  const banner = html("div.banner", { role: "status" }, "Asking every process…");
  const [tiles, map, plots] = [html("div.figures"), html("div.nodes"), html("div.charts")];
  const page = html("div.page", banner, tiles);
  page.append(html("div.halves", card("Nodes", null, map), feed(signal)), plots);

  poll("v1/overview", EVERY_MS, signal, {
    onAnswer(overview) {
      const { level, text } = summary(overview);
      const up = overview.processes - overview.down.length;
      const epoch = overview.newest_epoch < 0 ? "no epoch yet" : `epoch ${whole(overview.newest_epoch)}`;
      const facts = `${up} of ${overview.processes} processes up · ${epoch}`;
      page.classList.remove("stale");
      show(banner, html(`span.dot.${level}`), html("h1", text), html("span.where", facts));
      show(tiles, figures(overview));
      show(map, nodeMap(overview));
      show(plots, charts(overview));
    },
    onFailure(error) {
      page.classList.add("stale");
      show(
        banner,
        html("span.dot.absent"),
        html("h1", "This process does not answer. Any other serves the console too"),
        html("span.where", error.message),
      );
    },
  });
  return page;
}
