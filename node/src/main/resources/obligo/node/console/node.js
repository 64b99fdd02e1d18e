// One node: how far it has come, whom it holds up, and what it waits for.

import { poll } from "./api.js";
import { card, html, link, show } from "./dom.js";
import { feed } from "./feed.js";
import { compact, whole } from "./format.js";
import { condition } from "./health.js";
import { lag } from "./map.js";
import { EVERY_MS, figure } from "./overview.js";

const MOST_ROWS = 12;

// A verdict names the node of its trigger, and not those that it asked.
const OWN = {
  title: "Broken and undecided, of its own events",
  ifNone: "None of late. Other nodes' instances may have broken for want of its events: see Broken, and Explain.",
};

/** Rows are [who, instances]. */
function ranking(title, rows, ifNone) {
  const most = rows.toSorted((a, b) => b[1] - a[1]).slice(0, MOST_ROWS);
  const rest = rows.length - most.length;
  return card(
    title,
    rest > 0 && html("span.note", `and ${rest} more`),
    html(
      "ul.blame",
      { "data-empty": ifNone },
      most.map(([who, count]) => html("li", who, html("span.where", whole(count)))),
    ),
  );
}

function waits(node, overview) {
  const owner = (name) => (name.startsWith("partition ") ? name : link("node", name));
  const ofOthers = overview.waits.filter((wait) => wait.node === node.name);
  const own = overview.waits.filter((wait) => wait.owner === node.name);
  const rules = Object.entries(node.waiting_rules);
  return [
    ranking("Its instances wait on", own.map((w) => [owner(w.node), w.instances]), "No late node."),
    ranking("Owners that wait on it", ofOthers.map((w) => [owner(w.owner), w.instances]), "None."),
    ranking("Rules most held up", rules.map(([rule, count]) => [link("rule", rule), count]), "None."),
  ];
}

export function nodePage(signal, name) {
  const banner = html("div.banner", html("h1", name));
  const [tiles, lists] = [html("div.figures"), html("div.page")];
  function complain(text) {
    show(banner, html("h1", name), html("span.complaint", text));
    [tiles, lists].forEach((outdated) => show(outdated));
  }

  poll("v1/overview", EVERY_MS, signal, {
    onAnswer(overview) {
      const node = overview.nodes.find((each) => each.name === name);
      if (!node) return complain("There is no such node.");
      const source = node.closed ? "closed" : (node.source?.waiting ?? (node.silent ? "its ledger is silent" : "from its ledger"));
      const facts = `site ${node.site} · served by ${node.served_by ?? "nobody"}`;
      show(banner, html(`span.dot.${condition(node)}`), html("h1", name), html("span.where", facts));
      show(
        tiles,
        figure("Events a second", compact(node.events_per_s), source),
        figure("Saved through epoch", whole(node.saved_through), lag(node, overview.epoch_ms)),
        figure("Open instances", compact(node.served_by ? node.open_instances : NaN), "that it owns"),
        figure("Waiting on it", (node.waiting_at_least ? "≥ " : "") + compact(node.waiting), "instances, of any owner"),
      );
      show(lists, waits(node, overview));
    },
    onFailure: (error) => complain(error.message),
  });
  return html("div.page", banner, tiles, html("div.halves", lists, feed(signal, { node: name }, OWN)));
}
