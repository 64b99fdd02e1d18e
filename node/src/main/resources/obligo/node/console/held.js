// A list whose rows hold still under the pointer, or nobody could click one.

import { html } from "./dom.js";

const LOOK_MS = 250;

/** `update` draws now, or as soon as the list is let go. Meanwhile the `sign` says that it is held. */
export function holding(list, signal) {
  const sign = html("span.state.held", { role: "status", hidden: true }, "newer ones wait while you point here");
  let waiting;

  function drawIfFree() {
    if (waiting && !list.matches(":has(li:hover, :focus-visible)")) {
      waiting();
      waiting = null;
    }
    sign.hidden = !waiting;
  }

  function update(draw) {
    waiting = draw;
    drawIfFree();
  }

  const timer = setInterval(drawIfFree, LOOK_MS);
  signal.addEventListener("abort", () => clearInterval(timer));
  return { sign, update };
}
