// The newest broken and undecided verdicts, with their evidence, as they are logged.

import { catalog, follow, get } from "./api.js";
import { card, event, html, instanceLink, link, show } from "./dom.js";
import { when } from "./format.js";
import { holding } from "./held.js";

const SHOWN = 100;
const DRAW_MS = 500;
const ANY = { title: "Broken and undecided", ifNone: "Nothing was broken or undecided of late." };

function description({ rule, version }, rules) {
  const known = rules.get(rule);
  const earlier = Object.entries(known?.earlier ?? {}).find(([through]) => version <= Number(through));
  return earlier ? earlier[1] : known?.description;
}

export function verdictRow(verdict, rules) {
  return html(
    `li.${verdict.verdict}`,
    html(
      "div.line",
      html(`span.verdict.${verdict.verdict}`, verdict.verdict),
      html("b", link("rule", verdict.rule)),
      html(
        "span.where",
        verdict.node && [link("node", verdict.node), " · "],
        when(verdict),
      ),
      html("span.explain", instanceLink(verdict, "Explain")),
    ),
    html("p.described", description(verdict, rules)),
    html("p.reason", verdict.reason),
    verdict.trigger && event(verdict.trigger),
  );
}

/** A card that follows the log. The filter may name a rule or a node. */
export function feed(signal, filter = {}, { title, ifNone } = ANY) {
  const list = html("ol.feed");
  const held = holding(list, signal);
  const state = html("span.state", "connecting");
  const pause = html("button", { type: "button", onclick: togglePause }, "Pause");
  const notice = html("p.reason", { role: "alert", hidden: true });
  let paused = false;
  let newest = [];
  let undrawn = 0;
  // What the partitions had logged before comes in no order. It has come once few arrive at a time.
  let catchingUp = true;
  let rules = new Map();

  function togglePause() {
    paused = !paused;
    pause.textContent = paused ? "Resume" : "Pause";
  }

  function onVerdict(verdict) {
    undrawn++;
    if (newest.push(verdict) > 2 * SHOWN) trim();
  }

  function trim() {
    if (catchingUp) newest.sort((a, b) => a.epoch - b.epoch);
    newest = newest.slice(-SHOWN);
  }

  function onState(word) {
    show(state, word);
    state.classList.toggle("live", word === "live");
    list.dataset.empty = word === "live" ? ifNone : "Not known.";
  }

  // What is shown may have been undone, so it goes. The notice stays until the page is left.
  function onCursorRefused(why) {
    [newest, undrawn, catchingUp] = [[], 0, true];
    list.replaceChildren();
    notice.hidden = false;
    notice.textContent = `This list began again at ${new Date().toLocaleTimeString()}: ${why}.`;
    onState("reconnecting");
    setTimeout(start, 2000);
  }

  async function draw() {
    trim();
    if (newest.length > 0 && undrawn < SHOWN) catchingUp = false;
    if (paused || undrawn === 0) return;
    undrawn = 0;
    rules = await catalog(Math.max(...newest.map((each) => each.version))).catch(() => rules);
    held.update(() => {
      trim();
      show(list, newest.toReversed().map((verdict) => verdictRow(verdict, rules)));
    });
  }

  async function start() {
    const after = (await get("v1/overview", signal).catch(() => null))?.recent_cursor;
    const listeners = { onVerdict, onState, onCursorRefused };
    if (after) follow({ ...filter, only: "broken,undecided", after }, signal, listeners);
    else if (!signal.aborted) setTimeout(start, 2000);
  }

  const timer = setInterval(draw, DRAW_MS);
  signal.addEventListener("abort", () => clearInterval(timer));
  start();
  return card(title, [held.sign, state, pause], [notice, list]);
}
