// An instance's epochs from left to right, with a lane for each obligation.

import { html, link } from "./dom.js";
import { whole } from "./format.js";

const MOST_LANES = 24;
const MOST_MARKS = 200;
const MOST_TICKS = 12;

export const relative = (epoch, own) => (epoch < own ? `−${own - epoch}` : `+${epoch - own}`);

/** The epochs to draw. A window with no end is drawn a little past the last that is known of it. */
function extent(story) {
  const epochs = [story.epoch, story.decided_at ?? story.epoch];
  for (const { from, to, answered_through: answered } of story.obligations) {
    epochs.push(from, to ?? (story.decided_at ?? answered ?? from) + 3);
  }
  return [Math.min(...epochs), Math.max(...epochs)];
}

/** Makes elements that cover epochs from..to of the extent. */
function ruler([first, last]) {
  const share = (epochs) => `${(100 * epochs) / (last - first + 1)}%`;
  return (selector, from, to, ...parts) => {
    const [left, right] = [Math.max(from, first), Math.min(to ?? last, last)];
    if (left > right) return null;
    const element = html(selector, parts);
    Object.assign(element.style, { left: share(left - first), width: share(right - left + 1) });
    return element;
  };
}

function matches(obligation, span) {
  return obligation.matches.slice(0, MOST_MARKS).map((seen, place, all) => {
    const title = `epoch ${seen.epoch}: ${seen.state ?? JSON.stringify(seen.event)}`;
    if (!seen.state) return span("div.match", seen.epoch, seen.epoch, { title });
    const through = all[place + 1] ? all[place + 1].epoch - 1 : obligation.answered_through;
    const kind = { on: "div.on", unknown: "div.gap" }[seen.state];
    return kind && span(kind, seen.epoch, Math.min(through, obligation.to ?? Infinity), { title });
  });
}

function lane(obligation, span, decided) {
  const { node, atom, from, to, answered_through: answered, unread, gaps } = obligation;
  return html(
    "div.lane",
    html(
      "div",
      html("b", link("node", node)),
      answered === null && html("span.complaint", " silent"),
      Boolean(unread) && html("span.complaint", ` not read through ${whole(unread.to)}`),
      html("code", atom),
    ),
    html(
      "div.track",
      span("div.asked", from, to),
      answered !== null &&
        span("div.answered", unread ? unread.to + 1 : from, Math.min(answered, to ?? answered)),
      gaps.map((gap) => span("div.gap", gap.from, gap.to)),
      decided(),
      matches(obligation, span),
    ),
  );
}

function ticks([first, last], own, span) {
  const least = (last - first + 1) / MOST_TICKS;
  const power = 10 ** Math.max(0, Math.floor(Math.log10(least)));
  const step = power * [1, 2, 5, 10].find((factor) => factor * power >= least);
  const marks = [];
  for (let epoch = own + Math.ceil((first - own) / step) * step; epoch <= last; epoch += step) {
    marks.push(span("div.tick", epoch, epoch, relative(epoch, own)));
  }
  return marks;
}

const KEYS = {
  answered: "answered",
  asked: "asked",
  gap: "gap",
  match: "matching event",
  on: "state on",
};

export function timeline(story) {
  const epochs = extent(story);
  const span = ruler(epochs);
  const at = story.decided_at;
  const decided = (...parts) => at !== null && span(`div.decided.${story.outcome}`, at, at, parts);
  const lanes = story.obligations.toSorted((a, b) => interest(b) - interest(a));
  const rest = lanes.length - MOST_LANES;
  return [
    html(
      "div.lane.axis",
      html("div.note", `epochs from its own, ${whole(story.epoch)}`),
      html("div.track", ticks(epochs, story.epoch, span), decided(html("span", story.outcome))),
    ),
    lanes.slice(0, MOST_LANES).map((obligation) => lane(obligation, span, decided)),
    rest > 0 && html("p.note", `and ${rest} more obligations, which ./obligo explain lists`),
    html(
      "p.legend",
      Object.entries(KEYS).map(([kind, words]) => html("span", html(`span.key.${kind}`), words)),
    ),
  ];
}

/** A rule over a group has hundreds of lanes, of which few have anything in them. */
function interest({ matches, gaps, answered_through: answered }) {
  return Number(answered === null || gaps.length > 0 || matches.some((s) => s.state !== "off"));
}
