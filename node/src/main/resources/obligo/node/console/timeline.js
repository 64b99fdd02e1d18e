// An instance's epochs from left to right, with a lane for each obligation.

import { event, html, link } from "./dom.js";
import { counted, whole } from "./format.js";

const MOST_LANES = 24;
const MOST_MARKS = 200;
const MOST_LISTED = 20;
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

const total = (matches) => matches.reduce((sum, seen) => sum + seen.count, 0);

/** One for each epoch, with the number of its events if it has several. */
function dots(matches, span) {
  return [...Map.groupBy(matches, (seen) => seen.epoch)].slice(0, MOST_MARKS).map(([epoch, all]) => {
    const title = `epoch ${epoch}: ${counted(total(all), "event")}`;
    return span("div.match", epoch, epoch, { title, "data-count": total(all) > 1 ? whole(total(all)) : "" });
  });
}

/** Dots can cover each other, so the events are written out too. */
function listing(matches, own) {
  const shown = matches.filter((seen) => seen.event).slice(0, MOST_LISTED);
  const rest = total(matches) - shown.length;
  return html(
    "ul.matched",
    shown.map((seen) => html("li", html("span.note.epochs", relative(seen.epoch, own)), event(seen.event))),
    rest > 0 && html("li.note", shown.length > 0 ? `and ${counted(rest, "more event")}` : counted(rest, "event")),
  );
}

function states(obligation, span) {
  const all = obligation.matches.filter((seen) => seen.state);
  return all.slice(0, MOST_MARKS).map((seen, place) => {
    const title = `epoch ${seen.epoch}: ${seen.state}`;
    const through = all[place + 1] ? all[place + 1].epoch - 1 : obligation.answered_through;
    const kind = { on: "div.on", unknown: "div.gap" }[seen.state];
    return kind && span(kind, seen.epoch, Math.min(through, obligation.to ?? Infinity), { title });
  });
}

function lane(obligation, own, span, decided) {
  const { node, atom, from, to, answered_through: answered, unread, gaps } = obligation;
  const events = obligation.matches.filter((seen) => !seen.state);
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
      states(obligation, span),
      dots(events, span),
    ),
    events.length > 0 && listing(events, own),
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
    lanes.slice(0, MOST_LANES).map((obligation) => lane(obligation, story.epoch, span, decided)),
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
