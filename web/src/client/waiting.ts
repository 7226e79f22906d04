/** The bids that wait in an auction's cancelled listings. A new price on such a line is still that bid, so it keeps its mark. */
import type { Hex } from "./codec.ts";
import { commitOf, type Header, headerOf } from "./entry.ts";
import { type ListedLots, lineValues } from "./lines.ts";
import { onLines } from "./sets.ts";
import { readUnproven, type Source } from "./skipping.ts";

/** Their lots have the positions of the last listing. */
export async function waitingBids(listings: ListedLots[], key: Hex, sourceOf: (id: Hex) => Source): Promise<Header[]> {
  const positions = new Map(listings.at(-1)?.lots.map((name, lot) => [name, lot]));
  const words = await Promise.all(
    listings.slice(0, -1).map(async ({ id, lots }) =>
      [...onLines(await readUnproven(sourceOf(id))).keys()].flatMap((entry) => {
        const header = headerOf(entry);
        const lot = commitOf(entry) ? 0 : positions.get(lots[header.lot] ?? "");
        return header.key === key && lot !== undefined
          ? { ...header, lot, slot: entry.slot, amountCents: undefined }
          : [];
      }),
    ),
  );
  return lineValues(words.flat()).flatMap(({ top, sweptBy }) => (top.withdrawal || sweptBy.length > 0 ? [] : top));
}
