import { useContext } from "preact/hooks";
import { type AuctionInfo, Invalid, type Listing, type LotResult, MAX_CENTS } from "../client/index.ts";
import { count, date, money, number, sum, toMs } from "../ui/format.ts";
import { Figures, Pill, StatusPill, type Tone } from "../ui/parts.tsx";
import { type Column, Table } from "../ui/table.tsx";
import { Day, Quorum } from "./day.tsx";
import { isCutOff } from "./explain.ts";
import { auctionLink, lotLink } from "./links.ts";
import { Prices } from "./prices.tsx";
import { mayHaveResult, OutOfDate, Trouble, useProved } from "./proved.tsx";
import { listingOf, type Pulse, type Source, termsOf } from "./source.ts";

type Lot = Listing["lots"][number] & {
  position: number;
  result: LotResult | undefined;
  amended: boolean;
  curtailedMw: number | undefined;
};

export interface AuctionProps {
  source: Source;
  pulse: Pulse;
  auction: AuctionInfo;
  listing: Listing;
}

const isBidding = ({ stage, closeNs }: AuctionInfo, { clockAheadMs }: Pulse) =>
  stage === "open" && toMs(closeNs) > Date.now() + clockAheadMs;

const orDash = (cents: bigint | undefined) => (cents === undefined ? "–" : money(cents));

const TERMS: Column<Lot>[] = [
  { heading: "Deposit", numeric: true, cell: (lot) => orDash(lot.deposit) },
  { heading: "Lowest price", numeric: true, minor: true, cell: (lot) => orDash(lot.lowest || undefined) },
  {
    heading: "Highest price",
    numeric: true,
    minor: true,
    cell: (lot) => orDash(lot.highest === MAX_CENTS ? undefined : lot.highest),
  },
];

const megawatts = (mw: number | bigint | undefined) => (mw === undefined ? "–" : number(Number(mw)));
const priceOf = (result: LotResult | undefined) => result?.cleared?.price ?? result?.winner?.amount;

const OFFERED: Column<Lot> = {
  heading: "MW offered",
  numeric: true,
  cell: ({ product, amended }) => megawatts(product?.quantity) + (amended ? " (amended)" : ""),
};

const CURTAILED: Column<Lot> = {
  heading: "MW after curtailment",
  numeric: true,
  cell: (lot) => megawatts(lot.curtailedMw),
};

const CLEARED: Column<Lot>[] = [
  { ...OFFERED, minor: true },
  { heading: "MW asked", numeric: true, minor: true, cell: ({ result }) => megawatts(result?.cleared?.askedMw) },
  { heading: "MW sold", numeric: true, cell: ({ result }) => megawatts(result?.cleared?.soldMw) },
];

const bidsAre = (state: string, { withdrawn }: AuctionInfo): Column<Lot> => ({
  heading: "Bids",
  numeric: true,
  cell: (lot) =>
    withdrawn?.includes(lot.position) ? <Pill tone="wait">Lot withdrawn</Pill> : <Pill tone="plain">{state}</Pill>,
});

/** For a lot that has no single winner. */
function outcomeOf(result: LotResult | undefined): [string, Tone] {
  if (result?.withdrawn) {
    return ["Withdrawn", "wait"];
  }
  return priceOf(result) === undefined ? ["Unsold", "plain"] : ["Sold", "good"];
}

const resultColumns = (divisible: boolean, curtailed: boolean): Column<Lot>[] => [
  {
    heading: divisible ? "Outcome" : "Winner",
    wraps: true,
    cell: ({ result }) => result?.winner?.account ?? <StatusPill of={outcomeOf(result)} />,
  },
  { heading: "Price", numeric: true, cell: ({ result }) => orDash(priceOf(result)) },
  ...(divisible ? CLEARED : []),
  ...(curtailed ? [CURTAILED] : []),
  { heading: "Reserve", numeric: true, minor: true, cell: ({ result }) => orDash(result?.reserve) },
  { heading: "Entries", numeric: true, minor: true, cell: ({ result }) => number(result?.rows ?? 0) },
];

function Totals({ results, quorum }: { results: LotResult[]; quorum: number }) {
  const prices = results.flatMap((result) => priceOf(result) ?? []);
  const soldMw = results.reduce((mw, { cleared }) => mw + (cleared?.soldMw ?? 0), 0);
  return (
    <section class="card" aria-label="Totals">
      <Figures
        figures={{
          "Lots sold": `${number(prices.length)} of ${number(results.length)}`,
          // Each account's charge for megawatts is rounded, so their sum does not follow from the result.
          ...(soldMw > 0 ? { "MW sold": number(soldMw) } : { "Sold for": money(sum(prices)) }),
          "Entries revealed": number(results.reduce((rows, lot) => rows + lot.rows, 0)),
          "Verified in this browser": count(quorum, "signature"),
        }}
      />
    </section>
  );
}

export function AuctionPage({ source: { cluster, validator }, pulse, auction, listing }: AuctionProps) {
  const results = useProved(auction.id, mayHaveResult(auction), (waitMs) => validator.result(auction.id, waitMs));
  const amended = new Set(auction.changes?.amended.map(({ lot }) => lot));
  const curtailed = new Map(auction.changes?.curtailed.map(({ lot, mw }) => [lot, mw]));
  const lots = listing.lots.map((lot, position) => ({
    ...lot,
    position,
    result: results.value?.[position],
    amended: amended.has(position),
    curtailedMw: curtailed.get(position),
  }));
  const name: Column<Lot> = {
    heading: "Lot",
    wraps: true,
    cell: (lot) => <a href={lotLink(auction.id, lot.position)}>{lot.name}</a>,
  };
  const divisible = lots.some(({ product }) => product?.quantity !== undefined);
  const unknown = useContext(OutOfDate) || (isCutOff(cluster, pulse) && !isBidding(auction, pulse));
  const unopened = unknown ? "Unknown" : "Sealed";
  // A settled auction's table must not show "Sealed" while its result loads.
  const awaited = auction.stage === "settled" && !results.value;
  return (
    <>
      <h1>Auction {auction.name}</h1>
      <Trouble error={results.error} />
      <Day cluster={cluster} pulse={pulse} auction={auction} hasResult={results.value !== undefined} />
      {results.value && <Totals results={results.value} quorum={cluster.quorum} />}
      {results.value && <Prices auction={auction.id} listing={listing} results={results.value} />}
      {!awaited && (
        <Table
          title={results.value ? "Results" : "Lots"}
          keptAs={auction.id}
          rows={lots}
          columns={[
            name,
            ...(results.value
              ? resultColumns(divisible, curtailed.size > 0)
              : [
                  ...(divisible ? [OFFERED] : []),
                  ...TERMS,
                  bidsAre(auction.stage === "cancelled" ? "Never opened" : unopened, auction),
                ]),
          ]}
          search={{
            label: results.value && !divisible ? "Search lots and winners" : "Search lots",
            text: ({ name, product, result }) => `${name} ${product?.border ?? ""} ${result?.winner?.account ?? ""}`,
            state: ({ result }) => (result ? outcomeOf(result)[0] : ""),
          }}
        />
      )}
    </>
  );
}

function stageOf(auction: AuctionInfo, pulse: Pulse, outOfDate: boolean): [string, Tone] {
  const { stage } = auction;
  if (stage === "settled" || stage === "cancelled") {
    return [stage === "settled" ? "Settled" : "Cancelled", "plain"];
  }
  if (outOfDate) {
    return ["Unknown", "wait"];
  }
  return isBidding(auction, pulse) ? ["Bidding", "good"] : ["Still sealed", "wait"];
}

export function AuctionsPage({ source, pulse }: Pick<AuctionProps, "source" | "pulse">) {
  // Years of listings are too much to fetch, so an ended auction is checked only when it is shown by itself.
  const unsettled = (pulse.auctions ?? []).filter(({ stage }) => stage !== "settled" && stage !== "cancelled");
  const checked = useProved(unsettled.map(termsOf).join(), true, () =>
    Promise.all(unsettled.map((auction) => listingOf(source, auction))),
  );
  const outOfDate = useContext(OutOfDate) || isCutOff(source.cluster, pulse);
  return (
    <>
      <h1>Auctions</h1>
      <Quorum cluster={source.cluster} pulse={pulse} />
      <Trouble error={checked.error} />
      {!(checked.error instanceof Invalid) && (
        <Table
          keptAs="auctions"
          title="Latest first"
          rows={(pulse.auctions ?? []).toSorted((a, b) => Number(b.closeNs - a.closeNs))}
          columns={[
            { heading: "Auction", wraps: true, cell: ({ id, name }) => <a href={auctionLink(id)}>{name}</a> },
            {
              heading: "Stage",
              cell: (auction) => <StatusPill of={stageOf(auction, pulse, outOfDate)} />,
            },
            { heading: "Close", minor: true, cell: ({ closeNs }) => date(closeNs) },
            { heading: "Lots", numeric: true, cell: ({ lots }) => number(lots) },
          ]}
          search={{
            label: "Search auctions",
            text: ({ name }) => name,
            state: (auction) => stageOf(auction, pulse, outOfDate)[0],
          }}
          empty={pulse.auctions ? "No auction is listed yet." : "The auctions cannot be read yet."}
        />
      )}
    </>
  );
}
