package gavel.protocol.opening;

import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.List;

/** What the heads of a few chunks open to. Together they have no more heads than one full chunk. */
public record OpenedBundle(List<ChunkId> chunks, List<OpenedHeads> heads) {
public static final int MAX_CHUNKS = 32;

private static final Domain STATEMENT = new Domain("chunk-heads");

public OpenedBundle {
chunks = bounded(chunks, heads.size());
heads = List.copyOf(heads);
OpenedHeads.requireFits(heads.stream().mapToInt(some -> some.packed().length).sum());
}

/** The chunks of a bundle that has so many parts. */
public static List<ChunkId> bounded(List<ChunkId> chunks, int parts) {
if (chunks.size() != parts || parts < 1 || parts > MAX_CHUNKS) {
throw new IllegalArgumentException("no bundle has " + chunks.size() + " chunks and " + parts + " parts");
}
return List.copyOf(chunks);
}

/** What a witness signs to say that the chunks' heads in the final cut open to this. */
public Digest statement(Digest auction, int shard) {
return STATEMENT.hash(auction, shard, this);
}
}
