// Numbers for people. What is not known is a dash, never a zero.

const COMPACT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const WHOLE = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const PERCENT = new Intl.NumberFormat("en", { style: "percent", maximumSignificantDigits: 3 });
const CLOCK = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" });
const MOMENT = new Intl.DateTimeFormat("en-GB", {
  day: "numeric",
  month: "short",
  hour: "2-digit",
  minute: "2-digit",
  second: "2-digit",
  fractionalSecondDigits: 1,
});

const known = (write) => (value) => (Number.isFinite(value) ? write(value) : "–");

export const compact = known(COMPACT.format);
export const whole = known(WHOLE.format);
export const percent = known(PERCENT.format);
export const clock = known(CLOCK.format);
export const duration = known((ms) => (ms < 1000 ? `${whole(ms)} ms` : `${compact(ms / 1000)} s`));

/** The time of day of a verdict or an event, in the browser's zone, or else its epoch. */
export const when = ({ time, epoch }) => (time ? MOMENT.format(new Date(time)) : `epoch ${whole(epoch)}`);

export function counted(number, one, many = `${one}s`) {
  return `${whole(number)} ${number === 1 ? one : many}`;
}

export function listed(names, most = 3) {
  const rest = names.length - most;
  return names.slice(0, most).join(", ") + (rest > 0 ? ` and ${rest} more` : "");
}
