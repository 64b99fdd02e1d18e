// Builds elements. Text is only ever added as text, since ledgers write some of it.

const SVG = "http://www.w3.org/2000/svg";
const CUT = /\.\.\. \[\d+ characters, sha256 [0-9a-f]+]$/;

function fill(element, classes, parts) {
  element.classList.add(...classes.filter(Boolean));
  for (const part of parts.flat(Infinity)) {
    if (part?.constructor === Object) {
      for (const [name, value] of Object.entries(part)) {
        if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
        else element.setAttribute(name, value);
      }
    } else if (part || part === 0) {
      element.append(part);
    }
  }
  return element;
}

/** html("a.chip", {href: "#/"}, "text", child). A part that is null or false is left out. */
export function html(selector, ...parts) {
  const [tag, ...classes] = selector.split(".");
  return fill(document.createElement(tag), classes, parts);
}

export function svg(selector, ...parts) {
  const [tag, ...classes] = selector.split(".");
  return fill(document.createElementNS(SVG, tag), classes, parts);
}

export function show(element, ...parts) {
  element.replaceChildren();
  fill(element, [], parts);
}

export function card(title, aside, ...body) {
  return html("section.card", html("div.card-head", html("h2", title), aside), body);
}

/** Half of a surrogate pair, which a ledger may send, cannot be put in a URL. */
export function address(page, name) {
  return `#/${page}/${encodeURIComponent(String(name).toWellFormed())}`;
}

export function link(page, name, text = name) {
  return html("a", { href: address(page, name) }, text);
}

export function pairs(object) {
  return Object.entries(object).map(([name, value]) =>
    html("span.pair", html("i", name), String(value)),
  );
}

export function instanceLink({ rule, node, epoch, index }, text) {
  const identity = node ? { rule, node, epoch, index } : { rule, epoch };
  return link("instance", new URLSearchParams(identity), text);
}

/** An event's fields, but for those that it lacks. Each value leads to the other events that have it, unless it is cut. */
export function event({ type, ...fields }) {
  const shown = (text) => (CUT.test(text) ? text : link("find", text));
  const field = ([name, value]) => html("span.pair", html("i", name), shown(String(value)));
  return html("p.event", html("b", type), flattened(fields).filter(([, value]) => value !== null).map(field));
}

/** A verdict's trigger has the field `shop.name` inside a member `shop`. */
function flattened(fields, prefix = "") {
  return Object.entries(fields).flatMap(([name, value]) =>
    value && Object.getPrototypeOf(value) === Object.prototype
      ? flattened(value, `${prefix}${name}.`)
      : [[prefix + name, value]],
  );
}
