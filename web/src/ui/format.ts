const NS_PER_MS = 1_000_000n;
const DAY_S = 86_400;

const grouped = (digits: string) => digits.replace(/\B(?=(\d{3})+(?!\d))/g, ",");
const pad = (value: number | bigint, digits = 2) => String(value).padStart(digits, "0");

export const money = (cents: bigint) => `${grouped(String(cents / 100n))}.${pad(cents % 100n)}`;
export const sum = (cents: bigint[]) => cents.reduce((total, each) => total + each, 0n);
export const number = (value: number) => grouped(String(value));
export const count = (value: number, noun: string) => `${number(value)} ${noun}${value === 1 ? "" : "s"}`;
export const toMs = (ns: bigint) => Number(ns / NS_PER_MS);

const dayAndTime = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeStyle: "long" });
const timeOfDay = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" });

export const date = (ns: bigint) => dayAndTime.format(toMs(ns));
export const time = (ns: bigint) => timeOfDay.format(toMs(ns));
/** To the microsecond, since ties turn on it. */
export const stamp = (ns: bigint) => `${time(ns)}.${pad((ns / 1_000n) % 1_000_000n, 6)}`;

export function span(ms: number): string {
  const seconds = Math.ceil(ms / 1_000);
  const days = Math.floor(seconds / DAY_S);
  const clock = [Math.floor(seconds / 3_600) % 24, Math.floor(seconds / 60) % 60, seconds % 60].map((part) =>
    pad(part),
  );
  return (days > 0 ? `${days} d ` : "") + clock.join(":");
}

export const message = (error: unknown) => (error instanceof Error ? error.message : String(error));
