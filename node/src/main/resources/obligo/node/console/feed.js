// The newest broken and undecided verdicts, with their evidence, as they are logged.

import { catalog, follow, get } from "./api.js";
import { card, event, html, instanceLink, link, show } from "./dom.js";
import { when } from "./format.js";

const SHOWN = 100;
const DRAW_MS = 500;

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
    html("p.described", rules.get(verdict.rule)?.description),
    html("p.reason", verdict.reason),
    verdict.trigger && event(verdict.trigger),
  );
}

/** A card that follows the log. The filter may name a rule or a node. */
export function feed(signal, filter = {}) {
  const list = html("ol.feed", { "data-empty": "Nothing was broken or undecided of late." });
  const state = html("span.state", "connecting");
  const pause = html("button", { type: "button", onclick: togglePause }, "Pause");
  const notice = html("p.reason", { role: "alert", hidden: true });
  let paused = false;
  let fresh = [];
  let rules = new Map();

  function togglePause() {
    paused = !paused;
    pause.textContent = paused ? "Resume" : "Pause";
  }

  function onVerdict(verdict) {
    if (fresh.push(verdict) > 2 * SHOWN) fresh = fresh.slice(-SHOWN);
  }

  function onState(word) {
    show(state, word);
    state.classList.toggle("live", word === "live");
  }

  // What is shown may have been undone, so it goes. The notice stays until the page is left.
  function onCursorRefused(why) {
    fresh = [];
    list.replaceChildren();
    notice.hidden = false;
    notice.textContent = `This list began again at ${new Date().toLocaleTimeString()}: ${why}.`;
    onState("reconnecting");
    setTimeout(start, 2000);
  }

  // Rows hold still under the pointer, or nobody could click one.
  async function draw() {
    if (paused || fresh.length === 0 || list.matches(":has(li:hover), :focus-within")) return;
    const verdicts = fresh.slice(-SHOWN).reverse();
    fresh = [];
    rules = await catalog(verdicts[0].version).catch(() => rules);
    list.prepend(...verdicts.map((verdict) => verdictRow(verdict, rules)));
    while (list.children.length > SHOWN) list.lastChild.remove();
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
  return card("Broken and undecided", [state, pause], [notice, list]);
}
