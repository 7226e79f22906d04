# One table of entries

## Plain rows

`PagedRows.set` took a lock for each word, so that the core could move an idle table's pages while a worker wrote it. Each table's owner now tells
`HeapSpace` when no other thread can be writing, and rows are read from the slab's array.
