// For whoever is on call: what is broken or undecided in some time, newest first and by rule.

import { catalog, poll } from "./api.js";
import { address, card, html, show } from "./dom.js";
import { verdictRow } from "./feed.js";
import { clock, counted, when, whole } from "./format.js";
import { summary } from "./health.js";
import { holding } from "./held.js";

const EVERY_MS = 3000;
const LONGEST_PAUSE_MS = 120_000;
const LISTED = 100;
const MINUTES = { "15 minutes": 15, hour: 60, day: 24 * 60, week: 7 * 24 * 60 };
const USUAL_MINUTES = "60";

// A view is the page's address: `last` minutes or "all", or else `since` and `until`; and a `rule`.
// A later page of a list has that list's times and `by`, and goes on `before` its last row.
const given = (view) => new URLSearchParams(Object.entries(view).filter(([, value]) => value));
const addressOf = (view) => address("broken", given(view));

/** A deadline of days breaks long after its event, so only chosen times go by the event. */
function queryOf({ last, since, until, by, rule, before }) {
  const recent = last > 0 && { since: new Date(Date.now() - last * 60_000).toJSON() };
  return { since, until, by: since || until ? by : "log", ...recent, rule, before };
}

function timeInput(name, label, time) {
  const input = html("input", { type: "datetime-local", step: "1", name });
  const date = new Date(time);
  input.valueAsNumber = Math.floor(date / 1000) * 1000 - date.getTimezoneOffset() * 60_000;
  return html("label", label, input);
}

function ranges(view) {
  const preset = (text, last) =>
    html("a", { href: addressOf({ rule: view.rule, last }), "aria-current": view.last === last }, text);
  function onsubmit(event) {
    event.preventDefault();
    const time = (name) => new Date(event.target.elements[name].value).toJSON();
    location.hash = addressOf({ rule: view.rule, since: time("since"), until: time("until") });
  }
  return html(
    "form.ranges",
    { onsubmit },
    Object.entries(MINUTES).map(([text, minutes]) => preset(`Last ${text}`, String(minutes))),
    preset("All", "all"),
    timeInput("since", "Events from", view.since),
    timeInput("until", "until", view.until),
    html("button", "Show"),
    html("span.note", Intl.DateTimeFormat().resolvedOptions().timeZone),
  );
}

function ruleTable(counts, view, rules) {
  const number = (kind, count) => html(`td.number.${count > 0 ? kind : "zero"}`, whole(count));
  const row = (each) =>
    html(
      each.rule === view.rule ? "tr.chosen" : "tr",
      html(
        "td",
        html("b", html("a", { href: addressOf({ ...view, before: null, rule: each.rule }) }, each.rule)),
        html("p.described", rules.get(each.rule)?.description),
      ),
      html("td.note", when(each)),
      number("broken", each.broken),
      number("undecided", each.undecided),
    );
  const headings = [html("th", "rule"), html("th", "latest"), html("th.number", "broken"), html("th.number", "undecided")];
  return [
    html("table", html("thead", html("tr", headings)), html("tbody", counts.slice(0, LISTED).map(row))),
    counts.length > LISTED && html("p.note", `and ${counted(counts.length - LISTED, "more rule")}`),
  ];
}

const failing = ({ rules }, chosen) => rules.filter((each) => !chosen || each.rule === chosen);

function headline(rules, notes) {
  const total = (kind) => rules.reduce((sum, each) => sum + each[kind], 0);
  const partial = notes.length > 0;
  if (rules.length === 0) {
    return [html(`span.dot.${partial ? "behind" : "well"}`), html("h1", partial ? "Not known" : "No verdict is broken or undecided")];
  }
  const text = `${whole(total("broken"))} broken and ${whole(total("undecided"))} undecided, in ${counted(rules.length, "rule")}`;
  return [html(`span.dot.${total("broken") > 0 ? "broken" : "undecided"}`), html("h1", partial && "At least ", text)];
}

function earlier(newest, query) {
  if (newest.length < LISTED) return null;
  const { rank, epoch, node, index, rule } = newest.at(-1);
  const before = [rank, epoch, node, index ?? 0, rule].join();
  return html("li", html("a.explain", { href: addressOf({ ...query, before }) }, "Earlier ones"));
}

/** An empty list is no good news while verdicts wait. `onRecovery` is called before that warning goes. */
function health(signal, onRecovery) {
  const line = html("p.complaint.health", { hidden: true });
  async function say({ level, text }) {
    const isWell = level === "well" || level === "closed";
    if (isWell && !line.hidden) await onRecovery();
    line.hidden = isWell;
    show(line, html("a", { href: "#/" }, `${text}. Recent verdicts may still be missing.`));
  }
  poll("v1/overview", EVERY_MS, signal, {
    onAnswer: (overview) => say(summary(overview)),
    onFailure: () => say({ text: "This process does not answer, so this page may be out of date" }),
  });
  return line;
}

export function brokenPage(signal, argument) {
  const view = Object.fromEntries(new URLSearchParams(argument));
  const banner = html("div.banner", { role: "status" }, "Reading the log…");
  const [byRule, list] = [html("div.by-rule"), html("ol.feed")];
  const allRules = view.rule && html("a.explain", { href: addressOf({ ...view, before: null, rule: null }) }, "All rules");
  const held = holding(list, signal);
  const title = view.rule ?? (queryOf(view).by ? "Newest first" : "Latest events first");
  const page = html(
    "div.page",
    banner,
    health(signal, search),
    html("div.halves", card("By rule", null, byRule), card(title, [held.sign, allRules], list)),
  );

  let asked;
  let drawn;
  let searching;
  let failed = [];
  let lastTookMs = 0;

  /**
   * Many failures take each partition a second to read, so a search that is slow twice in a row is
   * repeated less often. A page that shows none never waits, since it passes for an all-clear.
   */
  function pauseAfter(tookMs) {
    const costMs = failed.length > 0 ? Math.min(tookMs, lastTookMs) : 0;
    lastTookMs = tookMs;
    return Math.min(LONGEST_PAUSE_MS, EVERY_MS + 30 * costMs);
  }

  async function onAnswer(answer) {
    const [query, readAt] = [asked, html("span.where", `read at ${clock(Date.now())}`)];
    const rules = await catalog(Math.max(0, ...answer.newest.map((each) => each.version))).catch(() => new Map());
    failed = failing(answer, view.rule);
    page.classList.remove("stale");
    show(banner, headline(failed, answer.notes), answer.notes.map((note) => html("span.complaint", note)), readAt);
    show(byRule, ruleTable(answer.rules, view, rules));
    const rows = JSON.stringify(answer.newest, ["rule", "node", "epoch", "index", "rank"]);
    if (rows !== drawn) {
      drawn = rows;
      held.update(() => show(list, answer.newest.map((each) => verdictRow(each, rules)), earlier(answer.newest, query)));
    }
    list.dataset.empty = answer.notes.length > 0 ? "Not known." : "None.";
  }

  function onFailure(error) {
    page.classList.add("stale");
    show(banner, html("span.dot.absent"), html("h1", "The log was not read"), html("span.complaint", error.message));
  }

  function path() {
    asked = queryOf(view);
    return `v1/failures?${given({ ...asked, limit: LISTED })}`;
  }

  /** Searches now, and then again and again. Resolves when the first search has ended. */
  function search() {
    if (!known.signal.aborted) return;
    searching?.abort();
    searching = new AbortController();
    const { promise, resolve } = Promise.withResolvers();
    poll(path, pauseAfter, AbortSignal.any([signal, searching.signal]), {
      onAnswer: (answer) => onAnswer(answer).then(resolve),
      onFailure: (error) => resolve(onFailure(error)),
    });
    return promise;
  }

  const known = new AbortController();
  function begin(schema) {
    known.abort();
    if (schema.epoch_ms) {
      if (!view.since && !view.until) view.last ??= view.before ? "all" : USUAL_MINUTES;
      banner.after(ranges(view));
    }
    search();
  }
  poll("v1/schema", EVERY_MS, AbortSignal.any([signal, known.signal]), { onAnswer: begin, onFailure });
  return page;
}
