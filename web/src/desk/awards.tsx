/** What the account won and was charged, from the verified result. */
import { count, money, number, sum } from "../ui/format.ts";
import { Notice } from "../ui/parts.tsx";
import { type Column, Table } from "../ui/table.tsx";
import { type Award, cents, type Lot, type OwnBid } from "./api.ts";
import type { Terms } from "./terms.ts";
import { amount } from "./words.ts";

/** The start keeps the exchange's own offset, because a delivery day is the market's and not the reader's. */
const delivery = ({ product }: Lot) =>
  product
    ? [product.deliveryStart?.replace("T", " "), `${number(product.minutes)} min`].filter(Boolean).join(", ")
    : "–";

const LOT: Column<Award> = { heading: "Lot", wraps: true, cell: ({ lot }) => lot.name };
const PRICE: Column<Award> = { heading: "Price", numeric: true, cell: ({ price }) => amount(price) };
const DELIVERED: Column<Award>[] = [
  LOT,
  { heading: "Border", minor: true, cell: ({ lot }) => lot.product?.border ?? "–" },
  { heading: "Delivery", minor: true, cell: ({ lot }) => delivery(lot) },
  {
    heading: "MW won",
    numeric: true,
    cell: ({ wonMw, askedMw }) => (wonMw > 0 ? `${number(wonMw)} of ${number(askedMw)}` : "Whole lot"),
  },
  PRICE,
  { heading: "Charge", numeric: true, cell: ({ charge }) => amount(charge) },
];

const netCost = ({ charge, curtailed }: Award) => cents(charge) - cents(curtailed?.refund ?? "0");

/** A narrow screen shows what is left, and not what it was before. */
const CURTAILED: Column<Award>[] = [
  ...DELIVERED.map((column) => ({ ...column, minor: column !== LOT })),
  {
    heading: "MW left",
    numeric: true,
    cell: ({ wonMw, curtailed }) => (wonMw > 0 ? number(curtailed?.leftMw ?? wonMw) : "–"),
  },
  {
    heading: "Refund",
    numeric: true,
    minor: true,
    cell: ({ curtailed }) => (curtailed ? amount(curtailed.refund) : "–"),
  },
  { heading: "Net cost", numeric: true, cell: (award) => money(netCost(award)) },
];

export function Awards({ awards, bids, terms }: { awards: Award[]; bids: OwnBid[]; terms: Terms }) {
  if (awards.length === 0) {
    return bids.length > 0 ? (
      <Notice tone="plain">You won no lot.{terms.takesDeposits && " Every deposit is free again."}</Notice>
    ) : null;
  }
  const isDelivered = awards.some(({ lot }) => lot.product);
  // A plain lot's award says no more than its bid's row, unless that has gone to the archive.
  const slots = new Set(bids.map(({ slot }) => slot));
  const rows = isDelivered ? awards : awards.filter((award) => !award.bids.some(({ slot }) => slots.has(slot)));
  const charged = money(sum(awards.map(({ charge }) => cents(charge))));
  const refunds = awards.flatMap(({ curtailed }) => (curtailed ? [cents(curtailed.refund)] : []));
  return (
    <>
      <Notice tone="good">
        You won {awards.some(({ wonMw }) => wonMw > 0) && "on "}
        {count(awards.length, "lot")} and were charged {charged}.
        {terms.takesDeposits && " The rest of your deposits is free again."}
      </Notice>
      {refunds.length > 0 && (
        <Notice tone="wait">
          The exchange has curtailed {count(refunds.length, "lot")} that you won on, which refunds {money(sum(refunds))}
          . After that the auction costs you {money(sum(awards.map(netCost)))}.
        </Notice>
      )}
      {rows.length > 0 && (
        <Table
          title={isDelivered ? "Your awards" : "Won by bids that are not listed below"}
          rows={rows}
          columns={isDelivered ? (refunds.length > 0 ? CURTAILED : DELIVERED) : [LOT, PRICE]}
          search={{ label: "Search these lots", text: ({ lot }) => `${lot.name} ${lot.product?.border ?? ""}` }}
        />
      )}
    </>
  );
}
