// The HTTP API. The token stays in this tab, and leaves it only in the Authorization header.

const TOKEN = "obligo-token";
// A partition that is still missing is named again before this is over.
const MISSING_MS = 8000;
const RETRY_MS = 1000;
// A process that is paused or cut off refuses nothing, so only its silence shows it.
export const OVERDUE_MS = 7000;
const SILENCE_MS = 15_000;
const INQUIRY_MS = 60_000;
const SILENT = `no answer for ${OVERDUE_MS / 1000} seconds`;
const UNREACHABLE = "this process cannot be reached; any other serves the console too";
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

async function request(path, signal, more = {}) {
  const headers = { ...more, Authorization: `Bearer ${session.token()}` };
  const response = await fetch(path, { headers, signal, cache: "no-store" });
  if (response.ok) return response;
  const problem = await response.json().catch(() => ({ detail: response.statusText }));
  if (response.status === 401) session.onRevoked();
  throw new Refused(response.status, problem.detail);
}

/** A verdict's only fractions are decimals, of which 7.50 is not to be shown as 7.5. */
function asWritten(_, value, context) {
  const written = typeof value === "number" && context?.source;
  return written && String(value) !== written ? written : value;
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

/** Every request has a limit. */
export async function get(path, signal, limitMs = SILENCE_MS) {
  const limited = AbortSignal.any([signal, AbortSignal.timeout(limitMs)].filter(Boolean));
  try {
    return parse(await (await request(path, limited)).text());
  } catch (error) {
    const cause = { TimeoutError: SILENT, TypeError: UNREACHABLE }[error.name];
    throw cause ? new Error(cause) : error;
  }
}

/** An answer that is overdue is a failure until it comes. */
function watched(answer, signal, onFailure) {
  const overdue = setTimeout(() => signal.aborted || onFailure(new Error(SILENT)), OVERDUE_MS);
  return answer.finally(() => clearTimeout(overdue));
}

const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** Asks until an answer comes, or a refusal that asking again would not change. */
export async function persist(path, signal, { onAnswer, onFailure }) {
  while (!signal.aborted) {
    const asking = watched(get(path, signal, INQUIRY_MS), signal, onFailure);
    const { answer, error } = await asking.then((answer) => ({ answer }), (error) => ({ error }));
    if (!error) return onAnswer(answer);
    const isFinal = error.status < 500 && error.status !== 429;
    onFailure(error, isFinal);
    if (isFinal) return;
    await sleep(RETRY_MS);
  }
}

/**
 * Asks again and again until the signal, but not while the tab is hidden. The path may be a function,
 * and so may the pause, of how long the answer took.
 */
export async function poll(path, everyMs, signal, { onAnswer, onFailure }) {
  while (!signal.aborted) {
    let answered = false;
    const beganMs = performance.now();
    if (!document.hidden) {
      await watched(get(typeof path === "function" ? path() : path, signal).then(onAnswer), signal, onFailure)
        .then(() => (answered = true))
        .catch((error) => signal.aborted || onFailure(error));
    }
    const pauseMs = typeof everyMs === "function" ? everyMs(performance.now() - beganMs) : everyMs;
    await sleep(answered ? pauseMs : RETRY_MS);
  }
}

/** Follows the verdict log, and resumes from its cursor after a failure, unless that is refused. */
export async function follow(query, signal, { onVerdict, onState, onCursorRefused }) {
  let after = query.after;
  let recovery;
  while (!signal.aborted) {
    // The process sends its cursor every two seconds if it has nothing else.
    const silence = new AbortController();
    let heardMs = performance.now();
    const watch = setInterval(() => performance.now() - heardMs > OVERDUE_MS && silence.abort(), RETRY_MS);
    try {
      const parameters = new URLSearchParams({ ...query, after, follow: true });
      const either = AbortSignal.any([signal, silence.signal]);
      const response = await request(`v1/verdicts?${parameters}`, either, { Prefer: "progress" });
      onState("live");
      for await (const line of lines(response.body)) {
        heardMs = performance.now();
        const verdict = JSON.parse(line, asWritten);
        if (verdict.status === 503) {
          onState(verdict.detail);
          clearTimeout(recovery);
          recovery = setTimeout(() => onState("live"), MISSING_MS);
          continue;
        }
        if (verdict.status) throw new Refused(verdict.status, verdict.detail);
        after = verdict.cursor;
        if (verdict.rule) onVerdict(verdict);
      }
    } catch (error) {
      if (error.status === 410) return onCursorRefused(error.message);
      if (error.status === 400) return onState(error.message);
    } finally {
      clearTimeout(recovery);
      clearInterval(watch);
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
