// Signs in, and shows the page that the address names.

import { get, OVERDUE_MS, session } from "./api.js";
import { brokenPage } from "./broken.js";
import { address, html, show } from "./dom.js";
import { findPage, instancePage } from "./instance.js";
import { nodePage } from "./node.js";
import { overviewPage } from "./overview.js";
import { rulePage, rulesPage } from "./rules.js";

const PAGES = {
  broken: brokenPage,
  rules: rulesPage,
  rule: rulePage,
  node: nodePage,
  instance: instancePage,
  find: findPage,
};

const main = document.querySelector("main");
const nav = document.querySelector("nav");
let visit = new AbortController();

function leave() {
  visit.abort();
  visit = new AbortController();
}

/** What was typed by hand may have a bare percent sign. */
function decoded(part) {
  try {
    return decodeURIComponent(part);
  } catch {
    return part;
  }
}

function route() {
  leave();
  const [, name = "", argument = "", more = ""] = location.hash.split("/");
  const page = Object.hasOwn(PAGES, name) ? PAGES[name] : overviewPage;
  for (const tab of nav.querySelectorAll("a")) {
    tab.ariaCurrent = tab.hash === `#/${name}` ? "page" : null;
  }
  show(main, page(visit.signal, decoded(argument), decoded(more)));
}

function askForToken(complaint) {
  leave();
  session.end();
  nav.hidden = true;
  const input = html("input", { id: "token", type: "password", autocomplete: "off", required: "" });
  const onsubmit = (event) => {
    event.preventDefault();
    session.begin(input.value.trim());
    signIn();
  };
  show(
    main,
    html(
      "form.card.sign-in",
      { onsubmit },
      html("h1", "Sign in"),
      html("label", { for: "token" }, "A reader's or an operator's token"),
      input,
      complaint && html("p.complaint", { role: "alert" }, complaint),
      html("button.primary", "Sign in"),
      html("p.note", "To make one: ", html("code", "./obligo token DEPLOYMENT reader")),
    ),
  );
  input.focus();
}

async function signIn() {
  if (/[^!-~]/.test(session.token())) {
    return askForToken("This has a character that no token has, perhaps one that cannot be seen. Copy it again.");
  }
  try {
    const { role } = await get("v1/role", null, OVERDUE_MS);
    if (role.startsWith("ledger:")) {
      return askForToken(`The role ${role} may send batches, but may not read verdicts.`);
    }
    document.getElementById("role").textContent = role;
    nav.hidden = false;
    route();
  } catch (error) {
    if (error.status !== 401) askForToken(`Could not sign in: ${error.message}`);
  }
}

function arrive() {
  // A browser never sends the fragment. It is taken out of the address bar all the same.
  const given = location.hash.match(/^#token=(.+)/);
  if (given) {
    session.begin(decoded(given[1]));
    history.replaceState(null, "", "#/");
  }
  if (!session.token()) askForToken();
  else if (given || nav.hidden) signIn();
  else route();
}

function find(event) {
  event.preventDefault();
  const page = address("find", document.getElementById("key").value);
  if (location.hash === page) route();
  else location.hash = page;
}

nav.querySelector("form").addEventListener("submit", find);
session.onRevoked = () => askForToken("This token is not known.");
document.getElementById("sign-out").addEventListener("click", () => askForToken());
addEventListener("hashchange", arrive);
arrive();
