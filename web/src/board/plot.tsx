import type { RevealedRow } from "../client/index.ts";
import { count, money, time } from "../ui/format.ts";
import { priceAxis } from "./axis.tsx";
import { isValid } from "./explain.ts";

const LAYERS = ["out", "lost", "won"];
const MAX_DOTS = 5_000;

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
  const axis = priceAxis([...scaled, reserve ?? first.amount]);
  const x = (place: number) => `${(100 * (place + 0.5)) / all.length}%`;
  const layer = (row: RevealedRow) => (isValid(row) ? row.status : "out");
  const radius = bids.length > 100 ? 3 : 5;
  return (
    <figure class="card">
      <h2>Bids in order of acknowledgment</h2>
      <div class="plot">
        <svg role="img" aria-label={`${count(bids.length, "bid")} against the reserve. The table below lists them.`}>
          {axis.rules}
          <text y="100%" dy="22">
            {time(first.rank.stampNs)}
          </text>
          <text x="100%" y="100%" dy="22" text-anchor="end">
            {time(last.rank.stampNs)}
          </text>
          {axis.across("reserve", reserve)}
          {bids
            .toSorted((a, b) => LAYERS.indexOf(layer(a)) - LAYERS.indexOf(layer(b)))
            .map((row) => (
              <circle
                key={row.slot}
                class={layer(row)}
                cx={x(row.place)}
                cy={`${axis.y(row.amount)}%`}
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
        {bids.some(({ amount }) => axis.isOff(amount)) && <p>Bids off the scale are on its edge.</p>}
        {stride > 1 && <p>One bid in {stride} is drawn.</p>}
      </figcaption>
    </figure>
  );
}
