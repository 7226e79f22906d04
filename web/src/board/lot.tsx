import { useMemo } from "preact/hooks";
import type { Listing, LotResult, ProvedLot, RevealedRow } from "../client/index.ts";
import { demandCurve } from "../client/verify.ts";
import { count, money, number, stamp } from "../ui/format.ts";
import { Notice, Pill, ROW_STATUS, Slot, StatusPill, type Tone } from "../ui/parts.tsx";
import { type Column, Table } from "../ui/table.tsx";
import type { AuctionProps } from "./auction.tsx";
import { Nameless } from "./bulletin.tsx";
import { Curve } from "./curve.tsx";
import { Day } from "./day.tsx";
import { bestFirst, capacityChanges, type Offer, offerOf, WITHDRAWN, whyItEnded } from "./explain.ts";
import { lineLabels } from "./lines.ts";
import { auctionLink } from "./links.ts";
import { Plot } from "./plot.tsx";
import { mayHaveResult, Trouble, useProved } from "./proved.tsx";
import type { Source } from "./source.ts";

type Shown = RevealedRow & { outcome: [string, Tone] };

const MEGAWATTS: Column<Shown>[] = [
  {
    heading: "MW asked",
    numeric: true,
    minor: true,
    cell: (row) => (row.megawatts ? number(row.megawatts.quantity) : "–"),
  },
  { heading: "MW won", numeric: true, cell: (row) => (row.megawatts ? number(row.megawatts.filled) : "–") },
];

const columns = ({ cleared }: LotResult): Column<Shown>[] => [
  { heading: "Account", wraps: true, cell: (row) => row.account || "–" },
  {
    heading: cleared ? "Price" : "Amount",
    numeric: true,
    cell: (row) => (row.amount === undefined ? "–" : money(row.amount)),
  },
  ...(cleared ? MEGAWATTS : []),
  { heading: "Deposit", numeric: true, minor: true, cell: (row) => money(row.deposit) },
  { heading: "Outcome", cell: (row) => <StatusPill of={row.outcome} /> },
  { heading: "Acknowledged", minor: true, cell: (row) => stamp(row.rank.stampNs) },
  { heading: "Slot", minor: true, cell: (row) => <Slot of={row.slot} /> },
  { heading: "Overrides", minor: true, cell: (row) => (row.replaces ? <Slot of={row.replaces} /> : "–") },
];

function Revealed({ result, offer, rows }: { result: LotResult; offer: Offer; rows: RevealedRow[] }) {
  const labels = lineLabels(rows);
  const shown = bestFirst(rows).map((row): Shown => {
    const [label, tone] = ROW_STATUS[row.status];
    return { ...row, outcome: [labels.get(row.slot) ?? label, tone] };
  });
  return (
    <>
      {result.cleared ? (
        <Curve steps={demandCurve(rows)} offeredMw={offer.mw} result={result} />
      ) : (
        <Plot rows={rows} reserve={result.reserve} />
      )}
      <Table
        title="Revealed set"
        rows={shown}
        columns={columns(result)}
        search={{
          label: "Search accounts and slots",
          text: (row) => `${row.account} ${row.slot} ${row.replaces ?? ""}`,
          state: (row) => row.outcome[0],
        }}
        empty="Nobody bid on this lot."
      />
    </>
  );
}

function headline({ withdrawn, winner, cleared }: LotResult): string {
  if (cleared?.price !== undefined) {
    return `${number(cleared.soldMw)} MW sold at ${money(cleared.price)} for each MWh`;
  }
  if (winner) {
    return `Sold to ${winner.account} for ${money(winner.amount)}`;
  }
  return withdrawn ? "Withdrawn" : "Unsold";
}

function Delivery({ product }: Listing["lots"][number]) {
  const parts = product && [
    product.quantity !== undefined && `${number(product.quantity)} MW on offer`,
    product.border,
    product.eic,
    count(product.minutes, "minute") +
      (product.deliveryStart ? ` from ${product.deliveryStart.replace("T", " ")}` : ""),
  ];
  return parts ? <p class="muted">{parts.filter(Boolean).join(" · ")}</p> : null;
}

function Outcome({
  source: { cluster, validator },
  lot,
  listing,
}: {
  source: Source;
  lot: ProvedLot;
  listing: Listing;
}) {
  const offer = useMemo(() => offerOf(listing, lot.path.index), [listing, lot]);
  const { result } = lot;
  const confidential = listing.rules?.disclosure === "confidential";
  const key = `${lot.summary.auction} ${result.lot}`;
  const { value: rows, error } = useProved(key, !confidential, () => validator.rows(lot));
  const { value: bulletin, error: bulletinError } = useProved(key, confidential, () => validator.bulletin(lot));
  // The page renders at every pulse, and thousands of dots need not.
  const revealed = useMemo(
    () =>
      bulletin ? (
        <Nameless result={result} offeredMw={offer.mw} bulletin={bulletin} />
      ) : (
        rows && <Revealed result={result} offer={offer} rows={rows} />
      ),
    [result, offer, rows, bulletin],
  );
  return (
    <>
      <section class="card" aria-label="Outcome">
        <div class="bar">
          <p class="large">{headline(result)}</p>
          <Pill tone="good">Verified: {count(cluster.quorum, "signature")}</Pill>
        </div>
        <ul class="reasons">
          {result.reserve !== undefined && <li>The reserve was {money(result.reserve)}.</li>}
          {(rows ? whyItEnded(result, rows, offer) : []).map((reason) => (
            <li key={reason}>{reason}</li>
          ))}
        </ul>
      </section>
      <Trouble error={error ?? bulletinError} />
      {revealed}
    </>
  );
}

export function LotPage({ source, pulse, auction, listing, lot }: AuctionProps & { lot: number }) {
  const { cluster, validator } = source;
  const listed = listing.lots[lot];
  const exists = lot < auction.lots;
  const proved = useProved(`${auction.id} ${lot}`, exists && mayHaveResult(auction), (waitMs) =>
    validator.lot(auction.id, lot, waitMs),
  );
  const sealed = auction.stage !== "settled" && !proved.value;
  return (
    <>
      <div>
        <a href={auctionLink(auction.id)}>← Auction {auction.name}</a>
      </div>
      <h1>{exists ? <>Lot {listed?.name}</> : "No such lot"}</h1>
      {listed && <Delivery {...listed} />}
      {sealed && auction.withdrawn?.includes(lot) && <Notice tone="wait">{WITHDRAWN}</Notice>}
      {capacityChanges(auction, lot).map((change) => (
        <Notice key={change} tone="wait">
          {change}
        </Notice>
      ))}
      {!exists && (
        <Notice tone="wait">This auction has {count(auction.lots, "lot")}, and the link names another.</Notice>
      )}
      <Trouble error={proved.error} />
      {proved.value && <Outcome source={source} lot={proved.value} listing={listing} />}
      {sealed && <Day cluster={cluster} pulse={pulse} auction={auction} hasResult={false} />}
    </>
  );
}
