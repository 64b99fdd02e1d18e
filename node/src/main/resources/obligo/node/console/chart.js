// A line chart of the overview's history.

import { html, show, svg } from "./dom.js";
import { clock } from "./format.js";

const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [440, 150, 52, 8, 20];
const LEAST_SPAN_MS = 60_000;

/** Samples this far apart are not joined: nobody was watching in between. */
const BREAK_MS = 20_000;

function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 1.5, 2, 3, 4, 6, 8, 10].find((factor) => factor * power >= value);
}

function trace(samples, read, x, y) {
  let lastMs = -Infinity;
  return samples
    .filter((sample) => Number.isFinite(read(sample)))
    .map((sample) => {
      const point = `${x(sample.at_ms).toFixed(1)},${y(read(sample)).toFixed(1)}`;
      const joined = sample.at_ms - lastMs < BREAK_MS;
      lastMs = sample.at_ms;
      return joined ? `L${point}` : `M${point}h0`;
    })
    .join("");
}

/**
 * Draws series, each {name, read, tone}, with a legend that gives the newest sample or the one
 * under the pointer. A limit, {name, value}, is a dashed line.
 */
export function chart(samples, { series, format, limit }) {
  const endMs = samples.at(-1)?.at_ms ?? Date.now();
  const spanMs = Math.max(LEAST_SPAN_MS, endMs - (samples[0]?.at_ms ?? endMs));
  const values = series.flatMap(({ read }) => samples.map(read)).filter(Number.isFinite);
  const top = roundUp(Math.max(...values, (limit?.value ?? 0) * 1.1) || 1);
  const x = (ms) => WIDTH - 2 - ((endMs - ms) / spanMs) * (WIDTH - 2 - LEFT);
  const y = (value) => HEIGHT - BOTTOM - (value / top) * (HEIGHT - BOTTOM - TOP);
  const level = (selector, value) => svg(selector, { d: `M${LEFT},${y(value)}H${WIDTH}` });

  const legend = html("p.legend");
  const cursor = svg("path.cursor");
  function point(sample, hovering) {
    cursor.setAttribute("d", hovering ? `M${x(sample.at_ms)},${TOP}V${HEIGHT - BOTTOM}` : "");
    const entry = ({ name, read, tone }) =>
      html("span", html(`span.dot.${tone}`), name, html("b", format(sample && read(sample))));
    show(legend, series.map(entry), limit && html("span", html("span.dashes"), limit.name));
  }
  function onpointermove({ offsetX }) {
    const away = (sample) => Math.abs(x(sample.at_ms) - (offsetX / plot.clientWidth) * WIDTH);
    if (samples.length > 0) point(samples.reduce((a, b) => (away(a) < away(b) ? a : b)), true);
  }

  const plot = svg(
    "svg.chart",
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, onpointermove, onpointerleave: () => point(samples.at(-1)) },
    [0, top / 2, top].map((value) => [
      level("path.grid", value),
      svg("text", { x: LEFT - 7, y: y(value), "text-anchor": "end" }, format(value)),
    ]),
    svg("text", { x: LEFT, y: HEIGHT - 6 }, clock(endMs - spanMs)),
    svg("text", { x: WIDTH, y: HEIGHT - 6, "text-anchor": "end" }, clock(endMs)),
    limit && level("path.limit", limit.value),
    series.map(({ read, tone }) => svg(`path.series.${tone}`, { d: trace(samples, read, x, y) })),
    cursor,
  );
  point(samples.at(-1));
  return [legend, plot];
}
