import type { RevealedRow } from "../client/index.ts";
import { count, money, time } from "../ui/format.ts";
import { isValid } from "./explain.ts";

const TICKS = 4;
const LAYERS = ["out", "lost", "won"];
const MAX_DOTS = 5_000;

/** Round values that span the cents. */
function ticks(cents: number[]): number[] {
  const low = cents.reduce((a, b) => Math.min(a, b));
  const high = cents.reduce((a, b) => Math.max(a, b));
  const rough = Math.max(100, (high - low || high) / TICKS);
  const power = 10 ** Math.floor(Math.log10(rough));
  const step = power * ([1, 2, 5].find((factor) => factor * power >= rough) ?? 10);
  const first = Math.max(0, Math.ceil(low / step) - 1);
  return Array.from({ length: Math.floor(high / step) + 2 - first }, (_, at) => (first + at) * step);
}

const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 6 });
const tickLabel = (cents: number) => (cents < 1e9 ? money(BigInt(cents)).slice(0, -3) : compact.format(cents / 100));

/** Amounts in the rank order of `rows`. On an axis of time, the last seconds would hide most of them. */
export function Plot({ rows, reserve }: { rows: RevealedRow[]; reserve: bigint | undefined }) {
  const all = rows
    .flatMap((row) => (row.amount === undefined ? [] : [{ ...row, amount: row.amount }]))
    .map((row, place) => ({ ...row, place }));
  const stride = Math.ceil(all.length / MAX_DOTS);
  const bids = all.filter((row, at) => at % stride === 0 || row.status === "won");
  const [first, last] = [bids[0], bids.at(-1)];
  if (!first || !last) {
    return null;
  }
  // An excluded bid can be of any size, so only valid ones set the scale.
  const scaled = (all.some(isValid) ? all.filter(isValid) : all).map((row) => row.amount);
  const levels = ticks([...scaled, reserve ?? first.amount].map(Number));
  const [low = 0, high = 1] = [levels[0], levels.at(-1)];
  const share = (cents: bigint | number) => (Number(cents) - low) / (high - low);
  const y = (cents: bigint | number) => `${100 - 100 * Math.min(1, Math.max(0, share(cents)))}%`;
  const x = (place: number) => `${(100 * (place + 0.5)) / all.length}%`;
  const layer = (row: RevealedRow) => (isValid(row) ? row.status : "out");
  const radius = bids.length > 100 ? 3 : 5;
  return (
    <figure class="card">
      <h2>Bids in order of acknowledgment</h2>
      <div class="plot">
        <svg role="img" aria-label={`${count(bids.length, "bid")} against the reserve. The table below lists them.`}>
          {levels.map((cents) => (
            <g key={cents}>
              <line class="rule" x2="100%" y1={y(cents)} y2={y(cents)} />
              <text x="-10" y={y(cents)} dy="4" text-anchor="end">
                {tickLabel(cents)}
              </text>
            </g>
          ))}
          <text y="100%" dy="22">
            {time(first.rank.stampNs)}
          </text>
          <text x="100%" y="100%" dy="22" text-anchor="end">
            {time(last.rank.stampNs)}
          </text>
          {reserve !== undefined && <line class="reserve" x2="100%" y1={y(reserve)} y2={y(reserve)} />}
          {bids
            .toSorted((a, b) => LAYERS.indexOf(layer(a)) - LAYERS.indexOf(layer(b)))
            .map((row) => (
              <circle
                key={row.slot}
                class={layer(row)}
                cx={x(row.place)}
                cy={y(row.amount)}
                r={row.status === "won" ? 8 : radius}
              >
                <title>{`${row.account}: ${money(row.amount)}`}</title>
              </circle>
            ))}
        </svg>
      </div>
      <figcaption class="legend muted">
        <span class="won">Won</span>
        <span class="lost">Lost</span>
        <span class="out">Did not count</span>
        <span class="reserve">Reserve</span>
        {bids.some(({ amount }) => share(amount) < 0 || share(amount) > 1) && (
          <p>Bids off the scale are on its edge.</p>
        )}
        {stride > 1 && <p>One bid in {stride} is drawn.</p>}
      </figcaption>
    </figure>
  );
}
