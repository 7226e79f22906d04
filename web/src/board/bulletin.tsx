import type { Bulletin, DemandStep, LotResult } from "../client/index.ts";
import { money, number } from "../ui/format.ts";
import { type Column, Table } from "../ui/table.tsx";
import { Curve } from "./curve.tsx";

const columns = (unit: string): Column<DemandStep>[] => [
  { heading: "Price", numeric: true, cell: (step) => money(step.price) },
  { heading: `${unit} at this price`, numeric: true, cell: (step) => number(step.mw) },
  { heading: `${unit} at or above it`, numeric: true, cell: (step) => number(step.totalMw) },
];

/** What a confidential auction shows of a lot, in place of its rows. */
export function Nameless({
  result,
  offeredMw,
  bulletin,
}: {
  result: LotResult;
  offeredMw: number;
  bulletin: Bulletin;
}) {
  return (
    <>
      <section class="card" aria-label="Winners">
        <h2>Winners</h2>
        <p>{bulletin.winners.join(", ") || "Nobody"}</p>
        <p class="muted">This auction is confidential. Each trader reads its own bids with its key.</p>
      </section>
      {result.cleared && <Curve steps={bulletin.curve} offeredMw={offeredMw} result={result} />}
      <Table
        title="Valid bids"
        rows={bulletin.curve}
        columns={columns(result.cleared ? "MW" : "Bids")}
        search={{ label: "Search prices", text: (step) => money(step.price) }}
        empty="This lot has no valid bid."
      />
    </>
  );
}
