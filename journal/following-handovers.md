# Clients follow a handover

Up to 3.0.0 a client with the old cluster file only said that there had been a handover. Every trader had to install the new file between two auctions.

## What proves the successor

| option | outcome |
| --- | --- |
| The final checkpoint, with a cluster file that any validator supplies | The first guess, since `/v1/log/successor` already served the checkpoint. But it signs only the id, and an id leaves out addresses. One liar could have given the right keys at dead hosts, and the client would have kept them |
| The same, with addresses on which 2q - n validators agree | It cannot be checked again from disk, and needs seven old validators |
| The log's last block | Chosen. It holds the exchange's order, and so the whole roster. Logs of earlier releases have it too, and one validator can serve it |

A refused handover is also a committed block with a roster in it, so a client checks the outcome in the header.

## When a command asks

Asking first would add a round trip to every bid, and in an outage a wait before an urgent cancellation. A cluster that has handed over takes nothing, and has no open auction.
So a command asks only once it is refused, and then runs again at the successor. Commands that show funds already asked beside their read. The libraries ask when they connect.
Neither cost was measured.

## Where the proof is kept

Writing over the cluster file would stop old receipts and exports from verifying, and the file may be a validator's own. A plain copy of the new file beside it would be
believed whoever put it there. So the block itself is kept, and verified at each start.

## What it does not do

A client that first runs after the last old validator has stopped has nobody to ask. Audits never follow, since each chain file is about one cluster.
The TypeScript client reads only the form of order that 4.0.0 logs.
