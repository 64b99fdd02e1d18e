// One instance's story, and the search for the instances of a key such as a payment's id.

import { persist } from "./api.js";
import { address, card, event, html, instanceLink, link, show } from "./dom.js";
import { counted, listed, when, whole } from "./format.js";
import { relative, timeline } from "./timeline.js";

function answering(path, signal, title, draw) {
  const banner = (...parts) => html("div.banner", html("h1", title), parts);
  const page = html("div.page", banner(html("span.note", "Reading the journals…")));
  persist(path, signal, {
    onAnswer: (answer) => show(page, draw(answer, answer.notes.map((note) => html("p.note", note)))),
    onFailure: (error, isFinal) =>
      show(page, banner(html("span.complaint", error.message), !isFinal && html("span.note", "Trying again…"))),
  });
  return page;
}

const badge = (word) => html(`span.verdict.${word}`, word);

/** The nodes of which these epochs are not known. The first step also covers the past. */
function unheard(first, last, { epoch: own, obligations }) {
  const unread = (each) => each.unread?.from <= last && (first === own || first <= each.unread.to);
  const unanswered = (each) => {
    const due = Math.min(last, each.to ?? last);
    return (first === own || first <= due) && each.from <= due && (each.answered_through ?? -Infinity) < due;
  };
  return [["not read at", unread], ["no answer from", unanswered]].flatMap(([words, isSo]) => {
    const nodes = [...new Set(obligations.filter(isSo).map((each) => each.node))];
    return nodes.length > 0 ? [`${words} ${listed(nodes)}`] : [];
  });
}

function step({ from, epoch, news: heard, residual }, story) {
  const own = story.epoch;
  const news = [...heard, ...unheard(from, epoch, story)];
  const time = Date.parse(story.time) + (epoch - own) * story.epoch_ms;
  const first = from < epoch ? `${relative(from, own)} to ` : "";
  return html(
    "tr",
    html("td.epochs", first + relative(epoch, own)),
    story.time && html("td.epochs", when({ time })),
    html("td", news.length > 0 ? news.join("; ") : html("span.note", "nothing")),
    html("td", html("code", residual)),
  );
}

function steps(story) {
  const headings = ["epochs", ...(story.time ? ["until"] : []), "what came back", "what is left to prove"];
  return card(
    "How the formula shrank",
    story.steps_left_out > 0 && html("span.note", `${counted(story.steps_left_out, "step")} left out`),
    html(
      "div.scrolling",
      html(
        "table.steps",
        html("thead", html("tr", headings.map((heading) => html("th", heading)))),
        html("tbody", story.steps.map((each) => step(each, story))),
      ),
    ),
  );
}

function facts(story) {
  const trigger = story.trigger ?? story.logged?.trigger;
  const fact = (name, ...value) => [html("dt", name), html("dd", value)];
  return html(
    "dl.card.facts",
    fact("on", html("code", story.on)),
    fact("expect", html("code", story.formula)),
    trigger && fact("trigger", event(trigger)),
    fact("in the log", story.logged ? [html("b", story.logged.verdict), " ", story.logged.reason] : "no verdict found"),
  );
}

export function instancePage(signal, query) {
  const identity = new URLSearchParams(query);
  return answering(`v1/explain?${identity}`, signal, identity.get("rule"), (story, notes) => [
    html(
      "div.banner",
      badge(story.logged?.verdict ?? story.outcome),
      html("h1", link("rule", story.rule)),
      story.description,
      html("span.explain", link("broken", new URLSearchParams({ rule: story.rule }), "What else broke this rule")),
      html(
        "span.where",
        story.node ? [link("node", story.node), ` · index ${story.index}`] : story.owner,
        story.time && ` · ${when(story)}`,
        ` · epoch ${whole(story.epoch)} · version ${story.version}`,
      ),
    ),
    story.outcome === "unknown" &&
      html("p.complaint", "This story may lack events and steps, so it does not show which node failed. Go by the log."),
    notes,
    facts(story),
    card("What was asked of which node", null, timeline(story)),
    steps(story),
  ]);
}

function found({ node, epoch, time, index, event: fields, instances }) {
  const row = ({ rule, verdict, reason }) =>
    html(
      "li",
      badge(verdict ?? "open"),
      html("b", instanceLink({ rule, node, epoch, index }, rule)),
      html("span.described", reason),
    );
  return card(
    [fields.type, " at ", link("node", node)],
    html("span.where", `${when({ time, epoch })} · index ${index}`),
    event(fields),
    html("ul.blame", instances.map(row)),
  );
}

/** A search that has stopped early names the epoch from which to go on. */
function earlierEpochs(key, to) {
  const input = html("input", { type: "number", min: "0", value: to });
  function onsubmit(submission) {
    submission.preventDefault();
    location.hash = `${address("find", key)}/${input.value}`;
  }
  return html("form.ranges", { onsubmit }, html("label", "Search the epochs up to", input), html("button", "Search"));
}

export function findPage(signal, key, to) {
  const query = new URLSearchParams({ key, ...(to && { to }) });
  return answering(`v1/instances?${query}`, signal, key, ({ events }, notes) => [
    html("div.banner", html("h1", key), html("span.where", counted(events.length, "event"))),
    key.trim() && key.trim() !== key && html("p.explain", link("find", key.trim(), "Find it without the spaces at its ends")),
    notes,
    earlierEpochs(key, to),
    events.map(found),
  ]);
}
