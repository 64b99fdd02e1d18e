// All the rules with their counts, and one rule with its verdicts.

import { catalog, poll } from "./api.js";
import { card, html, link, pairs, show } from "./dom.js";
import { feed } from "./feed.js";
import { counted, listed, percent, whole } from "./format.js";
import { figure } from "./overview.js";

const EVERY_MS = 5000;
const VERSIONS_EVERY_MS = 30_000;
const PAGE_ROWS = 100;
const NONE = { met: 0, broken: 0, undecided: 0 };
const COUNTS = Object.keys(NONE);

/** Gives every rule with its counts, and a remark on what those cover, again and again. */
function watchRules(signal, onRules, onFailure) {
  async function onAnswer(answer) {
    const counts = new Map(Object.entries(answer.rules));
    const isPartial = answer.missing.length > 0;
    const rules = [...(await catalog(answer.version)).values()].map((rule) => {
      const labels = Object.entries(rule.labels).map(([name, value]) => `${name}=${value}`);
      const words = [rule.name, rule.description, ...labels].join(" ").toLowerCase();
      return { ...rule, ...(counts.get(rule.name) ?? NONE), words, isPartial };
    });
    onRules(rules, isPartial ? html("span.complaint", `the counts lack ${listed(answer.missing)}`) : "all that the log has had");
  }
  poll("v1/counts", EVERY_MS, signal, { onAnswer, onFailure });
}

const brokenShare = (rule) => (rule.isPartial ? NaN : rule.broken / (rule.met + rule.broken + rule.undecided));
const count = (rule, kind) => (rule.isPartial ? "≥ " : "") + whole(rule[kind]);
const removal = (rule) => rule.removed && html("span.chip", "removed");

function row(rule) {
  return html(
    "tr",
    html(
      "td",
      html("b", link("rule", rule.name)),
      removal(rule),
      html("p.described", rule.description),
    ),
    html("td", pairs(rule.labels)),
    COUNTS.map((kind) => html(`td.number.${rule[kind] > 0 ? kind : "zero"}`, count(rule, kind))),
    html("td.number", percent(brokenShare(rule))),
  );
}

const descending = (read) => (a, b) => (read(b) || 0) - (read(a) || 0);

/** By the heading of their column. Sorting is stable, so ties stay in the order of the files. */
const ORDERS = {
  rule: (a, b) => (a.name < b.name ? -1 : 1),
  met: descending((rule) => rule.met),
  broken: descending((rule) => rule.broken),
  undecided: descending((rule) => rule.undecided),
  "broken share": descending(brokenShare),
};

function versionRow({ version, start, rules, made_at, by, why }) {
  const numbers = [version, start, rules].map((number) => html("td.number", whole(number)));
  return html("tr", numbers, [made_at, by, why].map((text) => html("td", text)));
}

/** The newest versions, and who made each. */
function versionsCard(signal) {
  const [remark, body] = [html("span.where"), html("tbody")];
  poll("v1/rules", VERSIONS_EVERY_MS, signal, {
    onAnswer({ versions }) {
      show(remark, versions.length > PAGE_ROWS && `the last ${PAGE_ROWS} of ${whole(versions.length)}`);
      show(body, versions.slice(-PAGE_ROWS).reverse().map(versionRow));
    },
    onFailure: (error) => show(remark, html("span.complaint", error.message)),
  });
  const numbers = ["version", "first epoch", "rules"].map((name) => html("th.number", name));
  const head = html("thead", html("tr", numbers, ["applied", "by", "why"].map((name) => html("th", name))));
  return card("Versions", remark, html("table.versions", head, body));
}

export function rulesPage(signal) {
  const view = { rules: [], order: "broken", rows: PAGE_ROWS, remark: "" };
  const change = (changes) => draw(Object.assign(view, changes));
  const placeholder = "Search names, descriptions and labels";
  const search = html("input", { type: "search", placeholder, "aria-label": placeholder });
  const more = html("button", { onclick: () => change({ rows: view.rows + PAGE_ROWS }) }, "Show more");
  const [facts, body] = [html("span.where"), html("tbody")];
  const headings = Object.keys(ORDERS).map((order) =>
    html(order === "rule" ? "th" : "th.number", html("button", { onclick: () => change({ order }) }, order)),
  );

  function draw() {
    const terms = search.value.toLowerCase().split(" ");
    const found = view.rules.filter((rule) => terms.every((term) => rule.words.includes(term)));
    show(body, found.sort(ORDERS[view.order]).slice(0, view.rows).map(row));
    show(facts, `${whole(found.length)} of ${counted(view.rules.length, "rule")} · `, view.remark);
    const direction = view.order === "rule" ? "ascending" : "descending";
    headings.forEach((th) => (th.ariaSort = th.textContent === view.order ? direction : null));
    more.hidden = found.length <= view.rows;
  }

  more.hidden = true;
  search.addEventListener("input", () => change({ rows: PAGE_ROWS }));
  const onFailure = (error) => {
    change({ rules: [] });
    show(facts, html("span.complaint", error.message));
  };
  watchRules(signal, (rules, remark) => change({ rules, remark }), onFailure);
  const head = html("thead", html("tr", headings.toSpliced(1, 0, html("th", "labels"))));
  return html(
    "div.page",
    html("div.banner", html("h1", "Rules"), search, facts),
    html("div.card.wide", html("table.rules", head, body)),
    more,
    versionsCard(signal),
  );
}

export function rulePage(signal, name) {
  const [banner, tiles] = [html("div.banner", html("h1", name)), html("div.figures")];

  function complain({ message }) {
    show(banner, html("h1", name), html("span.complaint", message));
    show(tiles);
  }

  function onRules(rules, remark) {
    const rule = rules.find((each) => each.name === name);
    if (!rule) return complain({ message: "There is no such rule." });
    show(banner, html("h1", name), removal(rule), rule.description, pairs(rule.labels), html("span.where", remark));
    show(
      tiles,
      figure("Met", count(rule, "met")),
      figure("Broken", count(rule, "broken")),
      figure("Undecided", count(rule, "undecided")),
      figure("Broken share", percent(brokenShare(rule))),
    );
  }

  watchRules(signal, onRules, complain);
  return html("div.page", banner, tiles, feed(signal, { rule: name }));
}
