import { useContext } from "preact/hooks";
import { type AuctionInfo, Invalid, type Listing, type LotResult, MAX_CENTS } from "../client/index.ts";
import { count, date, money, number, sum, toMs } from "../ui/format.ts";
import { Figures, Pill, StatusPill, type Tone } from "../ui/parts.tsx";
import { type Column, Table } from "../ui/table.tsx";
import { Day, Quorum } from "./day.tsx";
import { isCutOff } from "./explain.ts";
import { auctionLink, lotLink } from "./links.ts";
import { mayHaveResult, OutOfDate, Trouble, useProved } from "./proved.tsx";
import { listingOf, type Pulse, type Source, termsOf } from "./source.ts";

type Lot = Listing["lots"][number] & { position: number; result: LotResult | undefined };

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

const bidsAre = (state: string): Column<Lot> => ({
  heading: "Bids",
  numeric: true,
  cell: () => <Pill tone="plain">{state}</Pill>,
});

const RESULTS: Column<Lot>[] = [
  { heading: "Winner", wraps: true, cell: ({ result }) => result?.winner?.account ?? <Pill tone="plain">Unsold</Pill> },
  { heading: "Price", numeric: true, cell: ({ result }) => orDash(result?.winner?.amount) },
  { heading: "Reserve", numeric: true, minor: true, cell: ({ result }) => orDash(result?.reserve) },
  { heading: "Entries", numeric: true, minor: true, cell: ({ result }) => number(result?.rows ?? 0) },
];

function Totals({ results, quorum }: { results: LotResult[]; quorum: number }) {
  const prices = results.flatMap(({ winner }) => (winner ? [winner.amount] : []));
  return (
    <section class="card" aria-label="Totals">
      <Figures
        figures={{
          "Lots sold": `${number(prices.length)} of ${number(results.length)}`,
          "Sold for": money(sum(prices)),
          "Entries revealed": number(results.reduce((rows, lot) => rows + lot.rows, 0)),
          "Verified in this browser": count(quorum, "signature"),
        }}
      />
    </section>
  );
}

export function AuctionPage({ source: { cluster, validator }, pulse, auction, listing }: AuctionProps) {
  const results = useProved(auction.id, mayHaveResult(auction), (waitMs) => validator.result(auction.id, waitMs));
  const lots = listing.lots.map((lot, position) => ({ ...lot, position, result: results.value?.[position] }));
  const name: Column<Lot> = {
    heading: "Lot",
    wraps: true,
    cell: (lot) => <a href={lotLink(auction.id, lot.position)}>{lot.name}</a>,
  };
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
      {!awaited && (
        <Table
          title={results.value ? "Results" : "Lots"}
          keptAs={auction.id}
          rows={lots}
          columns={[
            name,
            ...(results.value
              ? RESULTS
              : [...TERMS, bidsAre(auction.stage === "cancelled" ? "Never opened" : unopened)]),
          ]}
          search={{
            label: results.value ? "Search lots and winners" : "Search lots",
            text: ({ name, result }) => `${name} ${result ? (result.winner?.account ?? "unsold") : ""}`,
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
          search={{ label: "Search auctions", text: ({ name, stage }) => `${name} ${stage}` }}
          empty={pulse.auctions ? "No auction is listed yet." : "The auctions cannot be read yet."}
        />
      )}
    </>
  );
}
