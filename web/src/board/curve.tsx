import type { LotResult } from "../client/index.ts";
import type { DemandStep } from "../client/verify.ts";
import { money, number } from "../ui/format.ts";
import { priceAxis, Stretched, ticks } from "./axis.tsx";

/** Real curves start at hundreds of times their price. Past this ratio a linear scale would hide the crossing. */
const STEEPEST = 20n;
/** The chart ends at so many times the offer, for the same reason. */
const WIDEST = 8;

/** A divisible lot's demand against its offer. */
export function Curve({ steps, offeredMw, result }: { steps: DemandStep[]; offeredMw: number; result: LotResult }) {
  const [dearest, cheapest] = [steps[0], steps.at(-1)];
  if (!dearest || !cheapest) {
    return null;
  }
  const { price, soldMw = 0 } = result.cleared ?? {};
  const logarithmic = price !== undefined && dearest.price > STEEPEST * price;
  const axis = priceAxis([0n, dearest.price, result.reserve ?? 0n], logarithmic);
  const widthMw = Math.min(1.1 * Math.max(offeredMw, cheapest.totalMw), WIDEST * (offeredMw || cheapest.totalMw));
  const marks = ticks([0, widthMw]).filter((mw) => mw <= widthMw);
  const x = (mw: number) => Math.min(100, (100 * mw) / widthMw);
  const stairs = steps.map((step) => `V${axis.y(step.price)} H${x(step.totalMw)}`).join(" ");
  const outcome = price === undefined ? "Nothing is sold" : `${number(soldMw)} MW are sold at ${money(price)}`;
  return (
    <figure class="card">
      <h2>Demand against the offer</h2>
      <div class="plot">
        <svg
          role="img"
          aria-label={`Bids for ${number(cheapest.totalMw)} MW, and ${number(offeredMw)} MW on offer. ${outcome}.`}
        >
          {axis.rules}
          {marks.map((mw) => (
            <text key={mw} x={`${x(mw)}%`} y="100%" dy="22" text-anchor="middle">
              {number(mw)}
            </text>
          ))}
          {price !== undefined && <Stretched kind="sold" path={`M0 100 V${axis.y(price)} H${x(soldMw)} V100`} />}
          {axis.across("reserve", result.reserve || undefined)}
          <line class="offer" x1={`${x(offeredMw)}%`} x2={`${x(offeredMw)}%`} y2="100%" />
          <Stretched kind="stairs" path={`M0 ${axis.y(dearest.price)} ${stairs}`} />
          {price !== undefined && (
            <circle class="won" cx={`${x(soldMw)}%`} cy={`${axis.y(price)}%`} r="6">
              <title>{outcome}</title>
            </circle>
          )}
        </svg>
      </div>
      <figcaption class="legend muted">
        <span class="stairs">Demand</span>
        <span class="offer">Offer</span>
        {price !== undefined && <span class="won">Price and MW sold</span>}
        {Boolean(result.reserve) && <span class="reserve">Reserve</span>}
        <p>
          Euros for each MWh, by MW{logarithmic && ", on a logarithmic scale of prices"}.
          {cheapest.totalMw > widthMw && " Bids off the scale are on its edge."}
        </p>
      </figcaption>
    </figure>
  );
}
