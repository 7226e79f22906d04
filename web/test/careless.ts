import { messageOf } from "../src/client/content.ts";
import { type Row, Sealer } from "../src/client/index.ts";

/** Seals bids that cannot win, as another program may. */
export class Careless extends Sealer {
  protected override validMessage(bid: Row): Uint8Array {
    return messageOf(bid);
  }
}
