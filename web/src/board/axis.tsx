/** The scale of prices that every chart has on its left. */
import { money } from "../ui/format.ts";

const TICKS = 4;

/** Round values that span these, which are not negative. */
export function ticks(values: number[]): number[] {
  const low = values.reduce((a, b) => Math.min(a, b));
  const high = values.reduce((a, b) => Math.max(a, b));
  const rough = Math.max(1, (high - low || high) / TICKS);
  const power = 10 ** Math.floor(Math.log10(rough));
  const step = power * ([1, 2, 5].find((factor) => factor * power >= rough) ?? 10);
  const first = Math.max(0, Math.ceil(low / step) - 1);
  return Array.from({ length: Math.floor(high / step) + 2 - first }, (_, at) => (first + at) * step);
}

const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 6 });

/** 0, and the powers of ten up to the first that is above these. */
function decades(values: number[]): number[] {
  const digits = String(Math.max(...values)).length;
  return [0, ...Array.from({ length: digits }, (_, at) => 10 ** (at + 1))];
}

/** `y` is in percent from the top, and puts a price that is off the scale on its edge. */
export function priceAxis(prices: bigint[], logarithmic = false) {
  const levels = (logarithmic ? decades : ticks)(prices.map(Number));
  const [low = 0, high = 1] = [levels[0], levels.at(-1)];
  const share = (cents: bigint | number) =>
    logarithmic ? Math.log1p(Number(cents)) / Math.log1p(high) : (Number(cents) - low) / (high - low);
  const y = (cents: bigint | number) => 100 - 100 * Math.min(1, Math.max(0, share(cents)));
  const end = levels.every((cents) => cents % 100 === 0) ? -3 : undefined;
  const rules = levels.map((cents) => (
    <g key={cents}>
      <line class="rule" x2="100%" y1={`${y(cents)}%`} y2={`${y(cents)}%`} />
      <text x="-10" y={`${y(cents)}%`} dy="4" text-anchor="end">
        {cents < 1e9 ? money(BigInt(cents)).slice(0, end) : compact.format(cents / 100)}
      </text>
    </g>
  ));
  const across = (kind: string, cents: bigint | undefined) =>
    cents !== undefined && <line class={kind} x2="100%" y1={`${y(cents)}%`} y2={`${y(cents)}%`} />;
  return { y, rules, across, isOff: (cents: bigint) => share(cents) < 0 || share(cents) > 1 };
}

/** A path whose coordinates are percentages of the chart, which a path cannot have by itself. */
export function Stretched({ kind, path }: { kind: string; path: string }) {
  return (
    <svg viewBox="0 0 100 100" preserveAspectRatio="none" overflow="visible" aria-hidden="true">
      <path class={kind} d={path} vector-effect="non-scaling-stroke" />
    </svg>
  );
}
