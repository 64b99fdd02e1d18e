// The nodes on a ring, site by site, with the hubs inside. A bar is a node's events a second,
// its colour is its lag, and an arrow runs from an owner to a node that it waits for.

import { html, link, svg } from "./dom.js";
import { compact, counted, duration, whole } from "./format.js";
import { CONDITIONS, condition } from "./health.js";

const RING = 150;
const LONGEST_BAR = 34;
const ALL_NAMED_UP_TO = 48;
const MOST_NAMED = 8;
const MOST_ARROWS = 400;
const HUBS_NAMED_UP_TO = 12;

const at = (angle, radius) => [Math.sin(angle) * radius, -Math.cos(angle) * radius];

/** Each node's angle, with a space between sites. */
function seat(nodes) {
  const sites = Map.groupBy(nodes, (node) => node.site);
  const space = sites.size > 1 ? Math.max(1, nodes.length / 40) : 0;
  const step = (2 * Math.PI) / (nodes.length + space * sites.size);
  const angles = new Map();
  let place = 0;
  for (const members of sites.values()) {
    place += space;
    members.forEach((node) => angles.set(node.name, step * place++));
  }
  return { sites, angles, step };
}

function label(selector, angle, radius, text) {
  const [x, y] = at(angle, radius);
  const anchor = Math.abs(x) < radius / 8 ? "middle" : x > 0 ? "start" : "end";
  return svg(selector, { x, y, "text-anchor": anchor }, text);
}

export function lag(node, epochMs) {
  if (node.behind_epochs === null) return node.served_by === null ? "not served" : "not answering";
  return `${counted(node.behind_epochs, "epoch")} behind (${duration(node.behind_epochs * epochMs)})`;
}

function mark(node, angle, { step, busiest, epochMs, named }) {
  const state = condition(node);
  const troubled = state === "behind" || state === "absent";
  const length = troubled ? LONGEST_BAR : 6 + (LONGEST_BAR - 6) * Math.sqrt(node.events_per_s / busiest);
  const width = Math.min(18, Math.max(step * RING * 0.72, troubled ? 4 : 0));
  const transform = `rotate(${(angle * 180) / Math.PI})`;
  return svg(
    `a.node.${state}`,
    { href: `#/node/${encodeURIComponent(node.name)}` },
    svg("title", `${node.name}: ${compact(node.events_per_s)} events/s, ${lag(node, epochMs)}`),
    svg("rect", { x: -width / 2, y: -RING - length, width, height: length, rx: width / 4, transform }),
    named.has(node) && label("text", angle, RING + length + 12, node.name),
  );
}

function hub(partition, [x, y], isNamed) {
  const [width, height] = isNamed ? [40, 20] : [5, 5];
  return svg(
    `g.hub.${partition.led_by === null ? "absent" : "well"}`,
    { transform: `translate(${x} ${y})` },
    svg("title", `Partition ${partition.partition} of the log, led by ${partition.led_by ?? "nobody"}`),
    svg("rect", { x: -width / 2, y: -height / 2, width, height, rx: height / 2 }),
    isNamed && svg("text", { "text-anchor": "middle" }, `log ${partition.partition}`),
  );
}

function arrows(waits, points) {
  const drawn = waits.toSorted((a, b) => b.instances - a.instances).slice(0, MOST_ARROWS);
  const paths = drawn
    .filter((wait) => wait.owner !== wait.node)
    .map((wait) => svg("path", { d: `M${points.get(wait.owner)} Q0,0 ${points.get(wait.node)}` }));
  return svg(`g.waits.${drawn.length > 40 ? "many" : ""}`, { "marker-end": "url(#head)" }, paths);
}

/** The nodes that are not well or are waited for, worst first. */
function troubled(nodes) {
  return nodes
    .filter((node) => ["behind", "absent"].includes(condition(node)))
    .sort((a, b) => b.waiting - a.waiting || b.behind_epochs - a.behind_epochs);
}

function ring({ nodes, partitions, waits, epoch_ms: epochMs }) {
  const { sites, angles, step } = seat(nodes);
  const points = new Map(nodes.map(({ name }) => [name, at(angles.get(name), RING - 4)]));
  const hubs = partitions.map((partition, number) => {
    const point = at((2 * Math.PI * number) / partitions.length, partitions.length > 1 ? Math.min(80, 16 + 7 * partitions.length) : 0);
    points.set(`partition ${number}`, point);
    return hub(partition, point, partitions.length <= HUBS_NAMED_UP_TO);
  });
  const named = new Set(nodes.length <= ALL_NAMED_UP_TO ? nodes : troubled(nodes).slice(0, MOST_NAMED));
  const busiest = Math.max(1, ...nodes.map((node) => node.events_per_s));
  const siteNames = [...sites].map(([site, members]) => {
    const [x, y] = at(angles.get(members[members.length >> 1].name), RING - 38);
    return svg("text.site", { x, y, "text-anchor": "middle" }, site);
  });
  const head = { id: "head", viewBox: "0 0 8 8", refX: 7, refY: 4, orient: "auto" };
  return svg(
    "svg.map",
    { viewBox: "-260 -208 520 416", "aria-label": "The nodes, and who waits on whom" },
    svg("marker", head, { markerWidth: 7, markerHeight: 7 }, svg("path", { d: "M0,0 8,4 0,8Z" })),
    svg("circle.ring", { r: RING - 3 }),
    arrows(waits, points),
    sites.size > 1 && siteNames,
    hubs,
    nodes.map((node) => mark(node, angles.get(node.name), { step, busiest, epochMs, named })),
  );
}

function blame(node, overview) {
  const owners = overview.waits.filter((wait) => wait.node === node.name).length;
  return html(
    "li",
    html(`span.dot.${condition(node)}`),
    html("b", link("node", node.name)),
    html("span", lag(node, overview.epoch_ms)),
    owners > 0 && html("span.where", `${node.waiting_at_least ? "≥ " : ""}${whole(node.waiting)} wait, at ${counted(owners, "owner")}`),
  );
}

export function nodeMap(overview) {
  const worst = troubled(overview.nodes).slice(0, 4);
  const keys = Object.entries(CONDITIONS).map(([state, words]) =>
    html("span", html(`span.dot.${state}`), words),
  );
  return [
    ring(overview),
    html("ul.blame", worst.map((node) => blame(node, overview))),
    html("p.legend", keys, html("span", html("span.arrow", "→"), "waits on")),
  ];
}
