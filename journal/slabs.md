# Slabs: the collector never copies a day's bids

## The problem

Two cold validators with 2,800 MiB of heap took 6 million bids at 34,000 a second, on four cores that they shared with the load. One of them paused
349 times, and 104 of those pauses were over 20 ms. The longest was 93 ms. Every bid leaves about 750 bytes that stay until the settlement: its entry, its
slot, and its rows and cells in five tables. They were in arrays of 8 to 400 KB, and G1 copies such an array up to four times, while every thread waits.

## Options

| option | verdict |
| --- | --- |
| tenuring at once | It still copies once, and promotes the bids in flight too. [Tried before](jvm.md#marking) |
| memory outside the heap | Not built. A heap limit would no longer bound the process, and each job would need a hold on the memory that it reads |
| arrays of one region each (chosen) | G1 allocates those among the old regions and never moves them. They are freed like any other array |

Rows and cells are cut from such slabs. The cells of three tables had the same code, which doubled 256 arrays at about the same moment. They now share
one extendible table, whose pages are split in place. A batch's entries arrive in an array of their own, so the job that hashes their slots copies both to a slab.

## Figures

Two warm validators took 1.5 million bids in 41 s, on the same four cores of a busy machine. One run each:

| | survivors of a collection | pauses in all | median | longest |
| --- | --- | --- | --- | --- |
| before | 28 MB | 571 ms | 9.1 ms | 28 ms |
| slabs | 10 MB | 474 ms | 7.8 ms | 24 ms |

I had expected the pauses to fall as the survivors did. On shared cores most of a pause is the collector's threads waiting for a core.
What still survives is the 8,000 bids that this load keeps in flight.

The gain is on a large day. Five cold validators with four cores each took 6 million bids at 46,000 a second, and were then restarted. One of a validator's 221 pauses was over 20 ms.
An overloaded day of 1.5 million on the same machine, one run each, had 72 such pauses before, of up to 93 ms, and 19 with slabs, of up to 46 ms.

## Marking without end

On 21 machines with 3,200 MiB of heap, a day of 6 million bids was marked 21 times, and the collector's threads took a tenth of the processor time after the close.
The warm-up had turned off the free room that G1 adds after a marking, so that its reserve would not overshoot. The heap therefore stayed just larger than the day,
and so always above the threshold. Each new slab could then start a marking. The warm-up now turns that room on again when it ends.
