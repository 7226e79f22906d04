import { useContext } from "preact/hooks";
import { type AuctionInfo, type Listing, type LotResult, MAX_CENTS } from "../client/index.ts";
import { count, date, money, number, sum, toMs } from "../ui/format.ts";
import { Figures, Pill, StatusPill, type Tone } from "../ui/parts.tsx";
import { type Column, Table } from "../ui/table.tsx";
import { Day, Quorum } from "./day.tsx";
import { isCutOff } from "./explain.ts";
import { auctionLink, lotLink } from "./links.ts";
import { mayHaveResult, OutOfDate, Trouble, useProved } from "./proved.tsx";
import type { Pulse, Source } from "./source.ts";

type Line = Listing["lots"][number] & { position: number; result: LotResult | undefined };

export interface AuctionProps {
  source: Source;
  pulse: Pulse;
  auction: AuctionInfo;
}

const isBidding = ({ stage, closeNs }: AuctionInfo, { clockAheadMs }: Pulse) =>
  stage === "open" && toMs(closeNs) > Date.now() + clockAheadMs;

const orDash = (cents: bigint | undefined) => (cents === undefined ? "–" : money(cents));

const TERMS: Column<Line>[] = [
  { heading: "Deposit", numeric: true, cell: (lot) => orDash(lot.deposit) },
  { heading: "Lowest price", numeric: true, minor: true, cell: (lot) => orDash(lot.lowest || undefined) },
  {
    heading: "Highest price",
    numeric: true,
    minor: true,
    cell: (lot) => orDash(lot.highest === MAX_CENTS ? undefined : lot.highest),
  },
];

const bidsAre = (state: string): Column<Line> => ({
  heading: "Bids",
  numeric: true,
  cell: () => <Pill tone="plain">{state}</Pill>,
});

const RESULTS: Column<Line>[] = [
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

export function AuctionPage({ source: { cluster, validator }, pulse, auction }: AuctionProps) {
  const listing = useProved(auction.id, true, () => validator.listing(auction.id));
  const results = useProved(auction.id, mayHaveResult(auction), (waitMs) => validator.result(auction.id, waitMs));
  const lines = listing.value?.lots.map((lot, position) => ({ ...lot, position, result: results.value?.[position] }));
  const name: Column<Line> = {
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
      <Trouble error={listing.error ?? results.error} />
      <Day cluster={cluster} pulse={pulse} auction={auction} hasResult={results.value !== undefined} />
      {results.value && <Totals results={results.value} quorum={cluster.quorum} />}
      {lines && !awaited && (
        <Table
          title={results.value ? "Results" : "Lots"}
          rows={lines}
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

export function AuctionsPage({ source, pulse }: Omit<AuctionProps, "auction">) {
  const outOfDate = useContext(OutOfDate) || isCutOff(source.cluster, pulse);
  return (
    <>
      <h1>Auctions</h1>
      <Quorum cluster={source.cluster} pulse={pulse} />
      <Table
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
        empty={pulse.auctions ? "No auction is listed yet." : "This validator is still catching up with the others."}
      />
    </>
  );
}
