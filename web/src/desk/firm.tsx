/** Who works at the desk, and what each has done. */
import { createContext } from "preact";
import { date } from "../ui/format.ts";
import { Table } from "../ui/table.tsx";
import type { Auction, Firm, User } from "./api.ts";

export const ANYBODY: User = { name: "", right: "trade", borders: [] };

/** The desk judges every call. The page only leaves out what it would refuse. */
export const You = createContext(ANYBODY);

export const tradesEverywhere = ({ right, borders }: User) => right === "trade" && borders.length === 0;

export const mayTradeOn = (user: User, border = "") => tradesEverywhere(user) || user.borders.includes(border);

export const rights = ({ right, borders }: User) =>
  right === "read" ? "may only read" : borders.length > 0 ? `may trade only on ${borders.join(", ")}` : "may trade";

export function Colleagues({ firm: { users, log }, auctions }: { firm: Firm; auctions: Auction[] }) {
  const names = new Map(auctions.map(({ id, name }) => [id, name]));
  return (
    <>
      {log.length > 0 && (
        <Table
          title="Who did what"
          rows={log.toReversed()}
          columns={[
            { heading: "Time", minor: true, cell: ({ timeNs }) => date(BigInt(timeNs)) },
            { heading: "User", cell: ({ user }) => user },
            { heading: "Auction", minor: true, cell: ({ auction }) => auction && names.get(auction) },
            { heading: "Action", cell: ({ action }) => action },
            { heading: "What", wraps: true, cell: ({ what }) => what },
            { heading: "Result", wraps: true, cell: ({ result }) => <div class="result">{result ?? "no answer"}</div> },
          ]}
          search={{ label: "Search the log", text: ({ user, action, what }) => `${user} ${action} ${what}` }}
        />
      )}
      {users.length > 0 && (
        <Table
          title="Users"
          rows={users}
          columns={[
            { heading: "User", cell: ({ user }) => user.name },
            { heading: "Rights", wraps: true, cell: ({ user }) => rights(user) },
            {
              heading: "Address",
              wraps: true,
              cell: ({ address }) => (
                <details>
                  <summary>Show</summary>
                  <code>{address}</code>
                </details>
              ),
            },
          ]}
          search={{ label: "Search the users", text: ({ user }) => user.name }}
        />
      )}
    </>
  );
}
