// The HTTP API. The token stays in this tab, and leaves it only in the Authorization header.

const TOKEN = "obligo-token";
// A partition that is still missing is named again before this is over.
const MISSING_MS = 8000;
const RETRY_MS = 1000;
const SILENCE_MS = 15_000;
const AT_RISK = /[\d.]{16}|0\.0{6}/;

export class Refused extends Error {
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

export const session = {
  token: () => sessionStorage.getItem(TOKEN),
  begin: (token) => sessionStorage.setItem(TOKEN, token),
  end: () => sessionStorage.removeItem(TOKEN),
  /** Called when the cluster no longer knows the token. */
  onRevoked: () => {},
};

async function request(path, signal) {
  const headers = { Authorization: `Bearer ${session.token()}` };
  const response = await fetch(path, { headers, signal, cache: "no-store" });
  if (response.ok) return response;
  const problem = await response.json().catch(() => ({ detail: response.statusText }));
  if (response.status === 401) session.onRevoked();
  throw new Refused(response.status, problem.detail);
}

/** An int has 64 bits and a decimal 18 digits, and a rounded one would name another payment. */
function exactly(_, value, context) {
  const written = typeof value === "number" && context?.source;
  const changed = written && AT_RISK.test(written) && !/e/i.test(written) && String(value) !== written;
  return changed ? written : value;
}

function parse(text) {
  return AT_RISK.test(text) ? JSON.parse(text, exactly) : JSON.parse(text);
}

export async function get(path, signal) {
  return parse(await (await request(path, signal)).text());
}

const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** Asks again and again until the signal, but not while the tab is hidden. The path may be a function. */
export async function poll(path, everyMs, signal, { onAnswer, onFailure }) {
  while (!signal.aborted) {
    let answered = false;
    if (!document.hidden) {
      const limited = AbortSignal.any([signal, AbortSignal.timeout(SILENCE_MS)]);
      await get(typeof path === "function" ? path() : path, limited)
        .then(onAnswer)
        .then(() => (answered = true))
        .catch((error) => signal.aborted || onFailure(error));
    }
    await sleep(answered ? everyMs : RETRY_MS);
  }
}

/** Follows the verdict log, and resumes from its cursor after a failure, unless that is refused. */
export async function follow(query, signal, { onVerdict, onState, onCursorRefused }) {
  let after = query.after;
  let recovery;
  while (!signal.aborted) {
    try {
      const parameters = new URLSearchParams({ ...query, after, follow: true });
      const response = await request(`v1/verdicts?${parameters}`, signal);
      onState("live");
      for await (const line of lines(response.body)) {
        const verdict = parse(line);
        if (verdict.status === 503) {
          onState(verdict.detail);
          clearTimeout(recovery);
          recovery = setTimeout(() => onState("live"), MISSING_MS);
          continue;
        }
        if (verdict.status) throw new Refused(verdict.status, verdict.detail);
        after = verdict.cursor;
        onVerdict(verdict);
      }
    } catch (error) {
      if (error.status === 410) return onCursorRefused(error.message);
      if (error.status === 400) return onState(error.message);
    } finally {
      clearTimeout(recovery);
    }
    onState("reconnecting");
    await sleep(RETRY_MS);
  }
}

async function* lines(body) {
  const reader = body.pipeThrough(new TextDecoderStream()).getReader();
  let rest = "";
  for (let piece = await reader.read(); !piece.done; piece = await reader.read()) {
    const whole = (rest + piece.value).split("\n");
    rest = whole.pop();
    yield* whole;
  }
}

let catalogued;

/** The rules by name. They are fetched again once a verdict names a later version. */
export async function catalog(version = 0) {
  if (!catalogued || catalogued.version < version) {
    const answer = await get("v1/catalog");
    const rules = new Map(answer.rules.map((rule) => [rule.name, rule]));
    catalogued = { version: answer.version, rules };
  }
  return catalogued.rules;
}
